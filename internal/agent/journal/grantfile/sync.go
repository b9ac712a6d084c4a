package grantfile

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Sync stores the changes that a table had when the sync began. Run may overlap the methods of the file and of the
// table, and Finish may not.
type Sync struct {
	file       *File
	generation int
	table      *grants.Table
	changes    *wire.GrantRecord
	record     []byte // changes, as a frame
	whole      []byte // the whole table as a frame, or nil if the file need not be replaced
	old, next  tail   // before and after the sync
}

// BeginSync takes a table that has unsynced changes. No other sync may be under way.
func (f *File) BeginSync(epoch event.Epoch, table *grants.Table) *Sync {
	s := &Sync{file: f, generation: f.generation, table: table, changes: table.Unsynced(), old: f.tail, next: f.tail}
	s.record = Frame(epoch, s.changes)
	// The file is replaced well before its zeros run out, so that a full disk finds some.
	if !s.fits() || s.old.size-s.old.offset < LeastZeros/2 || s.old.overrides(s.changes) {
		all := table.Whole()
		s.whole = Frame(epoch, all)
		s.next = tail{int64(len(s.whole)), int64(len(s.whole) + max(len(s.whole), LeastZeros)), map[string]bool{}}
		s.next.name(all)
	}
	f.syncing = true
	return s
}

func (s *Sync) fits() bool { return s.old.offset+int64(len(s.record)) <= s.old.size }

// Run does the writing.
func (s *Sync) Run() error {
	files, path := s.file.fs, s.file.path
	if s.whole != nil {
		err := disk.Replace(files, path, append(s.whole, make([]byte, s.next.size-s.next.offset)...))
		if !disk.IsFull(err) || !s.fits() {
			return err
		}
	}
	s.next = s.old
	s.next.offset += int64(len(s.record))
	return writeAt(files, path, s.record, s.old.offset)
}

// Finish takes the result of Run, and tells the table. After a failure the changes are still unsynced.
func (s *Sync) Finish(err error) {
	f := s.file
	f.syncing, f.tail = false, tail{}
	s.table.Synced(s.changes, err == nil)
	if err == nil && s.generation == f.generation {
		s.next.name(s.changes)
		f.tail, f.exists = s.next, true
	}
}

// Bytes is the size of the file that Run writes, which is how much room a full disk must make.
func (s *Sync) Bytes() int64 { return s.next.size }

func writeAt(files disk.FS, path string, data []byte, offset int64) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	return disk.WriteSynced(f, data, offset)
}
