// Package core is the biller without its goroutines, clocks and SQL. An Intake takes the cells'
// pages and seals slices of time. A Closer bills those, and returns parts and checkpoints to commit.
// A window is one part, or several if it is closed by tenant.
//
// A window's bill is a function of the cells' events alone. A restart bills again from the last
// checkpoint, passing over the windows that are closed. The driver must keep these rules:
//
//   - Windows are committed in order, each once, by a transaction that starts where the last ended.
//     Parts of windows keep their places among them.
//   - A checkpoint is committed after the pages that were Put before it, and after the windows that
//     came before it.
//   - To outlive the loss of a cell's events, whole windows are committed with a checkpoint at their end,
//     and parts that have events with a checkpoint that has billed them.
//   - The checkpoints that Retain names are kept, with their files.
package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

// Config says what to bill.
type Config struct {
	billing.Options          // New sets Cells and CountsByTenant
	Names           []string // of the cells, by slot
	Tenures         []Tenure // likewise; nil if none has a limit
	// From, if set, makes a database with no window leave out those that start before it.
	From event.Time
	// ByTenant has a tenant's window closed as soon as it is final in every cell. See early.go.
	ByTenant bool
	// Billed returns the committed windows that start in [from, to).
	Billed func(from, to event.Time) ([]Billed, error)
	// WrittenOff, if set, is asked about a window that a recovered cell has sealed again with a loss, before it closes or is proven.
	// It reports whether the cell lacks events that another state of this database had billed. An error keeps the closing window open.
	// For a proof, closedEarlier is how far this state had closed windows when the cell was recovered.
	WrittenOff func(slot int, m cell.Manifest, closedEarlier event.Time) (bool, error)
	// RecordOf is called for a cell that has been recovered since the checkpoint, if the last windows closed at the cutoff.
	RecordOf func(slot int, closedThrough event.Time) (Record, error)
	// OnFolded, if set, is given the batches of each fold. They are valid for as long as their pages are.
	OnFolded func([]billing.Batch)
	// OnDispute, if set, is told when a recovered cell turns out to have other events in a closed window.
	OnDispute func(billing.Unresolved)
}

// Saved is what the database holds. All of it is zero at first.
type Saved struct {
	ClosedThrough event.Time // the end of the last window that was committed, or left out
	FirstWindow   event.Time // the start of the first that was not left out
	Checkpoint    *Checkpoint
	// Rewound, if set, is the later checkpoint that Checkpoint is to replace. See ErrRewind.
	Rewound *Checkpoint
	Early   SavedEarly
	// Unresolved has the entries of the closed windows and parts, from the checkpoint's window on.
	Unresolved []EntryHash
	Recoveries map[int]Recovery // by slot, as the committed windows and parts had them
	LastFile   int64            // no page has a higher file
}

// Checkpoint is a state to resume from.
type Checkpoint struct {
	billing.State
	// Cursors have, for each cell, no event with a time of AsOf or later before them.
	Cursors []cell.Cursor `json:"cursors"`
	// Lives are those that the cells were in, and Tallies what they have given of AsOf's window before it.
	Lives    []uint64             `json:"lives"`
	Tallies  []event.Tally        `json:"tallies"`
	Seqs     []Seqs               `json:"seqs,omitzero"`     // at least the events of those tallies
	Disputes []billing.Unresolved `json:"disputes,omitzero"` // that no window has recorded yet
	// Recovered has, for each cell that has been recovered, how far each of its earlier lives may have closed each tenant's windows.
	Recovered map[int][]billing.Progress `json:"recovered,omitzero"`
	// Leasing has the slots of the lost cells whose sandboxes were still charged as AsOf's window began, after their tenures.
	Leasing []int `json:"leasing,omitzero"`
	// Unproven has, by slot, the cells that had not sealed every earlier window, or that have late events in this one.
	Unproven map[int]Unproven `json:"unproven,omitzero"`
	// Transcript, if set, has the events after AsOf. The fields above then go by Through instead.
	Transcript *Transcript `json:"transcript,omitzero"`
}

// Retain returns those to keep of some checkpoints, which are oldest first: the last, and the base.
// The base holds nothing that has not been committed, so it outlives a recovery of a cell, and the cells must
// retain all from its cursors on.
func Retain(checkpoints []*Checkpoint, closedThrough event.Time) []*Checkpoint {
	if len(checkpoints) == 0 {
		return nil
	}
	base, last := checkpoints[0], checkpoints[len(checkpoints)-1]
	for _, c := range checkpoints {
		if c.Through() <= closedThrough {
			base = c
		}
	}
	if base == last {
		return []*Checkpoint{last}
	}
	return []*Checkpoint{base, last}
}

