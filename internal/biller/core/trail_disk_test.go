package core_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// smallDisk has room for so many bytes of scratch files.
type smallDisk struct {
	mu               sync.Mutex
	room, used, peak int64
}

type smallFile struct {
	billing.Scratch
	disk *smallDisk
	size int64
}

func (f *smallFile) WriteAt(data []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	growth := max(at+int64(len(data))-f.size, 0)
	if f.disk.used+growth > f.disk.room {
		return 0, syscall.ENOSPC
	}
	f.size, f.disk.used = f.size+growth, f.disk.used+growth
	f.disk.peak = max(f.disk.peak, f.disk.used)
	return f.Scratch.WriteAt(data, at)
}

func (f *smallFile) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.size, f.disk.used = 0, f.disk.used-f.size
	return f.Scratch.Close()
}

// Renews put a trail on the disk. Then more sandboxes start than fit in memory, and a reap is late.
func TestBug906TheTrailLeavesAFullScratchDiskToWhatBillingNeeds(t *testing.T) {
	testkit.Slow(t)
	const renews, claims, ample = 30_000, 200, 1 << 30
	j := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	add := func(kind event.Type, sandbox string, at time.Duration) {
		j.Events = append(j.Events, event.Event{Type: kind, Tenant: "t", Sandbox: sandbox, Time: billingtest.Start.Add(at)})
	}
	for n := range renews {
		add(event.Renew, fmt.Sprint("busy", n%500), time.Duration(n)*time.Millisecond)
	}
	for n := range claims {
		add(event.Claim, fmt.Sprintf("%08000d", n), 70*time.Second)
	}
	add(event.Reap, "busy0", 130*time.Second)
	j.Events[len(j.Events)-1].ReportedTime = billingtest.Start.Add(10 * time.Second)
	h := billingtest.History{Cells: 1, Window: time.Minute, End: billingtest.Start.Add(3 * time.Minute), Journals: []billingtest.Journal{j}}
	peak := func(room, trailBytes int64) int64 {
		x, disk := newTrial(t, h, 1), &smallDisk{room: room}
		x.config.MaxBytes, x.config.TrailBytes = 1<<20, trailBytes
		x.config.Scratch = func() (billing.Scratch, error) {
			file, err := x.scratch()
			return &smallFile{Scratch: file, disk: disk}, err
		}
		x.finish()
		x.check(t.Name())
		return disk.peak
	}
	needed := peak(ample, 1)
	if peak(ample, ample) <= needed || needed == 0 {
		t.Fatal("the trail and the sandboxes do not compete for the disk")
	}
	peak(needed, ample)
}
