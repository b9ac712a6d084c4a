// Package bills has the types of the stream of closed bills, which a biller serves at GET /v1/bills,
// and of the live usage that it serves at GET /v1/usage.
//
// A follower keeps the last page's Cursor, and charges each Row.ID once. Its totals then equal those of
// `plimsoll bills`, even if the billing database fails over, or closes a window tenant by tenant.
package bills

import (
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// The limits of a page, in rows. The same numbers limit its windows.
const (
	DefaultLimit = 10_000
	MaxLimit     = 50_000
)

// Cursor is a follower's place in the stream. It is opaque, and safe in a URL. The empty cursor is the beginning.
type Cursor string

// The refusals of a cursor. Test for them with errors.Is. Asking again does not help.
var (
	// ErrDiverged says that rows which the follower has been given may have changed.
	ErrDiverged error = &cell.Error{Code: cell.CursorDiverged, Message: "rows before the cursor may have changed"}
	// ErrBadCursor says that the text is no cursor of the stream of bills.
	ErrBadCursor error = &cell.Error{Code: cell.BadCursor, Message: "cursor must be the cursor of a page of bills, unchanged, or be left out"}
)

// Page is the next stretch of the stream: first its Rows, and then its Windows.
type Page struct {
	Rows []Row `json:"rows"`
	// Windows are closed for every tenant. All their rows are in this page or in earlier pages.
	Windows []Window `json:"windows"`
	Cursor  Cursor   `json:"cursor"`
	// More says that the page was full, and that the next page is ready.
	More bool `json:"more"`
	// Behind says that the page is empty because the database has yet to close again what the follower already has.
	Behind bool `json:"behind"`
	// IDPrefix begins each Row.ID. It keeps apart the rows of databases that bill different cells.
	IDPrefix string `json:"id_prefix,omitzero"`
	// Setbacks lists every time that the database has gone back, oldest first.
	Setbacks []Setback `json:"setbacks,omitempty"`
}

// Setback says that a database was found to lack windows that it had closed, as after a restore. It closes them again.
// A follower whose own state was restored with the database may already have passed on rows of those windows.
type Setback struct {
	// From is how far it was found to be closed. It is Unset for a new database that has replaced another.
	From event.Time `json:"from,omitzero"`
	// Through is the end of the last window in which it had closed a row.
	Through event.Time `json:"through"`
	// HeardAt is when a cell last heard from the database before it went back.
	HeardAt event.Time `json:"heard_at"`
	// NoticedAt tells setbacks apart. It is before any window was closed again.
	NoticedAt event.Time `json:"noticed_at"`
	// Unproven says that the database may not have gone back. A cell does not know whether the windows up to Through
	// were closed, because it was recovered, or lost its leader while one was being committed.
	Unproven bool `json:"unproven,omitzero"`
}

// Empty reports whether the page has neither a row nor a window.
func (p *Page) Empty() bool { return len(p.Rows)+len(p.Windows) == 0 }

// Row is what one tenant owes for one window, with adjustments included, so amounts can be negative.
//
// A tenant with more than 1,000 lines in a window has several Rows, which are numbered by Part. Each has
// its own ID, and its Amounts are the sum of its own Lines. Part 0 has the count of events.
type Row struct {
	ID          string
	Start, End  event.Time // of the window
	Tenant      string
	Part, Parts int
	Events      uint64
	Amounts
	Lines []Line // at least one
	// Adjustments are the corrections that the tenant's Rows for this window include. Part 0 has them all.
	// GET /v1/bills leaves them out.
	Adjustments []Adjustment
}

// Adjustment is what a Row adds to an earlier window.
type Adjustment struct {
	For   event.Time `json:"for_window_start"`
	Lines []Line     `json:"lines"`
}

// Line is the usage in a Row that has one set of dimensions.
type Line struct {
	Dimensions map[string]string // nil for the usage that has none
	Amounts
}

// Amounts are exact sums. A Row may share numbers and maps with its Lines, so do not change them.
type Amounts struct {
	RunningUS   *big.Int
	VCPUMilliUS *big.Int
	MemoryMiBUS *big.Int
	Values      map[string]*big.Int // the sum of each meter; nil if there is none
	SizesUS     map[string]*big.Int // microseconds times each further size; nil if there is none
}

// Window says that a window is closed for every tenant, and what its rows may lack.
type Window struct {
	Start event.Time `json:"window_start"`
	End   event.Time `json:"window_end"`
	// Tally is the sum of the cells' manifests. Under `tally --close-at cutoff`, it counts the events that were due in the window.
	event.Tally
	// CompleteThrough is the end of a window, and says how far the bills are proven: every event before it is in this
	// window's rows or earlier ones. It never falls. It is End, unless the window was closed without some hosts.
	CompleteThrough event.Time `json:"complete_through"`
	// Passed lists those hosts, lowest bound first, up to MaxPassed. Their usage follows as adjustments.
	Passed        []Passed `json:"passed"`
	PassedOmitted int      `json:"passed_omitted,omitzero"` // how many more there are

	Losses      []Loss     `json:"losses"`
	Drops       []Drop     `json:"drops"`
	Unresolved  int64      `json:"unresolved"`  // corrections that may be owed, and could not be worked out
	Adjustments int64      `json:"adjustments"` // corrections to earlier windows that the rows include
	Lapsed      int64      `json:"lapsed"`      // leases that ran out with no renew or stop
	Ignored     int64      `json:"ignored"`     // renews that followed a stop, and began no stay
	Unsized     int64      `json:"unsized"`     // stays that were charged with no vcpu_milli
	ClosedAt    event.Time `json:"closed_at"`
}

// FillProof sets CompleteThrough and Passed in a Window that release 0.5 made. That release always waited for every host.
func (w *Window) FillProof() {
	if w.CompleteThrough == event.Unset {
		w.CompleteThrough, w.Passed = w.End, []Passed{}
	}
}

// MaxPassed is the most hosts that a Window names, so that it fits in one message. `plimsoll bills --windows` names all.
const MaxPassed = 1000

// Passed is a host that a window was closed without.
type Passed struct {
	Cell string `json:"cell"`
	cell.Passed
}

// Loss is a declared loss that touches a window.
type Loss struct {
	Cell string `json:"cell"`
	cell.Loss
}

// Drop is a silent host's drop that touches a window. The window lacks any usage that the host had not confirmed.
type Drop struct {
	Cell string `json:"cell"`
	cell.Drop
}

// ID returns the id of a part of a tenant's row, without Page.IDPrefix. It depends on nothing but its arguments, so a row keeps
// its id in whichever commit a database closes it. The tenant is hashed to keep the id short and plain.
func ID(windowStart event.Time, tenant string, part int) string {
	hash := sha256.Sum256([]byte(tenant))
	id := strconv.AppendInt(make([]byte, 0, 64), int64(windowStart), 10)
	id = hex.AppendEncode(append(id, '-'), hash[:16])
	id = strconv.AppendInt(append(id, '-'), int64(part), 10)
	return string(id)
}
