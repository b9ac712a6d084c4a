package ident

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// Table numbers values, so that what refers to them needs no pointer. It is safe for concurrent use.
// Looking one up takes no lock, since every core asks for the largest tenants.
type Table[T comparable] struct {
	values atomic.Pointer[[]T]
	// slots is an open-addressed table, at most half full. A slot has half of a hash, and then one
	// more than a number. Once filled it never changes.
	slots  atomic.Pointer[[]atomic.Uint64]
	adding sync.Mutex
}

var nameSeed = maphash.MakeSeed() // it decides nothing but the slots

func hashOf[T comparable](v T) uint32 { return uint32(maphash.Comparable(nameSeed, v)) }

// Number returns v's number. If v is new, it keeps own(v), which must not share a larger buffer.
func (n *Table[T]) Number(v T, own func(T) T) uint32 {
	hash := hashOf(v)
	if number, ok := n.find(v, hash); ok {
		return number
	}
	n.adding.Lock()
	defer n.adding.Unlock()
	if number, ok := n.find(v, hash); ok {
		return number
	}
	values := append(n.All(), own(v))
	n.values.Store(&values)
	if 2*len(values) > len(n.table()) {
		n.grow()
	}
	fillSlot(n.table(), uint64(hash)<<32|uint64(len(values)))
	return uint32(len(values) - 1)
}

// Find returns v's number, if it has one.
func (n *Table[T]) Find(v T) (number uint32, ok bool) { return n.find(v, hashOf(v)) }

func (n *Table[T]) find(v T, hash uint32) (number uint32, ok bool) {
	slots := n.table()
	for i := hash; len(slots) > 0; i++ {
		slot := slots[i&uint32(len(slots)-1)].Load()
		if slot == 0 {
			break
		}
		if number := uint32(slot) - 1; uint32(slot>>32) == hash && n.Value(number) == v {
			return number, true
		}
	}
	return 0, false
}

func (n *Table[T]) grow() {
	old := n.table()
	slots := make([]atomic.Uint64, max(2*len(old), 16))
	for i := range old {
		if slot := old[i].Load(); slot != 0 {
			fillSlot(slots, slot)
		}
	}
	n.slots.Store(&slots)
}

func fillSlot(slots []atomic.Uint64, slot uint64) {
	i := slot >> 32
	for !slots[i&uint64(len(slots)-1)].CompareAndSwap(0, slot) {
		i++
	}
}

func (n *Table[T]) table() []atomic.Uint64 {
	if slots := n.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// All returns the values in the order of their numbers.
func (n *Table[T]) All() []T {
	if values := n.values.Load(); values != nil {
		return *values
	}
	return nil
}

// Value returns the value that has a number.
func (n *Table[T]) Value(number uint32) T { return (*n.values.Load())[number] }

// WarmNumbers fetches what numbering the first few of some names will read.
func WarmNumbers(n *Table[string], some []string) {
	const cached = 1 << 12 // so small a table stays in a core's cache
	var numbers [warm.Together]uint32
	slots := n.table()
	if len(slots) <= cached {
		return
	}
	some = some[:min(len(some), warm.Together)]
	for i, name := range some {
		numbers[i] = hashOf(name) & uint32(len(slots)-1)
	}
	for i := range some {
		numbers[i] = max(uint32(slots[numbers[i]].Load()), 1) - 1
	}
	for i := range some {
		warm.Name(n.Value(numbers[i]))
	}
}

// Names numbers the tenants, hosts and sets that a biller has met. The numbers never outlast the process.
type Names struct {
	Tenants Table[string]
	Hosts   Table[rules.Host]
	Sets    sets.Table
}

// TenantNumber returns a tenant's number, and copies the name if it is new.
func (n *Names) TenantNumber(name string) uint32 { return n.Tenants.Number(name, strings.Clone) }

// HostNumber returns a host's number, and copies the name if it is new.
func (n *Names) HostNumber(h rules.Host) uint32 {
	return n.Hosts.Number(h, func(h rules.Host) rules.Host { return rules.Host{Cell: h.Cell, Name: strings.Clone(h.Name)} })
}

// CellOf returns the slot of the cell that a step's host is in.
func (n *Names) CellOf(s *rules.Step) int { return n.Hosts.Value(s.Host).Cell }

// Borrow returns bytes as a string that is valid only as long as they are.
func Borrow(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
