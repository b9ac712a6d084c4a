package biller

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The first cell stalls while the second is read to its end, and is then destroyed. No event is missing, so the bills are exact.
func TestBug2289ALostCellKeepsWhatWasReadOfItDuringAStall(t *testing.T) {
	t.Parallel()
	histories := append(twoCellHistories(6), twoTenants(4, []int{0, 1, 3}, []int{0, 2}))
	for i, h := range slices.Concat(histories, histories) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config, cells, middle := tempDB(t), cellsOf(h, 1), middleOf(h)
				config.ByTenant, config.Memory = i%3 == 2, []int64{DefaultMemory, 256 << 10}[i%2] // the latter spools
				cells[0].pages = cells[0].pages[:cells[0].sealing(middle)-1]
				if i >= len(histories) {
					cells[1].pages = billingtest.Numbered(cells[1].pages, []int{3, 1000}[i%2])
				}
				testkit.Check(t, runFor(t, config, cells[0], cells[1]))
				testkit.Check(t, runFor(t, config, cells[0], destroyed{name: second})) // a restart must not wipe it
				config.LostCells = []string{second}
				testkit.Check(t, runFor(t, config, cells[0], destroyed{name: second}))
				testkit.Check(t, runFor(t, config, cellsOf(h, 1)[0], destroyed{name: second}))
				checkBills(t, config.DB, h, firstWindowOf(h))
			})
		})
	}
}

func TestBug2289ALostCellIsListedUntilItsLastLeaseEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := script("1/a 10 claim lease=320 size=1"), tempDB(t)
		h.Journals = slices.DeleteFunc(h.Journals, func(j billingtest.Journal) bool { return j.Cell == 1 && j.Host == "ticker" })
		first := func(through int) *fakeCell {
			c := stalledAt(cellsOf(h, 1)[0], minute(through))
			c.clock = minute(2) + 1
			return c
		}
		testkit.Check(t, runFor(t, config, first(2), stalledAt(cellsOf(h, 1)[1], minute(2))))
		config.LostCells = []string{second}
		for _, through := range []int{4, 5, 9} {
			testkit.Check(t, runFor(t, config, first(through), destroyed{name: second}))
		}
		db := openDB(t, config.DB)
		defer db.Close()
		if doubts := testkit.Must(db.Doubts(t.Context(), "", minute(0), minute(9))); doubts.FirstWithLoss != minute(2) || doubts.WindowsWithLosses != 4 {
			t.Errorf("the lease ends in minute 5, and the losses are %+v", doubts)
		}
	})
}

func TestTheDatabaseKeepsTheFurthestTailAndEachLostHost(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		db := testkit.Must(billdb.Open(t.Context(), fresh()))
		defer db.Close()
		pin := testkit.Must(db.Pin(t.Context(), billdb.Pin{Cells: make([]billdb.Cell, 1), WindowSeconds: 1}))
		put := func(index uint64, text, want string) {
			t.Helper()
			testkit.Check(t, db.PutTail(t.Context(), 0, cell.Cursor{Life: 1 << 63, Index: index}, 1, func(yield func([]byte, error) bool) { yield([]byte(text), nil) }))
			testkit.Check(t, db.SweepTails(t.Context()))
			if page, life, err := db.TailPage(t.Context(), 0, 0); err != nil || string(page) != want || life != 1<<63 {
				t.Errorf("after %q it has %q of life %d: %v", text, page, life, err)
			}
		}
		put(5, "first", "first")
		put(4, "shorter", "first")
		put(6, "longer", "longer")
		testkit.Must(db.LoseCell(t.Context(), pin, 0, 1))
		put(7, "too late", "longer")
		lost := billdb.LostHost{Loss: billdb.Loss{Cell: "a", Loss: cell.Loss{To: 5}}}
		for _, lost.ReturnedAt = range []event.Time{event.Unset, 9} {
			testkit.Check(t, db.NoteLostHosts(t.Context(), billdb.LostHosts{lost}))
			if at := testkit.Must(db.LostHosts(t.Context())).MadeGoodAt(lost.Loss); at != cmp.Or(lost.ReturnedAt, event.MaxTime) {
				t.Errorf("%+v is made good at %v", lost, at)
			}
		}
		testkit.Must(db.Load(t.Context())) // which checks the counts of rows
	})
}

