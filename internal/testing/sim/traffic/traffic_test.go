package traffic

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const origin = event.Time(1_800_000_000_000_000)

func parse(t testing.TB, text string) (*workload.Workload, []workload.Host) {
	t.Helper()
	w, err := workload.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	hosts, _ := w.Deal()
	return w, hosts
}

func TestLifecyclesAreValidAndRepeatable(t *testing.T) {
	w, hosts := parse(t, "{name: a, ids: uuid, labels: 6, lifetime: 10s, backlog: {hosts: 1, span: 5m, rate_per_host: 200}}")
	model := NewModel(w)
	twin, last, ids := model.Host(0, 0), map[string]event.Type{}, map[string]bool{}
	counts := map[event.Type]int{}
	for batch := range model.Host(0, 0).Backlog(hosts[0], origin, 1000) {
		for _, e := range batch {
			var again event.Event
			twin.Next(e.Time, &again)
			if again.Time = e.Time; again.Normalize() != nil || !reflect.DeepEqual(e, again) || ids[e.ID] || len(e.Labels) != 6 {
				t.Fatalf("%+v is invalid, not in order, repeated, or not %+v", e, again)
			}
			before, born := last[e.Sandbox], e.Type == event.Claim || e.Type == event.Adopt
			if born != (before == 0) || before == event.Reap || e.Type != event.Reap && (e.Type == event.Wake) != (before == event.Hibernate) {
				t.Fatalf("%s follows %s", e.Type, before)
			}
			last[e.Sandbox], ids[e.ID] = e.Type, true
			counts[e.Type]++
		}
	}
	if len(counts) != 6 || math.Abs(float64(len(ids))-60000) > 1000 || counts[event.Renew] < len(ids)*9/10 {
		t.Errorf("%d events: %v", len(ids), counts)
	}
}

func TestBurstsMultiplyTheRate(t *testing.T) {
	w, hosts := parse(t, "{name: a, hosts: 1, rate: 10000, duration: 5s, bursts: [{at: 1s, for: 2s, times: 3}, {at: 2s, for: 1s, times: 2}, {at: 3s, for: 1s, times: 0}]}")
	sources, err := Sources(w, hosts)
	if err != nil {
		t.Fatal(err)
	}
	for second, want := range []float64{10000, 30000, 60000, 0, 10000, 0} {
		if got := sources[0].Skip(time.Duration(second+1) * time.Second); math.Abs(float64(got)-want) > want/25 {
			t.Errorf("second %d has %d events, want about %.0f", second, got, want)
		}
	}
}

func BenchmarkNext(b *testing.B) {
	for _, ids := range []string{"none", "uuid"} {
		b.Run(ids, func(b *testing.B) {
			w, _ := parse(b, "{name: a, tenants: 5000, sandboxes_per_host: 200, lifetime: 17m, ids: "+ids+"}")
			h, now := NewModel(w).Host(0, 0), origin
			for e := new(event.Event); b.Loop(); now += 6667 {
				h.Next(now, e)
			}
		})
	}
}

func TestUsageSizesAndDimensionsAreDrawnAsAsked(t *testing.T) {
	w, _ := parse(t, "{name: a, ids: uuid, labels: 1, dimensions: 2, sizes: 1, usage: 0.2, lifetime: 1s, sandboxes_per_host: 50}")
	const events = 100_000
	h, usage, regions := NewModel(w).Host(0, 0), 0, map[string]int{}
	for i := range events {
		var e event.Event
		h.Next(origin.Add(time.Duration(i)*time.Millisecond), &e)
		if normal := e.Clone(); normal.Normalize() != nil || !reflect.DeepEqual(e, normal) {
			t.Fatalf("%+v is invalid or not in order", e)
		}
		if e.Type == event.Usage {
			usage++
			continue
		}
		if e.Type == event.Hibernate || e.Type == event.Reap {
			continue
		}
		if len(e.Sizes) != 1 || len(e.Dimensions) != 2 {
			t.Fatalf("%+v lacks its sizes or dimensions", e)
		}
		regions[e.Dimensions[1].Text]++
	}
	if math.Abs(float64(usage)/events-0.2) > 0.005 || len(regions) != 8 || regions["region-0"] < 4*regions["region-7"] {
		t.Errorf("%d usage events, and the regions %v", usage, regions)
	}
}

func TestARushStartsMoreSandboxes(t *testing.T) {
	w, hosts := parse(t, "{name: a, hosts: 1, rate: 10000, duration: 4s, lifetime: 1000h, rush: {at: 1s, for: 2s, sandboxes_per_host: 100}}")
	sources, err := Sources(w, hosts)
	if err != nil {
		t.Fatal(err)
	}
	lifecycle, started := NewModel(w).Host(0, 0), [4]int{}
	for due, more := sources[0].Due(); more; due, more = sources[0].Due() {
		var e event.Event
		if sources[0].Take(lifecycle, origin, &e); e.Type == event.Claim || e.Type == event.Adopt {
			started[due/time.Second]++
		}
	}
	if started[0] != 20 || started[1] < 45 || started[2] < 45 || started[1]+started[2]+started[3] != 100 {
		t.Errorf("sandboxes started in each second: %v", started)
	}
}
