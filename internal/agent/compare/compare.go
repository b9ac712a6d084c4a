// Package compare checks that the events which have landed under a journal's names are its own.
//
// A name stands for one event, with two exceptions. A snapshot of a machine with its memory goes on in
// the same run, and release 0.1 kept no runs, so all its copies of an epoch have one. The running
// checksum shows a journal that its own epoch has its events. Any others that the cell takes for
// landed are compared, by fingerprint, with the cell's log, or if that has expired with the checksums at
// the ends of runs. What neither can show is owed.
//
// Where they differ, the journal's events get other names. Every copy that has those events must come
// to the same names, or they would land twice. So the names follow from the events alone:
//
//   - From the first event that differs, the run goes on under an id made from that event.
//   - An event that a branch of release 0.1 has landed takes the name that it has there.
//
// Copies never wait for one another. The ledger lets one of them land a name, and the rest compare.
// Like the shipper, this package holds no goroutine, clock or socket.
package compare

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// ErrRenamed means that the journal's names have changed, so the findings are out of date.
var ErrRenamed = errors.New("another copy of the journal has given the same names to other events")

// Memory is what earlier comparisons have settled for one epoch, in one life of the cell, since the epoch's
// names last changed or one of its runs was found to have forked.
type Memory struct {
	forks    int
	epoch    event.Epoch
	life     uint64
	settled  runs.Ranges
	foreign  []event.Epoch // old branches that have none of the journal's events
	thorough bool          // read the whole log, as its later part lacked some events
}

// Comparison is one reading of the host's part of the log.
type Comparison struct {
	// Request is for the read service. Its frames go to Take.
	Request *wire.ReadRequest

	j         *journal.Journal
	memory    *Memory
	stretches []*wire.Stretch
	branches  []*oldBranch
	forked    []runs.ID // the runs that this journal or the cell knows to have gone on in two machines
	saved     event.Seq
	mismatch  runs.Range // the checksum says that one of these differs

	doubt         runs.Ranges // their names have landed
	unreadable    runs.Ranges
	unsummed      runs.Ranges // a checksum would cover these, if all of them could be read
	pending       runs.Ranges // the readable ones in doubt that the log has yet to reach
	equal, differ runs.Ranges
	usurper       event.Fingerprint // of what has landed in place of the first that differs
}

// Begin returns the comparison that must be made before the findings can be trusted, or nil. If the
// journal has every name that its epoch has landed, agreed is that epoch's position, and otherwise zero.
// No commit job may be under way.
func (m *Memory) Begin(j *journal.Journal, f *wire.Findings, agreed journal.Position) (*Comparison, error) {
	state := j.State()
	if m.epoch != state.Epoch || m.life != f.GetLife() || m.forks != len(f.GetForkedRuns()) {
		*m = Memory{epoch: state.Epoch, life: f.GetLife(), forks: len(f.GetForkedRuns())}
	}
	landed := runs.RangesOf(f.GetLanded())
	c := &Comparison{j: j, memory: m, stretches: f.GetStretches(), saved: j.Saved().Seq, forked: slices.Clone(state.Forked)}
	if landed.Has(c.saved + 1) { // the present run goes on elsewhere too
		return nil, c.rename(nil, state.Enrolment.Runs.Tip())
	}
	for _, run := range f.GetForkedRuns() {
		c.forked = append(c.forked, runs.ID(run))
	}
	checked, err := c.checkSum(agreed)
	if err != nil {
		return nil, err
	}
	c.doubt = landed.Through(c.saved).Without(checked)
	c.chooseBranches(f.GetOldBranches(), checked)
	if len(c.doubt)+len(c.branches) == 0 {
		return nil, nil
	}
	if err := c.prepare(); err != nil {
		return nil, err
	}
	if c.complete() {
		return nil, c.conclude()
	}
	c.Request = &wire.ReadRequest{Version: wire.ReadVersion, Host: state.Host, Compare: true}
	if v := j.Verified(); v.Life == m.life && v.Index > 0 && !m.thorough {
		c.Request.Cursor = cell.Cursor{Cell: state.CellID, Life: v.Life, Index: v.Index + 1}.String()
	}
	return c, nil
}

// checkSum returns the events that need no comparison.
func (c *Comparison) checkSum(agreed journal.Position) (runs.Ranges, error) {
	verified := c.j.Verified().Seq
	if agreed.Seq == 0 {
		return c.memory.settled.With(runs.Between(0, verified)), nil
	}
	probe, err := c.j.Probe(agreed.Seq)
	if err != nil {
		return nil, err
	}
	if !probe.Known || probe.Sum == agreed.Sum {
		return c.memory.settled.With(runs.Between(0, max(verified, agreed.Seq))), nil
	}
	c.mismatch = runs.Range{After: min(verified, agreed.Seq-1), Through: agreed.Seq}
	if verified >= agreed.Seq { // that was in an earlier life of the cell
		return nil, nil
	}
	return runs.Between(0, verified), nil
}

func (c *Comparison) prepare() (err error) {
	from := c.doubt.Before(0)
	for _, b := range c.branches {
		from = min(from, b.after)
	}
	c.unreadable, err = c.j.Unreadable(from)
	if err != nil {
		return err
	}
	c.pending = c.doubt.Without(c.unreadable)
	for _, b := range c.branches {
		if err := b.index(c.j, runs.Between(b.after, c.saved).Without(c.unreadable)); err != nil {
			return err
		}
	}
	return nil
}

// Take takes the next frame, and reports whether the comparison is over. The journal must then ask
// for new findings. No commit job may be under way.
func (c *Comparison) Take(frame *wire.ReadFrame) (over bool, err error) {
	switch code := cell.Code(frame.ErrorCode); {
	case code != "":
		c.memory.thorough = c.memory.thorough || code != cell.Unavailable
		return true, fmt.Errorf("comparing the journal with the cell's log: %s", frame.ErrorMessage)
	case frame.Life != c.memory.life:
		return true, errors.New("the cell was recovered while the journal was being compared with its log")
	}
	if err := c.readFrame(frame); err != nil {
		return true, fmt.Errorf("comparing the journal with the cell's log: %w", err)
	}
	if !frame.Done && !c.complete() {
		return false, nil
	}
	if c.missedAny() && c.Request.Cursor != "" {
		c.memory.thorough = true
		return true, nil
	}
	return true, c.conclude()
}

// complete reports whether the rest of the log has nothing to add.
func (c *Comparison) complete() bool {
	for _, b := range c.branches {
		if b.reached < b.landed {
			return false
		}
	}
	return len(c.pending) == 0
}

// unknown is the events in doubt that the journal or the log no longer has.
func (c *Comparison) unknown() runs.Ranges { return c.doubt.Without(c.equal).Without(c.differ) }

func (c *Comparison) missedAny() bool {
	for _, b := range c.branches {
		if b.seen < b.landed {
			return true
		}
	}
	return len(c.unknown().Without(c.unreadable)) > 0
}
