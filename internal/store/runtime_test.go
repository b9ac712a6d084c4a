package store

import (
	"slices"
	"sync"
	"testing"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	fit := procsFit{procs: 32, most: 32}
	for _, step := range []struct {
		busy        float64
		late        bool
		ticks, want int
	}{
		{busy: 0.1, ticks: calmTicks - 1, want: 32},
		{busy: 0.1, ticks: 100, want: 2},
		{busy: 1.5, ticks: 1, want: 4},
		{busy: 0.1, ticks: 100, want: 2},
		{busy: 2, ticks: 1, want: 4},
		{busy: 6, ticks: 3, want: 16},
		{busy: 6, ticks: 100, want: 16},
		{busy: 0.1, late: true, ticks: 5, want: 32},
	} {
		for range step.ticks {
			fit.next(step.busy, step.late)
		}
		if fit.procs != step.want {
			t.Fatalf("%+v: got %d", step, fit.procs)
		}
	}
	writer := procsFit{procs: 2, most: 32}
	for tick, want := range append([]int{2}, slices.Repeat([]int{bulkProcs}, 3*calmTicks)...) {
		if writer.wrote(bulkBytes); writer.next(0.1, false) != want {
			t.Fatalf("%d processors after %d ticks of heavy writing", writer.procs, tick+1)
		}
	}
	one := procsFit{procs: 1, most: 1}
	for range 2 * calmTicks {
		if got := one.next(0, false); got != 1 {
			t.Fatalf("%d processors on one core", got)
		}
	}
}

func TestTheMemoryLimitLeavesRoomBesideStacks(t *testing.T) {
	const goroutines, stackBytes = 8, 16 << 20
	var deep, done sync.WaitGroup
	release := make(chan struct{})
	var descend func(left int) byte
	descend = func(left int) byte {
		var frame [64 << 10]byte
		if frame[left%len(frame)] = 1; left > 0 {
			return descend(left-len(frame)) + frame[1]
		}
		deep.Done()
		<-release
		return frame[1]
	}
	for range goroutines {
		deep.Add(1)
		done.Go(func() { descend(stackBytes * 5 / 8) }) // stacks grow by doubling
	}
	deep.Wait()
	if got := memoryNeeded(); got < goroutines*stackBytes {
		t.Errorf("the limit is %d MiB, and the stacks alone take %d", got>>20, goroutines*stackBytes>>20)
	}
	close(release)
	done.Wait()
}
