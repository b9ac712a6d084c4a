package roster

import (
	"slices"
	"strings"
	"testing"
)

func FuzzMemory(f *testing.F) {
	f.Add("e1,e2,[::1]:7401", uint(77))
	f.Fuzz(func(t *testing.T, addrs string, bit uint) {
		given := []string{"e1", "nat"}
		recall := func(memory []byte) *Roster {
			r := New(Target{Addrs: given}, east)
			r.Recall(memory)
			return r
		}
		r := recall(New(Target{Addrs: given}, east).memoryOf(addrs))
		for _, addr := range r.learned {
			if addr == "" || !slices.Contains(strings.Split(addrs, ","), addr) || len(r.learned) > maxLearned {
				t.Fatalf("it has learnt %q", r.learned)
			}
		}
		memory := r.Memory()
		if got := recall(memory).Addrs(); !slices.Equal(got, r.Addrs()) {
			t.Fatalf("%q comes back as %q", r.Addrs(), got)
		}
		if memory == nil {
			return
		}
		memory[bit/8%uint(len(memory))] ^= 1 << (bit % 8)
		if got := recall(memory).Addrs(); !slices.Equal(got, given) {
			t.Fatalf("the damaged memory %q gives %q", memory, got)
		}
	})
}
