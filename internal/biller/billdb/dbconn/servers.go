package dbconn

import (
	"context"
	"database/sql/driver"
	"errors"
	"reflect"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

const (
	// headStart is how long a server has to answer before the next is tried as well.
	headStart = 2 * time.Second
	// standbyLifetime is how long a follower stays with a standby before it looks for a primary again.
	standbyLifetime = 5 * time.Second
)

// servers connects to the first of some servers that will do. The driver would wait out each silent server in
// turn, which can take longer than a request has.
type servers []driver.Connector

// serversOf returns a connector for each server that some settings name, in order.
func serversOf(config *pgx.ConnConfig, options ...stdlib.OptionOpenDB) (all servers) {
	ways := append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
	for len(ways) > 0 {
		one, n := config.Copy(), 1
		for n < len(ways) && ways[n].Host == ways[0].Host && ways[n].Port == ways[0].Port { // with TLS and without
			n++
		}
		one.Host, one.Port, one.TLSConfig, one.Fallbacks = ways[0].Host, ways[0].Port, ways[0].TLSConfig, ways[1:n]
		all, ways = append(all, stdlib.GetConnector(*one, options...)), ways[n:]
	}
	return all
}

// primaryFirst returns servers that settle for a standby only while no primary answers.
func primaryFirst(config *pgx.ConnConfig) servers {
	const connectedAt = "plimsoll connected at"
	primaries := config.Copy()
	primaries.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	noteTime := stdlib.OptionAfterConnect(func(_ context.Context, conn *pgx.Conn) error {
		conn.PgConn().CustomData()[connectedAt] = time.Now()
		return nil
	})
	expire := stdlib.OptionResetSession(func(_ context.Context, conn *pgx.Conn) error {
		if time.Since(conn.PgConn().CustomData()[connectedAt].(time.Time)) > standbyLifetime {
			return driver.ErrBadConn
		}
		return nil
	})
	return append(serversOf(primaries), serversOf(config, noteTime, expire)...)
}

// prefersStandby reports whether the settings have target_session_attrs=prefer-standby, of which the driver keeps only this function.
func prefersStandby(config *pgx.ConnConfig) bool {
	return reflect.ValueOf(config.ValidateConnect).Pointer() == reflect.ValueOf(pgconn.ValidateConnectTargetSessionAttrsPreferStandby).Pointer()
}

// standbyFirst returns servers that settle for a primary only if no standby answers. Given one server, the driver would settle at once.
func standbyFirst(config *pgx.ConnConfig) servers {
	standbys := config.Copy()
	standbys.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsStandby
	return append(serversOf(standbys), serversOf(config)...)
}

func (s servers) Driver() driver.Driver { return s[0].Driver() }

func (s servers) Connect(ctx context.Context) (driver.Conn, error) {
	conn, _, err := s.connect(ctx, headStart)
	return conn, err
}

// connect also returns the index of the server.
func (s servers) connect(ctx context.Context, headStart time.Duration) (driver.Conn, int, error) {
	type answer struct {
		driver.Conn
		server int
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan answer), make(chan error, len(s))
	try := func(server int) {
		conn, err := s[server].Connect(ctx)
		if err != nil {
			failed <- err
			return
		}
		select {
		case connected <- answer{conn, server}:
		case <-ctx.Done():
			failed <- errors.Join(ctx.Err(), conn.Close())
		}
	}
	var failures []error
	for next := 0; len(failures) < len(s); next++ {
		if next < len(s) {
			go try(next)
		}
		select {
		case first := <-connected:
			return first.Conn, first.server, nil
		case err := <-failed:
			failures = append(failures, err)
		case <-time.After(headStart):
		}
	}
	return nil, 0, errors.Join(failures...)
}
