package main

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
)

// stampError is how far a stamp may be from the recorder's steady clock: --max-skew, and as much again for the recorder.
const stampError = 10 * second

// written is all that a writer learned about one event.
type written struct {
	*usage
	retry   *usage // a later try, if it gave the time that the first left out
	call    *appendCall
	writer  string
	sent    micros // the first try
	got     micros // the first receipt
	receipt *receipt
	counted bool // a reply with counts said that it was saved
	granted bool // a take that no try sent with ?ungranted=save
	held    bool // saved under a live hold
	unsure  bool // some try had no clear answer
	open    int  // tries whose end was not recorded
	landed  int  // its place in the final reading, or -1
}

// asked is the time that the event asked for, or 0.
func (w *written) asked() micros {
	if w.Hold != "" {
		return w.call.HoldTime
	}
	return w.Time
}

func (c *cellCheck) collectAppends() map[string]*written {
	all, began := map[string]*written{}, map[string]micros{}
	for _, l := range c.lines {
		call := l.Append
		if call == nil {
			continue
		}
		began[l.Client] = cmp.Or(began[l.Client], l.Sent)
		saved := call.Status == http.StatusOK
		c.expect("append replies", saved && (call.Counts != nil || len(call.Saved) == len(call.Events)) || call.NoGrant && !call.Ungranted && c.had(faultGrants, "") ||
			call.Status == http.StatusGatewayTimeout && c.had(faultDisposable, call.Host) && l.Got-l.Sent >= ackTimeoutSeconds*second ||
			c.pastHorizon(call, began[l.Client]) || slices.Contains([]int{inFlight, 0, 410, 500, 503, 507}, call.Status),
			"%s got %d and %d receipts for %d good events, the first %s", l.Client, call.Status, len(call.Saved), len(call.Events), call.Events[0].token())
		for i := range call.Events {
			e := &call.Events[i]
			if all[e.token()] == nil {
				all[e.token()] = &written{usage: e, call: call, writer: l.Client, sent: l.Sent, granted: e.isTake(), landed: -1}
			}
			w := all[e.token()]
			w.granted = w.granted && !call.Ungranted
			if e.Time != w.Time {
				w.retry = e
			}
			if call.Status == inFlight {
				w.open++
				continue
			}
			switch w.open--; {
			case saved && call.Counts != nil:
				n, known := len(call.Events), w.receipt != nil || w.counted
				fresh, again := call.Counts.Saved == n && call.Counts.Duplicates == 0, *call.Counts == counts{Duplicates: n}
				c.expect("replies with counts", fresh && !known || again && (known || w.unsure), "%s: %+v for %d events", e.token(), call.Counts, n)
				w.counted = true
			case i >= len(call.Saved):
				w.unsure = w.unsure || call.Status == 0 || call.Status == http.StatusInternalServerError || call.Status == http.StatusGatewayTimeout
			case w.receipt == nil:
				w.receipt, w.got, w.held, w.writer = &call.Saved[i], l.Got, call.HoldLive && e.Hold != "", l.Client
				c.expect("retry by id", w.receipt.Duplicate == w.counted || w.unsure && !w.counted, "%s has the wrong first receipt: %+v", e.token(), w.receipt)
			default:
				first := *w.receipt
				first.Duplicate = true
				c.expect("retry by id", call.Saved[i] == first || call.Saved[i].Duplicate && c.forked(call.Host), "%s: %+v, then %+v", e.token(), w.receipt, call.Saved[i])
			}
		}
	}
	return all
}

// pastHorizon reports whether a copy had to refuse a request, as the id of an event with a time may have been
// its original's, and the cell no longer had those. Only the copy's writer began after that fault.
func (c *cellCheck) pastHorizon(call *appendCall, writerBegan micros) bool {
	at, outlived := c.faults[fault{Kind: faultOutlived, Target: call.Host}]
	dated := func(e usage) bool { return e.ID != "" && (e.Time != 0 || e.Hold != "") }
	return call.TooOld && outlived && writerBegan > at && slices.ContainsFunc(call.Events, dated)
}

