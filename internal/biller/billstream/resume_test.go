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
