package quantity

import (
	"flag"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func TestConvertRoundsDown(t *testing.T) {
	const hour = 3_600_000_000
	for _, c := range []struct {
		unit                    Unit
		amount, want, remainder string
		fits                    bool
	}{
		{Unit{hour, 6}, "28800000000", "8", "0", true},
		{Unit{hour, 6}, "1000000", "0.000277", "2800", true},
		{Unit{hour, 6}, "-1", "-0.000001", "3599", true},
		{Unit{hour, 0}, "3599999999", "0", "3599999999", true},
		{Unit{1, 0}, "1000", "1000", "0", true},
		{Unit{1000, 3}, "999999999999999", "999999999999.999", "0", true},
		{Unit{1000, 3}, "9999999999999999", "9999999999999", "999", true},
		{Unit{1, 0}, "-1234567890123456", "-1234567890123456", "0", false},
	} {
		amount, _ := new(big.Int).SetString(c.amount, 10)
		q, remainder := c.unit.Convert(amount)
		if q.String() != c.want || remainder.String() != c.remainder || q.FitsStripe() != c.fits {
			t.Errorf("%+v gives %v and %v, fitting: %v", c, q, remainder, q.FitsStripe())
		}
	}
}

func TestThePrintedValueAndTheRemainderLoseNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(1, 1e9).Draw(t, "size") * rapid.SampledFrom([]int64{1, 100, 1e6, 1e9}).Draw(t, "scale")
		unit := Unit{size, rapid.IntRange(0, ExactDecimals(size)).Draw(t, "decimals")}
		amount := big.NewInt(rapid.Int64().Draw(t, "amount"))
		amount.Mul(amount, big.NewInt(rapid.Int64().Draw(t, "factor")))
		q, remainder := unit.Convert(amount)
		var read Quantity
		if err := read.Scan(q.String()); err != nil {
			t.Fatal(err)
		}
		back := new(big.Rat).Mul(read.exact, big.NewRat(size, 1))
		back.Add(back, new(big.Rat).SetInt(remainder))
		if back.RatString() != amount.String() || remainder.Sign() < 0 || remainder.Int64() >= size {
			t.Fatalf("%v became %v and %v", amount, q, remainder)
		}
	})
}

func TestASummaryMatchesOnlyItsOwnQuantity(t *testing.T) {
	for _, c := range []struct {
		quantity string
		summary  float64
		want     bool
	}{
		{"0.3", 0.30000000000000004, true},
		{"0.3", 0.300001, false},
		{"999999999999999", 999999999999999, true},
		{"999999999999999", 999999999999998, false},
		{"99999999999999999", 1e17, true},
	} {
		var q Quantity
		if err := q.Scan(c.quantity); err != nil || q.Matches(c.summary) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
