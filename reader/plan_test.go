package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Answers come in any order, twice or never, and entries change size by a factor of thousands.
func TestP3APlanGivesEachEntryOnceAndInOrder(t *testing.T) {
	const frameBytes = 4096
	for seed := range testkit.Seeds(uint64(200)) {
		r := rand.New(rand.NewPCG(seed, 0))
		var sizes []int
		for range 12 {
			sizes = append(sizes, slices.Repeat([]int{1 << r.IntN(13)}, 1+r.IntN(300))...)
		}
		total := uint64(len(sizes))
		p := newPlan(span{0, 1 + r.Uint64N(total)}, 1+r.Uint64N(1000), 1+r.IntN(8))
		type request struct {
			piece *piece
			span
		}
		var owed []request
		held, at := map[*work]span{}, uint64(0)
		for steps := 0; !p.done(); steps++ {
			if steps > 1e6 || len(p.pieces) > 2*p.window+2 {
				t.Fatalf("seed %d: %d pieces after %d steps", seed, len(p.pieces), steps)
			}
			if pc := p.ask(); pc != nil {
				owed = append(owed, request{pc, pc.span})
			}
			for w := p.take(); w != nil; w = p.take() {
				if held[w].from != at {
					t.Fatalf("seed %d: %v came at %d", seed, held[w], at)
				}
				at = held[w].until
			}
			if len(owed) == 0 || r.IntN(2) == 0 {
				continue
			}
			i := r.IntN(len(owed))
			asked := owed[i]
			switch luck := r.IntN(10); {
			case luck == 0:
				asked.piece.askers--
			case luck == 1 && asked.piece.frame == nil:
				asked.piece.askers++
				owed = append(owed, asked)
				continue
			default:
				next, w := asked.from, new(work)
				for room := frameBytes; room > 0 && next < asked.until; next++ {
					room -= sizes[next]
				}
				held[w] = span{asked.from, next}
				p.extend(r.Uint64N(total + 1))
				p.fill(asked.piece, w, next)
			}
			owed = slices.Delete(owed, i, i+1)
		}
		if at != p.end {
			t.Fatalf("seed %d: ended at %d of %d", seed, at, p.end)
		}
	}
}
