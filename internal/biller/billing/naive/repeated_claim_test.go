package naive_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// happening is an event so many milliseconds into a name's history.
type happening struct {
	host      string
	ms        int
	kind      event.Type
	vcpuMilli int64
}

// wrongCharge returns an error unless a moment of a history is charged at that size.
func wrongCharge(history []happening, ms int, vcpuMilli int64) error {
	at := func(ms int) event.Time {
		return event.Time(1_800_000_000_000_000).Add(time.Duration(ms) * time.Millisecond)
	}
	var events []naive.Event
	for i, h := range history {
		e := naive.Event{Producer: event.Producer{Host: h.host, Epoch: 1}, Seq: event.Seq(i + 1), Event: event.Event{Type: h.kind, Time: at(h.ms)}}
		if h.vcpuMilli > 0 {
			e.Values = []event.Value{{Name: event.VCPUMilli, Amount: h.vcpuMilli}}
		}
		events = append(events, e)
	}
	var got int64
	for _, c := range naive.Rules(events).Covers {
		if c.From <= at(ms) && at(ms) < c.To {
			got += c.VCPUMilli
		}
	}
	if got != vcpuMilli {
		return fmt.Errorf("%d vcpu_milli ran, and %d are charged", vcpuMilli, got)
	}
	return nil
}

func TestP9AWakeSoonAfterARepeatedClaimAndAHibernateIsCharged(t *testing.T) {
	testkit.Check(t, wrongCharge([]happening{
		{"a", 0, event.Claim, 2000}, {"b", 2500, event.Adopt, 0}, {"b", 2800, event.Claim, 2000}, {"b", 3100, event.Hibernate, 0},
		{"c", 3400, event.Wake, 0}, {"c", 60_000, event.Reap, 0},
	}, 30_000, 2000))
}

func TestP9ALifeThatEndedAfterARepeatedClaimGivesTheNextNoSize(t *testing.T) {
	testkit.Check(t, wrongCharge([]happening{
		{"a", 0, event.Wake, 2000}, {"a", 300, event.Claim, 2000}, {"a", 600, event.Reap, 0},
		{"b", 900, event.Claim, 16_000}, {"c", 3400, event.Adopt, 0}, {"b", 3450, event.Reap, 0}, {"c", 60_000, event.Reap, 0},
	}, 30_000, 16_000))
}
