package biller

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// gatedCell gives its pages only as far as a test allows.
type gatedCell struct {
	*fakeCell
	through atomic.Int64 // the stream waits once its watermark has reached this
}

func (c *gatedCell) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	shown := event.Unset
	return c.fakeCell.each(ctx, options, func(page *reader.Page) error {
		for options.Follow && shown >= event.Time(c.through.Load()) && clock.Sleep(ctx, time.Millisecond) {
		}
		shown = page.Watermark
		return visit(page)
	})
}

// member is one of a database's billers.
type member struct {
	cells         []*gatedCell
	stop          func()
	passes, known atomic.Int64 // how often it has loaded a checkpoint, and how far it knows the windows to be closed
	standsBy      atomic.Bool
	takeovers     atomic.Int64
	log           sync.Map // its lines, as keys
}

// Write takes the biller's log.
func (m *member) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=billing ")) {
		m.passes.Add(1)
	}
	if bytes.Contains(line, []byte("standing by")) {
		m.standsBy.Store(true)
	}
	if bytes.Contains(line, []byte("took over")) {
		m.takeovers.Add(1)
	}
	m.log.Store(string(line), nil)
	return len(line), nil
}

func (m *member) hasLogged(text string) bool {
	for line := range m.log.Range {
		if strings.Contains(line.(string), text) {
			return true
		}
	}
	return false
}

func (m *member) allow(through event.Time) {
	for _, c := range m.cells {
		c.through.Store(int64(through))
	}
}

func startMember(t *testing.T, config Config, h billingtest.History, through event.Time) *member {
	return startOnCells(t, config, cellsOf(h, 1), through)
}

func startOnCells(t *testing.T, config Config, cells []*fakeCell, through event.Time) *member {
	m := new(member)
	var sources []source
	for _, c := range cells {
		m.cells = append(m.cells, &gatedCell{fakeCell: c})
		sources = append(sources, m.cells[len(m.cells)-1])
	}
	m.allow(through)
	config.Log = slog.New(slog.NewMultiHandler(slog.NewTextHandler(m, nil), cmp.Or(config.Log, slog.New(slog.DiscardHandler)).Handler()))
	config.OnResumed = func(closed event.Time, _ time.Duration) { m.known.Store(int64(closed)) }
	config.OnClosed = func(_, end event.Time) { m.known.Store(int64(end)) }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx, config, sources); ctx.Err() == nil {
			t.Error(err)
		}
	})
	m.stop = func() { cancel(); running.Wait() }
	t.Cleanup(m.stop)
	return m
}

func (m *member) await(t *testing.T, closed event.Time) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprint("windows closed through ", closed), func() bool { return event.Time(m.known.Load()) >= closed })
}

// shortLives has so much history that a biller with little memory archives it in most slices. Each sandbox's
// stop is corrected five minutes later, for which the biller must read that history.
func shortLives() billingtest.History { return shortLivesFor(20) }

func shortLivesFor(windows int) billingtest.History {
	const perWindow = 40
	journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	add := func(kind event.Type, n int, at, reported event.Time) {
		for i := range perWindow {
			journal.Events = append(journal.Events, event.Event{Type: kind, Tenant: fmt.Sprint("t", n), Sandbox: fmt.Sprint(i), Time: at, ReportedTime: reported})
		}
	}
	for n := range windows {
		add(event.Claim, n, minute(n), event.Unset)
		add(event.Reap, n, minute(n).Add(30*time.Second), event.Unset)
		if n >= 5 {
			add(event.Hibernate, n-5, minute(n).Add(40*time.Second), minute(n-5).Add(10*time.Second))
		}
	}
	return billingtest.History{Cells: 1, Window: time.Minute, End: minute(windows), Journals: []billingtest.Journal{journal}}
}

// leaderAndStandby has both bill the first twelve minutes of a history.
func leaderAndStandby(t *testing.T, config Config, h billingtest.History) (leader, standby *member) {
	leader = startMember(t, config, h, minute(3))
	leader.await(t, minute(3))
	config.Memory = 1 << 16
	standby = startMember(t, config, h, minute(3))
	testkit.Eventually(t, "a standby", standby.standsBy.Load)
	leader.allow(minute(12))
	standby.await(t, minute(12))
	standby.allow(minute(12))
	return leader, standby
}

