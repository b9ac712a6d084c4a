package billing

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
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
	Values      map[string]*big.Int // the sum of each meter; nil if there is none
	Commit      int64               // the number of the commit that wrote it; 0 if it is provisional, or in format 2
}

// Sum is a 192-bit two's complement number, low word first. It has room for 2^64 products of an
// int64 and a stretch of time.
type Sum [3]uint64

func (s *Sum) add(v Sum) {
	var carry uint64
	s[0], carry = bits.Add64(s[0], v[0], 0)
	s[1], carry = bits.Add64(s[1], v[1], carry)
	s[2] += v[2] + carry
}

func (s *Sum) addProduct(a, b int64) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	high -= uint64(b)&uint64(a>>63) + uint64(a)&uint64(b>>63)
	s.add(Sum{low, high, uint64(int64(high) >> 63)})
}

func (s Sum) small() bool {
	sign := uint64(int64(s[0]) >> 63)
	return s[1] == sign && s[2] == sign
}

// Big returns the sum's value.
func (s Sum) Big() *big.Int {
	if s.small() {
		return big.NewInt(int64(s[0]))
	}
	raw := make([]byte, 0, 24)
	for _, word := range slices.Backward(s[:]) {
		raw = binary.BigEndian.AppendUint64(raw, word)
	}
	n := new(big.Int).SetBytes(raw)
	if int64(s[2]) < 0 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), 192))
	}
	return n
}

// AppendDecimal appends the sum's digits.
func (s Sum) AppendDecimal(dst []byte) []byte {
	if s.small() {
		return strconv.AppendInt(dst, int64(s[0]), 10)
	}
	return s.Big().Append(dst, 10)
}

// append encodes a sum as three signed varints.
func (s Sum) append(dst []byte) []byte {
	for _, word := range s {
		dst = binary.AppendVarint(dst, int64(word))
	}
	return dst
}

func readSum(r *varint.Reader) Sum { return Sum{uint64(r.Int()), uint64(r.Int()), uint64(r.Int())} }

// Usage is a count of events, and time that is charged.
type Usage struct {
	Events  uint64
	Running Sum                   // microseconds
	Sized   [rules.Dimensions]Sum // the same, times each size
}

// charge adds a stretch of time at one size, or takes it away if it is negative.
func (u *Usage) charge(size *[rules.Dimensions]int64, micros event.Time) {
	sign := uint64(micros >> 63)
	u.Running.add(Sum{uint64(micros), sign, sign})
	u.Sized[rules.VCPU].addProduct(size[rules.VCPU], int64(micros))
	u.Sized[rules.Memory].addProduct(size[rules.Memory], int64(micros))
}

func (u *Usage) add(v *Usage) {
	u.Events += v.Events
	u.Running.add(v.Running)
	u.Sized[rules.VCPU].add(v.Sized[rules.VCPU])
	u.Sized[rules.Memory].add(v.Sized[rules.Memory])
}

// Meter is the sum of a value that is no size.
type Meter struct {
	Name string
	Sum  Sum
}

// Line is one tenant's usage, as it is written.
type Line struct {
	Tenant string
	Usage
	Meters []Meter // by name
}

// Row returns the line as a row of the window [start, end).
func (l *Line) Row(start, end event.Time) Row {
	row := Row{
		Start: start, End: end, Tenant: l.Tenant, Events: l.Events,
		RunningUS: l.Running.Big(), VCPUMilliUS: l.Sized[rules.VCPU].Big(), MemoryMiBUS: l.Sized[rules.Memory].Big(),
	}
	if len(l.Meters) > 0 {
		row.Values = make(map[string]*big.Int, len(l.Meters))
	}
	for _, m := range l.Meters {
		row.Values[m.Name] = m.Sum.Big()
	}
	return row
}

// Bill is what a window closes with.
type Bill struct {
	Lines       []Line       // in no order; they include the adjustments
	Adjustments []Adjustment // by window and then tenant
	Unresolved  []Unresolved // in order
	Counts
	Early Earlier
}

// Adjustment is a correction to an earlier window.
type Adjustment struct {
	For event.Time // the start of that window
	Line
}

// Counts tell of what a daemon may be doing wrong. A late event can take back what an earlier window counted.
type Counts struct {
	Lapsed  int64 `json:"lapsed"`  // leases that ran out with no renew or stop
	Ignored int64 `json:"ignored"` // renews that followed a stop, and began no stay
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
	Unwatched     Reason = "unwatched"      // no journal watched the time between two tracked events
	Guessed       Reason = "guessed"        // the time rests on an estimate of a clock's error
	MaybeBilled   Reason = "maybe_billed"   // a meter may have been billed before its cell was recovered
	Collected     Reason = "collected"      // a stop by a host with no retained take has cut a stay
)
