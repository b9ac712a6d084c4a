package dst

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// cutHistory is what a history has for checking the cutoff. Every run checks it, whether or not a biller goes by it.
type cutHistory struct {
	cutoff event.Time
	due    map[*fact]event.Time
	// tallies has the Tally and Late of the events that are due in each window, and made the cuts that readers are given.
	tallies, made map[event.Time]cell.Cut
	// published is the highest watermark that a recovery has been given, and unconfirmed says that it may yet be raised.
	published   event.Time
	unconfirmed bool
}

// checkDue works out when the events of an entry are due, before they land, and checks what the entry tells readers of that.
func (h *history) checkDue(e *wire.Entry, rows []row) {
	c := &h.cuts
	for _, r := range rows {
		due := max(r.time, c.cutoff)
		if told := e.CutoffBefore; due > r.time && (!e.Late || event.Time(told) != due) && r.time >= h.watermark {
			fail("cutoff", "%v lands at %s behind the cutoff, %s, and its entry has late %t and %s", r.fact, show(r.time), show(due), e.Late, show(event.Time(told)))
		}
		c.due[r.fact] = due
		own, start := r.time.Window(window), due.Window(window)
		one, sums := event.Tally{Events: 1, Digest: r.DigestKey().Term(r.seq, r.time)}, c.tallies[start]
		if r.reported != event.Unset {
			one.Moved = 1
		}
		if own == start {
			sums.Add(one)
		} else if r.time >= h.watermark {
			sums.Late.Add(one)
			h.checkNamedIn(c.made[own], r)
		}
		c.tallies[start] = sums
		h.checkResent(e, r)
	}
}

// checkNamedIn fails a late event of which the cut of its own window gave no warning.
func (h *history) checkNamedIn(cut cell.Cut, r row) {
	h.check.reached["event due in a later window"]++
	if cut.End == event.Unset || r.time < cut.CompleteThrough {
		fail("cutoff", "%v lands at %s, and that window was cut as %+v", r.fact, show(r.time), cut)
	}
	named := slices.ContainsFunc(cut.Passed, func(p cell.Passed) bool { return p.Producer == r.Producer && p.Bound <= r.time && p.LandedSeq < r.seq })
	if p := h.member(r.Host, uint32(r.Epoch)); !named && p.enrolledAt < cut.Cursor.Index {
		fail("cutoff", "%v lands at %s as %v seq %d, and that window had passed %+v", r.fact, show(r.time), r.Producer, r.seq, cut.Passed)
	}
}

// checkResent fails an event that an earlier life may have billed, unless its entry names it, and it is due when it was or sooner.
func (h *history) checkResent(e *wire.Entry, r row) {
	if !h.cuts.unconfirmed && r.time >= h.cuts.published {
		return
	}
	seq := runs.Between(r.seq-1, r.seq)
	name := h.member(r.Host, uint32(r.Epoch)).runs.Names(seq)
	names := func(n *wire.Naming) bool {
		return n.Host == r.Host && event.Epoch(n.Epoch) == r.Epoch && slices.Equal(tableOf(n).Find(name), seq)
	}
	if !slices.ContainsFunc(e.Resent, names) {
		fail("cutoff", "%v lands at %s in a recovered cell, and its entry does not name it", r.fact, show(r.time))
	}
	if h.check.cutting == nil || h.earlier == nil {
		return
	}
	closed := h.billedBefore()
	switch due, billed := h.cuts.due[r.fact], h.wasBilled(r.fact); {
	case billed && r.time < closed && due >= closed:
		fail("cutoff", "%v was billed, and is due again at %s, with bills closed up to %s", r.fact, show(due), show(closed))
	case billed && h.earlier.cuts.due[r.fact].Window(window) > r.time:
		h.check.reached["billed late event resent"]++
	case !billed && due < closed:
		h.check.reached["unbilled event resent to a closed window"]++
	}
}

