package main

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
)

func (n integer) int() *big.Int {
	value, _ := new(big.Int).SetString(cmp.Or(string(n), "0"), 10)
	return value
}

// plus gives n + amount × times. An empty integer is 0.
func (n integer) plus(amount *big.Int, times int64) integer {
	sum := new(big.Int).Mul(amount, big.NewInt(times))
	return integer(sum.Add(sum, n.int()).String())
}

// amounts is the usage in a row or an adjustment.
type amounts struct {
	Running integer            `json:"running_us"`
	VCPU    integer            `json:"vcpu_milli_us"`
	Memory  integer            `json:"memory_mib_us"`
	Values  map[string]integer `json:"values"`
	Sizes   map[string]integer `json:"sizes_us,omitempty"`

	lines map[string]*amounts // by class; see check_lines.go
}

// add adds other, times over.
func (a *amounts) add(other amounts, times int64) {
	a.Running = a.Running.plus(other.Running.int(), times)
	a.VCPU = a.VCPU.plus(other.VCPU.int(), times)
	a.Memory = a.Memory.plus(other.Memory.int(), times)
	a.Values = plusNamed(a.Values, other.Values, times)
	a.Sizes = plusNamed(a.Sizes, other.Sizes, times)
	for class, line := range other.lines {
		if a.lines == nil {
			a.lines = map[string]*amounts{}
		}
		entry(a.lines, class).add(*line, times)
	}
}

func plusNamed(sums, other map[string]integer, times int64) map[string]integer {
	for name, amount := range other {
		if sums == nil {
			sums = map[string]integer{}
		}
		sums[name] = sums[name].plus(amount.int(), times)
	}
	return sums
}

func (a amounts) hasTime() bool {
	return a.Running.int().Sign() != 0 || a.VCPU.int().Sign() != 0 || a.Memory.int().Sign() != 0
}

func (a amounts) isZero() bool {
	for _, amount := range slices.AppendSeq(slices.Collect(maps.Values(a.Sizes)), maps.Values(a.Values)) {
		if amount.int().Sign() != 0 {
			return false
		}
	}
	return !a.hasTime()
}

// equals takes a value that is left out for 0.
func (a amounts) equals(other amounts) bool {
	var difference amounts
	difference.add(a, 1)
	difference.add(other, -1)
	return difference.isZero()
}

// entry gives the map's value for key, which it makes if need be.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
