// Command bench compares Plimsoll with PostgreSQL and NATS JetStream on a mass return: the time
// until a backlog is on three synced replicas and one reader has decoded it. On a workload with no
// backlog, it compares the servers' CPU under live load. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

type options struct {
	Workload string        `arg:"" optional:"" default:"../workloads/mass-return.yaml" help:"A workload. With a backlog the return is timed, and without one the steady state is metered."`
	Span     time.Duration `help:"Replace the length of the backlog."`
	Seed     uint64        `help:"Replace the seed."`
	Duration time.Duration `help:"Replace the length of the live load. In a return, only Plimsoll carries it."`
	Runs     int           `default:"3" help:"Runs of each system, in turn."`
	Only     []string      `placeholder:"PREFIX" help:"Only the systems whose names start with one of these."`
	TLS      string        `name:"tls" default:"off" enum:"off,on,both" help:"Mutual TLS on every connection of every system: off, on or both."`
	Batch    int           `default:"64000" help:"Events in a peer's row batch."`
	Prefix   int           `default:"3000000" help:"About how many events a record-per-event run carries."`
	Writers  int           `help:"Replace each peer's number of connections in a return."`
	Decoders int           `default:"${cores}" help:"Decoders behind a peer's reader."`
	Dir      string        `default:"${tmp}" type:"existingdir" help:"Where the replicas go. It must be a real disk."`
	HostDir  string        `type:"existingdir" help:"Where Plimsoll's hosts keep their journals, if not under --dir."`
	Tools    string        `default:"../.tools" type:"path" help:"Where the peers are installed if PATH has none that is recent."`
	Plimsoll string        `type:"existingfile" help:"A plimsoll binary to run in place of building this checkout."`
	Timeout  time.Duration `default:"30m" help:"The limit for one run."`
	JSON     bool          `help:"Print every run as JSON in place of the table."`

	Pacing pacing `embed:"" group:"The steady state"`
	Fleet  fleet  `embed:"" group:"PostgreSQL on several machines"`
}

// A system is one line of the comparison.
type system struct {
	name   string
	server *server // nil for Plimsoll
	codec  *codec
}

var systems = []system{
	{"plimsoll", nil, nil},
	{"postgres-rows", postgresServer, rowCodec},
	{"nats-rows", natsServer, rowCodec},
	{"postgres-blocks", postgresServer, blockCodec},
	{"nats-blocks", natsServer, blockCodec},
	{"postgres-events", postgresServer, eventCodec},
	{"nats-events", natsServer, eventCodec},
}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	kong.Parse(&o, kong.Name("bench"), kong.Vars{"cores": fmt.Sprint(runtime.GOMAXPROCS(0)), "tmp": os.TempDir()})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if len(o.Fleet.Machines) > 0 {
		err := runOnFleet(ctx, &o)
		stop()
		if err != nil {
			log.Fatal(err)
		}
		return
	}
	r, err := compare(ctx, &o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
	if !o.JSON {
		r.print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		log.Fatal(err)
	}
	if r.failed() {
		os.Exit(1)
	}
}

// Validate is called by kong.
func (o *options) Validate() error {
	if min(o.Runs, o.Batch, o.Prefix, o.Decoders, o.Pacing.Phases) < 1 || o.Pacing.Linger <= 0 || o.Pacing.Poll < 0 || o.Writers < 0 || o.Span < 0 || o.Duration < 0 {
		return errors.New("counts and lengths must be above zero")
	}
	var names []string
	for _, s := range systems {
		names = append(names, s.name)
	}
	for _, prefix := range o.Only {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			return fmt.Errorf("--only %s matches none of %s", prefix, strings.Join(names, ", "))
		}
	}
	return nil
}

func (o *options) workload() (*workload.Workload, error) {
	w, err := workload.Load(o.Workload)
	if err != nil {
		return nil, err
	}
	if w.Backlog.ReturnOver != 0 || w.Cells != 1 || w.Replicas != replicas || len(w.Faults) > 0 || w.Trace != "" {
		return nil, fmt.Errorf("%s: the comparison needs one cell of three replicas, any backlog to return at once, and no faults or trace", o.Workload)
	}
	if isSteady(w) && (w.SharesSandboxes() || len(o.Fleet.Machines) > 0 || o.Span != 0 || o.Writers != 0) {
		return nil, fmt.Errorf("%s has no backlog, and the steady state takes no --machines, --span, --writers or sandboxes that change hosts", o.Workload)
	}
	replace(&w.Backlog.Span, o.Span)
	replace(&w.Seed, o.Seed)
	replace(&w.Duration, o.Duration)
	return w, nil
}

