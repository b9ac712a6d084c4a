package tracker_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var (
	seeds     = flag.Uint64("seeds", 200, "how many histories to generate")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first history")
)

// bug is a fault that is planted between the tracker, the journal and the biller. The zero value is none.
type bug struct {
	keeps            func(*event.Event) bool // whether the journal gets an event, which it may alter
	hidesDuplicates  bool                    // from the tracker
	losesAdjustments bool
	losesMeterIDs    bool // on the way to the tracker
	ignoresNames     bool // a tracker takes every listed sandbox for its own
	rare             bool // is no fault: the history meets a limit that the fleet does not foresee
	allSplits        bool // is no fault either: checkSplits excuses no history
	onlyReboots      bool // the tracker takes a suspension for a reboot, and so does not renew at its end
}

// landed returns all that the fleet's journals land, in windows short enough for late changes to need adjustments.
func (f *fleet) landed() billingtest.History {
	h := billingtest.History{Cells: 1, Window: pick(f, 5*time.Second, 20*time.Second, time.Minute), End: f.now}
	for _, d := range f.hosts {
		h.Journals = append(h.Journals, d.landed()...)
	}
	for _, j := range h.Journals {
		for _, e := range j.Events {
			h.End = max(h.End, e.Time)
		}
	}
	for _, events := range h.Names() {
		for _, u := range naive.Rules(events).Undated {
			h.End = max(h.End, u.Due)
		}
	}
	h.End = core.Ceiling(h.End.Add(maxLease+time.Second), h.Window)
	return h
}

// bill runs the real biller over a history, with checkpoints and kills at random.
func (f *fleet) bill(h billingtest.History) (*memdb.DB, error) {
	db, pages := new(memdb.DB), h.Pages(0, 1, 1)
	from := func(since event.Time) uint64 { return db.Cursors(0, since)[0].Index }
	config := core.Config{Names: []string{"cell"}, Options: billing.Options{
		Window: h.Window, LongestSlice: h.Window / pick[time.Duration](f, 1, 2, 5), MaxBytes: 1 << 30, MaxDormant: pick(f, 0, 1<<20),
		Reread: func(_ int, since event.Time, _ billing.Filter, visit func(billing.Batch) bool) error {
			for _, page := range pages[from(since):] {
				if !visit(core.BatchOf(0, &page, page.Batches[0])) {
					break
				}
			}
			return nil
		},
	}}
	for faults := pick(f, 5, 50, 1<<30); db.ClosedThrough < h.End && len(pages) > 0; faults *= 2 {
		b, err := db.Start(config)
		if err != nil {
			return nil, err
		}
		at := from(b.Book().AsOf)
		opening := reader.Page{Cursor: cell.Cursor{Cell: 1, Life: 1, Index: at}}
		if at > 0 {
			opening.Watermark = pages[at-1].Watermark
		}
		for _, page := range append([]reader.Page{opening}, pages[at:]...) {
			if err = b.Read(0, &page); err == nil && f.one(faults) {
				err = b.Save()
			}
			if err != nil || f.one(4*faults) {
				break
			}
		}
		if b.Discard(); err != nil {
			return nil, err
		}
	}
	return db, nil
}

// charge is microseconds of running, those times each size, and the meter.
type charge struct{ running, vcpu, memory, egress int64 }

func (c *charge) add(line billing.Line, sign int64) {
	row := line.Row(0, 0)
	c.running += sign * row.RunningUS.Int64()
	c.vcpu += sign * row.VCPUMilliUS.Int64()
	c.memory += sign * row.MemoryMiBUS.Int64()
	if egress := row.Values["egress"]; egress != nil {
		c.egress += sign * egress.Int64()
	}
}

