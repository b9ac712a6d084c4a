package agent

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// A run of `plimsoll append` keeps a record until it has finished. Another user or container cannot see that record,
// and would save the same input again. So the agent keeps a copy, which it does not read.

const (
	// RunLife is how long the record of an interrupted run is kept.
	RunLife = 90 * 24 * time.Hour
	// MaxRunBytes limits the copy of one record.
	MaxRunBytes = 4096
	// maxRuns limits the copies. The one that has been unchanged for longest makes way.
	maxRuns = 1000

	runPrefix = "append-"
)

// runFile is the name of a copy: a hash of the run's first event, and the run's own name.
var runFile = regexp.MustCompile(`^` + runPrefix + `[0-9a-f]{16}-[0-9A-Z]{1,32}$`)

// runList is the reply to GET /v1/appends/{first}.
type runList struct {
	Runs map[string][]byte `json:"runs"` // the records, by their runs' names
}

// runCopy is the body of PUT /v1/appends/{first}/{run}.
type runCopy struct {
	Record []byte `json:"record"`

	changed time.Time
	filed   bool // its file is durable
}

// appendRuns has the copies, each of which is also a file in the journal's directory.
type appendRuns struct {
	dir    string
	mu     sync.Mutex
	copies map[string]runCopy // by the file's name
}

func loadAppendRuns(dir string) (*appendRuns, error) {
	runs := &appendRuns{dir: dir, copies: map[string]runCopy{}}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !runFile.MatchString(entry.Name()) {
			continue
		}
		info, infoErr := entry.Info()
		record, readErr := os.ReadFile(filepath.Join(dir, entry.Name()))
		if infoErr == nil && readErr == nil { // an unreadable copy must not keep the journal from shipping
			runs.copies[entry.Name()] = runCopy{record, info.ModTime(), true}
		}
	}
	return runs, err
}

func (a *appendRuns) list(w http.ResponseWriter, r *http.Request) error {
	reply := runList{map[string][]byte{}}
	a.mu.Lock()
	for file, kept := range a.copies {
		if run, matches := strings.CutPrefix(file, runPrefix+r.PathValue("first")+"-"); matches && time.Since(kept.changed) < RunLife {
			reply.Runs[run] = kept.Record
		}
	}
	a.mu.Unlock()
	httpapi.Reply(w, reply)
	return nil
}

// change handles a PUT or a DELETE.
func (a *appendRuns) change(w http.ResponseWriter, r *http.Request) error {
	var given runCopy
	file, err := runPrefix+r.PathValue("first")+"-"+r.PathValue("run"), httpapi.Decode(w, r, &given)
	switch {
	case err != nil:
	case !runFile.MatchString(file):
		err = cell.Errorf(cell.Invalid, "a run is named by 16 hexadecimal digits, and up to 32 capital letters and digits")
	case len(given.Record) > MaxRunBytes:
		err = cell.Errorf(cell.TooLarge, "a run's record can have %d bytes, not %d", MaxRunBytes, len(given.Record))
	case r.Method == http.MethodDelete:
		err = a.forget(file)
	default:
		err = a.keep(file, given.Record)
	}
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// keep syncs only a run's first record, since an older record gives the same ids. A full disk must not stop appends,
// for which the journal can make room, so the copy then stays in memory until a later call can write it.
func (a *appendRuns) keep(file string, record []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	earlier, known := a.copies[file]
	if !known && len(a.copies) >= maxRuns {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(a.copies)), func(x, y string) int { return a.copies[x].changed.Compare(a.copies[y].changed) })
		if err := a.remove(oldest); err != nil {
			return err
		}
	}
	var err error
	if path := filepath.Join(a.dir, file); !earlier.filed || overwrite(path, record) != nil {
		err = disk.Replace(disk.OS{}, path, record)
	}
	if err != nil && !disk.IsFull(err) {
		return err
	}
	a.copies[file] = runCopy{record, time.Now(), err == nil}
	return nil
}

// overwrite never empties the file, so a power cut leaves the old record or the new one.
func overwrite(path string, record []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(record)
	return errors.Join(err, file.Close())
}

func (a *appendRuns) forget(file string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.remove(file)
}

func (a *appendRuns) remove(file string) error {
	if err := os.Remove(filepath.Join(a.dir, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	delete(a.copies, file)
	return nil
}

// Runs returns the records of the unfinished runs of append that began with one event, by their names.
func (c *Client) Runs(ctx context.Context, first string) (map[string][]byte, error) {
	var reply runList
	err := c.callSince05(ctx, http.MethodGet, "/v1/appends/"+first, nil, &reply)
	return reply.Runs, err
}

// KeepRun gives the agent a copy of a run's record.
func (c *Client) KeepRun(ctx context.Context, first, run string, record []byte) error {
	body, err := json.Marshal(runCopy{Record: record})
	if err != nil {
		return err
	}
	return c.callSince05(ctx, http.MethodPut, "/v1/appends/"+first+"/"+run, body, nil)
}

// ForgetRun deletes that copy.
func (c *Client) ForgetRun(ctx context.Context, first, run string) error {
	return c.callSince05(ctx, http.MethodDelete, "/v1/appends/"+first+"/"+run, nil, nil)
}
