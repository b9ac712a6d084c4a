package billing_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5104EventsThatAreAlwaysLateNeedNothingOfTheirSandboxsPast(t *testing.T) {
	for name, kinds := range map[string][]event.Type{
		"it only renews": {event.Renew},
		"it hibernates":  {event.Renew, event.Renew, event.Hibernate, event.Wake},
	} {
		for _, lag := range []time.Duration{2 * time.Minute, 5 * time.Hour} { // within its lease, and far beyond
			t.Run(name+" "+lag.String(), func(t *testing.T) {
				a := newAgedBook(1, func(minute int, emit func(int, int, event.Type)) {
					if minute == 0 {
						emit(0, 0, event.Claim)
					} else {
						emit(0, 0, kinds[minute%len(kinds)])
					}
				})
				a.lag = lag
				for range 200 {
					a.live(t, 1)
					_, _, err := a.book.Save() // which archives what has been put away
					testkit.Check(t, err)
				}
				if _, held, _ := a.book.Save(); a.pages.finds > 0 || held > 2000 {
					t.Error(hoursCost{int64(a.pages.finds), held})
				}
			})
		}
	}
}

// returnedBook bills a passed host's sandboxes at the cutoff, one window at a time.
type returnedBook struct {
	*testing.T
	options billing.Options
	pages   countedPages
	book    *billing.Book
	now     event.Time
	seq     event.Seq
	read    int64 // pages of the archive, while the last window was billed
}

func newReturnedBook(t *testing.T, maxBytes int64) *returnedBook {
	x := &returnedBook{T: t, now: billingtest.Start.Add(6 * time.Hour).Window(time.Minute), seq: 1}
	x.options = billing.Options{Cells: 1, Window: time.Minute, MaxBytes: maxBytes, Pages: &x.pages, CloseAt: fold.CloseAt{{Cutoff: true}}}
	x.options.Scratch = func() (billing.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }
	x.book = billing.New(x.options, 1)
	x.book.Since = 1
	return x
}

// land gives each of some names a life of so many seconds, and returns how many more the window bills. It then
// archives them, and restarts.
func (x *returnedBook) land(from event.Time, seconds int, names ...string) (billed int64) {
	var b event.Builder
	for _, name := range names {
		b.Add(&event.Event{Type: event.Claim, Tenant: name[len(name)-1:], Sandbox: name, Time: from, Values: []event.Value{{Name: event.LeaseMS, Amount: 300_000}}})
		b.Add(&event.Event{Type: event.Reap, Tenant: name[len(name)-1:], Sandbox: name, Time: from.Add(time.Duration(seconds) * time.Second)})
	}
	folder, end, read := x.book.Folder(), x.now.Add(time.Minute), x.pages.read.Load()
	defer folder.Discard()
	testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: x.seq, Columns: &b.Columns, Cutoff: x.now}}, x.now))
	for x.seq += event.Seq(b.Len()); x.now < end; x.now = x.book.AsOf {
		testkit.Check(x, x.book.Advance(folder.Seal(x.now, end)))
	}
	x.read = x.pages.read.Load() - read
	for _, line := range testkit.Must(x.book.Close()).Lines {
		billed += line.Running.Big().Int64() / 1e6
	}
	saved, _, err := x.book.Save()
	testkit.Check(x, err)
	x.book = billing.New(x.options, saved.File+1)
	testkit.Check(x, x.book.Load(saved))
	return billed
}

func TestBug5600OnlyALateNameThatHasLatelyLeftAsksTheArchive(t *testing.T) {
	x := newReturnedBook(t, 640<<20)
	for life := range 10 {
		var names []string
		for i := range 100 {
			names = append(names, fmt.Sprint(life, "-", i))
		}
		if billed := x.land(billingtest.Start.Add(time.Duration(life)*time.Minute), 30, names...); billed != 3000 || x.pages.finds > 0 {
			t.Fatalf("new names are billed %d s, and the archive is asked %d times", billed, x.pages.finds)
		}
	}
	// A second report of a life adds only what it outlasts the first by, which is nothing: the first reap has ended it.
	if billed := x.land(billingtest.Start, 40, "0-0"); billed != 0 || x.pages.finds != 1 {
		t.Errorf("a name that has left is billed %d s more, and the archive is asked %d times", billed, x.pages.finds)
	}
	x.book.Proven(x.now)
	for i, name := range []string{"0-1", "0-2"} { // before a restart, and after one
		if billed := x.land(billingtest.Start, 40, name); billed != 0 || x.pages.finds != 2+i {
			t.Errorf("behind the proof, %s is billed %d s more, and the archive is asked %d times", name, billed, x.pages.finds)
		}
	}
}

// namesOf returns so many names. A name's last byte is its tenant.
func namesOf(prefix any, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, "-", i, "-", string(rune('!'+i%90))))
	}
	return names
}

// The departures hold about 40,000 names. The last to leave in time is needed all through the return.
func TestBug6060AReturnsOwnSandboxesDoNotCrowdOutItsDepartures(t *testing.T) {
	x := newReturnedBook(t, 4<<20)
	x.land(x.now, 30, namesOf("in time", 5000)...)
	for life := range 20 {
		if billed := x.land(billingtest.Start.Add(time.Duration(life)*time.Minute), 30, namesOf(life, 5000)...); billed != 150_000 || x.read > 0 {
			t.Fatalf("in minute %d, new names are billed %d s, and %d pages of the archive are read", life, billed, x.read)
		}
	}
	if billed := x.land(billingtest.Start, 40, namesOf(0, 1)...); billed != 0 {
		t.Errorf("a name that has been dropped is billed %d s more", billed)
	}
}

func TestBug6061ASliceOfManyTurnsReadsTheArchiveOnce(t *testing.T) {
	x := newReturnedBook(t, 4<<20)
	x.land(billingtest.Start, 30, namesOf("old", 20_000)...)
	again := slices.Concat(namesOf("old", 400), namesOf(strings.Repeat("new", 100), 15_000))
	billed, pages := x.land(billingtest.Start.Add(time.Second), 20, again...), 0
	for _, run := range x.book.Runs {
		pages += run.Pages
	}
	if billed != 15_000*20-400*9 || x.read > int64(pages) {
		t.Errorf("it bills %d s, and reads %d pages of an archive of %d", billed, x.read, pages)
	}
}

// The departures hold about 40,000 names, and more than that leave in time while the host is away.
func TestBug6160ANewLateNameAsksNoArchiveHoweverManyHaveLeft(t *testing.T) {
	x := newReturnedBook(t, 4<<20)
	for n := range 8 {
		x.land(x.now, 30, namesOf(n, 10_000)...)
	}
	if billed := x.land(billingtest.Start, 30, namesOf("late", 1000)...); billed != 30_000 {
		t.Fatalf("the late names are billed %d s", billed)
	}
	var wrong error
	if x.read > 0 {
		wrong = fmt.Errorf("%d pages of the archive are read", x.read)
	}
	testkit.KnownBug(t, 6160, wrong)
}
