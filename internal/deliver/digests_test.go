package deliver

import (
	"math/big"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

func TestADigestNeverChanges(t *testing.T) {
	row := &bills.Row{Lines: make([]bills.Line, 1)}
	line := &row.Lines[0]
	line.RunningUS, line.VCPUMilliUS, line.MemoryMiBUS = big.NewInt(1), big.NewInt(2), big.NewInt(3)
	line.Dimensions = map[string]string{"model": "small", "plan": "paid"}
	line.Values, line.SizesUS = map[string]*big.Int{"tokens": big.NewInt(-5)}, map[string]*big.Int{"gpu": big.NewInt(7)}
	if got := new(digester).digest(row); got != 0x52bf4d5621cea7a {
		t.Errorf("the digest is %#x", got)
	}
}

func FuzzUnpack(f *testing.F) {
	packed := pack([]bills.Row{{Tenant: "acme"}, {Tenant: "other", Part: 1}})[0].Packed
	f.Add(packed)
	f.Add(packed[:len(packed)-1])
	f.Fuzz(func(t *testing.T, packed []byte) {
		if rows, err := unpack([]state.Digests{{Packed: packed}}); err == nil && (len(rows) == 0) != (len(packed) == 0) {
			t.Errorf("%d bytes give %d rows", len(packed), len(rows))
		}
	})
}
