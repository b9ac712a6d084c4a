package upkeep

import (
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// The scrub reads scrubBytes once in scrubEvery.
	scrubEvery, scrubBytes = 500 * time.Millisecond, 4 << 20
	// ScrubRest is the time between the scrub's passes over the log.
	ScrubRest = time.Minute
	// askEvery is the time between requests to peers for damaged entries.
	askEvery = 200 * time.Millisecond
	// RereadEvery is the time between tries of entries that could not be read.
	RereadEvery = time.Second
	// DamageSettles is how long entries must stay unreadable before a recovery takes them for damaged.
	DamageSettles = 3 * RereadEvery
	// maxDamage limits the spans that are under repair. Any further damage is found again later.
	maxDamage = 16
)

// Damage finds the entries of the log that cannot be read, and has them repaired.
type Damage struct {
	// ScrubFrom is the entry that the scrub reads next, and ScrubTimer is when. A ScrubFrom of zero stands for the oldest entry.
	ScrubFrom  uint64
	ScrubTimer chore.Timer

	*shared
	// spans has the damage that is known, in the order in which it was found.
	spans []Span
	// since is the boot time at which the first span was found, or at which some entries were last mended.
	since time.Duration
	// asks and rereads count the requests to peers and the tries on this disk, so that peers and spans take turns.
	asks, rereads         int
	askTimer, rereadTimer chore.Timer
	// scrubbedFirst is true once a pass of the scrub has begun at the oldest entry.
	scrubbedFirst bool
	// tailChecked is true once checkTail has been started. surveyed is true once a survey has ended, while there is damage.
	tailChecked, surveyed bool
	// Each of these is true while its chore runs.
	scrubbing, checkingTail, surveying, repairing, rereading bool
}

// Note takes entries that could not be read, so that they are fetched from a peer.
func (d *Damage) Note(found *seglog.DamageError) {
	if d.Has(found.From) || len(d.spans) >= maxDamage {
		return
	}
	d.chores.Log.Error("the log is damaged: asking the other replicas", "error", found)
	if len(d.spans) == 0 {
		d.since, d.rereadTimer = d.now().Boot, chore.After(d.now(), RereadEvery)
	}
	d.spans, d.askTimer = append(d.spans, Span{found.From, found.To}), 0
}

// ReadFailed takes the result of any read of the log, which may be nil.
func (d *Damage) ReadFailed(err error) {
	if found, ok := errors.AsType[*seglog.DamageError](err); ok {
		d.Note(found)
	} else if !errors.Is(err, seglog.ErrCompacted) && !errors.Is(err, seglog.ErrUnavailable) {
		d.chores.Warn("cannot read the log", err)
	}
}

// Forget is for a log whose end has been replaced. Whatever is still damaged will be found again.
func (d *Damage) Forget() { d.spans = nil }

// Spans returns the known damage. The caller must not change it.
func (d *Damage) Spans() []Span { return d.spans }

// Asks counts the requests that have been sent to peers for damaged entries.
func (d *Damage) Asks() int { return d.asks }

// Has reports whether an entry is known to be damaged.
func (d *Damage) Has(index uint64) bool {
	return slices.ContainsFunc(d.spans, func(s Span) bool { return s.From <= index && index <= s.To })
}

// After reports whether any entry after an index is known to be damaged.
func (d *Damage) After(index uint64) bool {
	return slices.ContainsFunc(d.spans, func(s Span) bool { return s.To > index })
}

// Age is how long the known damage has gone without any repair. It means nothing if there is no damage.
func (d *Damage) Age() time.Duration { return d.now().Boot - d.since }

func (d *Damage) olderThan(age time.Duration) bool { return len(d.spans) > 0 && d.Age() >= age }

func (d *Damage) tickScrub(v View) {
	if !d.scrubbing && d.ScrubTimer.Due(d.now(), scrubEvery) {
		d.scrub()
	}
	if !d.tailChecked && !v.HasLeader && v.Applied.Index < v.Durable && d.now().Boot-v.LeaderSince > quietFor {
		d.checkTail(v)
	}
}

func (d *Damage) scrub() {
	from, next := d.ScrubFrom, uint64(0)
	d.chores.Run(&d.scrubbing, func() (err error) {
		next, err = d.dir.Log.Scrub(from, scrubBytes)
		return err
	}, func(err error) {
		d.ReadFailed(err)
		d.scrubbedFirst = d.scrubbedFirst || from == 0
		d.ScrubFrom = next
		if next != 0 || !d.scrubbedFirst {
			return
		}
		d.ScrubTimer = chore.After(d.now(), ScrubRest)
		if from != 0 { // rewriting the state mends a copy of it that has rotted; checkpoints are rewritten anyway
			d.replica.RewriteState()
		}
	})
}

