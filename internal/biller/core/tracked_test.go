package core_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// repeated returns events for Parse, from a form that is given each of some seconds.
func repeated(form string, from, to, every int) string {
	var events strings.Builder
	for second := from; second < to; second += every {
		fmt.Fprintf(&events, form+"; ", second)
	}
	return events.String()
}

// savedBytes bills some events in windows of a minute, with a cell that cannot be read again.
// It returns the largest checkpoint of the sandboxes that were in memory.
func savedBytes(t *testing.T, events string) (most int64) {
	x := newTrial(t, billingtest.Parse(events, time.Minute), 1)
	x.forgets = true
	b := testkit.Must(x.db.Start(x.config))
	defer b.Discard()
	testkit.Check(t, b.Read(0, &reader.Page{Cursor: cell.Cursor{Cell: 1, Life: x.life}}))
	for i := range x.cells[0] {
		if testkit.Check(t, b.Read(0, &x.cells[0][i])); b.Book().AsOf != event.Unset {
			_, written, err := b.Checkpoint()
			testkit.Check(t, err)
			most = max(most, written)
		}
	}
	x.check(t.Name())
	return most
}

func TestARunOfTrackedRenewsIsOneStepAcrossUsage(t *testing.T) {
	testkit.Slow(t)
	const terms = " lease=30 size=1 memory_mib=1 boot=A"
	life := func(seconds int) string {
		return "a 0 claim change=1" + terms + "; " + repeated("a %[1]d renew"+terms+"; a %[1]d.5 usage tokens=1", 10, seconds, 10) + fmt.Sprint("a ", seconds, " reap boot=A change=2")
	}
	if short, long := savedBytes(t, life(120)), savedBytes(t, life(1800)); long > short+16 {
		t.Errorf("two minutes are saved in %d bytes, and half an hour in %d", short, long)
	}
}

func TestMetersOnTheRenewsOfASleeperDoNotPileUpInMemory(t *testing.T) {
	testkit.Slow(t)
	life := func(seconds int) string {
		return "a 0 claim lease=30 size=1; a 1 hibernate; " + repeated("a %d renew bytes=1", 10, seconds, 10) + fmt.Sprint("a ", seconds, " wake")
	}
	if short, long := savedBytes(t, life(1200)), savedBytes(t, life(4800)); long > short+64 {
		t.Errorf("20 minutes are saved in %d bytes, and 80 in %d", short, long)
	}
}

// The same events are billed by the level at which they landed, whenever the biller reads them.
func TestP9ARenewWithOnlyMetersBeginsAStayOnlyAtLevel1(t *testing.T) {
	const events = "a 0 claim lease=6 size=4; a 1 hibernate; a 3 renew bytes=1; a 5 renew bytes=1; a 7 renew bytes=1; a 9 renew bytes=1"
	for level2From, want := range map[event.Seq]struct{ seconds, ignored int64 }{0: {13, 0}, 1: {1, 4}, 4: {1, 4}, 5: {13, 0}} {
		h := billingtest.Parse(events, time.Minute)
		h.Journals[0].Level2From = level2From
		x := newTrial(t, h, 1)
		x.finish()
		w := x.db.Windows[0]
		if got := w.Lines[0].Running.Big().Int64(); got != want.seconds*1e6 || w.Ignored != want.ignored {
			t.Errorf("with level 2 from event %d, %d µs are charged and %d renews ignored, want %+v", level2From, got, w.Ignored, want)
		}
	}
}

func listedIn(db *memdb.DB) (entries []string) {
	for _, w := range db.Windows {
		for _, u := range w.Unresolved {
			entries = append(entries, fmt.Sprint(w.Start.Sub(billingtest.Start), " for ", u.For.Sub(billingtest.Start), " ", u.Reason, " ", u.Sandbox, " ", u.Detail))
		}
	}
	return entries
}

