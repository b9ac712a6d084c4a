package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A recovery that ends the log before damage cuts off committed entries that can still be read, and their
// hosts may be gone. So the App first goes through them, and saves a note and some parts. The note says what
// the new life must wait for. It stays, since the App can tell what it already has. The parts are for the
// App to propose again, before anything else, and no other replica is taken in until it has been through them.
// It may keep them for events that cannot land yet. The other replicas then leave the lead to this one.

const givenUpName, partPrefix = "given-up", "salvage-"

// givenUp is the note, and how far the present leader has got with its parts.
type givenUp struct {
	givenUpHead
	note           []byte
	hasParts, owed bool // any are on the disk; those of the note are

	next              int
	part              []byte // the next, if it has been read
	failingSince      time.Duration
	retry             timer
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
	retry        timer
}

// givenUpHead says that the parts have the entries of a life after Kept, up to Through.
type givenUpHead struct {
	Life          uint64 `json:",omitempty"`
	Kept, Through uint64 `json:",omitempty"`
	Parts         int    `json:",omitempty"`
	Passed        bool   `json:",omitempty"` // the App has been through them once
}

func (h givenUpHead) partName(i int) string { return fmt.Sprintf("%s%x.%d", partPrefix, h.Life, i) }

// toGiveUp returns what a recovery cuts off if it keeps only the entries up to shared, followed by any parts that
// it inherits. The sequence may be read off the loop. It is nil if nothing is to be copied aside.
func (c *Core) toGiveUp(shared uint64) (givenUpHead, iter.Seq[CutEntry]) {
	known, _ := c.knownCommitted()
	applied := max(c.given().Index, c.restored.Index)
	head, old := givenUpHead{Life: c.state.Charter.Life, Kept: shared, Through: max(known, applied)}, c.givenUp
	interrupted := old.owed && old.Life == head.Life && old.Kept <= shared && old.Through >= head.Through
	if shared >= head.Through || !c.holds(c.restored) || interrupted {
		return head, nil
	}
	inherits := c.inheritsParts()
	return head, func(yield func(CutEntry) bool) {
		more := c.files.cutEntries(min(applied, shared), applied, head.Through, yield)
		for i := 0; more && inherits && i < old.Parts; i++ {
			part, err := c.files.readPart(old.partName(i))
			c.warnOn("cannot read some entries that an earlier recovery kept", err)
			more = err != nil || yield(CutEntry{Data: part, Part: true})
		}
	}
}

func (c *Core) inheritsParts() bool {
	return c.givenUp.owed && c.state.Charter.comesFrom(c.givenUp.Life)
}

// giveUp returns the disk work that must come before a recovery keeps only the entries up to shared. It
// returns the contents of the note's file, or nil if that is to stay as it is, and may run off the loop.
func (c *Core) giveUp(shared uint64) func() []byte {
	head, cutEntries := c.toGiveUp(shared)
	if cutEntries == nil {
		return func() []byte { return nil }
	}
	old, inherits := c.givenUp, c.inheritsParts()
	note, room := c.app.GiveUp(old.note), c.roomForParts()
	return func() []byte {
		save := func(part []byte) bool {
			err := errors.New("the disk has no room for a copy")
			if room -= int64(len(part)); room >= 0 {
				err = c.files.overwrite(head.partName(head.Parts), encodeJSON(kindGivenUp, struct{}{}, part))
			}
			if err != nil {
				c.cfg.Log.Error("cannot keep all the entries after the damage: their hosts must send the rest again", "error", err)
				return false
			}
			head.Parts++
			return true
		}
		if !inherits { // or they go with the new ones
			c.warnOn("cannot remove the entries that an earlier recovery kept", c.files.removeParts(old.givenUpHead))
		}
		data := note(cutEntries, save)
		return encodeJSON(kindGivenUp, head, data)
	}
}

// cutEntries yields the App's entries after one index, up to another, and those that cannot be read.
func (f *files) cutEntries(after, applied, through uint64, yield func(CutEntry) bool) bool {
	for index := after + 1; index <= through; {
		entries, _ := f.log.Read(index, through+1, maxMessageBytes)
		if len(entries) == 0 { // the read may have failed only once
			entries, _ = f.log.Read(index, index+1, maxMessageBytes)
		}
		if len(entries) == 0 {
			if !yield(CutEntry{Term: f.at(index).Term, Applied: index <= applied}) {
				return false
			}
			index++
		}
		for _, e := range entries {
			if isApps(e) && !yield(CutEntry{Term: e.Term, Data: e.Data, Applied: index <= applied}) {
				return false
			}
			index++
		}
	}
	return true
}

func (f *files) readPart(name string) ([]byte, error) {
	data, err := disk.ReadFile(f.fs, filepath.Join(f.dir, name))
	if err != nil {
		return nil, err
	}
	return decodeJSON(data, kindGivenUp, new(struct{}))
}

func (f *files) partNames() ([]string, error) {
	names, err := f.fs.List(f.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, partPrefix) }), err
}

