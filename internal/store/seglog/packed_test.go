package seglog

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestReadersOfManyPackedSegmentsTakeTurnsWithAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, rng := open(memdisk.New(1)), rand.New(rand.NewPCG(1, 1))
		testkit.Check(t, l.Append(entriesAt(1, 700, 1)))
		testkit.Check(t, l.Sync())
		for range 100 {
			testkit.Check(t, packOne(l, rng))
		}
		var reading, read, readers atomic.Int32
		proceed := make(chan struct{})
		for _, s := range l.Segments() {
			if !s.Packed {
				continue
			}
			readers.Add(1)
			go func() {
				entries, err := l.Sift(s.First, s.First+1, 1, func(u Unpacked, i int) (uint8, []byte, error) {
					reading.Add(1)
					<-proceed
					return u.Entry(i)
				})
				if err == nil && same(entries[0], entryAt(s.First, 1)) {
					read.Add(1)
				}
			}()
		}
		synctest.Wait()
		for range 2 * maxIdle { // a segment that is being read keeps its place
			l.Uncache()
		}
		if len(l.unpacker.recent) != maxUnpacked || reading.Load() != maxUnpacked || readers.Load() < 2*maxUnpacked {
			t.Errorf("%d of %d readers have a segment open", reading.Load(), readers.Load())
		}
		close(proceed)
		if synctest.Wait(); read.Load() != readers.Load() {
			t.Errorf("%d of %d readers got their entry", read.Load(), readers.Load())
		}
	})
}