func TestP9UnwatchedAndGuessedTimeIsListed(t *testing.T) {
	for events, want := range map[string][]string{
		"a 0 claim lease=30 boot=A change=1; a#2 100 reap boot= change=2":                              {"1m0s for 0s unwatched sb seconds: 100.000000"},
		"a 70 claim lease=30 boot= change=1; a 80 sign boot=B; a 90 renew lease=30 boot=C":             {"1m0s for 1m0s unwatched sb seconds: 20.000000"},
		"a 0 claim lease=30 boot=A change=1; a#2 5 renew boot= change=2; a 10 reap boot=A change=3":    nil,
		"a 0 claim lease=30 boot=~A change=1; a 10 renew boot=~A; a#2 25 reap boot=~B change=2":        {"0s for 0s guessed sb seconds: 25.000000"},
		"a 0 claim lease=30 boot=A change=1; a 10 sign boot=A; a 50 renew boot=B; a 55 missing boot=B": nil,
		// Untracked events are counted, in the window that has them, from the first window in which one is placed.
		"a 0 claim; a 10 renew at=70 guessed; a 65 usage x=1 at=71 guessed; a 66 reap at=72": {"1m0s for 0s guessed sb events: 2"},
		"a 0 claim lease=30 boot=~A; a 5 usage x=1 at=6 guessed; a 9 reap boot=~A":           {"0s for 0s guessed sb events: 1", "0s for 0s guessed sb seconds: 9.000000"},
	} {
		h := billingtest.Parse(events, time.Minute)
		for i := range h.Journals {
			h.Journals[i].Level3From = 0 // which would also list the runs that have no date
		}
		x := newTrial(t, h, 1)
		x.finish()
		if got := listedIn(&x.db); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", events, got, want)
		}
	}
}

// Windows last a minute, and leases 30 s.
func TestP9ARunWithNoDateIsListedOnceALeaseHasPassed(t *testing.T) {
	const runs = "a 0 claim lease=30 boot=A change=1; a 10 renew lease=30 boot=A; "
	for events, want := range map[string]string{
		"a 20 missing boot=A":       "0s for 0s unwatched  seconds: 10.000000",
		"a 100 reap assumed boot=A": "2m0s for 0s unwatched  seconds: 90.000000",
		"a 15 sign boot=A; a 50 renew lease=30 boot=B; a 60 reap boot=B change=2":               "1m0s for 0s unwatched  seconds: 40.000000",
		"a 15 sign boot=A; a 50 wake lease=30 boot=B change=2; a 60 reap boot=B change=3":       "1m0s for 0s unwatched  seconds: 40.000000",
		"a 20 missing boot=A; a 45 renew lease=30 boot=A; a 46 reap boot=A change=2":            "1m0s for 0s unwatched  seconds: 35.000000",
		"a 25 wake lease=30 boot=A change=2; a 26 reap boot=A change=3":                         "0s for 0s unwatched  seconds: 15.000000",
		"b 15 claim; b 26 reap; a 25 adopt lease=30 boot=A change=2; a 26 reap boot=A change=3": "0s for 0s unwatched  seconds: 15.000000",
		"a 11 usage x=1": "1h0m0s for 0s unwatched  seconds: 3600.000000",
		// A stop that comes over a lease late corrects the bill, and the entry stands.
		"a 20 missing boot=A; a 15 reap boot=A change=2 at=70": "0s for 0s unwatched  seconds: 10.000000",

		// A daemon that dates its stops and wakes gets none.
		"a 15 hibernate boot=A change=2 at=200; a 190 wake lease=30 boot=B change=3 at=200; a 210 reap boot=B change=4": "",
		"a 40 missing boot=A; a 35 reap boot=A change=2 at=65":                                                          "",
		"a 20 missing boot=A; a 30 renew lease=30 boot=A; a 31 reap boot=A change=2":                                    "",
		"a 3000 renew lease=30 boot=A; a 3001 reap boot=A change=2":                                                     "",
		"b 15 adopt; b 26 reap; a 25 adopt lease=30 boot=A change=2; a 26 reap boot=A change=3":                         "",
	} {
		for level3From, want := range map[event.Seq]string{1: want, 3: ""} {
			h := billingtest.Parse(runs+events, time.Minute)
			h.Journals[0].Level3From = level3From
			x := newTrial(t, h, 1)
			x.finish()
			if got := strings.Join(listedIn(&x.db), "; "); got != want {
				t.Errorf("%s, with level 3 from event %d: got %q, want %q", events, level3From, got, want)
			}
		}
	}
}

