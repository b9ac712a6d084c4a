package usage

import (
	"maps"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// sum adds up some of a tenant's rows.
type sum struct {
	events       uint64
	amounts      bills.Amounts
	lines        map[string]*bills.Line // by the JSON of their dimensions
	linesOmitted bool
	windows      []bills.WindowUsage
}

func newSum() *sum {
	return &sum{amounts: noAmounts(), lines: map[string]*bills.Line{}, windows: []bills.WindowUsage{}}
}

func noAmounts() bills.Amounts {
	return bills.Amounts{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
}

// addRow adds all of a row but its lines.
func (s *sum) addRow(row *billing.Row, closed bool) {
	amounts := bills.Amounts{RunningUS: row.RunningUS, VCPUMilliUS: row.VCPUMilliUS, MemoryMiBUS: row.MemoryMiBUS, Values: row.Values, SizesUS: row.SizesUS}
	s.events += row.Events
	addAmounts(&s.amounts, amounts)
	s.windows = append(s.windows, bills.WindowUsage{Start: row.Start, End: row.End, Closed: closed, Events: row.Events, Amounts: amounts})
}

// addLines adds some lines of a row. tooMany says that the row has more than a reply may have.
func (s *sum) addLines(lines []billing.RowLine, tooMany bool) {
	for _, l := range lines {
		key := string(exactjson.AppendObject(nil, l.Dimensions, exactjson.AppendString))
		if s.lines[key] == nil {
			s.lines[key] = &bills.Line{Dimensions: l.Dimensions, Amounts: noAmounts()}
		}
		addAmounts(&s.lines[key].Amounts, bills.Amounts{RunningUS: l.RunningUS, VCPUMilliUS: l.VCPUMilliUS, MemoryMiBUS: l.MemoryMiBUS, Values: l.Values, SizesUS: l.SizesUS})
	}
	if s.linesOmitted = s.linesOmitted || tooMany || len(s.lines) > bills.MaxUsageLines; s.linesOmitted {
		clear(s.lines)
	}
}

// total returns the sum. As in a bill, it leaves out the lines that are all zeros, and the line with no dimensions is last.
func (s *sum) total() bills.Total {
	total := bills.Total{Events: s.events, Amounts: s.amounts, LinesOmitted: s.linesOmitted}
	maps.DeleteFunc(total.SizesUS, isZero)
	for _, key := range slices.Sorted(maps.Keys(s.lines)) {
		line := s.lines[key]
		maps.DeleteFunc(line.SizesUS, isZero)
		maps.DeleteFunc(line.Values, isZero)
		if line.RunningUS.Sign() != 0 || line.VCPUMilliUS.Sign() != 0 || line.MemoryMiBUS.Sign() != 0 || len(line.SizesUS)+len(line.Values) > 0 {
			total.Lines = append(total.Lines, *line)
		}
	}
	return total
}

func isZero(_ string, n *big.Int) bool { return n.Sign() == 0 }

func addAmounts(to *bills.Amounts, more bills.Amounts) {
	to.RunningUS.Add(to.RunningUS, more.RunningUS)
	to.VCPUMilliUS.Add(to.VCPUMilliUS, more.VCPUMilliUS)
	to.MemoryMiBUS.Add(to.MemoryMiBUS, more.MemoryMiBUS)
	to.Values = addNamed(to.Values, more.Values)
	to.SizesUS = addNamed(to.SizesUS, more.SizesUS)
}

func addNamed(to, more map[string]*big.Int) map[string]*big.Int {
	if to == nil && len(more) > 0 {
		to = map[string]*big.Int{}
	}
	for name, amount := range more {
		if to[name] == nil {
			to[name] = new(big.Int)
		}
		to[name].Add(to[name], amount)
	}
	return to
}
