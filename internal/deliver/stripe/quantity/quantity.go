// Package quantity holds the exact decimal values of Stripe's meter events, and converts a bill's
// fine amounts into them with no loss.
package quantity

import (
	"cmp"
	"database/sql/driver"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
)

const (
	// MaxDecimals is the most decimal places that a Quantity has.
	MaxDecimals = 6
	// MaxDigits is the most digits that Stripe accepts in a meter event's value.
	MaxDigits = 15
)

// Quantity is an exact number of a meter's units. The zero value is 0. No method but Scan changes its receiver.
type Quantity struct{ exact *big.Rat }

func (q Quantity) rat() *big.Rat {
	if q.exact == nil {
		return new(big.Rat)
	}
	return q.exact
}

// Plus returns q + other.
func (q Quantity) Plus(other Quantity) Quantity {
	return Quantity{new(big.Rat).Add(q.rat(), other.rat())}
}

// Negated returns -q.
func (q Quantity) Negated() Quantity { return Quantity{new(big.Rat).Neg(q.rat())} }

// Times returns q × size, which must be a whole number.
func (q Quantity) Times(size *big.Int) *big.Int {
	product := new(big.Int).Mul(q.rat().Num(), size)
	return product.Quo(product, q.rat().Denom())
}

// Sign returns -1, 0 or 1.
func (q Quantity) Sign() int { return q.rat().Sign() }

// Outweighs reports whether q is further from 0 than other is. Of two opposites, the positive one outweighs.
func (q Quantity) Outweighs(other Quantity) bool {
	return cmp.Or(new(big.Rat).Abs(q.rat()).Cmp(new(big.Rat).Abs(other.rat())), q.Sign()-other.Sign()) > 0
}

// String returns the shortest exact decimal, with no exponent.
func (q Quantity) String() string {
	return strings.TrimSuffix(strings.TrimRight(q.rat().FloatString(MaxDecimals), "0"), ".")
}

// FitsStripe reports whether q has at most MaxDigits digits after its leading zeros.
func (q Quantity) FitsStripe() bool {
	digits := strings.Replace(q.String(), ".", "", 1)
	return len(strings.TrimLeft(digits, "-0")) <= MaxDigits
}

// Matches reports whether one of Stripe's summaries, which are floating-point numbers, stands for q.
func (q Quantity) Matches(summary float64) bool {
	nearest, _ := q.rat().Float64()
	tolerance := max(math.Pow10(-MaxDecimals)/2, math.Abs(nearest)*math.Pow10(-MaxDigits)/2)
	return math.Abs(nearest-summary) <= tolerance
}

// OfSummary returns the Quantity that one of Stripe's summaries stands for.
func OfSummary(summary float64) Quantity {
	shortest, _ := new(big.Rat).SetString(strconv.FormatFloat(summary, 'f', -1, 64)) // JSON has only finite numbers
	rounded, _ := shortest.SetString(shortest.FloatString(MaxDecimals))
	return Quantity{rounded}
}

// Value stores q in a database as decimal text.
func (q Quantity) Value() (driver.Value, error) { return q.String(), nil }

// Scan reads what Value stored.
func (q *Quantity) Scan(stored any) error {
	text, _ := stored.(string)
	exact, ok := new(big.Rat).SetString(text)
	if !ok {
		return fmt.Errorf("the stored quantity %v is not a decimal number", stored)
	}
	q.exact = exact
	return nil
}

// Unit says how much of a bill's amount makes one of a meter's units.
type Unit struct {
	Size     int64 // above 0: 3,600,000,000 for an hour of an amount in microseconds
	Decimals int   // from 0 to ExactDecimals(Size)
}

// ExactDecimals returns the most decimal places, up to MaxDecimals, for which a unit's last place
// is still a whole number of the amount.
func ExactDecimals(size int64) (decimals int) {
	for ; decimals < MaxDecimals && size%10 == 0; size /= 10 {
		decimals++
	}
	return decimals
}

// LastPlace returns how much of an amount makes the least value above 0.
func (u Unit) LastPlace() int64 { return u.Size / int64(math.Pow10(u.Decimals)) }

// Convert rounds an amount down to the unit's decimal places, or to whole units if Stripe would
// refuse so many digits. The remainder is never negative, and q × Size + remainder equals amount.
// The caller adds the remainder to the next amount, so that a customer is never charged ahead of use.
func (u Unit) Convert(amount *big.Int) (q Quantity, remainder *big.Int) {
	remainder = new(big.Int).Mod(amount, big.NewInt(u.LastPlace()))
	rounded := new(big.Int).Sub(amount, remainder)
	q = Quantity{new(big.Rat).SetFrac(rounded, big.NewInt(u.Size))}
	if u.Decimals > 0 && !q.FitsStripe() {
		return Unit{Size: u.Size}.Convert(amount)
	}
	return q, remainder
}