func (c *cellCheck) forked(host string) bool { return c.had(faultForked, host) }

// destroyed reports whether the disk that the event went to may have lost it.
func (c *cellCheck) destroyed(w *written) bool {
	for f, at := range c.faults {
		if f.Kind == faultDestroyed && f.Target == w.call.Host && (f.Epoch == 0 || w.sent < at && (w.receipt == nil || w.receipt.Epoch == f.Epoch)) {
			return !c.had(faultIntact, w.token())
		}
	}
	return false
}

// forced reports whether a fork had to move an event, because the watermark had passed the time it was promised.
// After `cell recover`, that may have been the watermark of the earlier life.
// With grants a new epoch starts at the frontier, which is the end of a window.
func (c *cellCheck) forced(w *written, promised micros) bool {
	landed := c.events[w.landed].Time
	pastFrontier := c.had(faultGrants, "") && promised < landed-landed%c.window
	return c.forked(w.call.Host) && !c.had(faultTogether, w.call.Host) && (c.recovered() || pastFrontier || promised < c.watermarkAbove(w.landed))
}

func (c *cellCheck) checkAppends() {
	all := c.collectAppends()
	for i := range c.events {
		e := &c.events[i]
		w := all[e.token()]
		if !c.expect("P1 nothing invented", w != nil && (w.receipt != nil || w.counted || w.unsure || w.open > 0), "%+v was refused, or never sent", e) ||
			!c.expect("P1 once", w.landed < 0, "%s landed again, as %v seq %d", e.token(), e.producer(), e.Seq) {
			continue
		}
		w.landed = i
		c.checkLanded(w, e)
	}
	c.checkMovedCounts(all)
	journals := map[string][]*written{}
	for _, token := range slices.Sorted(maps.Keys(all)) {
		w := all[token]
		switch {
		case w.receipt == nil && w.counted:
			c.expect("P1 lands", w.landed >= 0 || c.destroyed(w), "%s was counted as saved, and never landed", token)
		case w.receipt == nil:
			first := all[w.call.Events[0].token()]
			c.expect("all or none", (w.landed < 0) == (first.landed < 0) || c.destroyed(w), "only part of the batch of %s landed", token)
		case w.landed >= 0:
			c.expect("P1 lands", true, "")
			journals[w.writer] = append(journals[w.writer], w)
		default:
			c.checkMissing(w)
		}
	}
	for _, journal := range journals {
		slices.SortFunc(journal, func(a, b *written) int {
			return cmp.Or(cmp.Compare(a.receipt.Epoch, b.receipt.Epoch), cmp.Compare(a.receipt.Seq, b.receipt.Seq))
		})
		for i, w := range journal[1:] {
			before := journal[i]
			c.expect("P2 journal order", before.landed < w.landed, "%+v landed before %+v", c.events[w.landed], c.events[before.landed])
		}
	}
}

// checkMovedCounts compares each count of moves with what landed. A fork may move more events later.
func (c *cellCheck) checkMovedCounts(all map[string]*written) {
	for _, l := range c.lines {
		if call := l.Append; call != nil && call.Counts != nil && call.Counts.Saved > 0 && !c.forked(call.Host) {
			moved, unknown := 0, 0
			for _, e := range call.Events {
				if at := all[e.token()].landed; at < 0 || c.events[at].ClockFault || c.movedToGrant(call.Host, c.events[at].Time) {
					unknown++
				} else if c.events[at].Reported != 0 {
					moved++
				}
			}
			c.expect("replies with counts", moved <= call.Counts.Moved && call.Counts.Moved <= moved+unknown,
				"the batch of %s got %+v, and %d landed as moved", call.Events[0].token(), call.Counts, moved)
		}
	}
}

// ceilingLead is the most that a floor is ahead of a sound clock, with room for skew.
const ceilingLead = 2 * second

