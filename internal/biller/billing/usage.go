package billing

import (
	"encoding/binary"
	"math/big"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Row is one tenant's usage in the window [Start, End), as it is read back.
type Row struct {
	Start, End  event.Time
	Tenant      string
	Events      uint64
	RunningUS   *big.Int
	VCPUMilliUS *big.Int
	MemoryMiBUS *big.Int
	SizesUS     map[string]*big.Int // microseconds times each further size, without sums of 0; nil if none is left
	Values      map[string]*big.Int // the sum of each meter; nil if there is none
	Lines       []RowLine           // nil if no amount has dimensions, or if the lines have not been read
	Stored      StoredLines
	Commit      int64 // the number of the commit that wrote it; 0 if it is provisional, or in format 2
}

// Usage is a count of events, and time that is charged.
type Usage struct {
	Events  uint64
	Running wide.Sum                   // microseconds
	Sized   [rules.Dimensions]wide.Sum // the same, times each size
}

// charge adds a stretch of time at one size, or takes it away if it is negative.
func (u *Usage) charge(size *[rules.Dimensions]int64, micros event.Time) {
	sign := uint64(micros >> 63)
	u.Running.Add(wide.Sum{uint64(micros), sign, sign})
	u.Sized[rules.VCPU].AddProduct(size[rules.VCPU], int64(micros))
	u.Sized[rules.Memory].AddProduct(size[rules.Memory], int64(micros))
}

func (u *Usage) add(v *Usage) {
	u.Events += v.Events
	u.Running.Add(v.Running)
	u.Sized[rules.VCPU].Add(v.Sized[rules.VCPU])
	u.Sized[rules.Memory].Add(v.Sized[rules.Memory])
}

func (u *Usage) time() lines.Time {
	return lines.Time{u.Running, u.Sized[rules.VCPU], u.Sized[rules.Memory]}
}

// usageOf is the inverse of Usage.time.
func usageOf(time *lines.Time) Usage {
	return Usage{Running: time[0], Sized: [...]wide.Sum{rules.VCPU: time[1], rules.Memory: time[2]}}
}

// Meter is the sum of a value that is no size.
type Meter = lines.Named

// Line is one tenant's usage, as it is written.
type Line struct {
	Tenant string
	Usage
	Sizes  []lines.Named // microseconds times each further size, by name
	Meters []Meter       // by name
	Lines  lines.List
}

// WarmLines fetches some scattered rows, and what they refer to.
func WarmLines(rows []*Line) {
	for _, row := range rows {
		warm.Slice(unsafe.Slice(row, 1))
	}
	for _, row := range rows {
		warm.Name(row.Tenant)
		warm.Slice(row.Sizes[:min(len(row.Sizes), 1)])
		warm.Slice(row.Meters[:min(len(row.Meters), 1)])
	}
	for _, row := range rows {
		row.Lines.Warm()
	}
}

// AppendContent appends bytes that differ for any two different rows, so that the rows can be hashed.
func (l *Line) AppendContent(dst []byte) []byte {
	dst = varint.AppendSized(dst, l.Tenant)
	dst = binary.AppendUvarint(dst, l.Events)
	dst = l.Running.Append(dst)
	for i := range l.Sized {
		dst = l.Sized[i].Append(dst)
	}
	dst = lines.AppendNamed(dst, l.Sizes)
	dst = lines.AppendNamed(dst, l.Meters)
	return binary.LittleEndian.AppendUint64(dst, l.Lines.Hash())
}

// Bill is what a window closes with.
type Bill struct {
	Lines       []Line // in no order; they include the adjustments
	Adjustments Adjustments
	// The unresolved entries are Spilled and then Unresolved, each in order.
	Spilled    SpilledUnresolved
	Unresolved []Unresolved
	Counts
	Early Earlier
	// Forgetful says that the Book had forgotten some life. Another Book may then bill the same events with other rows.
	Forgetful bool
	Finds     Finds // only a whole window has them

	listBytes int64 // of its adjustments, and of all lines
}

// Weight is the number of the bill's rows, plus about that of its lines and adjustments. Long lines count for more.
func (b *Bill) Weight() int {
	const lineBytes = 30
	return len(b.Lines) + int(b.listBytes/lineBytes)
}

// Counts tell of what a daemon may be doing wrong. A late event can take back what an earlier window counted.
type Counts struct {
	Lapsed  int64 `json:"lapsed"`  // leases that ran out with no renew or stop
	Ignored int64 `json:"ignored"` // renews that are in no stay
	Unsized int64 `json:"unsized"` // stays that were charged for time with no vcpu_milli
}

func (c *Counts) add(d Counts) {
	c.Lapsed += d.Lapsed
	c.Ignored += d.Ignored
	c.Unsized += d.Unsized
}

// Unresolved is an adjustment that may be owed, and that could not be worked out.
type Unresolved struct {
	For             event.Time // the start of the first window that it may concern
	Reason          Reason
	Tenant, Sandbox string // empty if any may be concerned
	Cell            string // only with no tenant; Resealed has no cell if the window was closed by tenant
	Detail          string // what is in doubt, or how much
}

// Reason is why an adjustment is unresolved.
type Reason string

// The reasons.
const (
	BeforeHistory Reason = "before_history" // it concerns time before State.Since
	NotRetained   Reason = "not_retained"   // it depends on renews that the cell no longer has
	UnknownSize   Reason = "unknown_size"   // retention had dropped the claim before billing began
	Resealed      Reason = "resealed"       // a recovered cell has other events in a closed window
	Unwatched     Reason = "unwatched"      // no journal watched the time between two tracked events, or no event dates a run
	Guessed       Reason = "guessed"        // the time rests on an estimate of a clock's error
	MaybeBilled   Reason = "maybe_billed"   // a meter may have been billed before its cell was recovered
	Collected     Reason = "collected"      // a stop by a host with no retained take has cut a stay
	Forgotten     Reason = "forgotten"      // it may depend on a sandbox that Options.History has had forgotten
)
