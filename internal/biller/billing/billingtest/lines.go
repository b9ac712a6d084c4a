package billingtest

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// newLine returns a line with no amounts.
func newLine(dimensions []event.Label) billing.RowLine {
	line := billing.RowLine{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}
	for _, d := range dimensions {
		if line.Dimensions == nil {
			line.Dimensions = map[string]string{}
		}
		line.Dimensions[d.Name] = d.Text
	}
	return line
}

// addLine adds amounts to the line of a row that has their dimensions. It leaves the row's own amounts alone.
func addLine(r *billing.Row, more billing.RowLine) {
	at := slices.IndexFunc(r.Lines, func(l billing.RowLine) bool { return maps.Equal(l.Dimensions, more.Dimensions) })
	if at < 0 {
		at, r.Lines = len(r.Lines), append(r.Lines, newLine(nil))
	}
	line := &r.Lines[at]
	line.Dimensions = more.Dimensions
	line.RunningUS.Add(line.RunningUS, more.RunningUS)
	line.VCPUMilliUS.Add(line.VCPUMilliUS, more.VCPUMilliUS)
	line.MemoryMiBUS.Add(line.MemoryMiBUS, more.MemoryMiBUS)
	line.SizesUS = withoutZeros(addSums(line.SizesUS, more.SizesUS))
	line.Values = withoutZeros(addSums(line.Values, more.Values))
}

// addSums returns sums, with more added to them by name.
func addSums(sums, more map[string]*big.Int) map[string]*big.Int {
	for name, amount := range more {
		if sums == nil {
			sums = map[string]*big.Int{}
		}
		sums[name] = new(big.Int).Add(cmp.Or(sums[name], new(big.Int)), amount)
	}
	return sums
}

func withoutZeros(sums map[string]*big.Int) map[string]*big.Int {
	maps.DeleteFunc(sums, func(_ string, sum *big.Int) bool { return sum.Sign() == 0 })
	if len(sums) == 0 {
		return nil
	}
	return sums
}

// tidyLines drops a row's lines that have no amount, and all of them if none of the rest has dimensions.
func tidyLines(r *billing.Row) {
	r.Lines = slices.DeleteFunc(r.Lines, func(l billing.RowLine) bool {
		return l.RunningUS.Sign() == 0 && l.VCPUMilliUS.Sign() == 0 && l.MemoryMiBUS.Sign() == 0 && l.SizesUS == nil && l.Values == nil
	})
	if !slices.ContainsFunc(r.Lines, func(l billing.RowLine) bool { return l.Dimensions != nil }) {
		r.Lines = nil
	}
}

// LinesText prints lines so that the same ones, in any order, give the same text.
func LinesText(lines []billing.RowLine) (text string) {
	var each []string
	for _, l := range lines {
		each = append(each, fmt.Sprintf("  %q running=%v vcpu=%v memory=%v sizes=%v %v\n", l.Dimensions, l.RunningUS, l.VCPUMilliUS, l.MemoryMiBUS, l.SizesUS, l.Values))
	}
	slices.Sort(each)
	return strings.Join(each, "")
}
