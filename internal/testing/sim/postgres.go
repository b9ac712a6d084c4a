package sim

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/testing/ports"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
)

// startPostgres gives the biller a server of its own, in place of its SQLite file.
func (b *bills) startPostgres(ctx context.Context) error {
	port, err := ports.Reserve("127.0.0.1", 1)
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(b.Dir, "logs", b.biller.name+"-postgres.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if b.server, err = database.Start(ctx, port, log); err != nil {
		return err
	}
	b.directDB = database.URL(b.server.Addr)
	b.useDatabase(b.server.Addr)
	if b.DBDelay == 0 && b.DBDrop == 0 {
		return nil
	}
	relay, err := database.NewRelay(ctx, b.server.Addr, b.DBDelay)
	if err != nil {
		return err
	}
	b.useDatabase(relay.Addr())
	if b.DBDrop > 0 {
		b.spawn(func() error { return b.dropConnection(ctx, relay) })
	}
	return nil
}

func (b *bills) useDatabase(addr string) {
	b.dbAddr = addr
	for _, p := range b.rivals {
		p.spec.DB = database.URL(addr)
	}
}

// dropConnection fails the biller's first request from DBDrop before the first live window's end.
func (b *bills) dropConnection(ctx context.Context, relay *database.Relay) error {
	if err := b.awaitLive(ctx); err != nil {
		return err
	}
	origin, window := b.timeline.Load().Origin, b.Workload.Window
	at := origin.Window(window).Add(window).Sub(origin) - b.DBDrop
	if at < 0 {
		return errors.New("--db-drop is before the start of live load")
	}
	if err := b.sleepUntil(ctx, at); err != nil {
		return err
	}
	relay.DropNext(func() {
		b.dropped.Store(true)
		b.narrate("fault: the database connection of %s is dropped", b.biller.name)
	})
	return nil
}

func (b *bills) stopPostgres() {
	if b.server == nil {
		return
	}
	if b.DBDrop > 0 && !b.dropped.Load() {
		b.violations.Addf(check.Run, "the database connection of %s was never dropped", b.biller.name)
	}
	if err := b.server.Close(); err != nil {
		b.violations.Addf(check.Run, "%v", err)
	}
}