// checkTail reads, once, the entries that a replica with no leader has yet to apply. A recovery must know of any damage there.
func (d *Damage) checkTail(v View) {
	from, to := v.Applied.Index+1, v.Durable
	d.tailChecked = true
	d.chores.Run(&d.checkingTail, func() (err error) {
		for from != 0 && from <= to && err == nil {
			from, err = d.dir.Log.Scrub(from, scrubBytes)
		}
		return err
	}, d.ReadFailed)
}

// needsSurvey reports whether a recovery might cut the log at damage that is not the first. The scrub starts
// anywhere, so it may have yet to reach earlier damage.
func (d *Damage) needsSurvey(v View) bool {
	return len(d.spans) > 0 && !d.surveyed && !d.copying(v) && (v.Alone || !v.HasLeader && d.Age() > quietFor)
}

// surveyDue reports whether to start a survey. Damage that comes after all has been mended gets a new survey.
func (d *Damage) surveyDue(v View) bool {
	d.surveyed = d.surveyed && len(d.spans) > 0
	return d.needsSurvey(v) && !d.surveying
}

// survey reads the log from an entry up to the last known damage.
func (d *Damage) survey(from uint64) {
	var to uint64
	for _, s := range d.spans {
		to = max(to, s.From)
	}
	var found []error
	d.chores.Run(&d.surveying, func() error {
		for from != 0 && from < to && len(found) < maxDamage {
			next, err := d.dir.Log.Scrub(from, scrubBytes)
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
		d.surveyed = true
		for _, err := range found {
			d.ReadFailed(err)
		}
	})
}

func (d *Damage) tickRepair() {
	if len(d.spans) > 0 && d.askTimer.Due(d.now(), askEvery) {
		d.askForRepair()
	}
	if len(d.spans) > 0 && !d.rereading && d.rereadTimer.Due(d.now(), RereadEvery) {
		d.reread()
	}
}

// askForRepair asks the next peer for the next span.
func (d *Damage) askForRepair() {
	first := d.dir.Log.FirstIndex()
	d.spans = slices.DeleteFunc(d.spans, func(s Span) bool { return s.To < first })
	up := d.replica.Peers()
	if len(up) > 0 && len(d.spans) > 0 && !d.repairing {
		d.asks++
		s := d.spans[d.asks/len(up)%len(d.spans)]
		d.replica.AskForEntries(up[d.asks%len(up)].Addr, Span{max(s.From, first), s.To})
	}
}

// Repair writes a peer's entries over damaged ones. It stops at the first entry whose term differs from this log's.
func (d *Damage) Repair(entries []seglog.Entry) {
	if i := slices.IndexFunc(entries, func(e seglog.Entry) bool { return d.dir.At(e.Index).Term != e.Term }); i >= 0 {
		entries = entries[:i]
	}
	if d.repairing || len(entries) == 0 || !d.Has(entries[0].Index) {
		return
	}
	from, to := entries[0].Index, entries[len(entries)-1].Index
	d.chores.Run(&d.repairing, func() error { return d.dir.Log.Repair(entries) }, func(err error) {
		if err != nil {
			d.ReadFailed(err)
			return
		}
		d.chores.Log.Info("repaired the log", "from", from, "to", to)
		d.mended(from, to)
	})
}

// reread tries the next damaged span again. The read may have failed only for a moment, and no peer need have the entries.
func (d *Damage) reread() {
	d.rereads++
	s := d.spans[d.rereads%len(d.spans)]
	var read uint64
	d.chores.Run(&d.rereading, func() error {
		entries, err := d.dir.Log.Read(s.From, s.To+1, ReadBytes)
		read = uint64(len(entries))
		return err
	}, func(error) {
		if read > 0 {
			d.chores.Log.Info("the log can be read again", "from", s.From, "to", s.From+read-1)
			d.mended(s.From, s.From+read-1)
			d.rereadTimer = 0
		}
	})
}

func (d *Damage) mended(from, to uint64) {
	for i := range d.spans {
		if s := &d.spans[i]; s.From <= to && from <= s.To {
			s.From = to + 1
		}
	}
	d.spans = slices.DeleteFunc(d.spans, func(s Span) bool { return s.From > s.To })
	d.askTimer, d.since = 0, d.now().Boot
}
