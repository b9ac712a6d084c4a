package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "oldest"))
	a.wait(time.Second)
	var others []event.Event
	for i := range 20_000 {
		others = append(others, about(event.Claim, fmt.Sprint("sb-", i)))
	}
	a.save(others...)
	died := a.truth
	a.reboot(0)
	a.must(a.settle())
	a.save(about(event.Reap, "oldest"))
	events, _ := a.shipped(a.Saved().Seq - 1)
	var wrong error
	if late := billedAt(&events[0]).Sub(died); late > a.options.MaxSkew {
		wrong = fmt.Errorf("it is billed until %v after the machine went down", late)
	}
	testkit.KnownBug(t, 166, wrong)
}