func TestBug3540ACellIsNotSilentWhileItsPagesWaitForTheBiller(t *testing.T) {
	t.Parallel()
	kept := &tail{pages: []tailPage{{}}, unstored: true}
	isSilentLater := func() bool {
		kept.heardAt = time.Now().Add(-time.Hour)
		pages, _, _ := kept.takeIfSilent()
		return len(pages) > 0
	}
	kept.received()
	kept.received()
	if kept.folded(1, cell.Cursor{Index: 1}); isSilentLater() {
		t.Error("it is silent while a page waits")
	}
	if kept.folded(1, cell.Cursor{Index: 2}); !isSilentLater() {
		t.Error("it is not silent once all its pages are folded")
	}
}

// The second cell falls silent just before an hour ends, when saves are put off. The biller is killed as soon as the manual allows.
func TestBug5012ALostCellKeepsWhatWasReadOfItNearAWindowsEnd(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]string{"with a tail": strings.Repeat("; 1/a 3591 renew", 1000) + "; 1/a 3598 renew", "with none": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h, config := withLargeState(billingtest.Parse("b 0 claim; 1/a 0 claim lease=7200 size=1; 1/a 3590 reap"+last, time.Hour)), tempDB(t)
				h.End = minute(60)
				for i := range h.Journals[1].Events[2:] { // so that the reap's page of the tail is over, and goes with its slice
					h.Journals[1].Events[2+i].Sandbox = fmt.Sprintf("%0200d", i)
				}
				eve, silent := minute(60).Add(-25*time.Second), minute(60).Add(-3*time.Second)
				cells := cellsOf(h, 1)
				m := startOnCells(t, config, []*fakeCell{inSteps(cells[0], eve, silent), inSteps(cells[1], eve, silent)}, eve)
				time.Sleep(time.Second)
				m.allow(silent)
				time.Sleep(cellPatience)
				killed, pool := tempDB(t), testkit.Must(sql.Open("sqlite", config.DB))
				defer pool.Close()
				testkit.Must(pool.Exec("VACUUM INTO $1", killed.DB))
				m.stop()
				killed.LostCells = []string{second}
				testkit.Check(t, runFor(t, killed, inSteps(cellsOf(h, 1)[0], eve, silent, h.End), destroyed{name: second}))
				checkBills(t, killed.DB, h, billingtest.Start)
			})
		})
	}
}

// fullDisk fails a write that would take its files past so many bytes in all.
type fullDisk struct{ room *int64 }

type fileOnFullDisk struct {
	billing.Scratch
	fullDisk
	size int64
}

func (f *fileOnFullDisk) WriteAt(data []byte, at int64) (int, error) {
	growth := max(at+int64(len(data))-f.size, 0)
	if growth > *f.room {
		return 0, syscall.ENOSPC
	}
	f.size, *f.room = f.size+growth, *f.room-growth
	return len(data), nil
}

func (f *fileOnFullDisk) Close() error {
	*f.room += f.size
	return nil
}

func TestBug5107ATailLeavesAFullScratchDiskToWhatBillingNeeds(t *testing.T) {
	t.Parallel()
	const room = 3 * tailFileBytes
	p := &pass{biller: &biller{Config: Config{Memory: 4 * room, Log: slog.New(slog.DiscardHandler)}, pin: billdb.Pin{Cells: make([]billdb.Cell, 1)}, window: time.Minute}}
	disk := fullDisk{new(int64(room))}
	scratch := func() (billing.Scratch, error) { return &fileOnFullDisk{fullDisk: disk}, nil }
	p.tails = p.newTails()
	p.tails[0].scratch = scratch
	var events event.Builder
	events.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: minute(0)})
	batches, _ := p.encoder.Encode([]billing.Batch{{Columns: &events.Columns, FirstSeq: 1}})
	read := func(bytes int) {
		for before := p.tails[0].dropped + len(p.tails[0].pages); p.tails[0].dropped+len(p.tails[0].pages) < before+bytes/tailPageBytes; {
			p.tails[0].add(batches)
		}
	}
	read(room)
	options := p.coreConfig(t.Context(), &writer{biller: p.biller}).Options
	options.Scratch, options.Cells = scratch, 1
	book := billing.New(options, 1)
	defer book.Discard()
	spill, megabyte := testkit.Must(book.Scratch()), make([]byte, 1<<20)
	for at := int64(0); at < room; at += int64(len(megabyte)) {
		if _, err := spill.WriteAt(megabyte, at); err != nil {
			t.Fatalf("billing got %d of %d bytes: %v", at, room, err)
		}
		if read(len(megabyte) / 8); at == tailFileBytes/2 && p.tails[0].bytes < tailFileBytes {
			t.Errorf("the tail has kept only %d bytes", p.tails[0].bytes)
		}
	}
	if _, err := spill.WriteAt(megabyte, room); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a disk that is full gives %v", err)
	}
}
