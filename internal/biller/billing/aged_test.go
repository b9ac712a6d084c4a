package billing_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// agedBook drives a Book with hourly windows, a minute at a time, with the events of one sandbox name.
type agedBook struct {
	book        *billing.Book
	folder      *fold.Folder
	now, sealed event.Time
	minute      int
	script      minuteScript
	lag         time.Duration // by which its events are reported late
	namesakes   int           // tenants beside t, which have the same events
	seqs        map[agedHost]event.Seq
	batches     []billing.Batch
	pages       countedPages
}

// countedPages counts the times that the archive is asked.
type countedPages struct {
	memdb.DB
	finds int
	read  atomic.Int64 // pages, by either method
}

func (p *countedPages) Scan(file, from int64, limit int) ([]history.Page, error) {
	pages, err := p.DB.Scan(file, from, limit)
	p.read.Add(int64(len(pages)))
	return pages, err
}

func (p *countedPages) Find(files, numbers []int64) ([]history.Page, error) {
	p.finds++
	pages, err := p.DB.Find(files, numbers)
	p.read.Add(int64(len(pages)))
	return pages, err
}

type agedHost struct{ cell, host int }

// minuteScript gives the events of one minute.
type minuteScript func(minute int, emit func(cell, host int, kind event.Type))

func newAgedBook(cells int, s minuteScript) *agedBook {
	start := billingtest.Start.Window(time.Hour)
	a := &agedBook{now: start, sealed: start, script: s, seqs: map[agedHost]event.Seq{}}
	a.book = billing.New(billing.Options{Cells: cells, Window: time.Hour, MaxBytes: 640 << 20, MaxDormant: 1 << 18, Pages: &a.pages}, 1)
	a.book.Since, a.folder = 1, a.book.Folder()
	return a
}

// add queues the next minute's events. Those of a time that has passed are moved up to the present.
func (a *agedBook) add(at event.Time) {
	a.script(a.minute, func(cell, host int, kind event.Type) {
		e := event.Event{Type: kind, Tenant: "t", Sandbox: "runner", Time: at.Add(time.Duration(7+3*cell) * time.Second)}
		if kind == event.Claim {
			e.Values = []event.Value{{Name: event.LeaseMS, Amount: 300_000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 1}}
		}
		if e.Time < a.now {
			e.Time, e.ReportedTime = a.now, e.Time
		}
		var b event.Builder
		for n := range a.namesakes {
			other := e
			other.Tenant = fmt.Sprint("t", n)
			b.Add(&other)
		}
		b.Add(&e)
		from := agedHost{cell, host}
		a.batches = append(a.batches, billing.Batch{Cell: cell, Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}, FirstSeq: a.seqs[from] + 1, Columns: &b.Columns})
		a.seqs[from] += event.Seq(b.Len())
	})
	a.minute++
}

// skip gives the name so many days of past in one slice. Living through them leaves the same steps, and takes far longer.
func (a *agedBook) skip(days int) {
	for left := days * 24 * 60; left > 0; left-- {
		a.add(a.now.Add(-time.Duration(left) * time.Minute))
	}
}

// live bills so many minutes as they pass.
func (a *agedBook) live(t testing.TB, minutes int) {
	for range minutes {
		a.add(a.now.Add(-a.lag))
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
