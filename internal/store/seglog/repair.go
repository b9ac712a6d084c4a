package seglog

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Repair durably puts a peer's copy of consecutive entries in the place of this log's. They may
// cover only part of the damage. An entry is refused unless its term is the one that this log has
// for its index, which in Raft makes it the same entry. Those outside the log are ignored.
func (l *Log) Repair(entries []Entry) error {
	l.installing.RLock()
	defer l.installing.RUnlock()
	for len(entries) > 0 {
		s, n, err := l.patchable(entries)
		if err == nil && s != nil {
			err = l.patch(s, entries[:n])
		}
		if err != nil {
			return err
		}
		entries = entries[n:]
	}
	return l.Sync()
}

// patchable returns the closed segment that holds the first n entries, or nil if none does.
func (l *Log) patchable(entries []Entry) (s *segment, n int, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	first := entries[0].Index
	if l.failure != nil || first < l.first() || first > l.last {
		return nil, 1, l.failure
	}
	at := l.segmentAt(first)
	n = int(min(uint64(len(entries)), l.end(at)-first))
	for i, e := range entries[:n] {
		if e.Index != first+uint64(i) || e.Term != l.term(e.Index) || len(e.Data) > MaxEntryBytes {
			return nil, 0, fmt.Errorf("the copy of log entry %d, of term %d, is not the entry that this log had", e.Index, e.Term)
		}
	}
	if s = l.segments[at]; s == l.tail() {
		l.roll() // recovery reads the last segment without patches
	}
	return s, n, nil
}

// patch writes the entries to a new file, away from what may be a bad sector, and adds it to s.
func (l *Log) patch(s *segment, entries []Entry) error {
	p := &segment{id: l.newID(), first: entries[0].Index, form: formPatch, length: uint64(len(entries))}
	return l.install(p, segmentSuffix, appendRecords(nil, p.id, 0, entries), func() bool {
		if at := l.segmentAt(s.first); at < 0 || l.segments[at] != s {
			return false
		}
		s.patches = append(s.patches, p)
		return true
	})
}

func (l *Log) newID() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nextID++
	return l.nextID - 1
}

// install writes and syncs the whole file of s. Then, under mu, link gives it its place in the
// log, or reports that the place has gone. The next Sync makes that durable.
func (l *Log) install(s *segment, suffix string, content []byte, link func() bool) error {
	err := l.writeFile(l.path(s, suffix), content)
	s.bytes = int64(len(content))
	l.mu.Lock()
	linked := err == nil && link()
	if linked {
		l.bytes, l.reshaped, l.newNames = l.bytes+s.bytes, true, true
	}
	l.mu.Unlock()
	if !linked {
		l.removeFiles([]*segment{s})
	}
	return err
}

// writeFile syncs the content, but not the name.
func (l *Log) writeFile(path string, content []byte) error {
	f, err := l.fs.Create(path)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// checkManifests has the next Sync rewrite the manifests if either is bad.
func (l *Log) checkManifests() {
	for _, name := range manifestNames {
		b, _ := disk.ReadFile(l.fs, filepath.Join(l.dir, name))
		if _, err := decodeManifest(b); err != nil {
			l.mu.Lock()
			l.reshaped = true
			l.mu.Unlock()
		}
	}
}
