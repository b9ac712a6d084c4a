package mapping

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// quiet is how long a changed file must stay the same before it is read. A file that is half
// written can be valid, with a customer's id cut short.
const quiet = time.Second

// File is a mapping file that may be edited while it is in use.
type File struct {
	*Mapping       // the last contents that had no mistake
	Err      error // why the file's present contents are not in use, or nil

	path              string
	read, tried, seen version
	seenAt            time.Time
	text              []byte       // as last read
	rewritten         atomic.Value // the last version found to have that same text
}

// version tells one state of a file from another. It is zero for a missing file.
type version struct{ size, modified int64 }

// noVersion is that of no file.
var noVersion = version{size: -1}

func versionOf(path string) version {
	info, err := os.Stat(path)
	if err != nil {
		return version{}
	}
	return version{info.Size(), info.ModTime().UnixNano()}
}

// Open reads the mapping file at path.
func Open(path string) (*File, error) {
	f := &File{path: path, seen: versionOf(path)}
	f.load()
	return f, f.Err
}

func (f *File) load() {
	f.tried = f.seen
	f.rewritten.Store(f.seen)
	text, err := os.ReadFile(f.path)
	if err != nil {
		f.read, f.Err = noVersion, fmt.Errorf("reading the mapping: %w", err)
		return
	}
	f.read, f.text = f.seen, text
	m, err := Parse(text)
	if err != nil {
		f.Err = fmt.Errorf("%s: %w", f.path, err)
		return
	}
	f.Mapping, f.Err = m, nil
}

// Refresh reads the file again if it has changed and then stayed the same for a second. It reports whether it tried.
func (f *File) Refresh(now time.Time) bool {
	if current := versionOf(f.path); current != f.seen {
		f.seen, f.seenAt = current, now
	} else if f.seen == f.read && f.differs() { // an edit can keep the size and the time, as where a build gives every file one date
		f.read, f.tried, f.seenAt = noVersion, noVersion, now
		f.rewritten.Store(noVersion)
	}
	if f.seen == f.read || now.Sub(f.seenAt) < quiet {
		return false
	}
	f.load()
	return true
}

// Edited reports whether the file's contents have changed since the last try to read it. Several goroutines may call it at once.
func (f *File) Edited() bool {
	current := versionOf(f.path)
	if current == f.tried || current == f.rewritten.Load() {
		return false
	}
	if f.differs() {
		return true
	}
	f.rewritten.Store(current)
	return false
}

func (f *File) differs() bool {
	text, err := os.ReadFile(f.path)
	return err != nil || !bytes.Equal(text, f.text)
}

// Await is Refresh, but waits for an edit to end, so that the caller never goes on with the mapping from before it.
func (f *File) Await(ctx context.Context) (tried bool, err error) {
	const looks = 5
	for range looks {
		if tried := f.Refresh(time.Now()); tried || !f.Edited() {
			return tried, nil
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(quiet):
		}
	}
	return false, fmt.Errorf("%s keeps changing, and is read only once it has stayed the same for %v", f.path, quiet)
}
