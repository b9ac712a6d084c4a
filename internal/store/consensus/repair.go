package consensus

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Damaged reports entries that could not be read, so that they are fetched from a peer.
func (c *Core) Damaged(d *seglog.DamageError) {
	if c.isDamaged(d.From) || len(c.damage) >= maxDamage {
		return
	}
	c.cfg.Log.Error("the log is damaged: asking the other replicas", "error", d)
	if len(c.damage) == 0 {
		c.damagedAt, c.rereadTimer = c.now.Boot, timer(c.now.Boot+rereadEvery)
	}
	c.damage, c.repairTimer = append(c.damage, span{d.From, d.To}), 0
}

func (c *Core) readFailed(err error) {
	if d, ok := errors.AsType[*seglog.DamageError](err); ok {
		c.Damaged(d)
	} else if !errors.Is(err, seglog.ErrCompacted) && !errors.Is(err, seglog.ErrUnavailable) {
		c.warnOn("cannot read the log", err)
	}
}

func (c *Core) isDamaged(index uint64) bool {
	return slices.ContainsFunc(c.damage, func(d span) bool { return d.From <= index && index <= d.To })
}

// blockedByDamage reports whether an entry that has yet to be applied is unreadable.
func (c *Core) blockedByDamage() bool {
	return slices.ContainsFunc(c.damage, func(d span) bool { return d.To > c.applied.Index })
}

func (c *Core) scrub() {
	from, next := c.scrubFrom, uint64(0)
	c.chore(&c.scrubbing, func() (err error) {
		next, err = c.dir.Log.Scrub(from, scrubBytes)
		return err
	}, func(err error) {
		c.readFailed(err)
		c.scrubbedFirst = c.scrubbedFirst || from == 0
		if c.scrubFrom = next; next == 0 && c.scrubbedFirst {
			c.scrubTimer = timer(c.now.Boot + scrubRest)
			// Rewriting the state mends a copy that has rotted. Checkpoints are rewritten anyway.
			c.dirty = c.dirty || from != 0
		}
	})
}

// checkTail reads, once, the entries that a replica with no leader has yet to apply. A recovery must know of damage there.
func (c *Core) checkTail() {
	from, to := c.applied.Index+1, c.durable
	c.tailChecked = true
	c.chore(&c.checkingTail, func() (err error) {
		for from != 0 && from <= to && err == nil {
			from, err = c.dir.Log.Scrub(from, scrubBytes)
		}
		return err
	}, c.readFailed)
}

// needsSurvey reports whether a recovery might cut the log at damage that is not the first. The scrub starts anywhere.
func (c *Core) needsSurvey() bool {
	return len(c.damage) > 0 && !c.surveyed && c.holds(c.restored) && (c.alone() || c.leader == 0 && c.now.Boot-c.damagedAt > peerSilence)
}

// survey reads what a recovery would apply again or leave for a reader, up to the last known damage.
func (c *Core) survey() {
	from, to := uint64(1), uint64(0)
	for _, at := range c.anchors { // the latest that is before all that is awaited
		if at.Index < c.firstUnread() && at.Index <= c.origin().Index {
			from = max(from, at.Index+1)
		}
	}
	for _, d := range c.damage {
		to = max(to, d.From)
	}
	var found []error
	c.chore(&c.surveying, func() error {
		for from != 0 && from < to && len(found) < maxDamage {
			next, err := c.dir.Log.Scrub(from, scrubBytes)
			if err != nil {
				found = append(found, err)
			}
			if next <= from {
				break
			}
			from = next
		}
		return nil
	}, func(error) {
		c.surveyed = true
		for _, err := range found {
			c.readFailed(err)
		}
	})
}

// askForRepair asks the next peer for the next span.
func (c *Core) askForRepair() {
	first := c.dir.Log.FirstIndex()
	c.damage = slices.DeleteFunc(c.damage, func(d span) bool { return d.To < first })
	up := slices.DeleteFunc(slices.Clone(c.roster.Members), func(m datadir.Member) bool { return c.heard(m) == nil })
	if len(up) > 0 && len(c.damage) > 0 && !c.repairing {
		c.asked++
		d := c.damage[c.asked/len(up)%len(c.damage)]
		c.send(up[c.asked%len(up)].Addr, &Message{kind: record.WantEntries, span: span{max(d.From, first), d.To}})
	}
}

// sendEntries need not know whether the entries are committed: the one who asks still knows
// their terms, and an index and a term name one entry.
func (c *Core) sendEntries(addr string, want span) {
	if c.jobs >= maxPeerJobs {
		return
	}
	var entries []seglog.Entry
	c.start(func() (err error) {
		entries, err = c.dir.Log.Read(want.From, min(want.To+1, want.From+maxTailEntries), maxMessageBytes)
		return err
	}, func(err error) {
		if c.readFailed(err); len(entries) > 0 {
			c.send(addr, &Message{kind: record.Entries, entries: entries})
		}
	})
}

func (c *Core) repair(entries []seglog.Entry) {
	if i := slices.IndexFunc(entries, func(e seglog.Entry) bool { return c.dir.At(e.Index).Term != e.Term }); i >= 0 {
		entries = entries[:i]
	}
	if c.repairing || len(entries) == 0 || !c.isDamaged(entries[0].Index) {
		return
	}
	from, to := entries[0].Index, entries[len(entries)-1].Index
	c.chore(&c.repairing, func() error { return c.dir.Log.Repair(entries) }, func(err error) {
		if err != nil {
			c.readFailed(err)
			return
		}
		c.cfg.Log.Info("repaired the log", "from", from, "to", to)
		c.mended(from, to)
	})
}

// reread tries the next damaged span again. Its read may have failed only for a moment, and no peer
// need have the entries.
func (c *Core) reread() {
	c.rereads++
	d := c.damage[c.rereads%len(c.damage)]
	var read uint64
	c.chore(&c.rereading, func() error {
		entries, err := c.dir.Log.Read(d.From, d.To+1, maxMessageBytes)
		read = uint64(len(entries))
		return err
	}, func(error) {
		if read > 0 {
			c.cfg.Log.Info("the log can be read again", "from", d.From, "to", d.From+read-1)
			c.mended(d.From, d.From+read-1)
			c.rereadTimer = 0
		}
	})
}

func (c *Core) mended(from, to uint64) {
	for i := range c.damage {
		if d := &c.damage[i]; d.From <= to && from <= d.To {
			d.From = to + 1
		}
	}
	c.damage = slices.DeleteFunc(c.damage, func(d span) bool { return d.From > d.To })
	c.repairTimer, c.damagedAt = 0, c.now.Boot
}