// checkBills wants a sandbox's rows, with each adjustment moved to the window that it is for, to be its covers and its meters.
func (f *fleet) checkBills(l *life, db *memdb.DB, window time.Duration, covers []naive.Cover) error {
	left := map[event.Time]*charge{}
	in := func(t event.Time) *charge {
		if left[t.Window(window)] == nil {
			left[t.Window(window)] = new(charge)
		}
		return left[t.Window(window)]
	}
	for _, w := range db.Windows {
		for _, line := range w.Lines {
			if line.Tenant == l.Tenant {
				in(w.Start).add(line, 1)
			}
		}
		for _, a := range memdb.AdjustmentsOf(w) {
			if a.Tenant == l.Tenant && !f.bug.losesAdjustments {
				in(w.Start).add(a.Line, -1)
				in(a.For).add(a.Line, 1)
			}
		}
		for _, u := range w.Unresolved {
			if u.Reason != billing.Unwatched && u.Reason != billing.Guessed {
				return fmt.Errorf("the biller leaves %+v unresolved", u)
			}
		}
	}
	for _, c := range covers {
		for from := c.From; from < c.To; from = from.Window(window).Add(window) {
			micros := int64(min(c.To, from.Window(window).Add(window)) - from)
			in(from).running -= micros
			in(from).vcpu -= micros * c.VCPUMilli
			in(from).memory -= micros * c.MemoryMiB
		}
	}
	for at, amount := range l.egress {
		in(at).egress -= amount
	}
	for _, start := range slices.Sorted(maps.Keys(left)) {
		if *left[start] != (charge{}) {
			return fmt.Errorf("%s is billed %+v more than its covers and meters, in the window from %v", l.Sandbox, *left[start], f.since(start))
		}
	}
	return nil
}

// checkListed wants the real biller to list all the time that the rules find unwatched or undated, since that time is excused only as listed.
func (f *fleet) checkListed(l *life, db *memdb.DB, spans []naive.Span) error {
	first, seconds := event.MaxTime, 0.0
	for _, w := range db.Windows {
		for _, u := range w.Unresolved {
			if u.Reason == billing.Unwatched && u.Tenant == l.Tenant {
				first = min(first, u.For)
				seconds += testkit.Must(strconv.ParseFloat(strings.TrimPrefix(u.Detail, "seconds: "), 64))
			}
		}
	}
	for _, s := range spans {
		if seconds -= s.To.Sub(s.From).Seconds(); s.From < first || seconds < -1e-7 {
			return fmt.Errorf("%s has unwatched time from %v that is not listed", l.Sandbox, f.since(s.From))
		}
	}
	return nil
}

// checkSplits wants no window to list time for want of the heard notes that were saved with a change which that window has.
func (f *fleet) checkSplits(l *life, events []naive.Event, window time.Duration) error {
	if (f.wrongClocks || f.images) && !f.bug.allSplits { // the tracker may not know when the events are that a note overrules
		return nil
	}
	ends := map[event.Time]bool{}
	notes := map[int]event.Time{} // by index: when the change landed that such a note was saved with
	for i, note := range events {
		for _, change := range events {
			own := note.Note == event.Heard && change.Type != event.Note && change.Change == note.Change && change.Producer == note.Producer
			if own && f.savedTogether(note.Producer, change.Seq, note.Seq) {
				notes[i] = change.Time
				for end := change.Time.Window(window).Add(window); end <= note.Time; end = end.Add(window) {
					ends[end] = true
				}
			}
		}
	}
	for end := range ends {
		var landed, withNotes []naive.Event
		for i, e := range events {
			if e.Time < end {
				landed = append(landed, e)
			}
			if at, found := notes[i]; e.Time < end || found && at < end {
				withNotes = append(withNotes, e)
			}
		}
		wanted := naive.Rules(withNotes).Undated
		for _, u := range naive.Rules(landed).Undated {
			if u.Due < end && overtookStop(landed, u.From) && !slices.ContainsFunc(wanted, func(w naive.Undated) bool { return w.From < u.To && u.From < w.To }) {
				return fmt.Errorf("%s is listed from %v to %v only because a window ends at %v", l.Sandbox, f.since(u.From), f.since(u.To), f.since(end))
			}
		}
	}
	return nil
}

// overtookStop is false if the renew of some time was saved after the stop that it follows, and so did not overtake that stop.
func overtookStop(events []naive.Event, at event.Time) bool {
	for _, renew := range events {
		var stop *naive.Event
		for i, e := range events {
			if e.Producer == renew.Producer && e.Type.IsStop() && e.Change != "" && e.Place() <= at && (stop == nil || e.Place() >= stop.Place()) {
				stop = &events[i]
			}
		}
		if renew.Type == event.Renew && renew.Place() == at && stop != nil && stop.Seq < renew.Seq {
			return false
		}
	}
	return true
}

