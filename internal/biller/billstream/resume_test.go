package billstream

import (
	"errors"
	"maps"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// These are stories that the seeds of the test of failovers seldom come upon.

// afterFirstWindow returns a world whose database has closed one window.
func afterFirstWindow(t *testing.T) *world {
	w := &world{t: t, dsn: t.TempDir() + "/bills.db"}
	w.writer = openWriter(t, w.dsn)
	w.writer.commit(t, hour(10), windowWith(0, 1, usage{"acme", 0, 1}))
	w.stream = openStream(t, w.dsn)
	return w
}

func (w *world) restoreLastBackup() {
	w.restart(func() { testkit.Check(w.t, os.WriteFile(w.dsn, w.backups[len(w.backups)-1], 0o600)) })
}

func TestAFollowerIsToldOfAnEmptyWindowThatIsClosedAgainWithALoss(t *testing.T) {
	w, f := afterFirstWindow(t), follower{}
	w.backUp()
	w.writer.commit(t, hour(11), windowWith(1, 1))
	testkit.Check(t, f.catchUp(t, w.stream, 0))

	w.restoreLastBackup()
	recovered := windowWith(1, 2)
	recovered.Losses = []core.Loss{{Cell: "c"}}
	w.writer.commit(t, hour(12), recovered)
	if err := f.catchUp(t, w.stream, 0); !errors.Is(err, bills.ErrDiverged) {
		t.Errorf("got %v", err)
	}
}

// After the first failover, an early row of window 2 is committed before the last row of window 1, which the
// follower has. The second failover loses only that last row's commit, while the follower is between the two.
func TestP10AFollowerGoesOnThroughASecondFailoverBeforeItHasCaughtUp(t *testing.T) {
	w, f := afterFirstWindow(t), follower{}
	free, held := []usage{{"a", 0, 1}, {"b", 0, 1}}, usage{"held", 0, 1}
	w.backUp()
	w.writer.commit(t, hour(11), windowWith(1, 1, free[0], free[1], held))
	testkit.Check(t, f.catchUp(t, w.stream, 0))

	w.restoreLastBackup()
	testkit.Check(t, w.writer.CloseByTenant(t.Context()))
	for n := 1; n <= 2; n++ {
		part := windowWith(n, 1, free...)
		part.Closed = &billing.Progress{Through: part.End, Held: map[string]event.Time{held.tenant: hour(1)}}
		w.writer.commit(t, hour(11+n), part)
	}
	w.backUp()
	w.writer.commit(t, hour(14), windowWith(1, 1, held))
	testkit.Check(t, f.take(testkit.Must(w.stream.Read(t.Context(), f.cursor, 1))))
	quicker := follower{cursor: f.cursor, through: f.through, charged: maps.Clone(f.charged)}
	testkit.Check(t, quicker.catchUp(t, w.stream, 0))
	testkit.Check(t, quicker.compare(t, w.writer.db))

	w.restoreLastBackup()
	w.writer.commit(t, hour(15), windowWith(1, 1, held), windowWith(2, 1, held))
	testkit.Check(t, f.catchUp(t, w.stream, 0))
	testkit.Check(t, f.compare(t, w.writer.db))
}

// No recovery or upgrade explains these rows, as when the biller has forgotten other sandboxes.
func TestAFollowerIsToldOfAWindowThatIsClosedAgainWithOtherRows(t *testing.T) {
	testkit.Slow(t)
	a, b, z := usage{"a", 2, 1}, usage{"b", 0, 1}, usage{"z", 0, 1}
	otherLines := windowWith(1, 1, a, b, z)
	otherLines.Lines[0].Lines = windowWith(1, 1, usage{"a", 2, 5}).Lines[0].Lines
	for name, again := range map[string]*core.Window{
		"an amount": windowWith(1, 1, a, usage{"b", 0, 2}, z),
		"a tenant":  windowWith(1, 1, a, usage{"c", 0, 1}, z),
		"one fewer": windowWith(1, 1, a, z),
		"one more":  windowWith(1, 1, a, b, z, usage{"c", 0, 1}),
		"the lines": otherLines,
	} {
		t.Run(name, func(t *testing.T) {
			w := afterFirstWindow(t)
			w.backUp()
			w.writer.commit(t, hour(11), windowWith(1, 1, a, b, z), windowWith(2, 1, z))
			var beyond, within follower
			testkit.Check(t, beyond.catchUp(t, w.stream, 0))
			testkit.Check(t, within.take(testkit.Must(w.stream.Read(t.Context(), "", 3))))

			w.restoreLastBackup()
			w.writer.commit(t, hour(12), again, windowWith(2, 1, z))
			for _, f := range []*follower{&beyond, &within} {
				if err := f.catchUp(t, w.stream, 0); !errors.Is(err, bills.ErrDiverged) {
					t.Errorf("a follower with windows through %v got %v", f.through, err)
				}
			}
		})
	}
}

func TestAFollowerIsToldOfAnEarlyRowThatIsClosedAgainWithoutAForgottenSandbox(t *testing.T) {
	testLostEarlyRow(t, []billing.Unresolved{{For: hour(1), Reason: billing.Forgotten}}, false)
}

func TestBug1161AFollowerIsToldOfALostEarlyRowOfABillerThatForgot(t *testing.T) {
	testLostEarlyRow(t, nil, true)
}

func testLostEarlyRow(t *testing.T, unresolved []billing.Unresolved, forgetful bool) {
	w, f := afterFirstWindow(t), follower{}
	testkit.Check(t, w.writer.CloseByTenant(t.Context()))
	w.backUp()
	part := windowWith(1, 1, usage{"a", 0, 1})
	part.Closed = &billing.Progress{Through: part.End, Held: map[string]event.Time{"held": hour(1)}}
	w.writer.commit(t, hour(11), part)
	testkit.Check(t, f.catchUp(t, w.stream, 0))

	w.restoreLastBackup()
	again := windowWith(1, 1, usage{"a", 0, 2})
	again.Unresolved, again.Forgetful = unresolved, forgetful
	w.writer.commit(t, hour(12), again)
	if err := f.catchUp(t, w.stream, 0); !errors.Is(err, bills.ErrDiverged) {
		t.Errorf("got %v", err)
	}
}

func TestAFollowerGoesOnIfItsWindowsAreClosedAgainUnchanged(t *testing.T) {
	testkit.Slow(t)
	rows := []usage{{"a", 2, 1}, {"b", 0, 1}}
	for name, lose := range map[string]func(*world){
		"a recovery": (*world).restoreLastBackup,
		"a new database": func(w *world) {
			w.restart(func() { testkit.Check(w.t, os.Remove(w.dsn)) })
			w.writer.commit(w.t, hour(12), windowWith(-1, 1), windowWith(0, 1, usage{"acme", 0, 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, f := afterFirstWindow(t), follower{}
			w.backUp()
			w.writer.commit(t, hour(11), windowWith(1, 1, rows...))
			testkit.Check(t, f.take(testkit.Must(w.stream.Read(t.Context(), "", 2))))

			lose(w)
			testkit.Check(t, f.catchUp(t, w.stream, 0))
			w.writer.commit(t, hour(13), windowWith(1, 2, rows[1], rows[0]), windowWith(2, 2, rows...))
			testkit.Check(t, f.catchUp(t, w.stream, 0))
			testkit.Check(t, f.compare(t, w.writer.db))
		})
	}
}

// Each commit of a biller that has forgotten changes the basis. That stops no follower whose lost rows can be compared.
func TestAFollowerOfABillerThatForgotGoesOnIfItLostOnlyWholeWindows(t *testing.T) {
	w, f := afterFirstWindow(t), follower{}
	testkit.Check(t, w.writer.CloseByTenant(t.Context()))
	commit := func(now, n int, early bool) {
		window := windowWith(n, 1, usage{"a", 0, 1}, usage{"b", 0, 1})
		if window.Forgetful = true; early {
			window.Closed = &billing.Progress{Through: window.End, Held: map[string]event.Time{"held": hour(2)}}
		}
		w.writer.commit(t, hour(now), window)
	}
	w.backUp()
	commit(11, 1, false)
	testkit.Check(t, f.catchUp(t, w.stream, 0))

	w.restoreLastBackup()
	commit(12, 1, false)
	for n := 2; n <= 4; n++ {
		commit(11+n, n, true)
		testkit.Check(t, f.take(testkit.Must(w.stream.Read(t.Context(), f.cursor, 1))))
	}
}
