package recall

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// FileName is the file that says how much of the cell's log the ids cover.
const FileName = "recalled"

// recalled is how much of the host's landed events the journal's ids cover. Its file has the exported fields.
type recalled struct {
	Epochs map[event.Epoch]event.Seq `json:"epochs"`
	Sums   map[event.Epoch]event.Sum `json:"sums"` // of each epoch, that far
	// The life of the cell that those are from. The entries of its log up to this one have no others.
	Life  uint64 `json:"life,string"`
	Index uint64 `json:"index"`
	// The journal's own ids after one place and up to another have been lost since.
	LostAfter   place `json:"lost_after,omitzero"`
	LostThrough place `json:"lost_through,omitzero"`
	// LostIn is the last epoch in which the journal has lost ids of its own. It outlasts the reading for them, since
	// a copy can land their events later.
	LostIn event.Epoch `json:"lost_in,omitzero"`
	stamp.Foreign

	started   place // the end of the journal at the start
	inherited place // the events up to here were there at the start, and have yet to be compared
	compared  place // set if the last reading could not store its ids, and so covers only the events up to here
	heard     bool  // the store has said what has landed
	active    bool  // a Recall is under way
	words     lastWords
}

// Journal is what a recall asks of its journal.
type Journal interface {
	// Failed is the error that stopped all writing, or nil.
	Failed() error
	// Present returns the present epoch. Earlier returns an earlier one, or nil if the journal does not have it.
	Present() Epoch
	Earlier(epoch event.Epoch) *Epoch
	// Time is the journal's time, and Floor the least time that a new event can have.
	Time(now clock.Now) event.Time
	Floor() event.Time
	// Rebooted is when the machine came back from its last reboot, or Unset.
	Rebooted(now clock.Now) event.Time
	// WithRoom makes room for a write on a full disk.
	WithRoom(write func() error) error
	// Rename stores a state with some events renamed. Dispute gives events up, so that the cell comes to owe them.
	Rename(state lineage.State, renamings []runs.Renaming) error
	Dispute(doubt runs.Range) error
	// Redate rewrites a segment so that some of its events are billed at other times. guessed says that those are estimates.
	Redate(s *wal.Segment, to map[event.Seq]event.Time, guessed bool, now clock.Now) error
}

// Options is the parts of a journal that a recall works on.
type Options struct {
	FS      disk.FS
	Dir     string
	MaxSkew time.Duration
	MaxLate time.Duration
	Adopter bool // the process is not the host's own, and takes no appends

	Journal   Journal
	History   history.View
	Guard     *dedupe.Guard
	Clocks    *stamp.Clocks
	Sandboxes *inventory.List
}

// Recaller keeps what the readings of the cell's log have covered, and begins each reading.
type Recaller struct {
	Options
	recalled recalled
}

// New returns a Recaller that covers nothing. It reads no file.
func New(opt Options) Recaller { return Recaller{Options: opt} }

// Load reads what earlier processes have covered.
func (rc *Recaller) Load() error { return rc.recalled.load(rc.FS, rc.Dir) }

// NoteStart records that the events so far were saved by earlier processes.
func (rc *Recaller) NoteStart() {
	rc.recalled.inherited, rc.recalled.started = rc.History.End(), rc.History.End()
}

// Foreign returns what the readings have shown of other journals' clocks. The result follows later readings.
func (rc *Recaller) Foreign() *stamp.Foreign { return &rc.recalled.Foreign }

// Heard reports whether the store has said what has landed, since the journal was opened.
func (rc *Recaller) Heard() bool { return rc.recalled.heard }

// CoversAny reports whether any epoch is known to be covered.
func (rc *Recaller) CoversAny() bool { return len(rc.recalled.Epochs) > 0 }

// Active reports whether a reading is under way.
func (rc *Recaller) Active() bool { return rc.recalled.active }

func (rc *Recaller) state() *lineage.State { return rc.Journal.Present().State }

// Epoch is one epoch of the journal.
type Epoch struct {
	Log     *wal.Log
	State   *lineage.State
	Reached event.Seq // how far the epoch has been seen to land, in any life of the cell
}

