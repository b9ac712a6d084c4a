package wide

import (
	"encoding/binary"
	"slices"
	"testing"
)

// A window's fingerprint hashes these bytes, so even a longer form of the same varint would be wrong.
func TestASumIsAppendedAsThreeShortestVarints(t *testing.T) {
	for bit := range 64 {
		for _, n := range []int64{1<<bit - 1, 1 << bit, -1 << bit, 0x1234567890abcdef >> bit} {
			sum, want := OfInt(n), []byte{7}
			for _, word := range sum {
				want = binary.AppendVarint(want, int64(word))
			}
			if got := sum.Append([]byte{7}); !slices.Equal(got, want) {
				t.Errorf("%d gives %x, not %x", n, got, want)
			}
		}
	}
}
