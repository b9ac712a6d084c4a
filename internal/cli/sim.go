package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

type simCmd struct {
	Workload string        `arg:"" help:"A workload file." placeholder:"WORKLOAD.yaml"`
	Dir      string        `help:"An empty directory for the run's data and logs, which stay. Without it they go unless the run fails." placeholder:"DIR"`
	HostDir  string        `help:"A directory on another file system, under which the hosts keep their journals." placeholder:"DIR"`
	Seed     *uint64       `help:"Use this seed in place of the workload's."`
	Duration time.Duration `help:"Run the live load for this long, in place of the workload's duration." placeholder:"DURATION"`
	CloseAt  *string       `enum:"watermark,cutoff,grants" help:"Close windows in this way, in place of the workload's close_at and grants: watermark, cutoff or grants." placeholder:"HOW"`
	TLS      bool          `name:"tls" help:"Use mutual TLS, with a certificate for each replica, host and biller."`
	simOutputFlags

	BillerBinary string        `group:"The biller" help:"Bill with the 'tally' command of this plimsoll binary, which may be of another release." type:"existingfile" placeholder:"FILE"`
	Postgres     bool          `group:"The biller" help:"Bill into a PostgreSQL server of its own, started from the postgres on PATH."`
	DBDelay      time.Duration `group:"The biller" name:"db-delay" help:"With --postgres: add this to each round trip to the server." placeholder:"DURATION"`
	DBDrop       time.Duration `group:"The biller" name:"db-drop" help:"With --postgres: drop a connection, with a request on it, this long before the first live window ends." placeholder:"DURATION"`

	Machines []string   `group:"On several machines" help:"The names or IP addresses of all the machines, separated by commas."`
	Index    int        `group:"On several machines" help:"This machine's place in --machines, from 0."`
	Start    event.Time `group:"On several machines" help:"When live load starts, in RFC 3339. Leave time to enrol and write backlogs. Without it, load starts once all machines are ready." placeholder:"TIME"`
	Port     int        `group:"On several machines" help:"The first replica's port. Each further replica has the next." default:"7400"`
	Record   string     `group:"On several machines" help:"Where to write this machine's record, for sim-merge." placeholder:"FILE"`
	Resume   bool       `group:"On several machines" help:"Rejoin a run in progress after a power cut or on a replacement. Only for a machine that has nothing but replicas."`
	CADir    string     `group:"On several machines" name:"ca-dir" help:"With --tls: a copy of one directory from 'plimsoll certs ca'." placeholder:"DIR"`
	Insecure bool       `group:"On several machines" help:"Allow addresses other than loopback without --tls."`
}

// simOutputFlags say where a report goes.
type simOutputFlags struct {
	Report string `help:"Write the JSON report here." placeholder:"FILE"`
	Plot   string `help:"Write an SVG plot of watermark lag, landing rate and replica size here." placeholder:"FILE"`
	reportFlags
}

func (s *simCmd) checkConfig() error {
	_, err := workload.Load(s.Workload, s.override)
	return usage(err)
}

func (s *simCmd) override(w *workload.Workload) {
	if s.Seed != nil {
		w.Seed = *s.Seed
	}
	if s.CloseAt != nil {
		if w.CloseAt, w.Grants = *s.CloseAt, *s.CloseAt == "grants"; w.Grants {
			w.CloseAt = workload.Watermark
		} else {
			w.GrantIdle = 0
		}
	}
	w.Duration = cmp.Or(s.Duration, w.Duration)
}

func (s *simCmd) Run(ctx context.Context, c *console) error {
	w, err := workload.Load(s.Workload, s.override)
	if err != nil {
		return usageError{err}
	}
	if s.BillerBinary != "" && w.Impairs(workload.Biller) {
		return usagef("the network of a --biller-binary cannot be cut or slowed")
	}
	if s.BillerBinary != "" && w.Standby {
		return usagef("a --biller-binary cannot have a standby, since it does not say which of the two is closing")
	}
	harmsBillersDisk := func(f workload.Fault) bool {
		return f.Target == workload.Biller && slices.Contains([]workload.Action{workload.Wipe, workload.Rollback, workload.DiskFull}, f.Do)
	}
	if s.Postgres && slices.ContainsFunc(w.Faults, harmsBillersDisk) {
		return usagef("faults of the biller's disk need SQLite, not --postgres")
	}
	config := sim.Config{
		Workload: w, Dir: s.Dir, HostDir: s.HostDir, TLS: s.TLS, CADir: s.CADir, Narrate: narrator(c.Err),
		Machines: s.Machines, Index: s.Index, Start: s.Start, Port: s.Port, Resume: s.Resume,
		BillerBinary: s.BillerBinary, Postgres: s.Postgres, DBDelay: s.DBDelay, DBDrop: s.DBDrop,
	}
	return simulate(ctx, config, func(record *report.Record, _ string) error {
		if s.Record != "" {
			file, err := record.Encode()
			if err = errors.Join(err, os.WriteFile(s.Record, file, 0o644)); err != nil {
				return err
			}
		}
		if len(s.Machines) <= 1 {
			return s.publish(c, record)
		}
		var broken []error
		for _, v := range record.Violations {
			broken = append(broken, fmt.Errorf("%s: %s", v.Promise, v.Detail))
		}
		return errors.Join(broken...)
	})
}

