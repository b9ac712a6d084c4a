package givenup

import (
	"cmp"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// Salvage gives a leader's App the parts, in passes that each begin at the first part.
type Salvage interface {
	// Next returns the next part. That is nil if the part has yet to be read, or if there are no more.
	Next() (part []byte, more bool)
	// Done says that the entry which is being proposed is the last that comes of the parts.
	Done()
	// Keep says that the entry which is being proposed ends a pass. The parts are kept, and Next begins again.
	Keep()
	// Since returns some of the applied entries that have followed the recovery, from an index or else from the first such entry.
	// next is the index after them, or zero if they have yet to be read. Entries that cannot be read are left out.
	Since(from uint64) (entries []CutEntry, next uint64)
}

// Rewind is for a new leader, whose App goes through the parts from the first.
func (s *Store) Rewind() { s.next, s.part, s.doneAt = 0, nil, 0 }

// SalvageIf returns the Salvage for a leader's App, or nil if the parts are not available.
func (s *Store) SalvageIf(available bool) Salvage {
	if !available {
		return nil
	}
	return reader{s}
}

// reader implements Salvage.
type reader struct{ *Store }

func (r reader) Done() {
	if r.doneAt == 0 || r.wanted {
		r.doneAt, r.wanted = r.cfg.View().Last.Index+1, false
	}
}

func (r reader) Keep() {
	r.Rewind()
	r.doneAt, r.wanted = r.cfg.View().Last.Index+1, true
}

func (r reader) Next() (part []byte, more bool) {
	part, r.part = r.part, nil
	if part != nil {
		r.next++
	}
	if r.next < r.stored.Parts && !r.reading && !r.removing && r.retry.Due(r.cfg.Chores.Now(), 0) {
		r.readPart(r.next)
	}
	return part, part != nil || r.next < r.stored.Parts
}

// readPart passes over a part that stays unreadable. The cell then waits for that part's hosts, as if the part had not been saved.
func (s *Store) readPart(i int) {
	head, chores := s.stored.GivenUpHead, s.cfg.Chores
	var part []byte
	chores.Run(&s.reading, func() (err error) {
		part, err = s.cfg.Dir.ReadPart(head, i)
		return err
	}, func(err error) {
		switch now := chores.Now(); {
		case i != s.next:
		case err == nil:
			s.part, s.failingSince = append([]byte{}, part...), 0
		case s.failingSince == 0:
			s.failingSince, s.retry = now.Boot, chore.After(now, upkeep.RereadEvery)
		case now.Boot-s.failingSince < upkeep.DamageSettles:
			s.retry = chore.After(now, upkeep.RereadEvery)
		default:
			chores.Log.Error("cannot read some entries that the recovery kept: their hosts must send them again", "error", err)
			s.part, s.failingSince = []byte{}, 0
		}
	})
}

// stretch is the entries that have been read for Salvage.Since.
type stretch struct {
	// from is the index that was asked for. next is the index after entries, or zero until they have been read.
	from, next uint64
	entries    []CutEntry
	// reading is true while the chore runs that reads them.
	reading bool
	// failingSince is the boot time since which no entry could be read, or zero, and retry is when to try again.
	failingSince time.Duration
	retry        chore.Timer
}

func (r reader) Since(from uint64) ([]CutEntry, uint64) {
	read := &r.since
	if entries, next := read.entries, read.next; next > 0 && read.from == from {
		read.entries, read.next = nil, 0
		return entries, next
	}
	first, applied := max(from, r.stored.Kept+1, r.cfg.Dir.Log.FirstIndex()), r.cfg.View().Applied.Index
	if !read.reading && first <= applied && read.retry.Due(r.cfg.Chores.Now(), 0) {
		r.readStretch(from, upkeep.Span{From: first, To: applied})
	}
	return nil, 0
}

// readStretch passes over an entry that no peer has repaired in time.
func (s *Store) readStretch(from uint64, within upkeep.Span) {
	read := &s.since
	var entries []seglog.Entry
	s.cfg.Chores.Run(&read.reading, func() (err error) {
		entries, err = s.cfg.Dir.Log.Read(within.From, within.To+1, upkeep.ReadBytes)
		return err
	}, func(err error) {
		s.cfg.ReadFailed(err)
		if now := s.cfg.Chores.Now(); len(entries) == 0 {
			read.failingSince = cmp.Or(read.failingSince, now.Boot)
			if now.Boot-read.failingSince < upkeep.DamageSettles {
				read.retry = chore.After(now, upkeep.RereadEvery)
				return
			}
		}
		*read = stretch{from: from, next: within.From + max(uint64(len(entries)), 1)}
		for _, e := range entries {
			if datadir.IsApps(e) {
				read.entries = append(read.entries, CutEntry{Index: e.Index, Term: e.Term, Data: e.Data, Applied: true})
			}
		}
	})
}
