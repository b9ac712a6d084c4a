package sim

import (
	"context"
	"database/sql"
	"fmt"
	"net/url"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the "pgx" driver
	_ "modernc.org/sqlite"             // the "sqlite" driver

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// This file runs Config.BillerBinary as the biller. That is the plain `tally` command of any
// release, which tells the simulator nothing, so it is followed through its database.

// lookForCloseEvery is the most that a close's time is overstated by.
const lookForCloseEvery = 10 * time.Millisecond

// isTally reports whether the process is BillerBinary, and not an actor.
func (p *process) isTally() bool { return p.spec.Role == actor.Biller && p.run.BillerBinary != "" }

// tallyArgs issues the biller's certificate in its first life, and returns its command line.
func (p *process) tallyArgs() ([]string, error) {
	w := p.run.Workload
	args := []string{"tally", "--db", p.spec.DB, "--memory", fmt.Sprint(w.BillerGiB, "GiB"), p.run.securityFlag(p.name)}
	for _, cell := range w.CellsOf(p.spec.Biller) {
		args = append(args, "--store", actor.Target(p.spec.Cells, cell).String())
	}
	if w.AtCutoff() {
		args = append(args, "--close-at", w.CloseAt)
	}
	if p.spec.Wiped {
		args = append(args, "--new-db")
	}
	if p.spec.Life > 0 {
		return args, nil
	}
	return args, p.run.credentials.Issue(link.Biller, p.name)
}

// watchCloses notes each window when a query first sees it, which is after its commit.
func (b *bills) watchCloses(ctx context.Context) error {
	driver, name := "pgx", b.directDB
	if !b.Postgres {
		driver, name = "sqlite", (&url.URL{Scheme: "file", OmitHost: true, Path: b.directDB, RawQuery: "mode=ro"}).String() // --dir may be relative
	}
	db, err := sql.Open(driver, name)
	if err != nil {
		return err
	}
	defer db.Close()
	if !b.Postgres {
		db.SetMaxIdleConns(0) // a fault may replace the file
	}
	for err == nil {
		_ = b.lookForCloses(ctx, db) // it fails until the tables exist, and finish reports a biller that closes nothing
		err = fault.Sleep(ctx, lookForCloseEvery)
	}
	return err
}

func (b *bills) lookForCloses(ctx context.Context, db *sql.DB) error {
	b.mu.Lock()
	from := b.closed
	b.mu.Unlock()
	rows, err := db.QueryContext(ctx, "SELECT window_start, window_end FROM windows WHERE window_start >= $1 ORDER BY window_start", int64(from))
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		closed := actor.Closed{At: b.timeline.Load().True()}
		if err := rows.Scan(&closed.Start, &closed.End); err != nil {
			return err
		}
		b.see(closed)
	}
	return rows.Err()
}

// watchBacklog notes when the biller has read the backlog: when its provisional rows count as many
// events as the open window had once the backlog had landed.
func (b *bills) watchBacklog(ctx context.Context) error {
	if err := b.awaitLive(ctx); err != nil {
		return err
	}
	origin := b.timeline.Load().Origin
	open := origin.Window(b.Workload.Window)
	var landed uint64
	for _, cell := range b.Workload.CellsOf(b.biller.spec.Biller) {
		err := retry(ctx, b.Workload.End()+b.patience(), "the backlog landing", func(ctx context.Context) error {
			if head, err := b.clients[cell].Watermark(ctx); err != nil || head.Watermark < origin {
				return fmt.Errorf("the watermark is %s (%w)", head.Watermark, err)
			}
			manifest, err := b.clients[cell].Window(ctx, open)
			landed += manifest.Events
			return err
		})
		if err != nil {
			return err
		}
	}
	for {
		var read uint64
		at := b.timeline.Load().True()
		err := b.eachRow(ctx, func(row *billRow) { read += row.Events }, "--provisional", "--from", open.String())
		if err == nil && read >= landed {
			b.take(b.biller, actor.Note{Watermark: &actor.Watermark{Watermark: origin, At: at}})
			return nil
		}
		if err := fault.Sleep(ctx, 2*time.Second); err != nil {
			return err
		}
	}
}
