package placing

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
)

// Placer gives each new event its final time.
type Placer struct {
	clocks  *stamp.Clocks
	list    *inventory.List
	holds   *holds.Table
	history history.View
	bootID  string
	maxSkew time.Duration

	stepBack stepBack
}

// New returns a Placer that reads the journal's other parts as they change.
func New(clocks *stamp.Clocks, list *inventory.List, live *holds.Table, saved history.View, bootID string, maxSkew time.Duration) Placer {
	return Placer{clocks: clocks, list: list, holds: live, history: saved, bootID: bootID, maxSkew: maxSkew}
}

// Progress is how far the journal has got when it looks at the clocks.
type Progress struct {
	Assigned place // the last event that has a seq; its epoch is zero until the journal has enrolled
	Marked   place // the last event that the newest mark covers
	Past     []lineage.Past
	Stopped  bool // the journal no longer writes
}

// Look notices a step back of the clock. It must take each reading before the list of sandboxes does.
func (pl *Placer) Look(at stamp.Reading, journal Progress) {
	if last := &pl.list.Vitals; last.BootID == pl.bootID && last.Boot > 0 {
		pl.noteStepBack(at, journal)
	}
	pl.stepBack.resumed = true
}

// Append is what the events of one append have in common.
type Append struct {
	At     stamp.Reading
	Floor  event.Time
	After  event.Seq      // the append's first new event follows this seq
	Spell  event.Time     // the name of the present spell, or Unset if the time is checked
	Source running.Source // the list's Source for that spell

	turns   appendTurns
	changed map[running.Name]event.Time // the latest of each sandbox's new changes
	repeats map[running.Name]event.Seq  // see NoteRepeat
}

// placement is how one event got its time.
type placement struct {
	Dating stamp.Dating
	// Record has the clock and the reading that the event's record must name. It is zero if the append's own will do.
	Record moment
	Flags  wal.Flags // that the record must have
	// Amended says that the event may have another time than Clocks.Place alone gives it.
	Amended bool
	// DownUnchecked says that any Down of the event is by a clock whose error is not known. No shift corrects a Down.
	DownUnchecked bool
	// Presumed says that the event is a stop with no time, which has been dated at a last sign of life that it may have outlived.
	Presumed bool

	seq   event.Seq
	least event.Time
}

// Place sets placed to the given event with its final time. The event has that seq, and must not land before least.
func (pl *Placer) Place(given, placed *event.Event, seq event.Seq, least event.Time, a *Append) placement {
	result := placement{Dating: pl.clocks.Date(given, &a.At), seq: seq, least: least}
	*placed = *given
	pl.clocks.Place(placed, &result.Dating, &a.At, a.Floor, least)
	pl.keepInLife(given, placed, &result, a)
	pl.keepOrder(given, placed, &result, a)
	if given.Tracked {
		pl.follow(given, placed, &result, a)
		placed.Boot = pl.clocks.BootOf(result.Dating, a.At)
	}
	result.Record = pl.clocks.RecordOf(result.Dating, a.Spell, &a.At, a.Floor)
	from := a.Source
	if result.Record.Spell != event.Unset {
		from = pl.list.Source(result.Record.Spell)
	}
	if at := retime.Billed(placed); given.Type.IsLifecycle() && at > from.Until && pl.isOfEarlierBoot(given, at, &result.Dating, a) {
		result.Flags, from.Until = wal.FlagEarlierBoot, event.MaxTime
	}
	result.Record = pl.dateStop(given, placed, &result, a, from)
	result.Record = pl.markUndated(given, a, result.Record, from)
	return result
}

// isOfEarlierBoot is for an event whose time is too near the boot to tell by itself, since its clock may be off by the skew.
// An uptime names its boot, and a time by the journal's checked clock needs no such margin.
func (pl *Placer) isOfEarlierBoot(given *event.Event, at event.Time, d *stamp.Dating, a *Append) bool {
	if d.Uptime != nil {
		return pl.list.NamesEarlierBoot(given, at)
	}
	return a.At.ByJournal && given.Time != event.Unset && !a.At.Unchecked && !d.Unchecked() && pl.list.PrecedesBoot(at)
}
