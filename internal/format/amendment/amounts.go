package amendment

import (
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
)

// These begin the names of a meter's amount and of a further size's.
const meterPrefix, sizePrefix = "values.", "sizes_us."

// All yields each amount, under a name such as running_us, values.tokens or sizes_us.gpu.
func All(a *bills.Amounts) iter.Seq2[string, *big.Int] {
	return func(yield func(string, *big.Int) bool) {
		more := yield("running_us", a.RunningUS) && yield("vcpu_milli_us", a.VCPUMilliUS) && yield("memory_mib_us", a.MemoryMiBUS)
		for _, name := range slices.Sorted(maps.Keys(a.Values)) {
			more = more && yield(meterPrefix+name, a.Values[name])
		}
		for _, name := range slices.Sorted(maps.Keys(a.SizesUS)) {
			more = more && yield(sizePrefix+name, a.SizesUS[name])
		}
	}
}

// NewLine returns a line whose amounts are 0.
func NewLine(dimensions map[string]string) bills.Line {
	return bills.Line{Dimensions: dimensions, Amounts: bills.Amounts{RunningUS: new(big.Int), VCPUMilliUS: new(big.Int), MemoryMiBUS: new(big.Int)}}
}

// Set gives an amount its value. The name is as All gives it.
func Set(a *bills.Amounts, name string, amount *big.Int) error {
	setIn := func(sums *map[string]*big.Int, name string) {
		if *sums == nil {
			*sums = map[string]*big.Int{}
		}
		(*sums)[name] = amount
	}
	switch {
	case name == "running_us":
		a.RunningUS = amount
	case name == "vcpu_milli_us":
		a.VCPUMilliUS = amount
	case name == "memory_mib_us":
		a.MemoryMiBUS = amount
	case strings.HasPrefix(name, meterPrefix):
		setIn(&a.Values, name[len(meterPrefix):])
	case strings.HasPrefix(name, sizePrefix):
		setIn(&a.SizesUS, name[len(sizePrefix):])
	default:
		return fmt.Errorf("%.80q is no amount: use running_us, vcpu_milli_us, memory_mib_us, sizes_us.NAME or values.NAME", name)
	}
	return nil
}

// Negated returns changes that cancel the given ones.
func Negated(changes []bills.Change) []bills.Change {
	negated := slices.Clone(changes)
	for i, c := range changes {
		var total Total
		for j := range c.Lines {
			total.Add(&c.Lines[j], -1)
		}
		negated[i].Lines = total.Lines()
	}
	return negated
}

// AppendChange adds the lines of a window that follows those of the changes so far. A steady run takes one change, however long it is.
func AppendChange(changes []bills.Change, start event.Time, window time.Duration, lines []bills.Line) []bills.Change {
	alike := func(a, b bills.Line) bool { return string(a.AppendJSON(nil)) == string(b.AppendJSON(nil)) }
	if n := len(changes); n > 0 {
		if last := &changes[n-1]; last.For.Add(time.Duration(last.Windows)*window) == start && slices.EqualFunc(last.Lines, lines, alike) {
			last.Windows++
			return changes
		}
	}
	return append(changes, bills.Change{For: start, Windows: 1, Lines: lines})
}

// LinesFor returns what an amendment adds to the window at start.
func LinesFor(a *bills.Amendment, start event.Time, window time.Duration) []bills.Line {
	after := sort.Search(len(a.Changes), func(i int) bool { return a.Changes[i].For > start })
	if after == 0 || start.Sub(a.Changes[after-1].For) >= time.Duration(a.Changes[after-1].Windows)*window {
		return nil
	}
	return a.Changes[after-1].Lines
}
