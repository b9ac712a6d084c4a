package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// fleet says where this machine stands in a run of postgres-rows on several.
type fleet struct {
	Machines []string  `placeholder:"HOST" help:"Three servers, a reader, and then the writers."`
	Index    int       `help:"This machine's place in --machines, from 0."`
	Start    time.Time `help:"When the writers begin, in RFC 3339."`
	Port     int       `default:"7600" help:"Server n listens on this port plus n."`
	CADir    string    `name:"ca-dir" help:"A copy of one directory from 'plimsoll certs ca'."`
}

const (
	readerMachine = replicas
	firstWriter   = readerMachine + 1

	// The machines talk only through these tables: each writer adds a row to sent, and the reader one to done.
	fleetSchema = postgresSchema + `;
		create table sent (events bigint, digest bigint, records bigint, bytes bigint);
		create table done ()`
	// serverLinger lets every server see the row in done before the primary stops.
	serverLinger = 3 * time.Second
)

func (f *fleet) address(server int) string {
	return net.JoinHostPort(f.Machines[server], fmt.Sprint(f.Port+server))
}

func (f *fleet) writerMachines() int { return len(f.Machines) - firstWriter }

// awaitStart fails if the start has passed, since the time would then include this machine's preparation.
func (f *fleet) awaitStart(ctx context.Context) error {
	wait := time.Until(f.Start)
	if wait <= 0 {
		return fmt.Errorf("this machine was ready %v after --start", -wait)
	}
	clock.Sleep(ctx, wait)
	return ctx.Err()
}

// machine is one machine's part in the run.
type machine struct {
	fleet
	trial
	files    tlsFiles
	primary  *postgres
	workload *workload.Workload
}

func runOnFleet(ctx context.Context, o *options) error {
	f := o.Fleet
	if f.writerMachines() < 1 || f.Index < 0 || f.Index >= len(f.Machines) || f.CADir == "" {
		return errors.New("--machines needs five or more, an --index among them, --start and --ca-dir")
	}
	ctx, cancel := context.WithDeadline(ctx, f.Start.Add(o.Timeout))
	defer cancel()
	w, err := o.workload()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.Dir, "plimsoll-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	m := machine{fleet: f, workload: w, trial: trial{tuning: postgresServer.batched, decoders: o.Decoders}}
	replace(&m.writers, o.Writers)
	if m.files, err = issueFrom(f.CADir, dir); err != nil {
		return err
	}
	m.primary = newPostgres(f.address(0), &m.files)
	defer m.primary.stop()
	if f.Index < replicas {
		if m.program, _, err = postgresServer.find(ctx, o.Tools); err != nil {
			return err
		}
		return m.serve(ctx, dir)
	}
	mine := func(host int) bool { return firstWriter+host%f.writerMachines() == f.Index }
	if m.backlog, err = encodeBacklog(ctx, w, rowCodec, o.Batch, o.Prefix, mine); err != nil {
		return err
	}
	if err := m.primary.await(ctx, m.primary.hasRows("sent", 0)); err != nil {
		return err
	}
	if f.Index == readerMachine {
		return errors.Join(m.timeAndCheck(ctx), m.primary.exec(context.WithoutCancel(ctx), `insert into done default values`))
	}
	return m.write(ctx)
}

// hasRows returns a check that the table exists and has at least so many rows.
func (p *postgres) hasRows(table string, want int) func(context.Context) error {
	return func(ctx context.Context) error {
		n, err := p.number(ctx, "select count(*) from "+table)
		if err == nil && n < uint64(want) {
			err = fmt.Errorf("%s has %d of %d rows", table, n, want)
		}
		return err
	}
}

// serve runs this machine's server until the reader is done.
func (m *machine) serve(ctx context.Context, dir string) error {
	p := m.primary
	standbys := func(n int) error {
		return p.await(ctx, func(ctx context.Context) error { return p.hasStandbys(ctx, uint64(n)) })
	}
	if m.Index > 0 {
		if err := standbys(m.Index - 1); err != nil {
			return err
		}
	}
	node := postgresNode{program: m.program, dir: dir, index: m.Index, host: m.Machines[m.Index], port: m.Port + m.Index, writers: m.writers, tls: &m.files}
	if err := node.start(ctx, p); err != nil {
		return err
	}
	if m.Index == 0 {
		if err := standbys(replicas - 1); err != nil {
			return err
		}
		if err := p.exec(ctx, fleetSchema); err != nil {
			return err
		}
	}
	for ctx.Err() == nil && p.hasRows("done", 1)(ctx) != nil {
		clock.Sleep(ctx, time.Second)
	}
	clock.Sleep(ctx, serverLinger)
	return ctx.Err()
}

func (m *machine) write(ctx context.Context) error {
	m.writers = max(m.writers/m.writerMachines(), 1)
	writers, err := m.connect(ctx, m.primary)
	if err != nil {
		return err
	}
	b := m.backlog
	commits := b.commits(m.commit)
	if err := m.awaitStart(ctx); err != nil {
		return err
	}
	if err := writers.send(ctx, commits); err != nil {
		return err
	}
	if err := writers.resend(ctx, commits); err != nil {
		return err
	}
	return m.primary.exec(ctx, `insert into sent values ($1, $2, $3, $4)`, b.events, int64(b.digest), b.records, b.bytes)
}

// timeAndCheck prints the run as JSON.
func (m *machine) timeAndCheck(ctx context.Context) (err error) {
	standby := newPostgres(m.address(1), &m.files)
	defer standby.stop()
	if err := standby.await(ctx, standby.hasRows("sent", 0)); err != nil {
		return err
	}
	if m.backlog.events, err = countBacklog(m.workload); err != nil {
		return err
	}
	follow, err := standby.reader(ctx)
	if err != nil {
		return err
	}
	if err := m.awaitStart(ctx); err != nil {
		return err
	}
	if _, err := m.read(ctx, follow, false); err != nil {
		return err
	}
	took := time.Since(m.Start)
	if err := m.addUpSent(ctx); err != nil {
		return err
	}
	result, err := m.check(ctx, standby, took)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// addUpSent puts the sums of what the writers sent in the reader's backlog.
func (m *machine) addUpSent(ctx context.Context) error {
	if err := m.primary.await(ctx, m.primary.hasRows("sent", m.writerMachines())); err != nil {
		return err
	}
	conn, err := m.primary.connect(ctx)
	if err != nil {
		return err
	}
	b := m.backlog
	b.totals = totals{}
	var events, records, bytes uint64
	var digest int64
	rows, _ := conn.Query(ctx, `select events, digest, records, bytes from sent`) // ForEachRow returns its error
	_, err = pgx.ForEachRow(rows, []any{&events, &digest, &records, &bytes}, func() error {
		b.events += events
		b.digest += uint64(digest)
		b.records += records
		b.bytes += bytes
		return nil
	})
	return err
}