// load takes a file that is lost or damaged for one that covers nothing.
func (r *recalled) load(files disk.FS, dir string) error {
	path := filepath.Join(dir, FileName)
	data, err := disk.ReadFile(files, path)
	if err == nil {
		err = frames.Decode(data, r)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, frames.ErrUnreadable) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// enter turns to the life that has welcomed the journal. A recovered cell can give an epoch's last seqs to
// other events, so what was read in another life counts only for the epochs that are just as they were.
func (r *recalled) enter(landed *HostLandings) {
	if r.Life == landed.Life {
		return
	}
	r.Life, r.Index, r.Epochs = landed.Life, 0, maps.Clone(r.Epochs)
	for epoch, seq := range r.Epochs {
		if landed.Epochs[epoch] != seq || landed.Sums[epoch] != r.Sums[epoch] {
			r.Epochs[epoch] = 0
		}
	}
}

// noteRecalled stores how far the ids reach. A journal that has stopped keeps that to itself: the next
// start may find records that this one cannot see, and has to look for repeats among them.
func (rc *Recaller) noteRecalled(epochs map[event.Epoch]event.Seq, landed *HostLandings) {
	sums := map[event.Epoch]event.Sum{}
	for epoch, seq := range epochs {
		if sums[epoch] = rc.recalled.Sums[epoch]; seq == landed.Epochs[epoch] {
			sums[epoch] = landed.Sums[epoch]
		}
	}
	if rc.recalled.Epochs, rc.recalled.Sums = epochs, sums; rc.Journal.Failed() == nil {
		rc.recalled.save(rc.FS, rc.Dir)
	}
}

// save may fail, as the next start then only recalls some again.
func (r *recalled) save(files disk.FS, dir string) {
	_ = disk.Replace(files, filepath.Join(dir, FileName), frames.Encode(r))
}

// NoteBilledGone records that the cell lacks events which another journal of the host had billed in the windows before a time.
func (rc *Recaller) NoteBilledGone(before event.Time) {
	if before <= rc.recalled.BilledGoneUntil {
		return
	}
	if rc.recalled.BilledGoneUntil = before; rc.Journal.Failed() == nil { // see noteRecalled
		rc.recalled.save(rc.FS, rc.Dir)
	}
}

// NoteLostIDs implements retryid.Source.
func (rc *Recaller) NoteLostIDs(after, through place) {
	r := &rc.recalled
	if r.Index = 0; through == (place{}) {
		r.Epochs = nil
	} else {
		lost := r.lost().With(after, through)
		r.LostAfter, r.LostThrough = lost.After, lost.Through
		// A copy may have landed those events under any later epoch.
		r.LostIn, r.Epochs = max(r.LostIn, through.Epoch), maps.Clone(r.Epochs)
		for epoch := range r.Epochs {
			if epoch > after.Epoch {
				r.Epochs[epoch] = 0
			}
		}
	}
	if rc.Journal.Failed() != nil { // see noteRecalled
		r = &recalled{LostAfter: r.LostAfter, LostThrough: r.LostThrough, LostIn: r.LostIn}
	}
	r.save(rc.FS, rc.Dir)
}

func (r *recalled) lost() history.Gap { return history.Gap{After: r.LostAfter, Through: r.LostThrough} }

// reachedIn is how far the journal has seen an epoch land as its own, in any life of the cell.
func (rc *Recaller) reachedIn(epoch event.Epoch) event.Seq {
	if epoch == rc.state().Epoch {
		return rc.Journal.Present().Reached
	}
	if view := rc.Journal.Earlier(epoch); view != nil {
		return view.Reached
	}
	return 0
}

// cover records that the ids reach so far in some epochs, if that is news.
func (rc *Recaller) cover(reached map[event.Epoch]event.Seq, landed *HostLandings) {
	epochs := map[event.Epoch]event.Seq{}
	maps.Copy(epochs, rc.recalled.Epochs)
	if maps.Copy(epochs, reached); !maps.Equal(epochs, rc.recalled.Epochs) {
		rc.noteRecalled(epochs, landed)
	}
}

// Compared is the last event that may be sent before another reading. That has no limit unless the last could not store its ids.
func (rc *Recaller) Compared() event.Seq {
	switch at := rc.recalled.compared; at.Epoch {
	case 0:
		return runs.End
	case rc.state().Epoch:
		return at.Seq
	}
	return 0
}
