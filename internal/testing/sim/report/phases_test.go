package report

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const ms = time.Millisecond

func TestPhasesShowTheTailAndWhoWasLast(t *testing.T) {
	w := &workload.Workload{Cells: 1, Hosts: 20, Rate: 20, Window: 10 * time.Second, Duration: 10 * time.Second}
	machine := &Record{Machine: 3, Workload: *w, Crossings: map[string][]Crossing{}}
	var hosts []workload.Host
	for i := range 20 {
		hosts = append(hosts, workload.Host{Name: fmt.Sprint("h", i), Rate: float64(i), Dies: i == 19})
		sent := time.Duration(i+1) * 10 * ms
		machine.Crossings[hosts[i].Name] = []Crossing{{Held: sent / 2, Sent: sent, Landed: sent + 5*ms}}
	}
	// One core is idle for half a second, then computes for half a second.
	machine.Counters = []Counters{{At: 10 * time.Second}, {At: 10500 * ms, Idle: 0.5}, {At: 11 * time.Second, Idle: 0.5, User: 0.5, Sent: 1e6}}
	all := &Record{Cells: []Cell{{Sealed: []Rise{{w.Window, 10200 * ms}}}}, Billers: []Biller{{Read: []Rise{{w.Window, 10250 * ms}}}}}
	r := &Report{steady: map[time.Duration]bool{w.Window: true}}
	r.measurePhases(w, hosts, []*Record{machine}, all, []Close{{w.Window, 10750 * ms}})

	want := Phases{
		EndS: 10, Steady: true, Held: Spread{50, 90, 95}, Sent: Spread{100, 180, 190}, Landed: Spread{105, 185, 195}, Sealed: Spread{200, 200, 200},
		ReadMS: 250, ClosedMS: 750, Last: LastHost{Host: "h18", Machine: 3, Load: 18, HeldMS: 95},
	}
	if !slices.Equal(r.Phases, []Phases{want}) {
		t.Errorf("got %+v, want %+v", r.Phases, want)
	}
	if m := r.MachineUse[0]; m.Sealing != (Activity{Idle: 1}) || m.Billing != (Activity{User: 0.5, Idle: 0.5, SentMBS: 1}) {
		t.Errorf("got %+v", m)
	}
}

func TestALongRunTimesSomeOfItsWindows(t *testing.T) {
	for windows, want := range map[int]int{1: 1, 60: 60, 61: 31, 4200: 60} {
		w := &workload.Workload{Window: time.Second, Duration: time.Duration(windows) * time.Second}
		if ends := TimedEnds(w, event.Time(1e15)); len(ends) != want || ends[0] != time.Second {
			t.Errorf("of %d windows, these are timed: %v", windows, ends)
		}
	}
}
