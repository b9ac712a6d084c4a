package biller

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// pair is a leader and its standby, whose cell seals windows only while a test waits.
type pair struct {
	leader, standby *member
	sealed          event.Time
}

func startPair(t *testing.T, h billingtest.History, leaderDB, standbyDB string) *pair {
	p := &pair{sealed: minute(3)}
	p.leader = startMember(t, Config{DB: leaderDB, deference: time.Hour}, h, p.sealed)
	p.leader.await(t, p.sealed)
	p.standby = startMember(t, Config{DB: standbyDB, deference: time.Hour}, h, p.sealed)
	testkit.Eventually(t, "a standby", p.standby.standsBy.Load)
	return p
}

// story says how far a biller has come, and what it has logged.
func (m *member) story() string {
	var lines []string
	for line := range m.log.Range {
		lines = append(lines, line.(string))
	}
	slices.Sort(lines)
	return fmt.Sprintf("knows windows closed through %v:\n%s", event.Time(m.known.Load()), strings.Join(lines, ""))
}

func (p *pair) seal() {
	p.sealed = p.sealed.Add(time.Minute)
	p.leader.allow(p.sealed)
	p.standby.allow(p.sealed)
}

// await gives up before any timeout of PostgreSQL's can have helped.
func (p *pair) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(300 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("gave up waiting for %s, with %v sealed\nthe leader %s\nthe standby %s", what, p.sealed, p.leader.story(), p.standby.story())
		}
	}
}

// sealUntil seals a few windows a second.
func (p *pair) sealUntil(t *testing.T, what string, holds func() bool) {
	t.Helper()
	p.await(t, what, func() bool {
		if holds() {
			return true
		}
		p.seal()
		return false
	})
}

func TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	admin, dsn := billingtest.Postgres(t)
	turns := make(chan struct{}, 6) // so that the server has enough connections
	freezers := []*freezer{{statement: "INSERT INTO running_billers", midway: true}}
	for _, statement := range []string{
		"UPDATE biller SET closed_through", "INSERT INTO windows", "COPY bill_pages", "INSERT INTO sheets", `copy "pages"`, "INSERT INTO checkpoints",
		"DELETE FROM pages", "DELETE FROM drafts", "INSERT INTO drafts",
	} {
		freezers = append(freezers, &freezer{statement: statement}, &freezer{statement: statement, midway: true})
	}
	ends := make([]event.Time, len(freezers))
	schema := func(i int) string { return fmt.Sprint(dsn, "&search_path=s", i) }
	t.Run("takeover", func(t *testing.T) {
		for i, f := range freezers {
			testkit.Must(admin.Exec(t.Context(), fmt.Sprint("CREATE SCHEMA s", i)))
			t.Run(f.String(), func(t *testing.T) {
				t.Parallel()
				turns <- struct{}{}
				t.Cleanup(func() { <-turns })
				ends[i] = testFreeze(t, schema(i), f)
			})
		}
	})
	for i, f := range freezers { // only now, since the naive rules would take the CPU from billers that are being timed
		if ends[i] == event.Unset { // its takeover has failed, or -run has left it out
			continue
		}
		t.Run("takeover's bills/"+f.String(), func(t *testing.T) {
			t.Parallel()
			h := shortLivesFor(200)
			h.End = ends[i]
			checkBills(t, schema(i), h, billingtest.Start)
		})
	}
}

// testFreeze returns how far the two billers have closed the windows.
func testFreeze(t *testing.T, dsn string, f *freezer) event.Time {
	f.thaw = make(chan struct{})
	thaw := sync.OnceFunc(func() { close(f.thaw) })
	defer thaw()
	p := startPair(t, shortLivesFor(200), sendingBy(t, dsn, f.newSender), dsn)
	db := openDB(t, dsn)
	// The window stays open meanwhile, since one that closes during its preview rightly gets no provisional rows.
	awaitDrafts := func() {
		t.Helper()
		old := testkit.Must(db.ProvisionalThrough(t.Context()))
		for p.seal(); p.sealed < old; {
			p.seal()
		}
		p.await(t, "provisional rows of the open window", func() bool { return testkit.Must(db.ProvisionalThrough(t.Context())) > p.sealed })
	}
	awaitDrafts()
	f.armed.Store(true)
	if strings.HasSuffix(f.statement, "drafts") {
		p.seal()
		p.await(t, "the freeze", f.frozen.Load)
	} else {
		p.sealUntil(t, "the freeze", f.frozen.Load)
	}
	p.sealUntil(t, "the takeover", func() bool { return p.standby.takeovers.Load() > 0 })
	awaitDrafts()
	p.standby.await(t, p.sealed)

	thaw()
	p.sealUntil(t, "the old leader to stand by", p.leader.standsBy.Load)
	p.standby.await(t, p.sealed)
	p.leader.stop()
	p.standby.stop()
	return testkit.Must(db.ClosedThrough(t.Context()))
}

func TestBug1133AStandbyTakesOverWhileTheDatabaseAnswersUnevenly(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, every := range []int64{1, 2, 5} {
		t.Run(fmt.Sprint("one look in ", every, " is slow"), func(t *testing.T) {
			t.Parallel()
			_, dsn := billingtest.Postgres(t)
			f := &freezer{statement: "INSERT INTO windows", thaw: make(chan struct{})}
			defer close(f.thaw)
			var looks atomic.Int64
			uneven := func(request []byte, server io.Writer) {
				if bytes.Contains(request, []byte("files FROM running_billers")) && looks.Add(1)%every == 0 {
					clock.Sleep(t.Context(), vigil.Silence)
				}
				_, _ = server.Write(request)
			}
			p := startPair(t, shortLivesFor(200), sendingBy(t, dsn, f.newSender), sendingBy(t, dsn, func() sender { return uneven }))
			f.armed.Store(true)
			p.sealUntil(t, "the freeze", f.frozen.Load)
			began := time.Now()
			p.sealUntil(t, "the takeover", func() bool { return p.standby.takeovers.Load() > 0 })
			t.Log("it took", time.Since(began))
			p.standby.await(t, p.sealed)
		})
	}
}
