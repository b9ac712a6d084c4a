package givenup

import (
	"errors"
	"iter"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// Cut is where a recovery would end the log.
type Cut struct {
	// Kept is the last entry that stays in the log.
	Kept uint64
	// Committed is the last entry that is known to have been committed.
	Committed uint64
	// Space is how many bytes the replica can still store.
	Space int64
	// Freed is how many bytes the cut gives back, and Reserve is how many the App wants to stay free.
	Freed, Reserve int64
}

// room is how much the parts may take. They are saved before the log is cut, and need as much again in the log after that.
// They may always take half of the space. They may take more if the reserve stays free before the cut, and a part of the reserve after it.
func (c Cut) room() int64 {
	return max(c.Space/2, min(c.Space-c.Reserve, (c.Space+c.gained())/2))
}

// needed is the least Space that has room for parts of a size.
func (c Cut) needed(parts int64) int64 {
	return min(2*parts, max(parts+c.Reserve, 2*parts-c.gained()))
}

// gained is how many of the freed bytes the parts may use.
func (c Cut) gained() int64 { return c.Freed - c.Reserve/upkeep.ReserveParts }

// entries returns what a cut removes, followed by any parts that the recovery inherits. The sequence may be read
// off the loop. It is nil if nothing is to be copied aside.
func (s *Store) entries(cut Cut) (datadir.GivenUpHead, iter.Seq[CutEntry]) {
	v, dir, old := s.cfg.View(), s.cfg.Dir, s.stored
	applied := max(v.Given.Index, v.Restored.Index)
	head := datadir.GivenUpHead{Life: v.State.Charter.Life, Kept: cut.Kept, Through: max(cut.Committed, applied)}
	savedAlready := old.Owed && old.Life == head.Life && old.Kept <= cut.Kept && old.Through >= head.Through // by a recovery that was interrupted
	if cut.Kept >= head.Through || !dir.Holds(v.Restored, v.Durable) || savedAlready {
		return head, nil
	}
	inherits := s.owedByThisLife()
	after := min(applied, cut.Kept)
	first := max(s.cfg.App.DefinedFrom(after+1), dir.Log.FirstIndex())
	return head, func(yield func(CutEntry) bool) {
		more := readCutEntries(dir, min(first-1, after), applied, head.Through, func(e CutEntry) bool {
			e.Earlier = e.Index <= after
			return yield(e)
		})
		for i := 0; more && inherits && i < old.Parts; i++ {
			part, err := dir.ReadPart(old.GivenUpHead, i)
			s.cfg.Chores.Warn("cannot read some entries that an earlier recovery kept", err)
			more = err != nil || yield(CutEntry{Data: part, Part: true})
		}
	}
}

// readCutEntries yields the App's entries after one index and up to another, and the entries that cannot be read. It reports whether yield wants more.
func readCutEntries(f *datadir.Dir, after, applied, through uint64, yield func(CutEntry) bool) bool {
	for index := after + 1; index <= through; {
		entries, err := readOrRetry(f.Log, index, through)
		if len(entries) == 0 {
			for last := lastUnreadable(f.Log, index, through, err); index <= last; index++ {
				if !yield(CutEntry{Index: index, Term: f.At(index).Term, Applied: index <= applied}) {
					return false
				}
			}
		}
		for _, e := range entries {
			if datadir.IsApps(e) && !yield(CutEntry{Index: index, Term: e.Term, Data: e.Data, Applied: index <= applied}) {
				return false
			}
			index++
		}
	}
	return true
}

// readOrRetry reads some entries from first on. It tries twice, since a read may fail only once.
func readOrRetry(log *seglog.Log, first, through uint64) ([]seglog.Entry, error) {
	if entries, _ := log.Read(first, through+1, upkeep.ReadBytes); len(entries) > 0 {
		return entries, nil
	}
	return log.Read(first, first+1, upkeep.ReadBytes)
}

// lastUnreadable returns how far, up to through, the damage reaches that a read of one entry has met.
//
// A failed read costs as much as opening its file, so not every entry of a damaged span is tried. But a disk that fails
// for a moment also reports a whole span. So entries are tried at doubling distances, and if one can be read, only first is given up.
func lastUnreadable(log *seglog.Log, first, through uint64, failure error) uint64 {
	damage, ok := errors.AsType[*seglog.DamageError](failure)
	if !ok {
		return first
	}
	last := min(damage.To, through)
	for step := uint64(1); first+step <= last; step *= 2 {
		if entries, _ := readOrRetry(log, first+step, first+step); len(entries) > 0 {
			return first
		}
	}
	return last
}

// CopyAside starts a job that saves the parts for a cut. The function that it returns saves the note, and can be repeated.
// Call that function after the job has ended, and before the log is cut.
func (s *Store) CopyAside(cut Cut) (saveNote func() error) {
	head, entries := s.entries(cut)
	dir, chores := s.cfg.Dir, s.cfg.Chores
	if entries == nil {
		chores.Start(func() error { return nil }, func(error) {})
		return func() error { return nil }
	}
	old, inherits := s.stored, s.owedByThisLife()
	giveUp, room := s.cfg.App.GiveUp(old.Note), cut.room()
	savePart := func(part []byte) bool {
		err := errors.New("the disk has no room for a copy")
		room -= int64(len(part))
		if room >= 0 {
			err = dir.SavePart(head, head.Parts, part)
		}
		if err != nil {
			chores.Log.Error("cannot keep all the entries after the damage: their hosts must send the rest again", "error", err)
			return false
		}
		head.Parts++
		return true
	}
	var note []byte
	chores.Start(func() error {
		if !inherits { // inherited parts are removed later, together with the new parts
			chores.Warn("cannot remove the entries that an earlier recovery kept", dir.RemoveParts(old.GivenUpHead))
		}
		note = giveUp(entries, savePart)
		return nil
	}, func(error) {})
	return func() error { return dir.SaveGivenUp(head, note) }
}

// copySize is how many bytes a recovery would copy aside, if it kept the entries up to kept.
type copySize struct {
	kept  uint64
	bytes int64
	// known is true once the size has been measured, and measuring is true while the chore runs that does so.
	known, measuring bool
}

// CheckRoom refuses a cut that would remove readable events when there is no room to keep them. The events then stay in the log
// until the operator has made room or forces the recovery. The error names the replica by addr, and is cell.Unavailable while the
// events are being measured.
func (s *Store) CheckRoom(cut Cut, addr string) error {
	head, entries := s.entries(cut)
	if entries == nil {
		return nil
	}
	mostParts := int64(head.Through-min(cut.Kept, s.cfg.View().Restored.Index)) + int64(s.stored.Parts)
	if mostParts <= cut.room()/seglog.MaxEntryBytes { // the parts fit even if each is as large as an entry can be
		return nil
	}
	size := &s.size
	if !size.known || size.kept != cut.Kept {
		if !size.measuring {
			s.measure(cut.Kept, entries)
		}
		return cell.Errorf(cell.Unavailable, "%s is measuring the events that follow its damage", addr)
	}
	size.known = false // the log may have grown by the next try
	if size.bytes <= cut.room() {
		return nil
	}
	const mebibyte = 1 << 20
	return cell.Errorf(cell.Conflict, "%s needs %d MiB free to keep the readable events that follow its damage, and has %d MiB: free some space or raise its --max-bytes, "+
		"or recover from the archive with --from. With --force it keeps what fits, and the rest is lost unless hosts still have it",
		addr, cut.needed(size.bytes)/mebibyte+1, cut.Space/mebibyte)
}

func (s *Store) measure(kept uint64, entries iter.Seq[CutEntry]) {
	var bytes int64
	giveUp := s.cfg.App.GiveUp(s.stored.Note)
	s.cfg.Chores.Run(&s.size.measuring, func() error {
		giveUp(entries, func(part []byte) bool {
			bytes += int64(len(part))
			return true
		})
		return nil
	}, func(error) { s.size = copySize{kept: kept, bytes: bytes, known: true} })
}
