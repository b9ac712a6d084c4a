package core_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// Each window has megabytes of steps, so it is sorted in pieces, and read from a file by shard.
func TestLargeWindowsAreBilledWhole(t *testing.T) {
	testkit.Slow(t)
	const perSecond, perWindow = 1000, 60 * 1000
	values := []event.Value{{Name: "egress", Amount: 3}, {Name: event.LeaseMS, Amount: 1000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 2}}
	for _, maxBytes := range []int64{3 << 20, 1 << 30} {
		s := newStall(t)
		s.config.Names, s.config.ByTenant, s.config.MaxBytes = []string{"a"}, false, maxBytes
		b := s.start()
		last := reader.Page{Watermark: minute(2)}
		for n := range 2 {
			start := minute(n)
			last.Sealed = append(last.Sealed, cell.Manifest{Start: start, End: minute(n + 1), Sealed: true})
			for second := range 60 {
				var builder event.Builder
				for i := range perSecond {
					builder.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(n, second, i), Time: start + event.Time(second)*1e6, Values: values})
				}
				page := s.pageOf("a", &builder)
				for _, tally := range page.Batches[0].Tallies(page.Batches[0].DigestKey(), page.Batches[0].FirstSeq, s.Window) {
					last.Sealed[n].Add(tally)
				}
				testkit.Check(t, b.Read(0, page))
			}
		}
		last.Cursor = s.nextCursor()
		testkit.Check(t, b.Read(0, &last))
		if len(s.db.Windows) != 2 {
			t.Fatalf("within %d bytes, %d windows closed", maxBytes, len(s.db.Windows))
		}
		for _, w := range s.db.Windows {
			rows := billingtest.RowsOf(w.Lines, w.Start, w.End)
			if len(rows) != 1 || rows[0].Events != perWindow || rows[0].VCPUMilliUS.Int64() != perWindow*2e6 || rows[0].Values["egress"].Int64() != perWindow*3 {
				t.Errorf("within %d bytes: %s", maxBytes, billingtest.Text(rows))
			}
		}
	}
}

// start has a biller begin to read the first cell.
func (s *stall) start() *memdb.Biller {
	b := testkit.Must(s.db.Start(s.config))
	s.Cleanup(b.Discard)
	testkit.Check(s.T, b.Read(0, &reader.Page{Cursor: cell.Cursor{Cell: 1, Life: s.life}}))
	return b
}

func (s *stall) nextCursor() cell.Cursor {
	s.indexes[0]++
	return cell.Cursor{Cell: 1, Life: s.life, Index: s.indexes[0]}
}

// pageOf lands a host's next events in the first cell, and leaves the watermark at the start.
func (s *stall) pageOf(host string, builder *event.Builder) *reader.Page {
	batch := reader.Batch{Producer: event.Producer{Host: host, Epoch: 1}, FirstSeq: s.seqs[0] + 1, Columns: &builder.Columns}
	s.seqs[0] += event.Seq(batch.Len())
	return &reader.Page{Batches: []reader.Batch{batch}, Cursor: s.nextCursor(), Watermark: minute(0)}
}

func claimAt(at event.Time) *event.Builder {
	var builder event.Builder
	builder.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: at})
	return &builder
}

// Otherwise every page would open another scratch file.
func TestSpillMakesRoomEvenIfOpenTracksFillMemory(t *testing.T) {
	s := newStall(t)
	s.config.Names, s.config.MaxBytes = []string{"a"}, 10_000
	b := s.start()
	for i := range 100 {
		s.seqs[0] = 0
		testkit.Check(t, b.Take([][]*reader.Page{{s.pageOf(fmt.Sprint("h", i), claimAt(minute(i)))}}))
	}
	before := b.Fullness()
	if testkit.Check(t, b.Spill()); before < 1 || b.Fullness() > 0.76 {
		t.Errorf("fullness went from %v to %v", before, b.Fullness())
	}
}

func TestAnEventBehindTheWatermarkIsRefused(t *testing.T) {
	s := newStall(t)
	s.config.Names = []string{"a"}
	b := s.start()
	testkit.Check(t, b.Read(0, &reader.Page{Cursor: s.nextCursor(), Watermark: minute(0)}))
	testkit.Check(t, b.Read(0, &reader.Page{Cursor: s.nextCursor(), Watermark: minute(3)}))
	page := s.pageOf("tardy", claimAt(minute(1)))
	page.Watermark = minute(3)
	if err := b.Read(0, page); err == nil || !strings.Contains(err.Error(), "tardy") {
		t.Errorf("got %v", err)
	}
}

// savedState returns a biller's options and the page that its last checkpoint ends with.
func savedState(t *testing.T) (billing.Options, billing.State, history.Page) {
	h := billingtest.Parse("a 0 claim lease=30000 size=2 egress=5; a 20 renew; a 25 renew size=4", time.Hour)
	x := newTrial(t, h, 0)
	b := x.finish()
	testkit.Check(t, b.Save())
	state := b.Book().State
	return b.Options, state, testkit.Must(x.db.Scan(state.File, 0, 1))[0]
}

func load(options billing.Options, state billing.State, page history.Page) error {
	db := &memdb.DB{}
	options.Pages = db
	return errors.Join(db.Put([]history.Page{page}), billing.New(options, state.File+1).Load(state))
}

func TestDamagedOrNewerStateIsRefused(t *testing.T) {
	options, state, good := savedState(t)
	testkit.Check(t, load(options, state, good))
	with := func(data []byte) error {
		return load(options, state, history.Page{File: good.File, Last: good.Last, Data: data})
	}
	for i := range good.Data {
		bad := slices.Clone(good.Data)
		bad[i] ^= 4
		for _, data := range [][]byte{bad, good.Data[:i]} {
			if err := with(data); !errors.Is(err, billing.ErrBadState) {
				t.Fatalf("damage at byte %d: %v", i, err)
			}
		}
	}
	newer := slices.Clone(good.Data[:len(good.Data)-crc.Size])
	newer[0]++
	if err := with(crc.Seal(newer)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", newer[0])) {
		t.Fatal(err)
	}
}

// A page with a right checksum may still be malformed, and must then not crash the biller.
func TestMalformedStateLoadsOrIsRefused(t *testing.T) {
	options, state, good := savedState(t)
	first, content, err := good.Open()
	testkit.Check(t, err)
	for i := range content {
		with := func(b byte) []byte { return slices.Concat(content[:i], []byte{b}, content[i+1:]) }
		for _, body := range [][]byte{content[:i], with(0xff), with(content[i] + 1)} {
			if err := load(options, state, history.NewPage(good.File, first, good.Last, body)); err != nil && !errors.Is(err, billing.ErrBadState) {
				t.Fatalf("byte %d of %x: %v", i, body, err)
			}
		}
	}
}