func isSteady(w *workload.Workload) bool { return w.Backlog.Hosts == 0 }

// encode returns the events that the peers carry.
func (o *options) encode(ctx context.Context, w *workload.Workload, c *codec) (*backlog, error) {
	log.Printf("encoding the events as %s", c.name)
	if isSteady(w) {
		return encodeLive(ctx, w, c, o.Pacing)
	}
	return encodeBacklog(ctx, w, c, o.Batch, o.Prefix, everyHost)
}

// replace sets *v unless with is zero.
func replace[T comparable](v *T, with T) {
	if with != *new(T) {
		*v = with
	}
}

// A runner makes one run in an empty directory.
type runner func(ctx context.Context, dir string) (run, error)

func compare(ctx context.Context, o *options) (*report, error) {
	w, err := o.workload()
	if err != nil {
		return nil, err
	}
	root, err := os.MkdirTemp(o.Dir, "plimsoll-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	// PostgreSQL may run as another user, who has to get through.
	if err := os.Chmod(root, 0o711); err != nil {
		return nil, err
	}
	r := &report{Workload: w.Name, Seed: w.Seed, Span: w.Backlog.Span.String(), Hosts: w.Backlog.Hosts, Cores: runtime.GOMAXPROCS(0)}
	if isSteady(w) {
		r.Steady, r.Span, r.Hosts = true, w.Duration.String(), w.Hosts
	}
	runners, err := prepare(ctx, o, w, root, r)
	if err != nil {
		return nil, err
	}
	for round := range o.Runs {
		l, err := measureLimits(root)
		if err != nil {
			return nil, err
		}
		r.Limits = append(r.Limits, l)
		for turn := range runners {
			i := (turn + round) % len(runners) // so that none always goes first
			line := &r.Lines[i]
			result, err := once(ctx, runners[i], filepath.Join(root, line.System), o.Timeout)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if err != nil {
				log.Printf("%s failed: %v", line.System, err)
				line.Failures = append(line.Failures, err.Error())
				continue
			}
			log.Printf("%s: %v", line.System, result)
			line.Runs = append(line.Runs, result)
		}
	}
	return r, nil
}

// prepare installs, builds and encodes, and adds a line to r for each runner that it returns.
func prepare(ctx context.Context, o *options, w *workload.Workload, root string, r *report) ([]runner, error) {
	var runners []runner
	add := func(l line, with func(tls bool) runner) {
		if o.TLS != "on" {
			runners, r.Lines = append(runners, with(false)), append(r.Lines, l)
		}
		if l.System += tlsSuffix; o.TLS != "off" {
			runners, r.Lines = append(runners, with(true)), append(r.Lines, l)
		}
	}
	backlogs := map[*codec]*backlog{}
	for _, s := range systems {
		if len(o.Only) > 0 && !slices.ContainsFunc(o.Only, func(p string) bool { return strings.HasPrefix(s.name, p) }) {
			continue
		}
		if s.server == nil {
			with, err := plimsollRunner(ctx, o, w, root)
			if err != nil {
				return nil, err
			}
			add(line{System: s.name}, with)
			continue
		}
		if isSteady(w) && s.codec.single {
			continue
		}
		program, version, err := s.server.find(ctx, o.Tools)
		if err != nil {
			return nil, err
		}
		b := backlogs[s.codec]
		if b == nil {
			if b, err = o.encode(ctx, w, s.codec); err != nil {
				return nil, err
			}
			if b.events == 0 {
				return nil, errors.New("the workload has no events")
			}
			backlogs[s.codec] = b
		}
		t := trial{server: s.server, program: program, backlog: b, tuning: s.server.batched, decoders: o.Decoders}
		if s.codec.single {
			t.tuning = s.server.single
		}
		replace(&t.writers, o.Writers)
		if isSteady(w) {
			t.writers, t.poll = len(b.hosts), o.Pacing.Poll
		}
		add(line{System: s.name, Version: version, OwnBlocks: s.codec == blockCodec}, func(tls bool) runner {
			t.tls = tls
			return t.run // bound to a copy
		})
	}
	return runners, nil
}

func once(ctx context.Context, next runner, dir string, limit time.Duration) (run, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := os.Mkdir(dir, 0o755); err != nil {
		return run{}, err
	}
	defer os.RemoveAll(dir)
	// No run pays for the garbage or the dirty pages of the one before.
	runtime.GC()
	syscall.Sync()
	return next(ctx, dir)
}
