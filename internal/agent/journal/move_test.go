package journal

import (
	"cmp"
	"flag"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/format/block"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func billedAt(e *event.Event) event.Time {
	if e.ClockFault {
		return e.Time
	}
	return min(e.Time, cmp.Or(e.ReportedTime, e.Time))
}

func storedFingerprint(t *rapid.T, e *event.Event) event.Fingerprint {
	var b event.Builder
	var stored event.Columns
	b.Add(e)
	if err := block.Decode(block.Append(nil, &b.Columns), &stored); err != nil {
		t.Fatalf("%+v: %v", e, err)
	}
	return stored.Fingerprints(nil)[0]
}

func TestP9LiftingAnEventKeepsWhereItIsBilledAndItsFingerprint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		instant := rapid.Map(rapid.IntRange(1, 6), func(n int) event.Time { return event.Time(n) * 1_000_001 })
		first := instant.Draw(t, "first")
		e := event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: first, Labels: []event.Label{{Name: "a", Text: "x"}, {Name: "z"}}}
		fingerprint := storedFingerprint(t, &e)
		for range 5 {
			to := instant.Draw(t, "to")
			if rapid.Bool().Draw(t, "correct") {
				retime.Unlift(&e)
				retime.Move(&e, to, rapid.Bool().Draw(t, "fault"))
				continue
			}
			before := e
			retime.Lift(&e, to)
			if e.Time != max(before.Time, to) || billedAt(&e) != billedAt(&before) {
				t.Fatalf("lifted to %v, %+v became %+v", to, before, e)
			}
			if e.FirstTime() != first || storedFingerprint(t, &e) != fingerprint {
				t.Fatalf("%+v is no longer the event that was saved at %v", e, first)
			}
		}
	})
}

func TestAnEventWithNoRoomForALabelIsStillLifted(t *testing.T) {
	full := event.Event{Type: event.Claim, Tenant: "t", Time: 2, ReportedTime: 9, ClockFault: true}
	full.Sandbox = string(make([]byte, event.MaxBytes-1))
	if retime.Lift(&full, 5); full.Time != 5 || full.ReportedTime != 9 || !full.ClockFault || full.Size() != event.MaxBytes {
		t.Errorf("it lands at %v from %v, with %d bytes", full.Time, full.ReportedTime, full.Size())
	}
}
