package billing

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Row is one tenant's usage in the window [Start, End).
type Row struct {
	Start, End  event.Time
	Tenant      string
	Events      uint64
	RunningUS   *big.Int
	VCPUMilliUS *big.Int
	MemoryMiBUS *big.Int
	Values      map[string]*big.Int // the sum of each meter; nil if there is none
}

// wide is a 192-bit two's complement sum, low word first. It has room for 2^64 products of an
// int64 and a window's length.
type wide [3]uint64

func (w *wide) add(v wide) {
	var carry uint64
	w[0], carry = bits.Add64(w[0], v[0], 0)
	w[1], carry = bits.Add64(w[1], v[1], carry)
	w[2] += v[2] + carry
}

func (w *wide) addProduct(amount int64, times uint64) {
	high, low := bits.Mul64(uint64(amount), times)
	high -= times & uint64(amount>>63)
	w.add(wide{low, high, uint64(int64(high) >> 63)})
}

// set gives n the sum's value. A small one uses room for its digits.
func (w wide) set(n *big.Int, room []big.Word) *big.Int {
	if w[1]|w[2] == 0 {
		return n.SetBits(room).SetUint64(w[0])
	}
	raw := make([]byte, 0, 24)
	for _, word := range slices.Backward(w[:]) {
		raw = binary.BigEndian.AppendUint64(raw, word)
	}
	if n.SetBytes(raw); int64(w[2]) < 0 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), 192))
	}
	return n
}

// usage is a Row in the making, but for its meters.
type usage struct {
	tenant  uint32
	events  uint64
	running wide
	sized   [dimensions]wide
}

// charge adds a stretch of time at one size.
func (u *usage) charge(h *summary, micros event.Time) {
	u.running.add(wide{uint64(micros)})
	u.sized[vcpu].addProduct(h.sizes[vcpu].amount, uint64(micros))
	u.sized[memory].addProduct(h.sizes[memory].amount, uint64(micros))
}

func (u *usage) add(v *usage) {
	u.events += v.events
	u.running.add(v.running)
	u.sized[vcpu].add(v.sized[vcpu])
	u.sized[memory].add(v.sized[memory])
}

// sheet is the usage of each tenant in one window.
type sheet struct {
	lines  []usage
	index  []int32 // by tenant: one more than its place in lines, or 0
	meters map[uint32]map[string]*wide
}

// line returns a tenant's usage, which is valid until the next call.
func (s *sheet) line(tenant uint32) *usage {
	if int(tenant) >= len(s.index) {
		s.index = append(s.index, make([]int32, int(tenant)+1-len(s.index))...)
	}
	if s.index[tenant] == 0 {
		s.lines = append(s.lines, usage{tenant: tenant})
		s.index[tenant] = int32(len(s.lines))
	}
	return &s.lines[s.index[tenant]-1]
}

func (s *sheet) meter(tenant uint32, name string) *wide {
	if s.line(tenant); s.meters == nil {
		s.meters = map[uint32]map[string]*wide{}
	}
	if s.meters[tenant] == nil {
		s.meters[tenant] = map[string]*wide{}
	}
	if s.meters[tenant][name] == nil {
		s.meters[tenant][name] = new(wide)
	}
	return s.meters[tenant][name]
}

// take moves the lines of another sheet into s.
func (s *sheet) take(other *sheet) {
	for i := range other.lines {
		s.line(other.lines[i].tenant).add(&other.lines[i])
	}
	other.reset()
}

func (s *sheet) reset() {
	for i := range s.lines {
		s.index[s.lines[i].tenant] = 0
	}
	s.lines, s.meters = s.lines[:0], nil
}

// rows lists the tenants by name.
func (s *sheet) rows(tenants *names[string], start, end event.Time) []Row {
	type named struct {
		name string
		*usage
	}
	order := make([]named, len(s.lines))
	for i := range s.lines {
		order[i] = named{tenants.value(s.lines[i].tenant), &s.lines[i]}
	}
	slices.SortFunc(order, func(a, b named) int { return cmp.Compare(a.name, b.name) })
	rows, numbers, digits := make([]Row, len(order)), make([][3]big.Int, len(order)), make([][3][1]big.Word, len(order))
	for i, u := range order {
		n, d := &numbers[i], &digits[i]
		rows[i] = Row{
			Start: start, End: end, Tenant: u.name, Events: u.events, RunningUS: u.running.set(&n[0], d[0][:]),
			VCPUMilliUS: u.sized[vcpu].set(&n[1], d[1][:]), MemoryMiBUS: u.sized[memory].set(&n[2], d[2][:]),
		}
		if meters := s.meters[u.tenant]; meters != nil {
			rows[i].Values = make(map[string]*big.Int, len(meters))
			for name, sum := range meters {
				rows[i].Values[name] = sum.set(new(big.Int), nil)
			}
		}
	}
	return rows
}
