package core_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestRunningSandboxesThatDoNotFitWaitInScratchFiles(t *testing.T) {
	testkit.Slow(t)
	const sandboxes, memory = 2000, 128 << 10
	h := billingtest.History{Cells: 1, Window: time.Minute, End: billingtest.Start.Add(3 * time.Minute)}
	for host := range 4 {
		j := billingtest.Journal{Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}}
		for round, kind := range []event.Type{event.Claim, event.Renew, event.Renew, event.Renew} {
			for n := host; n < sandboxes; n += 4 {
				at := billingtest.Start.Add(time.Duration(round)*45*time.Second + time.Duration(n)*time.Millisecond)
				e := event.Event{Type: kind, Tenant: fmt.Sprint("t", n%7), Sandbox: fmt.Sprint("sb", n), Time: at}
				if kind == event.Claim {
					e.Values = []event.Value{{Name: event.LeaseMS, Amount: 44_000 + int64(n)}, {Name: event.VCPUMilli, Amount: int64(n)}}
				}
				j.Events = append(j.Events, e)
			}
		}
		h.Journals = append(h.Journals, j)
	}
	x := newTrial(t, h, 1)
	x.config.MaxBytes, x.config.Spread, x.config.Workers = memory, spread.Tasks, 3
	first := x.finish()
	x.check(t.Name())
	x.checkExplained(t.Name(), first)
	restarted := testkit.Must(x.db.Start(x.config))
	defer restarted.Discard()
	for name, book := range map[string]*billing.Book{"billed": first.Book(), "loaded": restarted.Book()} {
		if stowed, held := book.Store().Stowed(); stowed+held != sandboxes || held == 0 || book.Bytes() > memory {
			t.Errorf("%s: %d sandboxes are stowed, and %d take %d bytes of %d", name, stowed, held, book.Bytes(), memory)
		}
	}
}

// fillingFile is on a disk that has room for so many more writes, and half of the next.
type fillingFile struct {
	billing.Scratch
	writes *atomic.Int64
}

func (f fillingFile) WriteAt(data []byte, at int64) (int, error) {
	if f.writes.Add(-1) >= 0 {
		return f.Scratch.WriteAt(data, at)
	}
	n, _ := f.Scratch.WriteAt(data[:len(data)/2], at)
	return n, syscall.ENOSPC
}

func TestP7AFullScratchDiskStopsTheBillerAndChangesNoBill(t *testing.T) {
	testkit.Slow(t)
	stops := 0
	for seed := range uint64(12) {
		x := newTrial(t, billingtest.GenerateLives(seed).AmongTenants(5), seed)
		x.config.ByTenant, x.faults = seed%2 == 0, 0.1
		x.config.MaxBytes, x.config.Spread, x.config.Workers = 1<<9, spread.Tasks, 3
		x.land()
		var writes atomic.Int64
		x.config.Scratch = func() (billing.Scratch, error) {
			file, err := x.scratch()
			return fillingFile{file, &writes}, err
		}
		for room := int64(1); ; room *= 2 {
			writes.Store(room)
			_, err := x.run(0)
			if !errors.Is(err, syscall.ENOSPC) {
				testkit.Check(t, err)
				break
			}
			stops++
		}
		x.check(fmt.Sprint("seed ", seed))
	}
	if stops < 12 {
		t.Errorf("the disk filled only %d times", stops)
	}
}
