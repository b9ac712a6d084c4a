package consensus

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// A recovery that ends the log before damage cuts off committed entries that can still be read, and their
// hosts may be gone. So the App first goes through them, and saves a note and some parts. The note says what
// the new life must wait for. It stays, since the App can tell what it already has. The parts are for the
// App to propose again, before anything else, and no other replica is taken in until it has been through them.
// It may keep them for events that cannot land yet. The other replicas then leave the lead to this one.

// givenUp is the note, and how far the present leader has got with its parts.
type givenUp struct {
	datadir.GivenUp

	next              int
	part              []byte // the next, if it has been read
	failingSince      time.Duration
	retry             chore.Timer
	doneAt            uint64 // the entry that ends a pass
	wanted            bool   // the parts outlast that
	reading, removing bool
	since             stretch
	size              copySize // of the next recovery's parts
}

// stretch is some entries of the log, for Salvage.Since.
type stretch struct {
	from, next   uint64 // next is zero until they have been read
	entries      []CutEntry
	reading      bool
	failingSince time.Duration
	retry        chore.Timer
}

// toGiveUp returns what a recovery cuts off if it keeps only the entries up to shared, followed by any parts that
// it inherits. The sequence may be read off the loop. It is nil if nothing is to be copied aside.
func (c *Core) toGiveUp(shared uint64) (datadir.GivenUpHead, iter.Seq[CutEntry]) {
	known, _ := c.knownCommitted()
	applied := max(c.given().Index, c.restored.Index)
	head, old := datadir.GivenUpHead{Life: c.state.Charter.Life, Kept: shared, Through: max(known, applied)}, c.givenUp
	interrupted := old.Owed && old.Life == head.Life && old.Kept <= shared && old.Through >= head.Through
	if shared >= head.Through || !c.holds(c.restored) || interrupted {
		return head, nil
	}
	inherits := c.inheritsParts()
	return head, func(yield func(CutEntry) bool) {
		more := readCutEntries(c.dir, min(applied, shared), applied, head.Through, yield)
		for i := 0; more && inherits && i < old.Parts; i++ {
			part, err := c.dir.ReadPart(old.GivenUpHead, i)
			c.chores.Warn("cannot read some entries that an earlier recovery kept", err)
			more = err != nil || yield(CutEntry{Data: part, Part: true})
		}
	}
}

func (c *Core) inheritsParts() bool {
	return c.givenUp.Owed && c.state.Charter.ComesFrom(c.givenUp.Life)
}

// giveUp returns the disk work that must come before a recovery keeps only the entries up to shared. It
// returns the step that saves the note, or nil if the note is to stay as it is, and may run off the loop.
func (c *Core) giveUp(shared uint64) func() (saveNote func() error) {
	head, cutEntries := c.toGiveUp(shared)
	if cutEntries == nil {
		return func() func() error { return nil }
	}
	old, inherits := c.givenUp, c.inheritsParts()
	note, room := c.app.GiveUp(old.Note), c.roomForParts()
	return func() func() error {
		save := func(part []byte) bool {
			err := errors.New("the disk has no room for a copy")
			if room -= int64(len(part)); room >= 0 {
				err = c.dir.SavePart(head, head.Parts, part)
			}
			if err != nil {
				c.cfg.Log.Error("cannot keep all the entries after the damage: their hosts must send the rest again", "error", err)
				return false
			}
			head.Parts++
			return true
		}
		if !inherits { // or they go with the new ones
			c.chores.Warn("cannot remove the entries that an earlier recovery kept", c.dir.RemoveParts(old.GivenUpHead))
		}
		data := note(cutEntries, save)
		return func() error { return c.dir.SaveGivenUp(head, data) }
	}
}

// cutEntries yields the App's entries after one index, up to another, and those that cannot be read.
func readCutEntries(f *datadir.Dir, after, applied, through uint64, yield func(CutEntry) bool) bool {
	for index := after + 1; index <= through; {
		entries, _ := f.Log.Read(index, through+1, maxMessageBytes)
		if len(entries) == 0 { // the read may have failed only once
			entries, _ = f.Log.Read(index, index+1, maxMessageBytes)
		}
		if len(entries) == 0 {
			if !yield(CutEntry{Term: f.At(index).Term, Applied: index <= applied}) {
				return false
			}
			index++
		}
		for _, e := range entries {
			if datadir.IsApps(e) && !yield(CutEntry{Term: e.Term, Data: e.Data, Applied: index <= applied}) {
				return false
			}
			index++
		}
	}
	return true
}

func (c *Core) loadGivenUp() error {
	stored, err := c.dir.LoadGivenUp()
	c.givenUp = givenUp{GivenUp: stored}
	return err
}

// salvaging reports whether this life has yet to take in the parts.
func (c *Core) salvaging() bool {
	g, ch := &c.givenUp, c.state.Charter
	return g.Owed && !g.Passed && len(ch.Earlier) > 0 && ch.Earlier[len(ch.Earlier)-1].ID == g.Life && ch.Founders.Index <= g.Through && c.alone()
}

