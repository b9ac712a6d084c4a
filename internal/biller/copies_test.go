package biller

import (
	"context"
	"database/sql"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// positionsCell keeps the names of its positions.
type positionsCell struct {
	source
	names sync.Map
}

func newPositionsCell() *positionsCell {
	h := billingtest.Parse("a 0 claim lease=1", time.Minute)
	h.End = minute(2)
	return &positionsCell{source: cellsOf(h, 1)[0]}
}

func (c *positionsCell) RegisterClosed(_ context.Context, name string, _ cell.Cursor, _ event.Time) error {
	c.names.Store(name, nil)
	return nil
}

func (c *positionsCell) Unregister(_ context.Context, name string) error {
	c.names.Delete(name)
	return nil
}

// afterBilling returns how many positions the cell has after a biller's run.
func (c *positionsCell) afterBilling(t *testing.T, config Config) (positions int) {
	ctx, stop := context.WithTimeout(t.Context(), RunningFor+2*time.Second)
	defer stop()
	if err := run(ctx, config, []source{c}); ctx.Err() == nil {
		t.Fatal(err)
	}
	for range c.names.Range {
		positions++
	}
	return positions
}

func TestBug2261ACopyHasAPositionOfItsOwnAndARestoreKeepsTheOld(t *testing.T) {
	t.Parallel()
	for originalRuns, want := range map[time.Duration]int{0: 1, RunningFor - time.Second: 1, time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			config, c := tempDB(t), newPositionsCell()
			c.afterBilling(t, config)
			original := testkit.Must(sql.Open("sqlite", config.DB))
			testkit.Must(original.Exec("VACUUM INTO $1", config.DB+".copy"))
			testkit.Check(t, original.Close())
			testkit.Check(t, os.Rename(config.DB+".copy", config.DB))
			began := time.Now()
			config.OwnerRuns = func(context.Context, string) bool { return time.Since(began) < originalRuns }
			for start := range 2 {
				if got := c.afterBilling(t, config); got != want {
					t.Errorf("beside an original that runs for %v, start %d leaves %d positions, want %d", originalRuns, start, got, want)
				}
			}
		})
	}
}

func TestBug2261ABillerWhoseDatabaseWasTakenForACopyLeavesNoPosition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config, c := tempDB(t), newPositionsCell()
		db := testkit.Must(billdb.Open(t.Context(), config.DB))
		defer db.Close()
		time.AfterFunc(2500*time.Millisecond, func() {
			home := testkit.Must(db.Home(t.Context()))
			testkit.Check(t, db.Settle(t.Context(), home, home, true))
		})
		positions, pin := c.afterBilling(t, config), testkit.Must(db.Pinned(t.Context()))
		if _, moved := c.names.Load(cell.OwnedName(pin.Reader, testkit.Must(db.Owner(t.Context(), pin)))); !moved || positions != 1 {
			t.Errorf("it has %d positions, and the new one: %v", positions, moved)
		}
	})
}

func TestBug2261AnotherServerIsAnotherHome(t *testing.T) {
	t.Parallel()
	home := func(dsn string) string { return testkit.Must(openDB(t, mustExist(t, dsn)).Home(t.Context())) }
	_, one := billingtest.Postgres(t)
	_, other := billingtest.Postgres(t)
	if a, again, b := home(one), home(one+"&timezone=Asia/Tokyo"), home(other); a != again || a == b {
		t.Errorf("one server is %q and %q, and the other %q", a, again, b)
	}
}
