package biller

import (
	"context"
	"database/sql"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A lock on the database keeps the commit waiting until the cell has gone down.
func TestBug5066ARestoreOfACloseThatACellWasDownForIsAnUnprovenSetback(t *testing.T) {
	t.Parallel()
	f, config := newFleet(twoTenants(6, []int{0, 2}, []int{0})), tempDB(t)
	m := &f.memories[0]
	m.Level = cell.FourthLevel
	f.bill(t, config, minute(2), 0)
	restore := backUp(t, config)

	link := &cutOffCell{gatedCell: &gatedCell{fakeCell: f.cells(minute(3), 0)[0]}}
	link.through.Store(int64(minute(2)))
	var leads sync.WaitGroup
	leads.Add(1)
	onLead, running := sync.OnceFunc(leads.Done), config
	running.OnStandby = func(bool) { onLead() }
	ctx, stop := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	biller.Go(func() {
		if err := run(ctx, running, []source{link}); ctx.Err() == nil {
			t.Error(err)
		}
	})
	leads.Wait()
	pool := testkit.Must(sql.Open("sqlite", config.DB+"?_pragma=busy_timeout(60000)"))
	lock := testkit.Must(pool.Conn(ctx))
	testkit.Must(lock.ExecContext(ctx, "BEGIN IMMEDIATE"))
	link.through.Store(int64(f.h.End))
	testkit.Eventually(t, "the cell to hear of the commit", func() bool { return m.witness(cell.WitnessRequest{}).Databases[0].Closing == minute(3) })
	link.away.Store(true)
	testkit.Must(lock.ExecContext(ctx, "ROLLBACK"))
	testkit.Check(t, lock.Close())
	testkit.Check(t, pool.Close())
	testkit.Eventually(t, "the commit", func() bool { return closedOf(t, config) == minute(3) })
	stop()
	biller.Wait()

	restore()
	f.bill(t, config, minute(3), 0)
	if setbacks := pinOf(t, config).Setbacks; len(setbacks) != 1 || setbacks[0].From != minute(2) || setbacks[0].Through != minute(3) {
		t.Errorf("the setbacks are %+v", setbacks)
	}
}