// One sandbox's late stop must not hide another's listing.
func TestP9ATenantHasOneEntryForTheUndatedRunsOfAWindow(t *testing.T) {
	h := billingtest.History{Cells: 1, Window: time.Minute}
	for i, events := range []string{"20 missing boot=A; a 15 reap boot=A change=2 at=70", "35 missing boot=A", "37 missing boot=A"} {
		part := billingtest.Parse("a 10 claim lease=30 boot=A change=1; a "+events, h.Window)
		j := part.Journals[0]
		j.Host = fmt.Sprint("host", i)
		for k := range j.Events {
			j.Events[k].Sandbox = fmt.Sprint("sb", i)
		}
		h.Journals, h.End = append(h.Journals, j), part.End
	}
	x := newTrial(t, h, 1)
	x.finish()
	want := []string{"0s for 0s unwatched  seconds: 10.000000", "1m0s for 0s unwatched  seconds: 52.000000"}
	if got := listedIn(&x.db); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Two minutes are closed, and the cell is then recovered. A meter that is moved out of those may be the retry of one
// that they billed. That stays so after a restart, and does not concern the windows that the new life closes.
func TestP7AMeterThatMayHaveBeenBilledBeforeARecoveryIsListed(t *testing.T) {
	const before = "a 0 claim lease=1; a 30 usage x=1 at=70; a 125 reap; "
	const after = "a 50 usage x=1 at=130; a 110 renew x=1 at=135; a 55 reap at=140; a 185 reap; a 150 usage x=1 at=200; a 245 reap; a 100 usage x=1 at=250; a 300 reap"
	x := newTrial(t, billingtest.Parse(before+after, time.Minute), 1)
	// billUpTo has the cell seal so many minutes, in a batch for each event.
	billUpTo := func(minutes int) {
		x.cells[0] = nil
		var tally event.Tally
		j := x.Journals[0]
		for i, e := range j.Events[:len(j.Events)-1] {
			var builder event.Builder
			builder.Add(&e)
			batch, next := reader.Batch{Producer: j.Producer, FirstSeq: event.Seq(i + 1), Columns: &builder.Columns}, j.Events[i+1].Time
			page := reader.Page{Batches: []reader.Batch{batch}, Cursor: cell.Cursor{Cell: 1, Life: x.life, Index: uint64(i + 1)}, Watermark: next}
			for start, own := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, x.Window) {
				if tally.Add(own); next >= start.Add(x.Window) {
					page.Sealed, tally = []cell.Manifest{{Start: start, End: start.Add(x.Window), Sealed: true, Tally: tally}}, event.Tally{}
				}
			}
			if e.Time < minute(minutes) {
				x.cells[0] = append(x.cells[0], page)
			}
		}
		testkit.Check(t, x.finish().Save())
	}
	billUpTo(2)
	x.life++
	billUpTo(4)
	billUpTo(5)
	want := []string{"2m0s for 0s maybe_billed sb events: 2", "4m0s for 1m0s maybe_billed sb events: 1"}
	if got := listedIn(&x.db); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Once the biller has read all of a window's events, its preview gives what it closes with. A preview reads no cell
// again, so it cannot know that a wake was assumed, or which renews of a step had only meters.
func TestProvisionalRowsOfTrackedEventsAreThoseThatClose(t *testing.T) {
	for _, c := range billingtest.TrackedCases {
		if regexp.MustCompile(`wake[^;]*assumed|bytes=1; a \d+ renew;`).MatchString(c.Events) {
			continue
		}
		h := billingtest.Parse(c.Events+"; z 10799.999999 usage", 3*time.Hour)
		x := newTrial(t, h, 1)
		for i := range x.cells[0] {
			x.cells[0][i].Watermark = billingtest.Start
		}
		got, _ := previewOf(t, x.finish(), billing.Question{Wanted: tags.Share(0, 1)})
		if got, want := billingtest.Text(got), billingtest.Text(x.Bill(billingtest.Start)); got != want {
			t.Errorf("%s: got\n%swant\n%s", c.Events, got, want)
		}
	}
}
