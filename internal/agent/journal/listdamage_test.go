package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP9AListThatLacksADamagedTakeSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.save(about(event.Adopt, "damaged"))
	r.pass(time.Second)
	r.save(about(event.Claim, "intact"))
	r.disk.FlipBitAt(r.path(r.active()), headerBytes+5)
	r.beDown(time.Second)
	got := r.Running()
	listed := func(name string) bool {
		return slices.ContainsFunc(got.Sandboxes, func(s Sandbox) bool { return s.Sandbox == name })
	}
	if !listed("intact") {
		t.Fatalf("the list has only %+v", got.Sandboxes)
	}
	var wrong error
	if !listed("damaged") && !got.Incomplete {
		wrong = fmt.Errorf("the list claims to be complete, and has only %+v", got.Sandboxes)
	}
	testkit.KnownBug(t, 261, wrong)
}
