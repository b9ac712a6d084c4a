package bills

import (
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// UsageQuery is a request of GET /v1/usage.
type UsageQuery struct {
	Tenant string
	// From and To are ends of windows. Without From, the range begins with the tenant's first open window.
	// Without To, it lasts up to the present.
	From, To event.Time
	By       Breakdown
	// Cursor and Limit page through BySandbox. A Limit of 0 means 1,000.
	Cursor string
	Limit  int
}

// Breakdown asks for a list beside a tenant's totals.
type Breakdown string

// The breakdowns.
const (
	ByWindow  Breakdown = "window"  // fills Usage.Windows
	BySandbox Breakdown = "sandbox" // fills Usage.Sandboxes
)

// Usage is what a tenant has used in a range of windows. Closed and Open meet at ClosedThrough, with no gap and no overlap.
type Usage struct {
	Tenant string `json:"tenant"`
	// AsOf is the time up to which Open is charged.
	AsOf event.Time `json:"as_of"`
	// ClosedThrough is the end of the tenant's last closed window, or Unset if none has closed.
	ClosedThrough event.Time `json:"closed_through,omitzero"`
	// CompleteThrough and Passed are those of the Window that ends then, with up to 100 hosts. The closed windows
	// from CompleteThrough on are billed and not proven: adjustments for them may follow.
	CompleteThrough event.Time `json:"complete_through,omitzero"`
	Passed          []Passed   `json:"passed,omitzero"`
	// Closed is the sum of the tenant's bills in the range, and is final. Open is the rest of the range, and is an estimate.
	Closed Total `json:"closed"`
	Open   Total `json:"open"`
	// HeldBy lists up to 100 hosts that are not keeping up and may have more of the tenant's events.
	HeldBy []Holder `json:"held_by"`
	// SilentCells are not answering. Open may lack their latest events, and HeldBy their hosts.
	SilentCells []string `json:"silent_cells,omitzero"`
	// Losses and Drops say what the range may lack, as in a Window. Each lists at most 100.
	Losses []Loss `json:"losses,omitzero"`
	Drops  []Drop `json:"drops,omitzero"`
	// Unresolved counts the corrections that may be owed for the tenant's closed windows in the range.
	Unresolved int64 `json:"unresolved,omitzero"`
	// LeftOutBefore is set if the range has windows that `tally --from` left out. The sums lack the usage before it.
	LeftOutBefore event.Time `json:"left_out_before,omitzero"`

	// Windows has those in which the tenant has a row, in order.
	Windows []WindowUsage `json:"windows,omitzero"`

	// Sandboxes is a page of those that ran in the range before SandboxesAsOf, in no useful order.
	// Cursor asks for the next page, and is empty on the last. Any page may be short or empty.
	Sandboxes     []SandboxUsage `json:"sandboxes,omitzero"`
	SandboxesAsOf event.Time     `json:"sandboxes_as_of,omitzero"`
	Cursor        string         `json:"cursor,omitzero"`
}

// MaxUsageLines is the most lines that a Total has.
const MaxUsageLines = 10_000

// Total is the sum of some rows.
type Total struct {
	Events uint64
	Amounts
	// Lines add up to the Amounts, unless there would be more than MaxUsageLines. They are then left out.
	Lines        []Line
	LinesOmitted bool
}

// Holder is a host that holds a cell's watermark back.
type Holder struct {
	Cell string `json:"cell"`
	event.Producer
	Bound  event.Time  `json:"bound"` // the cell has all the host's events before this time
	Reason cell.Reason `json:"reason"`
}

// WindowUsage is a tenant's row, without its lines.
type WindowUsage struct {
	Start, End event.Time
	Closed     bool
	Events     uint64
	Amounts
}

// SandboxUsage is the time that is charged for one sandbox. It has no meters.
type SandboxUsage struct {
	Sandbox string
	Amounts
}

// MarshalJSON implements json.Marshaler.
func (t Total) MarshalJSON() ([]byte, error) {
	text := strconv.AppendUint([]byte(`{"events":`), t.Events, 10)
	if t.LinesOmitted {
		text = append(text, `,"lines_omitted":true`...)
	}
	return append(appendLines(t.appendMembers(text), t.Lines), '}'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Total) UnmarshalJSON(text []byte) error {
	var read struct {
		Events uint64 `json:"events"`
		jsonAmounts
		Lines        []Line `json:"lines"`
		LinesOmitted bool   `json:"lines_omitted"`
	}
	err := json.Unmarshal(text, &read)
	*t = Total{Events: read.Events, Amounts: read.amounts(), Lines: read.Lines, LinesOmitted: read.LinesOmitted}
	return err
}

// MarshalJSON implements json.Marshaler.
func (w WindowUsage) MarshalJSON() ([]byte, error) {
	text, _ := w.Start.AppendText([]byte(`{"window_start":"`)) // it has no error
	text, _ = w.End.AppendText(append(text, `","window_end":"`...))
	text = strconv.AppendBool(append(text, `","closed":`...), w.Closed)
	text = strconv.AppendUint(append(text, `,"events":`...), w.Events, 10)
	return append(w.appendMembers(text), '}'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *WindowUsage) UnmarshalJSON(text []byte) error {
	var read struct {
		Start  event.Time `json:"window_start"`
		End    event.Time `json:"window_end"`
		Closed bool       `json:"closed"`
		Events uint64     `json:"events"`
		jsonAmounts
	}
	err := json.Unmarshal(text, &read)
	*w = WindowUsage{Start: read.Start, End: read.End, Closed: read.Closed, Events: read.Events, Amounts: read.amounts()}
	return err
}

// MarshalJSON implements json.Marshaler.
func (s SandboxUsage) MarshalJSON() ([]byte, error) {
	text := exactjson.AppendString([]byte(`{"sandbox":`), s.Sandbox)
	return append(s.appendMembers(text), '}'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *SandboxUsage) UnmarshalJSON(text []byte) error {
	var read struct {
		Sandbox string `json:"sandbox"`
		jsonAmounts
	}
	err := json.Unmarshal(text, &read)
	*s = SandboxUsage{Sandbox: read.Sandbox, Amounts: read.amounts()}
	return err
}
