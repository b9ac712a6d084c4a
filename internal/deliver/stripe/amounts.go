package stripe

import (
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// amount is the part of one of a line's amounts that is for one window: the row's own, or one that the row adjusts.
type amount struct {
	key        string // unique in the row
	rowKey     string // the key of the part that is for the row's own window
	name       string // as the mapping gives it
	dimensions outbox.Dimensions
	start      time.Time // of the window
	sum        *big.Int
}

func (a amount) adjusts() bool { return a.key != a.rowKey }

// sumsOf yields a line's amounts other than 0, by name and in a fixed order.
func sumsOf(line bills.Line) iter.Seq2[string, *big.Int] {
	return func(yield func(string, *big.Int) bool) {
		more := true
		add := func(name string, sum *big.Int) { more = more && (sum == nil || sum.Sign() == 0 || yield(name, sum)) }
		add(mapping.Running, line.RunningUS)
		add(mapping.VCPU, line.VCPUMilliUS)
		add(mapping.Memory, line.MemoryMiBUS)
		for _, name := range slices.Sorted(maps.Keys(line.SizesUS)) {
			add(mapping.SizePrefix+name, line.SizesUS[name])
		}
		for _, name := range slices.Sorted(maps.Keys(line.Values)) {
			add(mapping.ValuePrefix+name, line.Values[name])
		}
	}
}

// amountsOf returns a row's amounts in a fixed order, and a digest of its lines. Identifiers are made of the
// keys, and states keep the digest, so neither may change.
func amountsOf(row *bills.Row) (amounts []amount, digest int64) {
	var content []byte
	for i, line := range row.Lines {
		content = append(content, outbox.Dimensions(line.Dimensions).String()...)
		for name, sum := range sumsOf(line) {
			key := strconv.Itoa(i) + " " + name
			amounts = append(amounts, amount{key, key, name, line.Dimensions, row.Start.Std(), sum})
			content = sum.Append(strconv.AppendQuoteToASCII(content, name), 10)
		}
	}
	if len(row.Adjustments) > 0 {
		amounts = splitAdjustments(row, amounts)
	}
	return amounts, int64(xxh3.Hash(content))
}

// splitAdjustments takes each adjustment out of the amount that includes it, and appends it as an amount of its own.
func splitAdjustments(row *bills.Row, amounts []amount) []amount {
	index := map[string]int{}
	for i, a := range amounts {
		index[a.dimensions.String()+" "+a.name] = i
	}
	for _, adjustment := range row.Adjustments {
		for _, line := range adjustment.Lines {
			for name, sum := range sumsOf(line) {
				label := outbox.Dimensions(line.Dimensions).String() + " " + name
				if _, has := index[label]; !has { // it has cancelled out, or is in another part of the row
					index[label] = len(amounts)
					amounts = append(amounts, amount{label, label, name, line.Dimensions, row.Start.Std(), new(big.Int)})
				}
				own := &amounts[index[label]]
				own.sum = new(big.Int).Sub(own.sum, sum)
				amounts = append(amounts, amount{fmt.Sprint(own.key, " for ", int64(adjustment.For)), own.key, name, line.Dimensions, adjustment.For.Std(), sum})
			}
		}
	}
	return amounts
}
