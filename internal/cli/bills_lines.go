package cli

import (
	"context"
	"iter"
	"math/big"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/exactjson"
)

// A record of a row or adjustment is its window and tenant, its amounts, any further fields, and then sizes_us.
// With --lines there is such a record for each of its lines.

// amountsHeader begins a listing of amounts, between two lists of names.
func (l *listing) amountsHeader(before, after []string) {
	names := []string{"running_us", "vcpu_milli_us", "memory_mib_us", "values"}
	if l.Lines {
		names = slices.Insert(names, 0, "dimensions")
	}
	l.out.header(slices.Concat(before, names, after, l.ifSized("sizes_us"))...)
}

// ifSized returns the names of some fields, unless the bills are of cells whose level allows no further sizes or dimensions.
func (l *listing) ifSized(names ...string) []string {
	if l.atFirstLevel && !l.Lines {
		return nil
	}
	return names
}

// withLines passes on rows or adjustments, and has the lines of one tenant's read ahead.
func withLines[T any](ctx context.Context, l *listing, records iter.Seq2[T, error], rowOf func(*T) *billing.Row) iter.Seq2[T, error] {
	if !l.Lines || l.Tenant == "" {
		return records
	}
	return billdb.ReadAhead(ctx, l.lines, records, rowOf)
}

// writeAmounts prints a row or each of its lines, between two lists of fields.
func (l *listing) writeAmounts(ctx context.Context, before []any, row *billing.Row, after []any) error {
	write := func(before []any, a billing.RowLine) error {
		amounts := []any{exactInt{a.RunningUS}, exactInt{a.VCPUMilliUS}, exactInt{a.MemoryMiBUS}, sums(a.Values)}
		return l.out.write(slices.Concat(before, amounts, after, []any{sums(a.SizesUS)})...)
	}
	if !l.Lines {
		whole := row.Whole()
		whole.Values = row.Values // a row also shows the meters that add up to 0
		return write(before, whole)
	}
	for line, err := range l.lines.Lines(ctx, row) {
		if err != nil {
			return err
		}
		if err := write(append(slices.Clip(before), object(line.Dimensions)), line); err != nil {
			return err
		}
	}
	return nil
}

func sums(byName map[string]*big.Int) encoded { return exactjson.AppendSums(nil, byName) }

// object returns dimensions that print as a JSON object, even if there is none.
func object(dimensions map[string]string) map[string]string {
	if dimensions == nil {
		return map[string]string{}
	}
	return dimensions
}
