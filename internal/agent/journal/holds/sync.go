package holds

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Unsynced reports whether BeginSync has work.
func (t *Table) Unsynced() bool {
	return t.health.Failed() == nil && len(t.taken)+len(t.ending) > 0
}

// Sync makes durable the holds that had been taken or had ended when it began. Run may overlap the table's methods, and Finish may not.
type Sync struct {
	table  *Table
	taken  []string
	ending []*Hold
	file   *disk.Pinned
	named  bool
}

// BeginSync returns nil if there is nothing to sync, or if a sync is under way.
func (t *Table) BeginSync() *Sync {
	if t.syncing || !t.Unsynced() {
		return nil
	}
	s := &Sync{table: t, taken: t.taken, ending: slices.Clone(t.ending), file: t.file, named: t.named}
	t.taken, t.syncing = nil, true
	return s
}

// Run does the writing.
func (s *Sync) Run() error {
	for _, h := range s.ending {
		if err := writeSlot(s.file, h.slot, nil); err != nil {
			return err
		}
	}
	if err := s.file.Sync(); err != nil || s.named {
		return err
	}
	return s.table.fs.SyncDir(s.table.dir)
}

// Finish takes the result of Run, and returns it. After a failure the new holds have ended, and TakeRefusal says why.
func (s *Sync) Finish(err error) error {
	t := s.table
	t.syncing = false
	if err != nil {
		t.fail(s.taken, err)
		return err
	}
	t.named = true
	for _, token := range s.taken {
		if h := t.live[token]; h != nil {
			h.synced = true
		}
	}
	for _, h := range s.ending {
		t.free = append(t.free, h.slot)
	}
	t.ending = slices.Delete(t.ending, 0, len(s.ending))
	return nil
}

func (t *Table) fail(taken []string, cause error) {
	if !disk.IsFull(cause) && !disk.NoDescriptor(cause) {
		t.health.Stop(cause)
	}
	for _, token := range taken {
		t.Release(token)
		t.refused[token] = cause
	}
}

// TakeRefusal returns the error with which a hold's sync failed, or nil. It returns each error only once.
func (t *Table) TakeRefusal(token string) error {
	cause := t.refused[token]
	delete(t.refused, token)
	return cause
}
