package billing

import (
	"bytes"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// renew takes the common arrival, if this is it: the running host renews in time, on the same terms.
func (w *worker) renew(sb *state.Sandbox, a *fold.Arrival) bool {
	tail, terms, reach := &sb.Tail, sb.Terms, sb.Terms.Reach()
	terms.Update(&a.Terms)
	switch {
	case a.Kind != event.Renew || a.Stop != 0 || a.Host != tail.Host || a.Epoch != tail.Epoch || a.Seq <= tail.LastSeq || a.Boot.Doubtful():
		return false
	case a.Place < w.Start || a.Place > sb.Last+reach || a.Gap() > reach || !terms.Equal(&sb.Terms):
		return false
	}
	if a.After != tail.LastSeq || !mayHideRenews(sb) || !tail.Join(&a.Step) {
		return false
	}
	sb.Last = a.Until
	sb.Settled = a.Until + reach + 1
	return true
}

// mayHideRenews reports whether nothing depends on the renews of a running sandbox's tail: all
// were in time, and no other event is near enough to need them.
func mayHideRenews(sb *state.Sandbox) bool {
	tail := &sb.Tail
	for i := range sb.Others {
		s := &sb.Others[i]
		last := s.Last()
		if s.Host != tail.Host || tail.Kind == event.Renew && (s.Stop != 0 || rules.IsStop(s.Kind)) {
			last += state.Margin
		}
		if last > tail.Place {
			return false
		}
	}
	return tail.Gap() <= sb.Terms.Reach()
}

// isRenewable reports whether renew would take any timely renews that have the source of a sandbox's tail.
func isRenewable(sb *state.Sandbox) bool {
	tail, terms := &sb.Tail, sb.Terms
	if sb.Phase != state.Running || tail.Until != sb.Last || sb.Settled != sb.Last+terms.Reach()+1 {
		return false
	}
	terms.Update(&tail.Terms)
	return terms.Equal(&sb.Terms) && tail.TakesRenews() && !tail.Boot.Doubtful() && mayHideRenews(sb)
}

// renewAll joins to its sandbox each renewal that renewPacked takes, and returns how many. It marks the other matches' sandboxes.
func (w *worker) renewAll() (renewed int) {
	const together = warm.Together / 2 // each has two or three lines
	for some := range slices.Chunk(w.matches, together) {
		for _, m := range some {
			w.shard.Warm(int(m.sandbox))
		}
		for _, m := range some {
			r := &w.records[m.record]
			if r.renewed = !r.shared && w.renewPacked(int(m.sandbox), w.parts[r.part][r.at:]); r.renewed {
				renewed++
			} else {
				w.marked[m.sandbox] = true
			}
		}
	}
	return renewed
}

// renewPacked is renew for a prepaid sandbox that stays packed, given its only record. It reports false, and changes
// nothing, unless that is a renewal which keeps it running past the slice.
func (w *worker) renewPacked(number int, record []byte) bool {
	p, a, tail := w.shard.At(number), &w.renewal, &w.tail
	if !p.Prepaid() || *p.Key() != *fold.RecordKey(record) {
		return false
	}
	source := a.ReadRenewal(record, w.Start)
	if source == nil || !bytes.Equal(source, p.ReadRenews(tail)) {
		return false
	}
	reach := p.Settled() - 1 - tail.Until
	if a.After != tail.LastSeq || a.Gap() > reach || a.Until+reach < w.End {
		return false
	}
	if !tail.Lengthen(&a.Step, reach) || !w.shard.WriteRenews(number, p, tail, a.Until+reach+1) {
		return false
	}
	w.eventCounts.add(w.round.totals, p.Tenant(), a.Events())
	return true
}
