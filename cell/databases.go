package cell

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A cell outlives a restore of the billing database, so it is that database's witness. It keeps what each
// database has said of itself, and a biller compares that with what its database now holds.

// WitnessLevel is the level from which a cell keeps a Database.
const WitnessLevel = 3

// Database is what a billing database has told a cell. Its times never fall, and its list of cells never shrinks.
type Database struct {
	// Owner is that of its position. A copy, or a database that has gone back, has another Owner and the same ID.
	Owner    string       `json:"owner"`
	ID       string       `json:"id"`
	IDPrefix string       `json:"id_prefix,omitzero"` // of its rows
	Cells    []BilledCell `json:"cells"`
	// ClosedThrough is the end of the last window that it has closed for every tenant, and Frontier for any.
	ClosedThrough event.Time `json:"closed_through,omitzero"`
	Frontier      event.Time `json:"frontier,omitzero"`
	// Closing is the end of the last window that it has begun to commit. It needs FourthLevel. A Testimony has it only if the cell's
	// leader has changed since the database last spoke, so that word of the commit may have been lost. Otherwise the commit most likely failed.
	Closing event.Time `json:"closing,omitzero"`
	// CloseAt has each change of its --close-at, in order. Before the first, it closes at the watermark.
	CloseAt []CloseAtChange `json:"close_at,omitempty"`
	// HeardAt is when it last told the cell, which sets that. Running says that this was in the last 10 s.
	HeardAt event.Time `json:"heard_at,omitzero"`
	Running bool       `json:"running,omitzero"`
}

// CloseAtChange says how a database closes the windows that start at From or later.
type CloseAtChange struct {
	From   event.Time `json:"from"`
	Cutoff bool       `json:"cutoff"` // or else at the watermark
	// Round rises when a change takes back others, which no window has closed by. Those have a lower Round, and no earlier From.
	// It needs FourthLevel.
	Round uint32 `json:"round,omitzero"`
}

// AtLevel returns what a cell of some level can keep of it.
func (d *Database) AtLevel(level int) *Database {
	kept := *d
	if level < FourthLevel {
		kept.Closing, kept.CloseAt = event.Unset, slices.Clone(d.CloseAt)
		for i := range kept.CloseAt {
			kept.CloseAt[i].Round = 0
		}
	}
	return &kept
}

// Slot returns the place in Cells of the one with an id, or -1.
func (d *Database) Slot(id uint64) int {
	return slices.IndexFunc(d.Cells, func(c BilledCell) bool { return c.ID == id })
}

// BilledCell is a cell that a database bills, or once did.
type BilledCell struct {
	ID    uint64     `json:"id,string"`
	Name  string     `json:"name"`
	Until event.Time `json:"until,omitzero"` // set once it was dropped or lost
}

// WitnessRequest is the body of POST /v1/databases. Either field may be left out.
type WitnessRequest struct {
	// Database is added to what the cell has for its Owner. A cell below WitnessLevel ignores it.
	Database *Database `json:"database,omitzero"`
	// Window is the start of the window whose Testimony.BilledDigest is wanted.
	Window event.Time `json:"window,omitzero"`
}

// Testimony is the reply: what the cell knew before the request.
type Testimony struct {
	Level     int            `json:"level"`
	Databases []Database     `json:"databases"`
	Readers   []ReaderStatus `json:"readers"`
	// Unprefixed says that the cell had hosts below WitnessLevel, so its rows may have been given ids with no prefix.
	Unprefixed bool `json:"unprefixed,omitzero"`
	// After a recovery, Published is the watermark that it was given, and BilledThrough is how far its bills
	// were closed. BilledDigest is what those had of the request's Window, if they say.
	Published     event.Time    `json:"published,omitzero"`
	BilledThrough event.Time    `json:"billed_through,omitzero"`
	BilledDigest  *event.Digest `json:"billed_digest,omitzero"`
	// BilledLanded says, if the request has a Window, that all the events of those bills have landed again or may yet.
	BilledLanded bool `json:"billed_landed,omitzero"`
	// LateThrough is that of those Bills, if they had one. SurvivorCutoff is then the cutoff with which the recovery began.
	LateThrough    event.Time `json:"late_through,omitzero"`
	SurvivorCutoff event.Time `json:"survivor_cutoff,omitzero"`
	// EarlierCuts is what the recoveries before the last have lost.
	EarlierCuts []LostCuts `json:"earlier_cuts,omitzero"`
}

// LostCuts is the times between which a recovery may have moved events to other windows, if those close at the cutoff.
// To is just after the end of its bills if those may be owed late events.
type LostCuts struct {
	From event.Time `json:"from,omitzero"`
	To   event.Time `json:"to"`
}

// LostCuts returns those of every recovery.
func (t *Testimony) LostCuts() []LostCuts {
	all := slices.Clone(t.EarlierCuts)
	if t.Published == event.Unset {
		return all
	}
	return append(all, LostCuts{t.SurvivorCutoff, cmp.Or(t.LateThrough, cmp.Or(t.BilledThrough, t.Published)+1)})
}

// Merged returns what the cell keeps for a database that has just told it said.
func (t *Testimony) Merged(said Database) Database {
	at := slices.IndexFunc(t.Databases, func(d Database) bool { return d.Owner == said.Owner })
	if at < 0 {
		said.CloseAt = MergeCloseAt(said.CloseAt, nil)
		return said
	}
	kept := t.Databases[at]
	kept.CloseAt = MergeCloseAt(kept.CloseAt, said.CloseAt)
	kept.ClosedThrough, kept.Frontier = max(kept.ClosedThrough, said.ClosedThrough), max(kept.Frontier, said.Frontier)
	kept.Closing, kept.Cells = max(kept.Closing, said.Closing), slices.Clone(kept.Cells)
	for _, c := range said.Cells {
		if slot := kept.Slot(c.ID); slot >= 0 {
			kept.Cells[slot].Until = max(kept.Cells[slot].Until, c.Until)
		} else {
			kept.Cells = append(kept.Cells, c)
		}
	}
	return kept
}

// MergeCloseAt returns the changes of both lists that none has taken back, in order. Of two with the same From and Round, it takes the one in kept.
func MergeCloseAt(kept, said []CloseAtChange) []CloseAtChange {
	all := slices.Concat(kept, said)
	slices.SortStableFunc(all, func(a, b CloseAtChange) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Round, a.Round))
	})
	merged := all[:0]
	for _, change := range all {
		if n := len(merged); n == 0 || change.From > merged[n-1].From && change.Round >= merged[n-1].Round {
			merged = append(merged, change)
		}
	}
	return merged
}
