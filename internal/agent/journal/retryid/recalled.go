package retryid

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

// Recalled ids are those of events that another journal of the host has landed. They have no place in
// this one's history, so they are in files of their own, which have no span. Each reading adds one, and each
// takes a descriptor, so they are merged too.
const (
	// The name has a number and a level. A merged file has the number of its newest source, and so keeps its place in the order.
	recalledName = "ids-recalled-%010d-%d.idx"
	recallStep   = InMemory / 4 // ids in memory
)

// Recall remembers such an id. It is durable after SaveRecalled.
func (s *Store) Recall(e *Entry, dated event.Time) error {
	if s.recalling.addRecalled(e, dated); s.recalling.count < recallStep {
		return nil
	}
	return s.SaveRecalled()
}

// Hold is Recall for a reading whose ids cannot be stored. The id stays in memory until KeepRecalled(false).
func (s *Store) Hold(e *Entry, dated event.Time) { s.held.addRecalled(e, dated) }

func (t *table) addRecalled(e *Entry, dated event.Time) {
	age := Age{Saved: e.Time, Dated: dated}
	if n := len(t.chunks); n > 0 { // they come in no order of time
		age.Saved = max(age.Saved, t.chunks[n-1].Saved)
	}
	t.add(e, age)
}

// SaveRecalled writes out the recalled ids that are in memory. After a failure they stay there.
func (s *Store) SaveRecalled() error {
	switch {
	case s.recalling.count == 0:
		return nil
	case s.WithRoom != nil:
		return s.WithRoom(s.writeRecalled)
	}
	return s.writeRecalled()
}

func (s *Store) writeRecalled() error {
	var h fileHeader
	chunks := make([]chunk, len(s.recalling.chunks))
	for i, c := range s.recalling.chunks {
		chunks[i] = *c
		h.Age.include(c.Age)
	}
	h.First = h.Age.reach()
	s.lastRecalled++
	w := s.newRecalledWriter(h, s.recalling.count, s.lastRecalled)
	err := w.fill(chunks, s.recalling.count)
	if err == nil {
		err = w.readIndex(s.fitFilter(int(w.FilterWords)))
	}
	if err != nil {
		w.discard()
		return err
	}
	s.recalled, s.recalling = append(s.recalled, w.file), table{}
	return nil
}

func (s *Store) newRecalledWriter(h fileHeader, count, number int) *writer {
	w := s.newWriter(h, count)
	w.number, w.path = number, s.path(fmt.Sprintf(recalledName, number, h.Level))
	return w
}

// chooseRecalledMerge is chooseMerge for these files, which are in no order of time.
func (s *Store) chooseRecalledMerge(room int64) *merge {
	for files := s.recalled; len(files) >= mergeFiles; files = files[1:] {
		h := fileHeader{First: files[0].First, Level: files[0].Level + 1}
		m, count := new(merge), 0
		for _, f := range files[:mergeFiles] {
			if f.unmergeable || f.Level != files[0].Level {
				break
			}
			h.First, h.Age = min(h.First, f.First), Age{Saved: max(h.Age.Saved, f.Age.Saved), Dated: max(h.Age.Dated, f.Age.Dated)}
			count += int(f.Count)
			m.from = slices.Insert(m.from, 0, reader{file: f})
		}
		if s.mayMerge(m, h, count, room) {
			m.to = s.newRecalledWriter(h, count, m.from[0].file.number)
			return m
		}
	}
	return nil
}

// RecalledUpTo is the latest time of an event whose id was recalled, or Unset.
func (s *Store) RecalledUpTo() (upTo event.Time) {
	for _, f := range s.recalled {
		upTo = max(upTo, f.Age.Saved, f.Age.Dated)
	}
	for _, c := range slices.Concat(s.recalling.chunks, s.held.chunks) {
		upTo = max(upTo, c.Saved, c.Dated)
	}
	return upTo
}

// FindRecalled is Find among the recalled ids, and needs no Screen.
func (s *Store) FindRecalled(key uint64) (Entry, bool, error) {
	for _, t := range [...]*table{&s.held, &s.recalling} {
		if c, p := t.find(key); p != nil {
			return c.unpack(p), true, nil
		}
	}
	return s.findIn(s.recalled, key)
}

// KeepRecalled says whether they must stay however old they are, as a reading has yet to look among them.
func (s *Store) KeepRecalled(keep bool) {
	if s.keepRecalled = keep; !keep {
		s.held = table{}
	}
}

// forgetRecalled deletes the oldest such file if its events are all before a time, and reports whether it did.
func (s *Store) forgetRecalled(before event.Time) (bool, error) {
	if len(s.recalled) == 0 || s.keepRecalled {
		return false, nil
	}
	f := slices.MinFunc(s.recalled, func(a, b *file) int { return cmp.Compare(a.Age.reach(), b.Age.reach()) })
	if f.Age.reach() >= before || s.merge.reads(f) {
		return false, nil
	}
	if err := s.Forget(f.Age.reach()); err != nil {
		return false, err
	}
	if err := s.opt.FS.Remove(f.path); err != nil && !isMissing(err) {
		return false, err
	}
	_ = f.Close() // nothing is left to write
	s.recalled = slices.DeleteFunc(s.recalled, func(other *file) bool { return other == f })
	return true, nil
}

// loadRecalled opens such files. One that is damaged cannot be rebuilt, and moves the horizon.
func (l *loader) loadRecalled(names []string) error {
	for _, name := range names {
		var number, level int
		if _, err := fmt.Sscanf(name, recalledName, &number, &level); err != nil || strings.HasSuffix(name, tempSuffix) {
			continue
		}
		l.lastRecalled = max(l.lastRecalled, number)
		err := errDamaged // as condemn found it
		if name == fmt.Sprintf(recalledName, number, level) {
			var f *file
			if f, err = l.openFile(l.path(name), span{}); err == nil {
				f.number, l.recalled = number, append(l.recalled, f)
			}
		}
		if isDamage(err) {
			l.losing(Position{}, Position{})
			if err = l.lose(l.saved, Unknown, Unknown); err == nil {
				err = l.opt.FS.Remove(l.path(name))
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", l.path(name), err)
		}
	}
	return nil
}
