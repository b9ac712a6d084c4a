// Package truth keeps what sandboxes really did, so that the simulations can hold bills to it.
//
// A Ledger follows the plain traffic of one host, at any scale. A Script is the story of a few
// sandboxes that real daemons move, abandon and retry. Both end in an Account, which is compared
// with the sum of the bills. Where events cannot tell what ran, as after a lapsed lease or a lost
// disk, the Account takes what the billing rules give, and counts that time apart.
package truth

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// Usage is the amounts of a bill. Sums wrap around, on both sides of a comparison alike.
type Usage struct {
	RunningUS   int64 `json:",omitzero"`
	VCPUMilliUS int64 `json:",omitzero"`
	MemoryMiBUS int64 `json:",omitzero"`
	Values      int64 `json:",omitzero"` // the sum of each amount times a hash of its name
	SizesUS     int64 `json:",omitzero"` // likewise, of each further size multiplied by time
}

// Size is a sandbox's size.
type Size struct{ VCPUMilli, MemoryMiB int64 }

// For returns the usage of a sandbox of this size that runs from one time to another.
func (s Size) For(from, to event.Time) Usage {
	micros := int64(max(to-from, 0))
	return Usage{RunningUS: micros, VCPUMilliUS: micros * s.VCPUMilli, MemoryMiBUS: micros * s.MemoryMiB}
}

// Add counts v in u.
func (u *Usage) Add(v Usage) {
	u.RunningUS += v.RunningUS
	u.VCPUMilliUS += v.VCPUMilliUS
	u.MemoryMiBUS += v.MemoryMiBUS
	u.Values += v.Values
	u.SizesUS += v.SizesUS
}

// Times returns u with each amount multiplied by n.
func (u Usage) Times(n int64) Usage {
	return Usage{n * u.RunningUS, n * u.VCPUMilliUS, n * u.MemoryMiBUS, n * u.Values, n * u.SizesUS}
}

// AddSize counts an amount of a further size, multiplied by time.
func (u *Usage) AddSize(name string, amount int64) { u.SizesUS += oddHash(name) * amount }

// Line stands for a set of dimensions. The empty set is zero.
type Line int64

// With returns the line that has one more dimension. The order of dimensions does not matter.
func (l Line) With(name, value string) Line {
	return l + Line(xxh3.HashStringSeed(value, xxh3.HashString(name)))
}

// LineOf returns the line of an event's dimensions.
func LineOf(dimensions []event.Label) (line Line) {
	for _, d := range dimensions {
		line = line.With(d.Name, d.Text)
	}
	return line
}

// weight is zero for the empty set. It is no sum over the dimensions, or else two lines could swap a value unseen.
func (l Line) weight() int64 {
	if l == 0 {
		return 0
	}
	var raw [8]byte
	binary.LittleEndian.PutUint64(raw[:], uint64(l))
	return int64(xxh3.Hash(raw[:]) | 1)
}

// AddValue counts an amount of a meter.
func (u *Usage) AddValue(name string, amount int64) { u.Values += oddHash(name) * amount }

// oddHash is odd so that multiplying by it loses no difference.
func oddHash(text string) int64 { return int64(xxh3.HashString(text) | 1) }

func (u Usage) String() string {
	return fmt.Sprintf("%.6f s, %.6f vCPU-s and %.3f MiB-s", float64(u.RunningUS)/1e6, float64(u.VCPUMilliUS)/1e9, float64(u.MemoryMiBUS)/1e6)
}

// groups is how many sums an Account has, however many tenants there are.
const groups = 256

// Account is the usage of all tenants. The zero value is empty.
type Account struct {
	Groups [groups]Group
	// ByRulesUS is the part of the running time that only the rules can give.
	ByRulesUS int64
}

// Group is the usage of the tenants whose names hash alike.
type Group struct {
	Usage
	// Weighted is the sum of each tenant's usage times a hash of its name. It differs if usage goes
	// to another tenant of the group.
	Weighted Usage `json:",omitzero"`
	// Lines is like Weighted, with each line's usage also multiplied by a hash of its dimensions.
	Lines   Usage  `json:",omitzero"`
	Example string `json:",omitzero"` // one of the tenants
}

// Charge counts a tenant's usage that has no dimensions.
func (a *Account) Charge(tenant string, u Usage) { a.ChargeLine(tenant, 0, u) }

// ChargeLine counts usage on one of a tenant's lines.
func (a *Account) ChargeLine(tenant string, line Line, u Usage) {
	weight := oddHash(tenant)
	g := &a.Groups[uint64(weight)>>1%groups]
	g.Add(u)
	g.Weighted.Add(u.Times(weight))
	g.Lines.Add(u.Times(weight * line.weight()))
	if g.Example == "" {
		g.Example = tenant
	}
}

// ChargeByRules counts usage that the rules give, where the events cannot tell what really ran.
func (a *Account) ChargeByRules(tenant string, u Usage) {
	a.Charge(tenant, u)
	a.ByRulesUS += u.RunningUS
}

// Merge counts b in a. A nil b is empty.
func (a *Account) Merge(b *Account) {
	if b == nil {
		return
	}
	for i, other := range b.Groups {
		g := &a.Groups[i]
		g.Add(other.Usage)
		g.Weighted.Add(other.Weighted)
		g.Lines.Add(other.Lines)
		if g.Example == "" {
			g.Example = other.Example
		}
	}
	a.ByRulesUS += b.ByRulesUS
}

// Running is the running time of all tenants, in seconds.
func (a *Account) Running() (seconds float64) {
	for _, g := range a.Groups {
		seconds += float64(g.RunningUS) / float64(time.Second/time.Microsecond)
	}
	return seconds
}

// Differences describes each group of tenants that was not billed exactly what it owes.
func Differences(owed, billed *Account) (found []string) {
	for i, want := range owed.Groups {
		got, who := billed.Groups[i], want.Example
		if who == "" {
			who = got.Example
		}
		gotValues, gotSizes := got.Values, got.SizesUS
		got.Values, got.SizesUS = want.Values, want.SizesUS
		switch {
		case got.Usage != want.Usage:
			found = append(found, fmt.Sprintf("the group of %s was billed %v, for %v", who, got.Usage, want.Usage))
		case gotValues != want.Values:
			found = append(found, fmt.Sprintf("the group of %s was billed other values than its events gave", who))
		case gotSizes != want.SizesUS:
			found = append(found, fmt.Sprintf("the group of %s was billed other sizes than its sandboxes had", who))
		case got.Weighted != want.Weighted:
			found = append(found, fmt.Sprintf("in the group of %s, one tenant was billed for another", who))
		case got.Lines != want.Lines:
			found = append(found, fmt.Sprintf("in the group of %s, usage was billed on a line of other dimensions", who))
		}
	}
	return found
}
