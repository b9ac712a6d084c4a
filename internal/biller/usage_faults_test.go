package biller

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The database goes back just before the request reads the rows, and has closed their windows again just after.
func TestBug2255LiveUsageLacksNoClosedWindowInAFailover(t *testing.T) {
	t.Parallel()
	admin, dsn := billingtest.Postgres(t)
	script := []struct{ at, do string }{
		{"FROM sheets WHERE", "CREATE TABLE lost AS TABLE sheets; DELETE FROM sheets"},
		{"FROM biller", "INSERT INTO sheets TABLE lost; UPDATE biller SET writer = writer || '2', commit_number = commit_number + 1"},
	}
	var mu sync.Mutex
	failingOver := openDB(t, sendingBy(t, mustExist(t, dsn), func() sender {
		return func(request []byte, server io.Writer) {
			mu.Lock()
			defer mu.Unlock()
			if len(script) > 0 && bytes.Contains(request, []byte(script[0].at)) {
				testkit.Must(admin.Exec(t.Context(), script[0].do))
				script = script[1:]
			}
			_, _ = server.Write(request)
		}
	}))
	h, config := twoTenants(2, []int{0}, []int{0}), Config{DB: dsn}
	ask := serveUsage(&config)
	config.OnOpened(failingOver)
	config.OnOpened = nil
	billWhile(t, config, cellsOf(h, 1), func(*billdb.DB) bool {
		var u bills.Usage
		reply := ask(fmt.Sprint("tenant=a&from=", minute(0)))
		if reply.Code != http.StatusOK || json.Unmarshal(reply.Body.Bytes(), &u) != nil || u.ClosedThrough <= minute(0) {
			return false
		}
		if u.Closed.Events != 1 {
			t.Errorf("the closed usage is %+v", u.Closed)
		}
		return true
	})
}

func mustExist(t *testing.T, dsn string) string {
	testkit.Check(t, testkit.Must(billdb.Open(t.Context(), dsn)).Close())
	return dsn
}

func TestBug2257ABillerThatStartsBesideASilentCellServesLiveUsage(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := twoTenants(3, []int{0, 2}, []int{0}), tempDB(t)
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{cells[0], stalledAt(cells[1], minute(1))}, minute(1)))
	ask, back := serveUsage(&config, survey.Cell{}), make(chan struct{})
	testkit.Background(t, func(ctx context.Context) error {
		if err := run(ctx, config, []source{cells[0], late{cellsOf(h, 1)[1], back}}); ctx.Err() == nil {
			return err
		}
		return nil
	})
	testkit.Eventually(t, "the other cell's usage", func() bool {
		var u bills.Usage
		return json.Unmarshal(ask("tenant=a").Body.Bytes(), &u) == nil && u.Open.Events == 1
	})
	close(back)
	db := openDB(t, config.DB)
	testkit.Eventually(t, "the last window", func() bool { return testkit.Must(db.ClosedThrough(t.Context())) == h.End })
	checkBills(t, config.DB, h, billingtest.Start)
}

// late is a cell that says nothing until it is back.
type late struct {
	source
	back <-chan struct{}
}

func (c late) Status(ctx context.Context) (cell.Status, error) {
	select {
	case <-c.back:
		return c.source.Status(ctx)
	case <-ctx.Done():
		return cell.Status{}, errAwaited
	}
}

// The cell's last page shows a time that is four seconds ahead, as --max-skew allows. Then it is cut off.
func TestBug2121LiveUsageDoesNotPassTheReadingOfTheLastPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, config := twoTenants(3, []int{0, 2}, []int{0}), tempDB(t)
		shown := minute(0).Add(30 * time.Second)
		read := shown.Add(-4 * time.Second)
		time.Sleep(read.Sub(event.TimeOf(time.Now())))
		ask := serveUsage(&config)
		defer testkit.Background(t, func(ctx context.Context) error {
			if err := run(ctx, config, []source{stalledAt(cellsOf(h, 1)[0], shown)}); ctx.Err() == nil {
				return err
			}
			return nil
		})()
		time.Sleep(3 * time.Second)
		var u bills.Usage
		testkit.Check(t, json.Unmarshal(ask("tenant=a").Body.Bytes(), &u))
		if u.AsOf < read || u.AsOf > read.Add(time.Second) {
			t.Errorf("the cell was read at %v, and usage is as of %v", read, u.AsOf)
		}
	})
}