func (s *simCmd) checkFlags() error {
	switch several := len(s.Machines) > 1; {
	case len(s.Machines) == 0 && (s.Index != 0 || s.Start != event.Unset || s.Resume):
		return usagef("--index, --start and --resume go with --machines")
	case several && s.Record == "":
		return usagef("several machines need --record")
	case s.Resume && s.Start == event.Unset:
		return usagef("--resume needs the --start that the run was given")
	case several && (s.Report != "" || s.Plot != "" || s.JSON):
		return usagef("with several machines, the report and the plot come from sim-merge")
	case s.CADir != "" && !s.TLS || several && s.TLS && s.CADir == "":
		return usagef("--ca-dir goes with --tls, and --tls on several machines needs it")
	case s.DBDelay < 0 || s.DBDrop < 0 || !s.Postgres && (s.DBDelay > 0 || s.DBDrop > 0):
		return usagef("--db-delay and --db-drop go with --postgres, and must not be negative")
	case s.Port < 1 || s.Port > math.MaxUint16:
		return usagef("--port must be from 1 to 65535")
	case s.Index < 0 || s.Index >= max(len(s.Machines), 1) || slices.Contains(s.Machines, ""):
		return usagef("--machines must have no empty name, and --index must be from 0 to %d", len(s.Machines)-1)
	}
	network, err := link.New(link.Options{Insecure: s.Insecure || s.TLS})
	for _, machine := range s.Machines {
		if err == nil {
			err = network.Allow(net.JoinHostPort(machine, "0"))
		}
	}
	return err
}

func narrator(out io.Writer) func(time.Duration, string) {
	return func(at time.Duration, text string) {
		when := ""
		if at >= 0 {
			when = fmt.Sprintf("%.1f s", at.Seconds())
		}
		fmt.Fprintf(out, "%8s  %s\n", when, text)
	}
}

// simulate runs a workload and gives finish its record and directory. Directories that it made
// are removed if all went well, or if it was interrupted.
func simulate(ctx context.Context, config sim.Config, finish func(record *report.Record, dir string) error) (err error) {
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	keep := config.Dir != ""
	scratch := func(parent string) (string, func(), error) {
		dir, failed := os.MkdirTemp(parent, "plimsoll-sim-")
		return dir, func() {
			if !keep && (err == nil || ctx.Err() != nil) {
				err = errors.Join(err, os.RemoveAll(dir))
			} else if err != nil {
				err = fmt.Errorf("%w; see %s", err, dir)
			}
		}, failed
	}
	var remove func()
	if config.HostDir != "" {
		if err := os.MkdirAll(config.HostDir, 0o700); err != nil {
			return err
		}
		if config.HostDir, remove, err = scratch(config.HostDir); err != nil {
			return err
		}
		defer remove()
	}
	if !keep {
		if config.Dir, remove, err = scratch(""); err != nil {
			return err
		}
		defer remove()
	}
	record, err := sim.Run(ctx, config)
	if err != nil {
		return err
	}
	return finish(record, config.Dir)
}

// publish merges records, writes the report and fails if it has a violation.
func (f *simOutputFlags) publish(c *console, records ...*report.Record) error {
	r, err := report.Merge(records)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	err = (&console{Out: &text}).JSON(r)
	for path, content := range map[string][]byte{f.Report: text.Bytes(), f.Plot: r.Plot()} {
		if path != "" {
			err = errors.Join(err, os.WriteFile(path, content, 0o644))
		}
	}
	if f.JSON {
		fmt.Fprint(c.Out, text.String())
	} else {
		fmt.Fprint(c.Out, r.Summary())
	}
	if !r.OK {
		err = errors.Join(err, errors.New("the run has violations"))
	}
	return err
}

type simMergeCmd struct {
	Records []string `arg:"" help:"Every machine's record."`
	simOutputFlags
}

func (s *simMergeCmd) Run(_ context.Context, c *console) error {
	records := make([]*report.Record, len(s.Records))
	for i, path := range s.Records {
		file, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if records[i], err = report.DecodeRecord(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return s.publish(c, records...)
}

type simActorCmd struct{}

func (*simActorCmd) Run(ctx context.Context, c *console) error {
	return actor.Main(ctx, c.In, c.Out, c.Log)
}
