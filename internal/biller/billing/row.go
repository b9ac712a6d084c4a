package billing

import (
	"maps"
	"math/big"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// RowLine is the part of a Row that has one set of dimensions. A row's lines add up to the row.
type RowLine struct {
	Dimensions  map[string]string // nil for the usage that has none
	RunningUS   *big.Int
	VCPUMilliUS *big.Int
	MemoryMiBUS *big.Int
	SizesUS     map[string]*big.Int // without sums of 0; nil if none is left
	Values      map[string]*big.Int // likewise
}

// StoredLines says where the database has a row's lines. Count is 0 if it has none.
type StoredLines struct{ FirstPiece, Count int }

// Whole returns all of a row's amounts as one line with no dimensions.
func (r *Row) Whole() RowLine {
	values := maps.Clone(r.Values)
	maps.DeleteFunc(values, func(_ string, sum *big.Int) bool { return sum.Sign() == 0 })
	if len(values) == 0 {
		values = nil
	}
	return RowLine{RunningUS: r.RunningUS, VCPUMilliUS: r.VCPUMilliUS, MemoryMiBUS: r.MemoryMiBUS, SizesUS: r.SizesUS, Values: values}
}

// Row returns the usage as a row of the window [start, end), without its lines.
func (l *Line) Row(start, end event.Time) Row {
	return Row{
		Start: start, End: end, Tenant: l.Tenant, Events: l.Events,
		RunningUS: l.Running.Big(), VCPUMilliUS: l.Sized[rules.VCPU].Big(), MemoryMiBUS: l.Sized[rules.Memory].Big(),
		SizesUS: ByName(l.Sizes), Values: ByName(l.Meters),
	}
}

// RowWithLines is Row, with the lines. Those may be in a scratch file, so the Book must not have been discarded.
func (l *Line) RowWithLines(start, end event.Time) (Row, error) {
	row := l.Row(start, end)
	err := new(lines.Reader).Each(l.Lines, func(line *lines.Line) error {
		row.Lines = append(row.Lines, RowLine{
			Dimensions: line.Dimensions.Map(),
			RunningUS:  line.Time[0].Big(), VCPUMilliUS: line.Time[1].Big(), MemoryMiBUS: line.Time[2].Big(),
			SizesUS: ByName(line.Sizes), Values: ByName(line.Meters),
		})
		return nil
	})
	return row, err
}

// ByName returns nil if there is no sum.
func ByName(sums []lines.Named) map[string]*big.Int {
	if len(sums) == 0 {
		return nil
	}
	amounts := make(map[string]*big.Int, len(sums))
	for _, n := range sums {
		amounts[n.Name] = n.Sum.Big()
	}
	return amounts
}
