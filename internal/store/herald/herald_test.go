package herald

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestListenersHearOfEachTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Herald
		var early, late, afterwards []uint64
		listen := func(terms *[]uint64) func() {
			defer synctest.Wait()
			return h.Listen(func(a *wire.Announcement) { *terms = append(*terms, a.Term) })
		}
		stopEarly := listen(&early)
		h.Announce(&wire.Announcement{Term: 3})
		synctest.Wait()
		listen(&late)
		stopEarly()
		h.Announce(nil)
		listen(&afterwards)
		h.Announce(&wire.Announcement{Term: 5})
		synctest.Wait()
		if !slices.Equal(early, []uint64{3}) || !slices.Equal(late, []uint64{3, 5}) || !slices.Equal(afterwards, []uint64{5}) {
			t.Errorf("they heard of %v, %v and %v", early, late, afterwards)
		}
	})
}
