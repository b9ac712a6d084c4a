package datadir

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A follower that is told of a base with no term empties its log.
func TestTheBaseHasItsTermWhileRetentionRuns(t *testing.T) {
	const entries = 3000
	f := &Dir{Log: testkit.Must(seglog.Open(memdisk.New(1), "/log", seglog.Options{SegmentBytes: 1}))}
	done := make(chan error, 1)
	go func() {
		var err error
		for index := uint64(1); index <= entries && err == nil; index++ {
			if err = f.Log.Append([]seglog.Entry{{Index: index, Term: 7}}); err == nil {
				err = f.Log.DropBefore(index)
			}
		}
		done <- err
	}()
	for len(done) == 0 {
		if base := f.Base(); base.Index > 0 && base.Term != 7 {
			t.Errorf("the base is %+v", base)
			break
		}
	}
	testkit.Check(t, <-done)
}
