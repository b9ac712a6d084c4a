package block_test

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var freeze = flag.Bool("freeze", false, "write the frozen block; a released format must never be written again")

// frozenEvents are enough for raw, constant and compressed streams, and for numbers of every width.
func frozenEvents() (events []event.Event) {
	for i := range 1500 {
		e := event.Event{
			ID: fmt.Sprint("id-", i), Type: event.Claim + event.Type(i%6), Tenant: fmt.Sprint("ténant-", i%3), Sandbox: fmt.Sprint("sandbox-", i%150),
			Time:   1799000000e6 + event.Time(i*i*37),
			Values: []event.Value{{Name: "egress", Amount: int64(i%3-1) << (i % 63)}, {Name: event.VCPUMilli, Amount: 2000}},
			Labels: []event.Label{{Name: "template", Text: fmt.Sprint("py-", i%5)}},
		}
		if i%100 == 7 {
			e.ID = fmt.Sprintf("123e4567-e89b-42d3-a456-%012x", i)
			e.ReportedTime, e.ClockFault = e.Time-event.Time(i)*1e6, i%200 == 7
		}
		events = append(events, e)
	}
	return events
}

func TestAFrozenBlockDecodesWhole(t *testing.T) {
	const path = "testdata/v2.block"
	if *freeze {
		testkit.Check(t, os.WriteFile(path, block.Append(nil, eventtest.Columns(frozenEvents())), 0o600))
	}
	var c event.Columns
	testkit.Check(t, block.Decode(testkit.Must(os.ReadFile(path)), &c))
	if !reflect.DeepEqual(eventtest.Events(&c), frozenEvents()) {
		t.Fatal("the events differ")
	}
}
