package feed_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// A replica that is dropped from its cell forgets the cell's window, but keeps its log until it joins again.
func TestTheLogOfAReplicaWithNoCellIsNotIndexed(t *testing.T) {
	log := feedtest.NewLog(1, 0)
	log.Grow(200)
	index, rest := log.Store(t, memdisk.New(1), 4<<10).Index, func() error { return nil }
	if indexed, err := index.Step(log.Head(), 0, rest); indexed || err != nil {
		t.Errorf("with no window, a step gives %v and %v", indexed, err)
	}
	if indexed, err := index.Step(log.Head(), feedtest.Window, rest); !indexed || err != nil {
		t.Errorf("with a window, a step gives %v and %v", indexed, err)
	}
}
