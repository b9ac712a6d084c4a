// Package attempt keeps a record of each run of `plimsoll append` until the run has finished, so
// that running an interrupted one again saves each event once.
//
// A record says how many events the agent has confirmed, which a later run skips, and how many were
// sent. The events between those counts may or may not be saved, so an event with no id is given one
// that is made from the record's random name and the event's place in the input.
package attempt

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	filePrefix = "append-"
	nameLength = 13 // 65 random bits
	// MaxIDBytes is the length of the longest id that an Attempt gives.
	MaxIDBytes = len(filePrefix) + nameLength + len("-9223372036854775807")
)

// Prefix identifies the first events of an input.
type Prefix struct {
	Events int64
	Hash   xxh3.Uint128
}

// Record is what is stored. It is smaller than a sector, so it is overwritten all or nothing.
type Record struct {
	Agent     uint64 // a hash of the agent's address
	Input     Prefix // the whole input, or zero for a stream
	Sent      Prefix // the events that may be saved
	Confirmed int64  // how many of those are known to be saved
	SentAt    int64  // when the first unconfirmed event was first sent, in Unix seconds
}

// Attempt is one run, together with the interrupted runs that it resumes. Its file is locked while it is open.
type Attempt struct {
	Record
	Foreign        bool // another user or container may be running it, or have finished it
	dir, key, name string
	file           *os.File // nil until the first Save
	marks          marks
}

// Key names the runs that could be repeats of each other: those to one socket path or port, with the same first event.
func Key(socketOrPort string, firstEvent []byte) string {
	return fmt.Sprintf("%s%016x%s-", filePrefix, xxh3.HashString(socketOrPort), First(firstEvent))
}

// New returns an attempt that has no file yet.
func New(dir, key string) *Attempt {
	return &Attempt{dir: dir, key: key, name: rand.Text()[:nameLength]}
}

// Interrupted opens the attempts with a key that no running process has. It deletes every record that has outlasted agent.RunLife.
func Interrupted(dir, key string) (found []*Attempt, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if expired(entry) {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // only tidying
			continue
		}
		name, matches := strings.CutPrefix(entry.Name(), key)
		if !matches {
			continue
		}
		a := &Attempt{dir: dir, key: key, name: name}
		switch err := a.open(); {
		case err == nil:
			found = append(found, a)
		case errors.Is(err, syscall.EWOULDBLOCK), errors.Is(err, fs.ErrNotExist), errors.Is(err, io.EOF):
			a.Close() // it is running, has just finished, or has sent nothing
		default:
			a.Close()
			return found, fmt.Errorf("the record of an interrupted append, %s: %w", a.path(), err)
		}
	}
	return found, nil
}

// Unfinished reports whether a directory has the record of an attempt with a key. It opens no
// record, so the directory may be another user's.
func Unfinished(dir, key string) bool {
	entries, _ := os.ReadDir(dir) // most users cannot read the directories of others
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return strings.HasPrefix(entry.Name(), key) && !expired(entry) })
}

func expired(entry fs.DirEntry) bool {
	if !strings.HasPrefix(entry.Name(), filePrefix) {
		return false
	}
	info, err := entry.Info()
	return err == nil && time.Since(info.ModTime()) > agent.RunLife
}

func (a *Attempt) path() string { return filepath.Join(a.dir, a.key+a.name) }

func (a *Attempt) open() (err error) {
	if a.file, err = os.OpenFile(a.path(), os.O_RDWR, 0); err != nil {
		return err
	}
	if err := syscall.Flock(int(a.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	if _, err := os.Stat(a.path()); err != nil { // its run may have finished between the two calls above
		return err
	}
	if err := binary.Read(a.file, binary.LittleEndian, &a.Record); err != nil {
		return err
	}
	return a.marks.read(a.file, a.Sent.Events)
}

// AppendID appends the id for the event at a place in the input, which needs no quoting in JSON.
func (a *Attempt) AppendID(dst []byte, place int64) []byte {
	dst = append(append(dst, filePrefix...), a.name...)
	return strconv.AppendInt(append(dst, '-'), place, 10)
}

// Stored reports whether the attempt has a file.
func (a *Attempt) Stored() bool { return a.file != nil }

// Save stores the Record. Only the first call syncs: after a power cut an older Record has the same
// name, so more events are sent again, and their ids still stop them.
func (a *Attempt) Save() error {
	if a.Stored() {
		return a.write()
	}
	file, err := os.OpenFile(a.path(), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	a.file, a.marks.written = file, 0
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if err := a.write(); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return disk.OS{}.SyncDir(a.dir)
}

func (a *Attempt) write() error {
	if err := a.marks.write(a.file); err != nil {
		return err
	}
	return binary.Write(io.NewOffsetWriter(a.file, 0), binary.LittleEndian, &a.Record)
}

// Finish deletes the record durably, so that the same input counts as new events from now on.
func (a *Attempt) Finish() error {
	if !a.Stored() {
		return nil
	}
	if err := os.Remove(a.path()); err != nil {
		return err
	}
	return disk.OS{}.SyncDir(a.dir)
}

// Close releases the attempt, and leaves its record.
func (a *Attempt) Close() {
	if a.Stored() {
		_ = a.file.Close() // every write has reported its own error
		a.file = nil
	}
}
