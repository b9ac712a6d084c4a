package journal

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Batch is a run of saved events as one block, without the ids that are local.
type Batch struct {
	End   Position
	Block []byte

	merged *wal.Buffer // in place of Block
	clues  clue.Set
	unsure []clue.Key // of the events whose records do not say who dated them
}

// Unencoded returns the events of a batch from Shippable that has no Block yet, or else nil. Encode or Release must follow.
func (b *Batch) Unencoded() *event.Columns {
	if b.merged == nil {
		return nil
	}
	return &b.merged.Columns
}

// Encode gives the batch its Block, if it lacks one.
func (b *Batch) Encode() {
	if b.merged != nil {
		b.Block = block.Append(nil, &b.merged.Columns)
		b.Release()
	}
}

// Release lets go of any unencoded events.
func (b *Batch) Release() {
	if b.merged != nil {
		b.merged.Release()
		b.merged = nil
	}
}

// BatchBytes is the size at which Read stops adding records to a batch.
const BatchBytes = wal.BatchBytes

// ErrSurveying means that a call has read a part of the events, and must be made again in the next step.
var ErrSurveying = wal.ErrSurveying

// IsDamage reports whether err says that saved events cannot be read.
func IsDamage(err error) bool { return wal.IsDamage(err) }

// Read returns the next batch after seq, with no event beyond through, where seq < through ≤ Saved.
// If the event after seq cannot be read, the error is a *Damage.
func (j *Journal) Read(seq, through event.Seq) (Batch, error) {
	b, err := j.readUnencoded(seq, through)
	b.Encode()
	return b, err
}

// readUnencoded is Read, but leaves the events unencoded if they are not a block already.
func (j *Journal) readUnencoded(seq, through event.Seq) (Batch, error) {
	var b Batch
	var unjudged []stamp.UnjudgedRun
	judge := cmp.Or(j.viewed, j)
	suspect := judge.clocks.SuspectsAClock()
	read, err := j.log.Read(seq, through, func(r *wal.Record, first, last event.Seq, c *event.Columns) {
		b.addClues(r, first, last, c)
		run := stamp.UnjudgedRun{Origin: r.Origin, First: int(first - seq - 1), Last: int(last - seq - 1)}
		run.Unshifted, run.Suspect = j.isUnshifted(r), suspect && r.Is(wal.FlagPromptTimes|wal.FlagRemoteTimes)
		run.Paused = judge.clocks.PausedSince(r.Origin)
		mayRepeat := judge.clocks.MayRepeatGone(r.Origin) || judge.clocks.MayRepeatBilled(r.Origin)
		if run.Unshifted || run.Suspect || run.Paused || mayRepeat || judge.clocks.MayBeOfImage(r.Origin) {
			unjudged = append(unjudged, run)
		}
	})
	if err != nil {
		return Batch{}, err
	}
	b.End, b.Block, b.merged = read.End, read.Block, read.Merged
	if len(unjudged) > 0 && judge.Level() >= level.Tracked {
		b.Encode()
		b.Block, err = judge.clocks.MarkUnjudged(b.Block, unjudged)
	}
	return b, err
}

// Walk calls visit with each run of saved events after seq, in order. The
// columns are nil for count events that cannot be read, and valid only during the call.
func (j *Journal) Walk(seq event.Seq, visit func(first event.Seq, count int, c *event.Columns) error) error {
	return j.log.WalkFrom(seq, func(r *wal.Record, c *event.Columns) error {
		first := max(r.First, seq+1)
		return visit(first, int(r.Last()-first+1), c)
	})
}

// Saved is the position after the last synced event.
func (j *Journal) Saved() Position { return j.log.Saved() }

// Bytes is the size of the segments.
func (j *Journal) Bytes() int64 { return j.log.Bytes() }

// Waiting describes the saved events after seq: when the first was saved, and about how many bytes they take.
func (j *Journal) Waiting(seq event.Seq) (savedAt event.Time, bytes int64, err error) {
	return j.log.Waiting(seq)
}

// Probe examines the position at seq, which must not be beyond Saved.
func (j *Journal) Probe(seq event.Seq) (wal.Probe, error) { return j.log.Probe(seq) }

// HasHole reports whether some event after seq is already known to be damaged or gone, which pins the bound.
func (j *Journal) HasHole(seq event.Seq) (bool, error) { return j.log.HasHole(seq) }

// BeforeIDs is how far the events after seq go before a record has an id.
func (j *Journal) BeforeIDs(seq event.Seq) (event.Seq, error) { return j.log.BeforeIDs(seq) }

// Unreadable lists the events after seq that are damaged or gone.
func (j *Journal) Unreadable(seq event.Seq) (runs.Ranges, error) { return j.log.Unreadable(seq) }

// Survey is Unreadable in steps. It may miss damage that is newer than its first step since the last request for an epoch.
func (j *Journal) Survey(seq event.Seq) (runs.Ranges, error) { return j.log.Survey(seq) }

// EarliestOf is the earliest time among some events, or MaxTime if there are none.
func (j *Journal) EarliestOf(events runs.Ranges) (event.Time, error) { return j.log.EarliestOf(events) }

// OfTenants lists the events in among that are readable, come after seq, and have a wanted tenant.
func (j *Journal) OfTenants(seq event.Seq, among runs.Ranges, wanted func(tenant string) bool) (runs.Ranges, error) {
	return j.log.OfTenants(seq, among, wanted)
}

// BeginStep must come between calls that return ErrSurveying.
func (j *Journal) BeginStep() { j.log.BeginStep() }

// RetryReads times the refusals that reads have met, and has the next reads ask the device again.
func (j *Journal) RetryReads(now clock.Now) { j.log.RetryReads(now.Boot) }
