package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/host"
)

// runtime stands in for whatever runs the sandboxes, and outlives the daemon as that would. It is
// a directory with a file of changes for each sandbox. A change has happened once it is in the file.
type runtime string

func (r runtime) path(name host.Name) string {
	return filepath.Join(string(r), url.QueryEscape(name.Tenant)+","+url.QueryEscape(name.Sandbox)+".jsonl")
}

func (r runtime) do(c host.Change) error {
	file, err := os.OpenFile(r.path(c.Name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(c), file.Sync(), file.Close())
}

// undo takes back a sandbox's last change, which was refused and so must be in no history.
func (r runtime) undo(name host.Name) error {
	kept, err := os.ReadFile(r.path(name))
	if err != nil {
		return err
	}
	return os.Truncate(r.path(name), int64(bytes.LastIndexByte(kept[:len(kept)-1], '\n')+1))
}

func (r runtime) has(name host.Name) bool {
	_, err := os.Stat(r.path(name))
	return err == nil
}

// forget leaves a sandbox out of the history from now on.
func (r runtime) forget(name host.Name) error { return os.Rename(r.path(name), r.path(name)+".done") }

func (r runtime) history() (changes []host.Change, err error) {
	entries, err := os.ReadDir(string(r))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".jsonl" {
			continue
		}
		file, err := os.Open(filepath.Join(string(r), entry.Name()))
		if err != nil {
			return nil, err
		}
		err = eachChange(file, func(c host.Change) error {
			changes = append(changes, c)
			return nil
		})
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

func eachChange(r io.Reader, use func(host.Change) error) error {
	for decoder := json.NewDecoder(r); decoder.More(); {
		var c host.Change
		if err := decoder.Decode(&c); err != nil {
			return err
		}
		if err := use(c); err != nil {
			return err
		}
	}
	return nil
}