// try generates a history and bills it. The rules must give what ran at every instant, and the real biller must give the same in every window.
func try(seed uint64, planted bug, counts map[limit]time.Duration) (adjustments int, err error) {
	f := newFleet(seed, planted)
	if f.play(); f.refusal != nil {
		return 0, fmt.Errorf("%w\n%s", f.refusal, strings.Join(f.story, ""))
	}
	h := f.landed()
	db, err := f.bill(h)
	if err != nil {
		return 0, err
	}
	for _, l := range f.lives {
		events := h.Names()[billingtest.Name(l.Name)]
		verdict := naive.Rules(events)
		listed := slices.Clone(verdict.Unwatched)
		for _, u := range verdict.Undated {
			listed = append(listed, u.Span)
		}
		if err := errors.Join(f.judge(l, verdict, listed, counts), f.checkBills(l, db, h.Window, verdict.Covers), f.checkListed(l, db, listed), f.checkSplits(l, events, h.Window)); err != nil {
			return 0, fmt.Errorf("%w\n%s%s", err, strings.Join(f.story, ""), f.describe(events))
		}
	}
	// The journal and the rules say themselves what is unwatched, so only an image may earn that excuse.
	if !f.images && counts[unwatched] > 0 {
		return 0, fmt.Errorf("with no image, %v is %s\n%s", counts[unwatched], unwatched, strings.Join(f.story, ""))
	}
	for _, w := range db.Windows {
		adjustments += w.Adjustments.Len()
	}
	return adjustments, nil
}

func (f *fleet) describe(events []naive.Event) string {
	var text strings.Builder
	for _, e := range events {
		kind := e.Type.String()
		if e.Type == event.Note {
			kind = e.Note.String()
		}
		fmt.Fprintf(&text, "%v %v %s %.2s [%.3s] %v %v saved as of %v, seq %d\n", f.since(e.Place()), e.Producer, kind, e.Change, e.Boot, e.Values, event.IsAssumed(e.Labels), f.since(e.Time), e.Seq)
	}
	return text.String()
}

// A real tracker, journal and biller meet late, repeated and disordered changes, killed daemons, failing journals, reboots,
// suspensions, images, moves and wrong clocks. Run with -v to see how much time each limit excuses.
func TestP9TheBillsOfTrackersAreWhatRan(t *testing.T) {
	count := testkit.Seeds(*seeds)
	var mu sync.Mutex
	total, adjustments := map[limit]time.Duration{}, 0
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := map[limit]time.Duration{}
				n, err := try(seed, bug{}, counts)
				testkit.Check(t, err)
				mu.Lock()
				defer mu.Unlock()
				adjustments += n
				for kind, length := range counts {
					total[kind] += length
				}
			})
		}
	})
	t.Logf("%d adjustments; %v", adjustments, total)
	var excused time.Duration
	for _, why := range []limit{beforeEvidence, afterEvidence, undatedDeath, unwatched} {
		excused += total[why]
	}
	if count >= 100 && (excused > total["ran"]/15 || total[unwatched] > total["ran"]/200) { // fewer seeds vary too much
		t.Errorf("the limits excuse too much of what ran: %v", total)
	}
}

