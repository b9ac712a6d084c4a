package journal

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// One that did not would overwrite the other slot, or the receipt.
func TestTheFullestMarkFitsItsSlot(t *testing.T) {
	const epoch, seq, uptime = 9999, 999_999_999_999, 3 * 365 * 24 * time.Hour
	at, id := event.MaxTime, strings.Repeat("f", 36)
	offset, position, after := clock.Offset(at), Position{Seq: seq, Sum: math.MaxUint64}, place{Epoch: epoch, Seq: seq}
	m := mark{
		Number: seq, Ceiling: at, Epoch: epoch, Saved: position, Reached: seq, RetryWait: at, HasGrants: true, Unsaved: true, Usual: true,
		Pinned:   new(event.Seq(seq)),
		Looked:   uptime.Milliseconds(),
		Basis:    stamp.Basis{BootID: id, Boot: uptime, Time: at, WrongWall: &offset, Proven: true},
		Verified: lineage.Verified{Position: position, Life: math.MaxUint64, Index: seq},
		Landings: slices.Repeat(landings{{epoch, seq, at}}, maxLandings),
		Vitals: stamp.Vitals{
			Running: running.Census{Count: math.MaxInt32, LeaseMS: math.MaxInt64},
			BootID:  id, Time: at, Boot: uptime, Stretch: boots.Place{Name: "12345678", From: uptime}, Opened: uptime, Least: offset, Step: stamp.Step{By: time.Minute, From: at, To: at, Before: offset, After: after},
			Reboots: slices.Repeat([]stamp.Reboot{{After: after, LastAlive: moment{Time: at, Spell: at}, Ended: stamp.BootSpan{ID: id, Opened: uptime, Least: offset}}}, inventory.MaxReboots),
		},
	}
	if size := len(frames.Encode(m)); size > markSlot {
		t.Errorf("it takes %d bytes", size)
	}
}
