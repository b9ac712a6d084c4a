package amendment

import (
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// Total adds up lines by their dimensions. The zero value is empty.
type Total struct {
	lines map[string]*totalLine // by the JSON of their dimensions
}

type totalLine struct {
	dimensions map[string]string
	amounts    map[string]*big.Int // by the names that All gives
}

// Add adds a line so many times.
func (t *Total) Add(l *bills.Line, times int64) {
	key := string(exactjson.AppendObject(nil, l.Dimensions, exactjson.AppendString))
	if t.lines == nil {
		t.lines = map[string]*totalLine{}
	}
	if t.lines[key] == nil {
		t.lines[key] = &totalLine{l.Dimensions, map[string]*big.Int{}}
	}
	sums := t.lines[key].amounts
	for name, amount := range All(&l.Amounts) {
		sum := new(big.Int).Mul(amount, big.NewInt(times))
		if sums[name] != nil {
			sum.Add(sum, sums[name])
		}
		if sums[name] = sum; sum.Sign() == 0 {
			delete(sums, name)
		}
	}
}

// Lines returns the lines that have any amount but 0. As in a bill, the one with no dimensions is last.
func (t *Total) Lines() (lines []bills.Line) {
	for _, key := range slices.Sorted(maps.Keys(t.lines)) {
		line := NewLine(t.lines[key].dimensions)
		for name, amount := range t.lines[key].amounts {
			_ = Set(&line.Amounts, name, amount) // All gives only good names
		}
		if len(t.lines[key].amounts) > 0 {
			lines = append(lines, line)
		}
	}
	return lines
}
