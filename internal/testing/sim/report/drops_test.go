package report

import (
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// destroyedHost returns the record of a run whose one host is destroyed at 10 s, and dropped at 17 s.
func destroyedHost() *Record {
	const origin, s = event.Time(1e15), time.Second
	w := testkit.Must(workload.Parse([]byte("{name: a, hosts: 1, ack_landed: 1, ids: uuid, duration: 20s, faults: [{at: 10s, do: destroy}]}"), ""))
	drops := []cell.Drop{{Producer: event.Producer{Host: "host-0000", Epoch: 1}, From: origin.Add(9*s + s/2), To: origin.Add(17 * s)}}
	return &Record{
		Workload: *w, Machines: 1, Origin: origin, FaultsDone: []int{0}, Trails: map[string]check.Trail{"host-0000": {}}, HealthyOffered: 1000,
		Cells: []Cell{{
			Hosts: map[string]check.Landed{"host-0000": {Drops: drops}}, Final: origin.Add(21 * s),
			Samples: []Sample{{At: 16 * s, Lag: 7 * s}, {At: 18 * s, Lag: s}, {At: 19 * s, Lag: s}},
		}},
		Billers: []Biller{{
			Closes:   []Close{{9 * s, 9*s + s/2}, {10 * s, 17 * s}, {16 * s, 17 * s}, {18 * s, 18*s + s/2}},
			Listings: []check.Listing{{Start: origin.Add(8 * s), End: origin.Add(9 * s)}, {Start: origin.Add(16 * s), End: origin.Add(17 * s), Drops: drops}},
		}},
	}
}

func TestWindowsThatWaitForADeadHostAreNotSteady(t *testing.T) {
	r := testkit.Must(Merge([]*Record{destroyedHost()}))
	if !r.Counts || r.Dropped != 1 || r.DroppedMS != 7000 || r.SteadyCloseMS.Count != 2 || r.SteadyCloseMS.Max > 510 || r.DropCloseMS.Count != 2 {
		t.Errorf("%+v", r)
	}
	if want := (FaultReport{Do: workload.Destroy, Target: workload.OnHost, Times: 1, CloseMS: 7000, LevelMS: 8000}); len(r.Faults) != 1 || r.Faults[0] != want {
		t.Errorf("%+v", r.Faults)
	}
}

func TestP11PlantedFaultsKeepARunFromCounting(t *testing.T) {
	for want, plant := range map[string]func(*Record){
		"does not list the drop":    func(r *Record) { r.Billers[0].Listings[1].Drops = nil },
		"that no notice gave":       func(r *Record) { r.Billers[0].Listings[0].Drops = []cell.Drop{{}} },
		"with no notice of a drop":  func(r *Record) { r.Cells[0].Hosts = nil },
		"events that have not land": func(r *Record) { r.Workload.AckLanded, r.Workload.Faults = 0, nil },
		"and 1 were dropped":        func(r *Record) { r.Workload.Faults[0].At = 18 * time.Second },
		"saved 99.800%":             func(r *Record) { r.HealthyUnsaved = 2 },
	} {
		record := destroyedHost()
		plant(record)
		if r := testkit.Must(Merge([]*Record{record})); r.Counts || !strings.Contains(r.Summary(), want) {
			t.Errorf("want %q in\n%s", want, r.Summary())
		}
	}
}

func TestP11AHealthyHostsConfirmationsMustMatchWhereItsEventsLanded(t *testing.T) {
	confirmed := check.Trail{Events: 1, Set: 2, Order: 3}
	for placed, ok := range map[check.Trail]bool{confirmed: true, {Events: 1, Set: 9, Order: 3}: false, {Events: 1, Set: 2, Order: 9}: false} {
		var v check.Violations
		verifyEvents(&v, new(workload.Workload), workload.Host{AckLanded: true}, confirmed, check.Landed{Trail: confirmed, Placed: placed})
		if (len(v.List()) == 0) != ok {
			t.Errorf("%+v gave %v", placed, v.List())
		}
	}
}