func TestAStandbyTakesOverWithoutLoadingAgain(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := shortLives(), Config{DB: fresh(), deference: time.Hour}
		leader, standby := leaderAndStandby(t, config, h)
		leader.stop()
		standby.allow(minute(15))
		standby.await(t, minute(15))
		if standby.stop(); standby.passes.Load() != 1 {
			t.Errorf("the standby loaded %d times", standby.passes.Load())
		}
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End)) // from the history that the standby has left
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

func TestAStandbyTakesOverFromALeaderThatCannotReadAndThatOneThenWritesNothing(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := shortLives(), Config{DB: fresh(), deference: time.Second}
		leader, standby := leaderAndStandby(t, config, h)
		standby.allow(minute(15))
		standby.await(t, minute(15))
		leader.allow(minute(14))
		testkit.Eventually(t, "the old leader to stand by", leader.standsBy.Load)
		standby.allow(h.End)
		standby.await(t, h.End)
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

func TestAStandbyEndsTheCommitOfAFrozenLeader(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := shortLives(), Config{DB: fresh(), deference: time.Hour}
		testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), minute(5)), minute(3)))
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		frozen := testkit.Must(db.Load(t.Context()))
		testkit.Check(t, frozen.Touch(t.Context()))
		renew := func() { testkit.Check(t, db.Roster().Renew(t.Context(), frozen.Name(), nil)) }
		renew()
		standby := startMember(t, config, h, h.End)
		testkit.Eventually(t, "a standby", func() bool { renew(); return standby.standsBy.Load() })
		if !dbconn.IsFile(config.DB) { // nothing can take SQLite's lock from a process
			pool := testkit.Must(sql.Open("pgx", config.DB))
			defer pool.Close()
			tx := testkit.Must(pool.Begin()) // no timeout of the server ends this one
			testkit.Must(tx.Exec("UPDATE biller SET commit_number = commit_number + 1"))
			defer func() {
				if tx.Commit() == nil {
					t.Error("the frozen leader has finished its commit")
				}
			}()
		}
		renew()
		standby.await(t, h.End)
		if err := frozen.Touch(t.Context()); !errors.Is(err, billdb.ErrOvertaken) {
			t.Errorf("the frozen leader wakes, and its commit gives %v", err)
		}
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

// The watermark stands still from the start, so both billers have read much before the database has any checkpoint.
func TestBug6062AStandbyKeepsItsPassAtANewDatabasesFirstCheckpoint(t *testing.T) {
	t.Parallel()
	for name, leaderReaches := range map[string]event.Time{"the leader has only begun": minute(0), "it has closed windows": minute(8)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h, config := shortLives(), tempDB(t)
				config.History = time.Hour
				leader := startMember(t, config, h, event.Unset)
				time.Sleep(time.Second)
				standby := startMember(t, config, h, event.Unset)
				time.Sleep(time.Second)
				leader.allow(leaderReaches)
				time.Sleep(5 * time.Second)
				standby.allow(leaderReaches)
				time.Sleep(5 * time.Second)
				leader.stop()
				standby.allow(h.End)
				standby.await(t, h.End)
				if standby.passes.Load() != 1 || standby.takeovers.Load() != 1 {
					t.Errorf("the standby %s", standby.story())
				}
				checkBills(t, config.DB, h, billingtest.Start)
			})
		})
	}
}

// Loading takes over a minute, as with a long transcript.
func TestBug6063ABillerBlamesNoCellForItsOwnLoading(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := shortLives(), tempDB(t)
		config.Log = slog.New(stages{Handler: slog.DiscardHandler, load: 100 * time.Second, over: new(atomic.Bool)})
		cells := cellsOf(h, 1)
		cells[0].watermark = minute(3)
		m := startOnCells(t, config, cells, minute(3))
		for _, warns := range []bool{false, true} {
			if time.Sleep(2 * time.Minute); m.hasLogged("level=WARN") != warns || m.hasLogged("watermark=1970") {
				t.Errorf("it should warn: %v, and %s", warns, m.story())
			}
		}
	})
}
