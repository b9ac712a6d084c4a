package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// retire adds a sandbox's older steps and some more to its shard's records, as it leaves memory.
func (w *worker) retire(sb *state.Sandbox, name string, steps []rules.Step) {
	if sb.Open {
		w.shard.Abandon(&sb.Key)
	}
	w.list = w.book.store.EncodeSteps(append(w.list[:0], sb.Older()...), steps, state.Unarchivable)
	w.archiveList(sb, name)
	w.book.store.Departures[sb.Key[0]].Add(sb.Key.Locator(w.book.Tenants.Value(sb.Tenant)), sb.Rests(), w.Start)
}

// departuresShare is the part of the memory that state.Departures may take.
const departuresShare = 16

// rememberDepartures comes before each slice, given its start. Only the cutoff makes late events common enough to repay the memory.
func (b *Book) rememberDepartures(start event.Time) {
	if len(b.CloseAt) > 0 && !b.hasLegacy() { // an upgrade archives names in ways of its own
		b.store.RememberDepartures(b.MaxBytes/departuresShare, max(start, b.Ahead.Through))
	}
}

// Proven says that no cell has any more events to land with a time before the given one. No bill depends on it.
func (b *Book) Proven(through event.Time) {
	defer b.Guard.Hold()()
	b.store.TrimDepartures(through)
}

// horizonOfNewcomer returns the Horizon of a sandbox that its shard lacks, given the worker's arrivals. Any earlier life of its name
// had come to rest before it left memory.
func (w *worker) horizonOfNewcomer(key *ident.Key, tenant uint32) event.Time {
	from := w.Start
	for i := range w.arrivals {
		from = min(from, w.arrivals[i].Place)
	}
	if from < w.Start {
		left := w.book.store.Departures[key[0]].LeftBy(key.Locator(w.book.Tenants.Value(tenant)))
		from = min(max(from, left), w.Start)
	}
	return w.book.firstHorizon(from)
}

// putAway adds to a sandbox's older steps, and archives them if they are many.
func (w *worker) putAway(sb *state.Sandbox, steps []rules.Step) {
	sb.Whole = sb.Whole && !slices.ContainsFunc(steps, isArchived)
	w.list = w.book.store.EncodeSteps(append(w.list[:0], sb.Older()...), steps, state.Unarchivable)
	if len(w.list) > w.book.store.MostOlderBytes() {
		w.archiveList(sb, sb.Name())
		w.list, sb.Whole = w.list[:0], false
	}
	sb.SetText(sb.Name(), w.list)
}

// archiveList makes a record of w.list.
func (w *worker) archiveList(sb *state.Sandbox, name string) {
	if len(w.list) == 0 {
		return
	}
	tenant := w.book.Tenants.Value(sb.Tenant)
	locator := sb.Key.Locator(tenant)
	if w.shard.Unnamed {
		locator = sb.Key.Locator("")
	}
	w.room = state.AppendRecord(w.room[:0], &sb.Key, tenant, name, w.list)
	w.framed = history.AppendRecord(w.framed[:0], locator, w.room)
	w.shard.Retired.AddFor(sb.Tenant, w.framed)
}

// hasPast reports whether the archive, or a released biller, may know a name.
func (b *Book) hasPast() bool { return len(b.store.Runs) > 0 || b.UpgradedCells > 0 }

// ArchiveAhead archives the retired sandboxes if they take more than so many bytes, so that no slice or save near a close has to.
func (b *Book) ArchiveAhead(least int64) error {
	if b.store.RetiredBytes() <= least {
		return nil
	}
	defer b.Guard.Hold()()
	defer b.store.Measure()
	return b.store.Archive()
}