// keeping reports whether the App has kept the parts.
func (c *Core) keeping() bool {
	g := &c.givenUp
	return g.Owed && g.Passed && c.state.Charter.ComesFrom(g.Life)
}

// wantsLead reports whether this replica has kept the parts, and nothing would make it hand the lead on again.
func (c *Core) wantsLead() bool {
	return c.keeping() && max(c.waited(), c.writeTime()) <= slowWrite && c.upkeep.Space() >= upkeep.LowSpace && !c.upkeep.Short(c.upkeep.Space())
}

// tickGivenUp removes the parts once they are in the log, or the replica has gone on without them.
func (c *Core) tickGivenUp() {
	g := &c.givenUp
	ended := c.leading && g.doneAt > 0 && c.applied.Index >= g.doneAt
	inUse := c.salvaging() && !ended || c.keeping() && (!ended || g.wanted)
	if !g.HasParts || g.removing || !c.settled || inUse || !g.retry.Due(c.now, retryEvery) {
		return
	}
	head, note := g.GivenUpHead, g.Note
	if head.Passed = true; c.salvaging() && g.wanted {
		c.chores.Run(&g.removing, func() error { return c.dir.SaveGivenUp(head, note) }, func(err error) {
			if c.chores.Warn("cannot save that the recovery has landed what it could", err); err == nil && g.Life == head.Life {
				g.Passed = true
			}
		})
		return
	}
	c.chores.Run(&g.removing, func() error { return c.dir.RemoveParts(head) }, func(err error) {
		if c.chores.Warn("cannot remove the entries that a recovery kept", err); err == nil {
			g.HasParts, g.Owed = false, false
		}
	})
}

// rewind is for a new leader, whose App goes through the parts from the first.
func (g *givenUp) rewind() { g.next, g.part, g.doneAt = 0, nil, 0 }

func (c *Core) partsIf(available bool) Salvage {
	if !available {
		return nil
	}
	return partReader{c}
}

type partReader struct{ c *Core }

func (r partReader) Done() {
	if g := &r.c.givenUp; g.doneAt == 0 || g.wanted {
		g.doneAt, g.wanted = r.c.last.Index+1, false
	}
}

func (r partReader) Keep() {
	g := &r.c.givenUp
	g.rewind()
	g.doneAt, g.wanted = r.c.last.Index+1, true
}

func (r partReader) Next() (part []byte, more bool) {
	c, g := r.c, &r.c.givenUp
	if part, g.part = g.part, nil; part != nil {
		g.next++
	}
	if g.next < g.Parts && !g.reading && !g.removing && g.retry.Due(c.now, 0) {
		c.readPart(g.next)
	}
	return part, part != nil || g.next < g.Parts
}

// readPart passes over a part that stays unreadable. Its hosts are then waited for, as if it had not been saved.
func (c *Core) readPart(i int) {
	g := &c.givenUp
	head := g.GivenUpHead
	var part []byte
	c.chores.Run(&g.reading, func() (err error) {
		part, err = c.dir.ReadPart(head, i)
		return err
	}, func(err error) {
		switch {
		case i != g.next:
		case err == nil:
			g.part, g.failingSince = append([]byte{}, part...), 0
		case g.failingSince == 0:
			g.failingSince, g.retry = c.now.Boot, chore.After(c.now, upkeep.RereadEvery)
		case c.now.Boot-g.failingSince < upkeep.DamageSettles:
			g.retry = chore.After(c.now, upkeep.RereadEvery)
		default:
			c.cfg.Log.Error("cannot read some entries that the recovery kept: their hosts must send them again", "error", err)
			g.part, g.failingSince = []byte{}, 0
		}
	})
}

func (r partReader) Since(from uint64) ([]CutEntry, uint64) {
	c, s := r.c, &r.c.givenUp.since
	if entries, next := s.entries, s.next; next > 0 && s.from == from {
		s.entries, s.next = nil, 0
		return entries, next
	}
	first := max(from, c.givenUp.Kept+1, c.dir.Log.FirstIndex())
	if !s.reading && first <= c.applied.Index && s.retry.Due(c.now, 0) {
		c.readStretch(from, upkeep.Span{From: first, To: c.applied.Index})
	}
	return nil, 0
}

// readStretch passes over an entry that no peer has repaired in time.
func (c *Core) readStretch(from uint64, within upkeep.Span) {
	s := &c.givenUp.since
	var entries []seglog.Entry
	c.chores.Run(&s.reading, func() (err error) {
		entries, err = c.dir.Log.Read(within.From, within.To+1, maxMessageBytes)
		return err
	}, func(err error) {
		if c.upkeep.Damage.ReadFailed(err); len(entries) == 0 {
			if s.failingSince = cmp.Or(s.failingSince, c.now.Boot); c.now.Boot-s.failingSince < upkeep.DamageSettles {
				s.retry = chore.After(c.now, upkeep.RereadEvery)
				return
			}
		}
		*s = stretch{from: from, next: within.From + max(uint64(len(entries)), 1)}
		for _, e := range entries {
			if datadir.IsApps(e) {
				s.entries = append(s.entries, CutEntry{Term: e.Term, Data: e.Data, Applied: true})
			}
		}
	})
}