// checkCuts checks an entry's cutoff, and the cuts that a reader makes of the entry.
func (h *history) checkCuts(index uint64, e *wire.Entry, data []byte) {
	c := &h.cuts
	for _, control := range e.Controls {
		if life := control.GetBeginLife(); life.GetPublished() != 0 {
			c.published, c.unconfirmed = max(c.published, event.Time(life.Published)), true
			h.id.Published = max(h.id.Published, c.published)
		}
		c.unconfirmed = c.unconfirmed && !control.GetConfirmRecovery()
	}
	before, now := c.cutoff, max(event.Time(e.Cutoff), h.watermark)
	switch ahead := now > before && now > h.watermark; {
	case now < before || event.Time(max(e.CutoffBefore, e.WatermarkBefore)) != before:
		fail("cutoff", "entry %d moves it from %s to %s", index, show(before), show(now))
	case ahead && (h.level < cell.CutoffLevel || c.unconfirmed || event.Time(e.WatermarkBefore) < c.published || now > event.Time(e.CellClock)):
		fail("cutoff", "entry %d takes it to %s, at level %d and with the watermark at %s of %s", index, show(now), h.level, show(h.watermark), show(c.published))
	}
	c.cutoff = now
	if before.Window(window) == now.Window(window) {
		return
	}
	var parsed entry.Entry
	must(parsed.Parse(data))
	for _, cut := range parsed.AppendCuts(nil, window, cell.Cursor{Index: index + 1}) {
		if _, again := c.made[cut.Start]; again || cut.End <= before || cut.End > now {
			fail("cutoff", "entry %d takes it from %s to %s, and cuts the window at %s", index, show(before), show(now), show(cut.Start))
		}
		c.made[cut.Start] = cut
		h.checkCut(cut)
	}
	for start := range c.tallies {
		if _, listed := c.made[start]; !listed && start < now.Window(window) {
			fail("cutoff", "entry %d does not cut the window at %s, which has events", index, show(start))
		}
	}
	for start := max(before, h.watermark).Window(window); start < now.Window(window); start = start.Add(window) {
		if len(c.made[start].Passed) == 0 {
			fail("cutoff", "entry %d cuts the window at %s ahead of the watermark, and names no host", index, show(start))
		}
	}
}

func (h *history) checkCut(cut cell.Cut) {
	if want := h.cuts.tallies[cut.Start]; cut.Tally != want.Tally || cut.Late != want.Late || cut.CompleteThrough != min(h.watermark, cut.End) {
		fail("cutoff", "the window at %s is cut as %+v, with the watermark at %s, and %+v and %+v are due in it", show(cut.Start), cut, show(h.watermark), want.Tally, want.Late)
	}
	for _, passed := range cut.Passed {
		if p := h.member(passed.Host, uint32(passed.Epoch)); passed != (cell.Passed{Producer: p.Producer, Bound: p.bound, LandedSeq: p.seq}) || p.bound >= cut.End {
			fail("cutoff", "the window at %s passes %+v, which is at seq %d and bound %s", show(cut.Start), passed, p.seq, show(p.bound))
		}
		if c := h.check.cutting; c != nil && c.unwellAt != nil && c.unwellAt[passed.Host] < passed.Bound.Add(-time.Second) {
			fail("cutoff", "the window at %s passes %v at %s, which has been healthy since %s", show(cut.Start), passed.Producer, show(passed.Bound), show(c.unwellAt[passed.Host]))
		}
		h.check.reached["host passed by a cut"]++
	}
	for _, p := range h.producers {
		listed := slices.ContainsFunc(cut.Losses, func(l cell.Loss) bool { return l.Producer == p.Producer })
		if overlaps := p.loss != nil && event.Time(p.loss.From) < cut.End && event.Time(p.loss.To) >= cut.Start; listed != overlaps {
			fail("cutoff", "the cut at %s lists the loss of %v: %t, want %t", show(cut.Start), p.Producer, listed, overlaps)
		}
	}
}

// checkFrameCuts fails a frame whose cutoff is not the one at its end, or that leaves out an entry with a cut.
func (h *history) checkFrameCuts(s source, from cell.Cursor, frame *wire.ReadFrame) {
	got, want := event.Time(max(frame.Cutoff, frame.Watermark)), h.entries[frame.NextIndex-1].cutoff
	if got != want && (got != event.Unset || s.FirstIndex() == 1) {
		fail("cutoff", "%s gives it as %s before entry %d, and it is %s", s.name, show(got), frame.NextIndex, show(want))
	}
	for _, cut := range h.cuts.made {
		index := cut.Cursor.Index - 1
		if from.Index <= index && index < frame.NextIndex && !slices.ContainsFunc(frame.Entries, func(l *wire.Logged) bool { return l.Index == index }) {
			fail("cutoff", "%s leaves out entry %d, which cuts a window", s.name, index)
		}
	}
}

// checkKeptForLateEvents fails a replica that would not keep, for a biller at the cutoff, every window whose late events it has yet to bill.
func (h *history) checkKeptForLateEvents(r *replica) {
	l, applied := r.intake.Ledger()
	first := uint64(1) // no earlier entry has an event of an unsealed window
	for index := uint64(2); index <= min(applied, h.last()); index++ {
		before := h.entries[index-1]
		if before.cutoff <= before.watermark || h.entries[index].expanded == nil {
			continue
		}
		unsealed := func(r row) bool { return r.time >= before.watermark.Window(window) }
		for first < index && !slices.ContainsFunc(h.entries[first].rows, unsealed) {
			first++
		}
		for _, biller := range []*wire.ReaderPosition{{Index: index}, {Index: applied, ClosedThrough: int64(before.cutoff.Window(window))}} {
			if kept := l.NeededAtCutoff(biller); kept > first {
				fail("cutoff", "for a biller that has yet to bill entry %d, %s would keep the log from %d, and entry %d has an event of a window that was unsealed", index, r.name, kept, first)
			}
		}
	}
}
