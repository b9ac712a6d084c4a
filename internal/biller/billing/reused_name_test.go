package billing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// ageing drives a Book with hourly windows, a minute at a time, with the events of one sandbox name.
type ageing struct {
	book        *billing.Book
	folder      *billing.Folder
	now, sealed event.Time
	minute      int
	script      script
	seqs        map[ageingHost]event.Seq
	batches     []billing.Batch
	pages       countedPages
}

// countedPages counts the times that the archive is asked.
type countedPages struct {
	memdb.DB
	finds int
}

func (p *countedPages) Find(files, numbers []int64) ([]history.Page, error) {
	p.finds++
	return p.DB.Find(files, numbers)
}

type ageingHost struct{ cell, host int }

// script gives the events of one minute.
type script func(minute int, emit func(cell, host int, kind event.Type))

func newAgeing(cells int, s script) *ageing {
	start := billingtest.Start.Window(time.Hour)
	a := &ageing{now: start, sealed: start, script: s, seqs: map[ageingHost]event.Seq{}}
	a.book = billing.New(billing.Options{Cells: cells, Window: time.Hour, MaxBytes: 640 << 20, MaxDormant: 1 << 18, Pages: &a.pages}, 1)
	a.book.Since, a.folder = 1, a.book.Folder()
	return a
}

// add queues the next minute's events. Those of a time that has passed are moved up to the present.
func (a *ageing) add(at event.Time) {
	a.script(a.minute, func(cell, host int, kind event.Type) {
		e := event.Event{Type: kind, Tenant: "t", Sandbox: "runner", Time: at.Add(time.Duration(7+3*cell) * time.Second)}
		if kind == event.Claim {
			e.Values = []event.Value{{Name: event.LeaseMS, Amount: 300_000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 1}}
		}
		if e.Time < a.now {
			e.Time, e.ReportedTime = a.now, e.Time
		}
		var b event.Builder
		b.Add(&e)
		from := ageingHost{cell, host}
		a.seqs[from]++
		a.batches = append(a.batches, billing.Batch{Cell: cell, Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}, FirstSeq: a.seqs[from], Columns: &b.Columns})
	})
	a.minute++
}

// skip gives the name so many days of past in one slice. Living through them leaves the same steps, and takes far longer.
func (a *ageing) skip(days int) {
	for left := days * 24 * 60; left > 0; left-- {
		a.add(a.now.Add(-time.Duration(left) * time.Minute))
	}
}

// live bills so many minutes as they pass.
func (a *ageing) live(t testing.TB, minutes int) {
	for range minutes {
		a.add(a.now)
		testkit.Must(a.folder.Fold(a.batches, a.now))
		a.batches = nil
		for _, second := range []int{35, 55, 59, 60} {
			low := a.now.Add(time.Duration(second) * time.Second)
			for s := a.folder.Seal(a.sealed, low); s != nil; s = a.folder.Seal(a.sealed, low) {
				testkit.Check(t, a.book.Advance(s))
				if a.sealed = s.End; s.End == s.End.Window(time.Hour) {
					a.book.Close()
				}
			}
		}
		a.now = a.now.Add(time.Minute)
	}
}

// An hour of the same few events must not cost more as the service grows older: the name's past is neither held nor fetched.
func TestAnHourOfAReusedNameCostsTheSameAtAnyAge(t *testing.T) {
	everyTenMinutes := func(lost ...int) script { // one cell; lives of two minutes, each on another of 333 hosts
		return func(minute int, emit func(int, int, event.Type)) {
			if life := minute / 10; minute%10 == 0 {
				emit(0, life%333, event.Claim)
			} else if minute%10 == 2 && !slices.Contains(lost, life) {
				emit(0, life%333, event.Reap)
			}
		}
	}
	for _, c := range []struct {
		name        string
		cells, days int
		script      script
	}{
		{"every reap is sent", 1, 30, everyTenMinutes()},
		{"one reap was lost", 1, 30, everyTenMinutes(4000)},
		{"a life begins as the last ends", 1, 3, func(minute int, emit func(int, int, event.Type)) {
			if minute > 0 {
				emit(0, (minute-1)%333, event.Reap)
			}
			emit(0, minute%333, event.Claim)
		}},
		{"a life begins each minute in one of 12 cells", 12, 3, func(minute int, emit func(int, int, event.Type)) {
			emit(minute%12, minute/12%333, event.Claim)
			if ended := minute - 2; ended >= 0 {
				emit(ended%12, ended/12%333, event.Reap)
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			testkit.Check(t, costOfAge(t, newAgeing(c.cells, c.script), c.days))
		})
	}
}

// costOfAge fails if an hour, after so many days, holds or fetches the name's past.
func costOfAge(t *testing.T, a *ageing, days int) error {
	a.skip(days)
	a.live(t, 10)
	_, _, err := a.book.Save()
	testkit.Check(t, err)
	a.pages.finds = 0
	a.live(t, 60)
	_, held, err := a.book.Save()
	if testkit.Check(t, err); a.pages.finds > 0 || held > 1000 {
		return fmt.Errorf("the archive was asked %d times, and %d bytes are held", a.pages.finds, held)
	}
	return nil
}

func TestAReusedNameThatMovesCostsMoreWithAge(t *testing.T) {
	testkit.KnownBug(t, 67, costOfAge(t, newAgeing(2, func(minute int, emit func(int, int, event.Type)) {
		emit(min(minute%3, 1), 0, []event.Type{event.Claim, event.Adopt, event.Reap}[minute%3])
	}), 3))
}
