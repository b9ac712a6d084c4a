package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBigCellHasTheChurnAndVictimsThatItAsksFor(t *testing.T) {
	w := testkit.Must(Load("../../../../workloads/big-cell.yaml"))
	var disposable, left, died float64
	for _, h := range testkit.Must(w.Deal()) {
		if h.AckLanded && h.Index < w.Hosts {
			disposable++
		}
		if h.LeavesAt > 0 {
			left++
		}
		if h.Dies {
			died++
		}
		mustBe := h.LeavesAt > 0 || h.JoinsAt > 0 || w.Suffers(h, Destroy)
		if mustBe && !h.AckLanded || h.AckLanded && (w.Suffers(h, Reboot) || w.HasGrants(h)) {
			t.Fatalf("%+v is of the wrong kind", h)
		}
	}
	if disposable != 7500 || math.Abs(left-750) > 100 || died == 0 || died > 20 {
		t.Errorf("of %v disposable hosts, %v left and %v died", disposable, left, died)
	}
}

func TestASlotHasOneHostAtATimeAndAFaultHitsThatHost(t *testing.T) {
	for seed := range testkit.Seeds(uint64(40)) {
		w := testkit.Must(Load("../../../../workloads/disposable.yaml", func(w *Workload) { w.Seed = seed }))
		last := map[int]Host{}
		for _, h := range testkit.Must(w.Deal()) {
			before := last[h.Slot]
			if h.JoinsAt != before.LeavesAt || h.Slot != h.Index && (h.Rate != before.Rate || h.Name == before.Name) {
				t.Fatalf("seed %d: %+v replaces %+v", seed, h, before)
			}
			last[h.Slot] = h
			from, to := w.Service(h)
			if slices.ContainsFunc(h.Faults, func(i int) bool { return w.Faults[i].At < from || w.Faults[i].At > to }) {
				t.Fatalf("seed %d: %+v has a fault while it is not in service", seed, h)
			}
		}
		for _, f := range w.Faults[2:] {
			if f.Target.IsReplica() && f.At+f.For > 20*time.Minute && f.At < 21*time.Minute {
				t.Fatalf("seed %d: %s comes before the destroyed replica has been swapped", seed, f)
			}
		}
	}
}

func TestLoadStartsOnAWindowsBoundary(t *testing.T) {
	const hour, s = event.Time(1_800_000_000_000_000), time.Second
	for _, c := range []struct{ window, earliest, want time.Duration }{{30 * s, 0, 0}, {30 * s, s, 30 * s}, {time.Hour, s / 2, s}} {
		w := Workload{Window: c.window}
		if got := w.FirstStart(hour.Add(c.earliest)).Sub(hour); got != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}

func TestKeysThatCannotGoTogetherAreRefusedByName(t *testing.T) {
	for keys, want := range map[string]string{
		"ack_landed: 0.5":   "ids: uuid",
		"ack_landed: .nan":  "from 0 to 1",
		"churn: {life: 1h}": "and ack_landed",
		"ack_landed: 1, ids: uuid, churn: {life: 1ns}":            "over 1000000 hosts",
		"ack_landed: 1, ids: uuid, backlog: {hosts: 1, span: 1m}": "too few hosts",
		"faults: [{do: destroy}]":                                 "0 are left",
		"faults: [{do: destroy, target: biller}]":                 "host, leader or follower",
		"faults: [{do: destroy, target: follower, count: 2}]":     "no majority",
		"standby: true, faults: [{do: wipe, target: biller}]":     "standby",
		"spares: 2":                    "spares",
		"dimensions: 9":                "from 0 to 8",
		"usage: 1":                     "below 1",
		"usage: 0.1, traffic: daemons": "plain traffic",
	} {
		if _, err := Parse([]byte("{name: a, "+keys+"}"), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", keys, err, want)
		}
	}
}

// A ledger leaves out later events, but the adjustments that they cause would be counted.
func TestBug5840ARunAtTheCutoffAccountsPastItsLastEvent(t *testing.T) {
	const origin = event.Time(1_800_000_000_000_000)
	for _, window := range []time.Duration{time.Second, 15 * time.Second, 30 * time.Second, time.Minute} {
		w := Workload{Window: window, Duration: 2 * time.Minute, CloseAt: Cutoff}
		if until := w.AccountedUntil(origin).Sub(origin); until <= w.End()+Overtime {
			t.Errorf("with windows of %s, usage is accounted for only %s", window, until)
		}
	}
}
