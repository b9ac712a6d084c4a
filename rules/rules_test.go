package rules_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/rules"
)

func ExampleStays() {
	noon, host := event.TimeOf(time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)), event.Producer{Host: "host-1", Epoch: 1}
	events := []rules.Event{
		{Producer: host, Seq: 1, Event: event.Event{
			Type: event.Claim, Time: noon, Values: []event.Value{{Name: event.LeaseMS, Amount: 60_000}},
			Sizes: []event.Value{{Name: "gpu", Amount: 1}}, Dimensions: []event.Label{{Name: "gpu_type", Text: "h100"}},
		}},
		{Producer: host, Seq: 2, Event: event.Event{Type: event.Renew, Time: noon.Add(30 * time.Second), Sizes: []event.Value{{Name: "gpu", Amount: 8}}}},
		{Producer: host, Seq: 3, Event: event.Event{Type: event.Reap, Time: noon.Add(45 * time.Second)}},
	}
	for _, stay := range rules.Stays(events) {
		for _, charge := range stay.Charges {
			fmt.Println(stay.Host, charge.To.Sub(charge.From), charge.Sizes, charge.Dimensions)
		}
	}
	// Output:
	// host-1 30s map[gpu:1] map[gpu_type:h100]
	// host-1 15s map[gpu:8] map[gpu_type:h100]
}

// edges has each time at which some terms begin or cease to be charged, so it does not depend on how charges are divided.
type edges map[string]int

func (e edges) add(cell int, c rules.Charge) {
	for at, change := range map[event.Time]int{c.From: 1, c.To: -1} {
		key := fmt.Sprintf("%d %d %d %d %v %q", at, cell, c.VCPUMilli, c.MemoryMiB, c.Sizes, c.Dimensions)
		if e[key] += change; e[key] == 0 {
			delete(e, key)
		}
	}
}

func naiveEdges(history []naive.Event) edges {
	found := edges{}
	for _, c := range naive.Rules(history).Covers {
		charge := rules.Charge{From: c.From, To: c.To, VCPUMilli: c.VCPUMilli, MemoryMiB: c.MemoryMiB, Sizes: map[string]int64{}, Dimensions: map[string]string{}}
		for _, size := range c.Sizes {
			charge.Sizes[size.Name] = size.Amount
		}
		for _, dimension := range c.Dimensions {
			charge.Dimensions[dimension.Name] = dimension.Text
		}
		found.add(c.Cell, charge)
	}
	return found
}

func levelOf(e *naive.Event) int {
	switch {
	case e.AtLevel1:
		return 1
	case e.BeforeLevel3:
		return 2
	case e.BeforeLevel4:
		return 3
	}
	return 4
}

func chargedEdges(history []naive.Event) edges {
	var events []rules.Event
	for _, e := range history {
		events = append(events, rules.Event{Event: e.Event, Producer: e.Producer, Seq: e.Seq, Cell: e.Cell, Level: levelOf(&e)})
	}
	found := edges{}
	for _, stay := range rules.Stays(events) {
		for _, charge := range stay.Charges {
			found.add(stay.Cell, charge)
		}
	}
	return found
}

func TestStaysAreChargedAsTheNaiveRulesSay(t *testing.T) {
	for kind, generate := range map[string]func(uint64) billingtest.History{
		"dense": billingtest.Generate, "moves": billingtest.GenerateMoves, "images": billingtest.GenerateImages,
		"tracked": billingtest.GenerateTracked, "scrambled": billingtest.GenerateScrambled, "exits": billingtest.GenerateExits,
		"reboots": billingtest.GenerateReboots, "silent reboots": billingtest.GenerateSilentReboots,
	} {
		for seed := range uint64(testkit.Seeds(200)) {
			h := generate(seed)
			if seed%2 == 0 {
				h = h.WithSets(seed)
			}
			for name, history := range h.Names() {
				if got, want := chargedEdges(history), naiveEdges(history); !maps.Equal(got, want) {
					t.Fatalf("%s %d: %v is charged\n%v\nwant\n%v", kind, seed, name, got, want)
				}
			}
		}
	}
}