// removeParts begins with the note's first, since that says whether the rest are owed.
func (f *files) removeParts(head givenUpHead) error {
	names, err := f.partNames()
	if first := slices.Index(names, head.partName(0)); first > 0 {
		names[0], names[first] = names[first], names[0]
	}
	for i, name := range names {
		if err == nil {
			err = f.fs.Remove(filepath.Join(f.dir, name))
		}
		if err == nil && (i == 0 || i == len(names)-1) {
			err = f.fs.SyncDir(f.dir)
		}
	}
	return err
}

func (c *Core) loadGivenUp() error {
	head, note, loadErr := load[givenUpHead](c.files, givenUpName, kindGivenUp)
	names, err := c.files.partNames()
	if c.givenUp = (givenUp{note: note, hasParts: len(names) > 0}); head != nil {
		c.givenUp.givenUpHead, c.givenUp.owed = *head, head.Parts > 0 && slices.Contains(names, head.partName(0))
	}
	return errors.Join(loadErr, err)
}

// salvaging reports whether this life has yet to take in the parts.
func (c *Core) salvaging() bool {
	g, ch := &c.givenUp, c.state.Charter
	return g.owed && !g.Passed && len(ch.Earlier) > 0 && ch.Earlier[len(ch.Earlier)-1].ID == g.Life && ch.Founders.Index <= g.Through && c.alone()
}

// keeping reports whether the App has kept the parts.
func (c *Core) keeping() bool {
	g := &c.givenUp
	return g.owed && g.Passed && c.state.Charter.comesFrom(g.Life)
}

// wantsLead reports whether this replica has kept the parts, and nothing would make it hand the lead on again.
func (c *Core) wantsLead() bool {
	return c.keeping() && max(c.waited(), c.writeTime()) <= slowWrite && c.space >= lowSpace && !c.short(c.space)
}

// tickGivenUp removes the parts once they are in the log, or the replica has gone on without them.
func (c *Core) tickGivenUp() {
	g := &c.givenUp
	ended := c.leading && g.doneAt > 0 && c.applied.Index >= g.doneAt
	inUse := c.salvaging() && !ended || c.keeping() && (!ended || g.wanted)
	if !g.hasParts || g.removing || !c.settled || inUse || !g.retry.due(c.now, retryEvery) {
		return
	}
	head, note := g.givenUpHead, g.note
	if head.Passed = true; c.salvaging() && g.wanted {
		c.chore(&g.removing, func() error { return c.files.save(givenUpName, encodeJSON(kindGivenUp, head, note)) }, func(err error) {
			if c.warnOn("cannot save that the recovery has landed what it could", err); err == nil && g.Life == head.Life {
				g.Passed = true
			}
		})
		return
	}
	c.chore(&g.removing, func() error { return c.files.removeParts(head) }, func(err error) {
		if c.warnOn("cannot remove the entries that a recovery kept", err); err == nil {
			g.hasParts, g.owed = false, false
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
	if g.next < g.Parts && !g.reading && !g.removing && g.retry.due(c.now, 0) {
		c.readPart(g.next)
	}
	return part, part != nil || g.next < g.Parts
}

// readPart passes over a part that stays unreadable. Its hosts are then waited for, as if it had not been saved.
func (c *Core) readPart(i int) {
	g := &c.givenUp
	name := g.partName(i)
	var part []byte
	c.chore(&g.reading, func() (err error) {
		part, err = c.files.readPart(name)
		return err
	}, func(err error) {
		switch {
		case i != g.next:
		case err == nil:
			g.part, g.failingSince = append([]byte{}, part...), 0
		case g.failingSince == 0:
			g.failingSince, g.retry = c.now.Boot, timer(c.now.Boot+rereadEvery)
		case c.now.Boot-g.failingSince < damageSettles:
			g.retry = timer(c.now.Boot + rereadEvery)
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
	first := max(from, c.givenUp.Kept+1, c.files.log.FirstIndex())
	if !s.reading && first <= c.applied.Index && s.retry.due(c.now, 0) {
		c.readStretch(from, span{first, c.applied.Index})
	}
	return nil, 0
}

// readStretch passes over an entry that no peer has repaired in time.
func (c *Core) readStretch(from uint64, within span) {
	s := &c.givenUp.since
	var entries []seglog.Entry
	c.chore(&s.reading, func() (err error) {
		entries, err = c.files.log.Read(within.From, within.To+1, maxMessageBytes)
		return err
	}, func(err error) {
		if c.readFailed(err); len(entries) == 0 {
			if s.failingSince = cmp.Or(s.failingSince, c.now.Boot); c.now.Boot-s.failingSince < damageSettles {
				s.retry = timer(c.now.Boot + rereadEvery)
				return
			}
		}
		*s = stretch{from: from, next: within.From + max(uint64(len(entries)), 1)}
		for _, e := range entries {
			if isApps(e) {
				s.entries = append(s.entries, CutEntry{Term: e.Term, Data: e.Data, Applied: true})
			}
		}
	})
}
