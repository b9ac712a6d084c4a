package biller

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// oneLease has a sandbox that is renewed through ten windows of a minute.
func oneLease() billingtest.History {
	journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	for n := range 10 {
		journal.Events = append(journal.Events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: minute(n)})
	}
	journal.Events[0].Type = event.Claim
	return billingtest.History{Cells: 1, Window: time.Minute, End: minute(10), Journals: []billingtest.Journal{journal}}
}

func awaitDraftsBeyond(t *testing.T, dsn string, closed event.Time) {
	t.Helper()
	db := openDB(t, dsn)
	testkit.Eventually(t, "new provisional rows", func() bool { return testkit.Must(db.ProvisionalThrough(t.Context())) > closed })
}

func TestBug2034AStandbyGoesOnWhenItsLeaderStopsWhileStoringProvisionalRows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, midway := range []bool{false, true} {
		t.Run(fmt.Sprint("midway ", midway), func(t *testing.T) {
			t.Parallel()
			_, dsn := billingtest.Postgres(t)
			h, f := oneLease(), &freezer{statement: "INSERT INTO drafts", midway: midway, thaw: make(chan struct{})}
			defer close(f.thaw)
			leader := startMember(t, Config{DB: sendingBy(t, dsn, f.newSender)}, h, minute(3))
			leader.await(t, minute(3))
			awaitDraftsBeyond(t, dsn, minute(3))
			f.armed.Store(true)
			leader.allow(minute(5))
			testkit.Eventually(t, "the freeze", f.frozen.Load)
			standby := startMember(t, Config{DB: dsn, deference: time.Hour, patience: time.Hour}, h, h.End)
			standby.await(t, h.End)
			awaitDraftsBeyond(t, dsn, h.End)
			checkBills(t, dsn, h, billingtest.Start)
		})
	}
}

func TestBug2035NoWindowWaitsForProvisionalRows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	admin, dsn := billingtest.Postgres(t)
	h := oneLease()
	leader := startMember(t, Config{DB: dsn, patience: time.Hour}, h, minute(3))
	leader.await(t, minute(3))
	testkit.Must(admin.Exec(t.Context(), "BEGIN; LOCK TABLE drafts IN EXCLUSIVE MODE"))
	leader.allow(minute(5))
	testkit.Eventually(t, "the provisional rows to wait", func() (waits bool) {
		testkit.Check(t, admin.QueryRow(t.Context(), "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'drafts'::regclass AND NOT granted").Scan(&waits))
		return waits
	})
	leader.allow(h.End)
	leader.await(t, h.End)
}

func TestBug2036OnlyPreviewsThatStaySlowEarnALongRest(t *testing.T) {
	t.Parallel()
	rest := restAfter(time.Hour, previewInterval)
	if next := restAfter(time.Millisecond, rest); rest != 2*previewInterval || next != previewInterval {
		t.Errorf("after an outage the rests are %v and %v", rest, next)
	}
	for range 5 {
		rest = restAfter(3*time.Second, rest)
	}
	if rest != time.Minute {
		t.Errorf("previews of 3 s each come %v apart", rest)
	}
}

// A preview of the wake needs history that the failover loses, so no provisional row is stored.
func TestBug2037LostWindowsCloseAgainDuringAStall(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	_, dsn := billingtest.Postgres(t)
	h := oneLease()
	h.Journals[0].Events[4].Type = event.Reap
	h.Journals[0].Events = append(h.Journals[0].Events[:5], event.Event{Type: event.Wake, Tenant: "t", Sandbox: "another", Time: minute(6) + 1})
	c := cellsOf(h, 1)[0]
	for i := range c.pages {
		c.pages[i].Watermark = min(c.pages[i].Watermark, minute(6))
	}
	leader := startOnCells(t, Config{DB: dsn}, []*fakeCell{c}, minute(2))
	leader.await(t, minute(2))
	failOver := laggingCopy(t, dsn)
	leader.allow(h.End)
	archivedBytes(t, dsn, minute(6))
	awaitDraftsBeyond(t, dsn, minute(6))
	failOver()
	db := openDB(t, dsn)
	testkit.Eventually(t, "the lost windows", func() bool { return testkit.Must(db.ClosedThrough(t.Context())) == minute(6) })
}
