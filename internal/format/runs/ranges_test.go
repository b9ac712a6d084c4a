package runs

import (
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestRangesSubtractLikeBits(t *testing.T) {
	testkit.Slow(t)
	of := func(bits uint8) (rs Ranges) {
		for i := range event.Seq(8) {
			if bits>>i&1 == 1 {
				rs.Add(i, i+1)
			}
		}
		return rs
	}
	for pair := range 1 << 16 {
		a, b := uint8(pair), uint8(pair>>8)
		if got, want := of(a).Without(of(b)), of(a&^b); !slices.Equal(got, want) {
			t.Fatalf("%v without %v is %v, want %v", of(a), of(b), got, want)
		}
		if got, want := Union(slices.Concat(of(a), of(b))), of(a|b); !slices.Equal(got, want) {
			t.Fatalf("the union of %v and %v is %v, want %v", of(a), of(b), got, want)
		}
		var want Ranges
		for seq := range event.Seq(9) {
			if n := 10 + of(a).Through(seq).Count(); of(a & b).Has(seq) {
				want.Add(n-1, n)
			}
		}
		if got := of(a).Renumber(of(b), 10); !slices.Equal(got, want) {
			t.Fatalf("%v renumbers %v as %v, want %v", of(a), of(b), got, want)
		}
	}
}