// ErrRewind says that a cell has been recovered since a checkpoint that holds part of an open
// window. The driver must drop that checkpoint, and start again from the base. But if it has tenants ahead, it
// is the only record of what their closed rows have read. The driver then gives it as Saved.Rewound, and
// replaces it with a checkpoint of the new Closer before it commits anything else.
var ErrRewind = errors.New("a cell was recovered, so the open window must be read again")

// Window is a window to commit.
type Window struct {
	Start, End event.Time
	// LeftOut says that it is before Config.From, and only moves Saved.ClosedThrough.
	LeftOut bool
	// Closed is set if this is only a part of the window, with some tenants' rows and no Tallies.
	// It says how far each tenant's windows are closed with it.
	Closed *billing.Progress
	// Level is set in a part that leaves nothing final unclosed. Every cell has then been read past that time.
	Level   event.Time
	Tallies []event.Tally // by cell
	// PartsEvents, in a part that has Seqs, counts the events of all the window's parts so far. Seqs has at least
	// those, but for the first LacksEvents, of parts from before a restart.
	PartsEvents uint64
	LacksEvents uint64
	Seqs        []Seqs // by cell, in those Lives
	Lives       []uint64
	CellLevels  []int            // the highest level that each cell has shown
	Recoveries  map[int]Recovery // by slot
	Losses      []Loss
	Drops       []Drop
	// Passed and CompleteThrough are as in bills.Window. A part has neither, and no Late. See cutoff.go.
	Passed          []Passed
	CompleteThrough event.Time
	Late            map[int]Late // by slot
	billing.Bill

	source *Sealed // what it was billed from, until Closer.Admit
}

// Tally counts the window's events by their own times. It is the sum of the cells' manifests, unless some are Late.
func (w *Window) Tally() (sum event.Tally) {
	for slot, t := range w.Tallies {
		sum.Add(w.Late[slot].Own(w.Start, t))
		sum.Add(w.Late[slot].Earlier(w.Start))
	}
	return sum
}

// Loss is a declared loss that touches a window.
type Loss struct {
	Cell string `json:"cell"`
	cell.Loss
}

// Billed is what a committed window was made from.
type Billed struct {
	Start    event.Time
	Tallies  []event.Tally // by cell; nil if they were not kept
	Disputed []string      // the cells for which a later window has recorded billing.Resealed
	// Manifests is for CountLate and ByOwnTimes.
	Manifests []event.Tally
}

// New loads the saved state. Each cell must then be read from the checkpoint's cursor, or an earlier
// one, or with no checkpoint from its oldest event. The Intake's methods may overlap with the Closer's.
func New(config Config, saved Saved) (*Intake, *Closer, error) {
	config.Cells, config.CountsByTenant = len(config.Names), config.ByTenant
	config.Legacy = migrate.Legacy{}
	config.From = Ceiling(config.From, config.Window)
	if saved.FirstWindow != event.Unset {
		config.From = saved.FirstWindow
	} else if config.From < saved.ClosedThrough {
		return nil, nil, fmt.Errorf("the database has left out the windows before %v; give --from that time or a later one, or use a new --db", saved.ClosedThrough)
	}
	c := &Closer{Config: config, saved: saved, book: billing.New(config.Options, saved.LastFile+1), tallies: make([]event.Tally, config.Cells)}
	c.seqs = make([]Seqs, config.Cells)
	c.carried = map[billing.Unresolved]event.Time{}
	c.noteSaved(&saved)
	if saved.Checkpoint != nil {
		err := c.load(saved.Checkpoint)
		if err == nil && saved.Rewound != nil {
			err = c.graft(saved.Rewound)
		}
		if err != nil {
			c.book.Discard()
			return nil, nil, err
		}
	} else if saved.ClosedThrough != event.Unset {
		return nil, nil, fmt.Errorf("%w: it has closed windows and no checkpoint", billing.ErrBadState)
	}
	return newIntake(config, c.saved, c.book), c, nil
}

// Ceiling returns the start of the first window that does not start before t.
func Ceiling(t event.Time, window time.Duration) event.Time {
	if start := t.Window(window); start < t {
		return start.Add(window)
	}
	return t
}