// Each of these histories was once billed wrongly by a few seconds.
func TestTheRarestHistoriesAreBilledAsTheyRan(t *testing.T) {
	testkit.Slow(t)
	for _, seed := range []uint64{
		472, 640, 1042, 1806, 1932, 2513, 2797, 12210, 21913, 22821, 30416, 33503, 40175, 57060, 57220, 101642, 202123, 205102, 211168, 300402, 307073, 501782, 502759, 504429, 511901, 811173,
		301016, 703510, 802930, 805751, 909106, 1019669, 1022585, 1040273, // an old change passed for news
		707706, 807085, 808253, 909823, 1022710, 1031998, 1043151, // a start had no doubt before it
		907561, 1011392, 1018730, 1028237, 1035041, 1100634, 1101795, 1102528, 1144506, 1325237, 1331710, 1421102, // a queued or late change hid what ran
		900061, 908933, 1016380, 1048379, 1105437, 1105899, 1106012, 1106469, 1106610, 1107769, 1113769, 1117218, 1209426, 1215497, 1523520, 1527762, 1544661,
	} {
		if _, err := try(seed, bug{}, map[limit]time.Duration{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Each of these histories meets a limit of docs/reference/limits.md that is too rare for the fleet to foresee.
func TestBug2207TheRarestHistoriesAreBilledWithinTheSkewOrListed(t *testing.T) {
	for seed, unlisted := range map[uint64]time.Duration{
		907814:  4 * 33 * time.Millisecond, // two wrong clocks are 33 ms apart, which moves four changes
		1242507: 0,                         // a dead run's lease lies over free time
		1346449: 0,                         // an image has lost a dead run's record
		1352816: 0,                         // a bare stop comes after the next start
	} {
		counts := map[limit]time.Duration{}
		if _, err := try(seed, bug{rare: true}, counts); err != nil || counts[skewed] > unlisted {
			t.Errorf("seed %d, with %v: %v", seed, counts, err)
		}
	}
}

// These histories have all three kinds of wrong time, and the judge wants each instant of it listed.
func TestBug2224AllTimeThatIsBilledWronglyIsListed(t *testing.T) {
	counts := map[limit]time.Duration{}
	for seed := range uint64(12) {
		_, err := try(seed, bug{}, counts)
		testkit.Check(t, err)
	}
	for _, why := range []limit{beforeEvidence, afterEvidence, undatedDeath} {
		if counts[why] == 0 {
			t.Errorf("no time is %s", why)
		}
	}
}

// Each of these histories has a wrong clock or a restored image.
func TestBug5060NoWindowListsARenewThatALateStopOverrules(t *testing.T) {
	for _, seed := range []uint64{1007, 1255, 1465} {
		_, err := try(seed, bug{}, map[limit]time.Duration{})
		testkit.Check(t, err)
		_, err = try(seed, bug{allSplits: true}, map[limit]time.Duration{})
		testkit.KnownBug(t, 5060, firstLine(err))
	}
}

func TestBug6108AnEndAfterASlowBootKeepsItsTime(t *testing.T) {
	_, err := try(1499, bug{}, map[limit]time.Duration{})
	testkit.KnownBug(t, 6108, firstLine(err))
}

// firstLine leaves out a failure's story.
func firstLine(err error) error {
	if err == nil {
		return nil
	}
	line, _, _ := strings.Cut(err.Error(), "\n")
	return errors.New(line)
}

func TestBug791AResizeWithoutItsStartProlongsADeadRun(t *testing.T) {
	_, err := try(2046146, bug{}, map[limit]time.Duration{})
	testkit.Check(t, err)
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	testkit.Slow(t)
	without := func(note event.NoteKind) bug { return bug{keeps: func(e *event.Event) bool { return e.Note != note }} }
	for name, planted := range map[string]bug{
		"no heard": without(event.Heard), "no sign": without(event.Sign), "no missing": without(event.Missing),
		"no assumed reap":  {keeps: func(e *event.Event) bool { return !event.IsAssumed(e.Labels) }},
		"duplicates count": {hidesDuplicates: true},
		"only reboots":     {onlyReboots: true},
		"no adjustments":   {losesAdjustments: true},
		"no uptime": {keeps: func(e *event.Event) bool {
			if e.Hints != nil {
				e.Hints = &event.Hints{DerivedID: e.Hints.DerivedID}
			}
			return true
		}},
		"no id": {keeps: func(e *event.Event) bool {
			e.ID = ""
			return true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantCaught(t, planted, 0)
		})
	}
}

func wantCaught(t *testing.T, planted bug, first uint64) {
	for seed := first; seed < first+200; seed++ {
		if _, err := try(seed, planted, map[limit]time.Duration{}); err != nil {
			t.Logf("seed %d catches it", seed)
			return
		}
	}
	t.Error("no seed catches it")
}