// underCeiling reports whether a crash can have left the host's floor at that time.
func (c *cellCheck) underCeiling(host string, floor micros) bool {
	return c.crashes == nil || slices.ContainsFunc(c.crashes[host], func(at micros) bool { return at < floor && floor <= at+ceilingLead })
}

func (c *cellCheck) checkLanded(w *written, e *usage) {
	original, labels := e.asGiven()
	if w.retry != nil && w.retry.Time == original {
		w.usage = w.retry
	}
	c.expect("P1 same content", e.Host == w.call.Host && (e.ID == w.ID || e.ID == "" && c.had(faultLocalIDs, "")) && e.Type == w.Type && e.Tenant == w.Tenant && e.Sandbox == w.Sandbox &&
		maps.Equal(e.Values, w.Values) && maps.Equal(labels, w.Labels), "sent %+v, read %+v", w.usage, e)
	r := w.receipt
	// Just after a crash the floor is ahead of the clock. It lifts stamps and holds, and says so.
	// A fork may have moved the event again since.
	saved := e.Time
	if r != nil {
		saved = r.Time
	}
	lifted := e.Reported != 0 && original < saved && saved-original <= ceilingLead && c.underCeiling(e.Host, saved) && (w.asked() == 0 || w.Hold != "" && saved == w.asked())
	if w.asked() != 0 {
		c.expect("moves keep the time", lifted || original == w.asked(), "%s asked for %v: %+v", e.token(), w.asked(), e)
	}
	if r == nil {
		return
	}
	if w.asked() == 0 {
		c.expect("stamps are true", w.sent-stampError < original && original < w.got+stampError, "%s was sent at %v, and stamped %v", e.token(), w.sent, original)
	}
	if w.asked() == 0 || w.held {
		c.expect("stamps not moved", !r.Moved || lifted || c.movedToGrant(e.Host, r.Time) || w.held && c.forced(w, w.asked()) || c.had(faultDisposable, e.Host) && c.forced(w, original), "%s: %+v", e.token(), r)
	}
	if c.forked(e.Host) && e.Epoch != r.Epoch && !c.had(faultDisposable, e.Host) {
		c.expect("moves keep the time", e.Time >= r.Time && (original == cmp.Or(w.asked(), r.Time) || lifted), "saved as %+v, read as %+v", r, e)
		c.expect("stamps not moved", e.Time == r.Time || c.forced(w, r.Time) || c.movedToGrant(e.Host, e.Time), "saved as %+v, and moved needlessly: %+v", r, e)
		return
	}
	if e.Time > r.Time && e.Reported != 0 && !w.granted && c.movedToGrant(e.Host, e.Time) {
		c.expect("moves keep the time", r.Moved || original == r.Time, "saved as %+v, read as %+v", r, e)
		r = &receipt{r.Epoch, r.Seq, e.Time, true, r.Duplicate}
	}
	c.expect("P1 as acknowledged", *r == receipt{e.Epoch, e.Seq, e.Time, e.Reported != 0, r.Duplicate}, "saved as %+v, read as %+v", r, e)
}

// checkMissing excuses a saved event only if its disk was destroyed and its own window says so.
func (c *cellCheck) checkMissing(w *written) {
	who, r := producer{w.call.Host, w.receipt.Epoch}, w.receipt
	c.expect("P6 landed in full", c.states[who].State != "retired", "%v retired without %s, saved as %+v", who, w.token(), r)
	if !c.expect("P1 lands", c.destroyed(w) && c.states[who].State == "lost", "%s, saved as %+v, never landed", w.token(), r) {
		return
	}
	told := false
	for _, versions := range c.sealed {
		if m := versions[0]; m.Start <= r.Time && r.Time < m.End {
			told = m.tellsOf(who)
		}
	}
	c.expect("losses are told", told, "%s, saved as %+v, is lost, and its window does not say so", w.token(), r)
}
