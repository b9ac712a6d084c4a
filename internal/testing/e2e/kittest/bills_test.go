package kittest

import (
	"bytes"
	"encoding/json"
	"maps"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type usage struct {
	Running int64 `json:"running_us"`
	VCPU    int64 `json:"vcpu_milli_us"`
	Memory  int64 `json:"memory_mib_us"`
	Values  struct{ Egress, Tokens int64 }
}

// slot is one tenant's window of a second.
type slot struct {
	tenant string
	start  int64 // in seconds
}

// ledger has no entry for a slot with no usage.
type ledger map[slot]usage

func (l ledger) add(tenant string, at time.Time, u usage, sign int64) {
	key := slot{tenant, at.Unix()}
	sum := l[key]
	sum.Running += sign * u.Running
	sum.VCPU += sign * u.VCPU
	sum.Memory += sign * u.Memory
	sum.Values.Egress += sign * u.Values.Egress
	if l[key] = sum; sum == (usage{}) {
		delete(l, key)
	}
}

// addTruth adds what ran in a world, all of whose sandboxes have ended.
func (l ledger) addTruth(w *world) {
	var size host.Size // zero while the sandbox is stopped
	var since time.Time
	for _, c := range w.truth() {
		at := c.At.Truncate(time.Microsecond)
		for size != (host.Size{}) && since.Before(at) {
			length := min(at.Sub(since), since.Truncate(time.Second).Add(time.Second).Sub(since))
			us := length.Microseconds()
			l.add(c.Tenant, since, usage{Running: us, VCPU: us * size.VCPUMilli, Memory: us * size.MemoryMiB}, 1)
			since = since.Add(length)
		}
		var meters usage
		meters.Values.Egress = c.Meters["egress"]
		l.add(c.Tenant, at, meters, 1)
		since = at
		switch c.Step {
		case host.Hibernate, host.End:
			size = host.Size{}
		case host.Meter:
		default:
			size = c.Size
		}
	}
}

// row is a line of any listing of `plimsoll bills`.
type row struct {
	Tenant    string
	Window    time.Time `json:"window_start"`
	ForWindow time.Time `json:"for_window_start"`
	usage
	Reason, Sandbox, Detail string // of one that is unresolved
}

// closedRows returns a listing of the windows before a time, once those have closed.
func closedRows(t *testing.T, binary, db string, end time.Time, flags ...string) []row {
	return closed[row](t, binary, db, end, flags...)
}

func closed[Row any](t *testing.T, binary, db string, end time.Time, flags ...string) (rows []Row) {
	var text []byte
	testkit.Retry(t, func() (err error) {
		time.Sleep(200 * time.Millisecond)
		args := []string{"bills", "--db", db, "--format", "jsonl", "--to", end.Truncate(time.Second).UTC().Format(time.RFC3339)}
		text, err = exec.Command(binary, append(args, flags...)...).Output()
		return err
	})
	for line := range bytes.Lines(text) {
		var r Row
		testkit.Check(t, json.Unmarshal(line, &r))
		rows = append(rows, r)
	}
	return rows
}

// wantBilled compares each tenant's every window with what ran, to the microsecond. An adjustment counts for the window that it corrects.
func wantBilled(t *testing.T, binary, db string, worlds ...*world) {
	want, got, tenantsSeen := ledger{}, ledger{}, map[string]bool{}
	changes := 0
	for _, w := range worlds {
		want.addTruth(w)
		changes += len(w.truth())
	}
	end := time.Now().Add(3 * time.Second) // past any event that was moved
	for _, r := range closedRows(t, binary, db, end) {
		got.add(r.Tenant, r.Window, r.usage, 1)
		tenantsSeen[r.Tenant] = true
	}
	adjustments := closedRows(t, binary, db, end, "--adjustments")
	for _, r := range adjustments {
		got.add(r.Tenant, r.Window, r.usage, -1)
		got.add(r.Tenant, r.ForWindow, r.usage, 1)
	}
	slots := maps.Clone(want)
	maps.Copy(slots, got)
	for key := range slots {
		if got[key] != want[key] {
			t.Errorf("%q at %v is billed %+v, but ran %+v", key.tenant, time.Unix(key.start, 0).UTC(), got[key], want[key])
		}
	}
	unresolved := slices.DeleteFunc(closedRows(t, binary, db, end, "--unresolved"), func(r row) bool {
		if r.Reason == "unwatched" && r.Sandbox == "" && slices.ContainsFunc(worlds, func(w *world) bool { return w.ranReleasedIn(r.Window) }) {
			t.Logf("a tracker of release 0.6.0 has left %+v", r)
			return true
		}
		return r.Reason == "guessed" && r.Sandbox != "" && slices.ContainsFunc(worlds, func(w *world) bool { return w.mayBeGuessed == r.Sandbox })
	})
	if len(tenantsSeen) != len(tenants) || len(unresolved) > 0 {
		t.Errorf("%d tenants are billed, and these rows are unresolved: %+v", len(tenantsSeen), unresolved)
	}
	t.Logf("%d changes, in %d rows with %d adjustments", changes, len(want), len(adjustments))
}
