package givenup

import (
	"math/rand/v2"
	"testing"
)

func TestTheBytesThatACutFreesCountAsRoom(t *testing.T) {
	const parts = 13 << 19
	cut := Cut{Space: 11 << 20, Reserve: 4 << 20}
	if cut.room() >= parts {
		t.Errorf("%+v frees nothing, and has room for %d bytes", cut, cut.room())
	}
	cut.Freed = 4 << 20
	if cut.room() < parts {
		t.Errorf("%+v has room for only %d bytes", cut, cut.room())
	}
}

func TestPartsFitBeforeAndAfterACutInTheSpaceThatItAsksFor(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		cut, parts := Cut{Freed: r.Int64N(1000), Reserve: r.Int64N(500)}, 1+r.Int64N(1000)
		cut.Space = cut.needed(parts)
		if cut.room() < parts || parts > cut.Space || 2*parts > cut.Space+cut.Freed {
			t.Fatalf("%d bytes do not fit %+v", parts, cut)
		}
		cut.Space--
		if cut.room() >= parts {
			t.Fatalf("%d bytes already fit %+v", parts, cut)
		}
	}
}
