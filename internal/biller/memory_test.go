package biller

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestPagesOfWideEventsWaitWithinTheirShareOfMemory(t *testing.T) {
	meters := make([]event.Value, 250)
	for i := range meters {
		meters[i] = event.Value{Name: fmt.Sprintf("k%03d", i), Amount: 1}
	}
	for kind, nth := range map[string]func(int) event.Event{
		"many meters": func(int) event.Event { return event.Event{Sandbox: "s", Values: meters} },
		"long names":  func(n int) event.Event { return event.Event{Sandbox: fmt.Sprint(n, strings.Repeat("s", 8<<10))} },
	} {
		b := &biller{Config: Config{Memory: 64 << 20}, sources: make([]source, 1)}
		room, before := semaphore.NewWeighted(b.queuedEvents()), testkit.LiveHeap()
		var queue []*reader.Page
		for len(queue) < queuedPages {
			var builder event.Builder
			for n := range 100 {
				e := nth(n)
				e.Type, e.Tenant, e.Time = event.Renew, "t", minute(0)
				builder.Add(&e)
			}
			columns := builder.Columns
			page := &reader.Page{Batches: []reader.Batch{{Columns: &columns}}}
			if !room.TryAcquire(b.weight(page)) {
				break
			}
			queue = append(queue, page)
		}
		if held := int64(testkit.LiveHeap() - before); held > b.Memory/8 {
			t.Errorf("%d pages with %s hold %d bytes", len(queue), kind, held)
		}
		runtime.KeepAlive(queue)
	}
}

func TestTheDefaultMemoryFitsBothTheMachineAndTheCgroup(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ machine, cgroup, want uint64 }{{32, 0, 16}, {32, 10, 8}, {32, 100, 16}, {0, 0, 2}} {
		if got := memoryWithin(c.machine<<30, c.cgroup<<30); uint64(got) != c.want<<30 {
			t.Errorf("%d GiB with a limit of %d give %d bytes", c.machine, c.cgroup, got)
		}
	}
}

func TestAHeapLimitThatCannotBeMetGivesWay(t *testing.T) {
	const memory = 16 << 20
	held, log, before := make([]byte, 4*memory), new(member), debug.SetMemoryLimit(-1)
	runtime.GC()
	undo := LimitHeap(memory, slog.New(slog.NewTextHandler(log, nil)))
	testkit.Eventually(t, "a warning", func() bool { return log.hasLogged("cannot stay within --memory") })
	if limit := debug.SetMemoryLimit(-1); limit <= int64(len(held)) {
		t.Errorf("the limit is %d", limit)
	}
	runtime.KeepAlive(held)
	if undo(); debug.SetMemoryLimit(-1) != before {
		t.Error("the limit was not undone")
	}
}

func TestBug2047MemoryOutsideTheHeapCountsForTheWarning(t *testing.T) {
	runtime.GC()
	memory := 2*int64(testkit.LiveHeap()) + 64<<20
	outside := testkit.Must(unix.Mmap(-1, 0, int(memory), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE))
	defer func() { testkit.Check(t, unix.Munmap(outside)) }()
	log := new(member)
	defer LimitHeap(memory, slog.New(slog.NewTextHandler(log, nil)))()
	testkit.Eventually(t, "a warning", func() bool { return log.hasLogged("cannot stay within --memory") })
}

func TestBug3960CostlyCollectionsAreMadeRarer(t *testing.T) {
	t.Parallel()
	const gib = 1 << 30
	for _, c := range []struct {
		memory, live int64
		cost         time.Duration
		limit        int64
		percent      int
	}{
		{gib / 2, gib / 2, 2 * time.Second, gib / 16 * 9, 800},
		{8 * gib, 6 * gib, 200 * time.Millisecond, HeapLimit(8 * gib), 16},
		{8 * gib, 8 * gib, 200 * time.Millisecond, 9 * gib, 16},
		{8 * gib, 8 * gib, 2 * time.Second, 10 * gib, 50},
		{16 * gib, 8 * gib, 2 * time.Second, HeapLimit(16 * gib), 50},
	} {
		if limit, percent := heapLimitAt(c.memory, c.live, c.cost), gcPercentAt(c.live, c.cost); limit != c.limit || percent != c.percent {
			t.Errorf("%+v gives a limit of %d, and %d%%", c, limit, percent)
		}
	}
	var collector collector
	runtime.GC()
	if live, cost := collector.read(); live <= 0 || cost <= 0 {
		t.Errorf("a collection left %d bytes, and cost %v", live, cost)
	}
}
