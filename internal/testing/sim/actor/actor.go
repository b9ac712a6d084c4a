// Package actor is the inside of the simulator's child processes. Each runs shipped code (a
// replica, a group of hosts or the biller) on a clock, network and disk that its parent controls.
//
// The parent writes a Spec and then Orders to standard input, and reads Notes from standard
// output, all as JSON lines. The end of the input stops the process.
package actor

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
	"github.com/larchpoint/plimsoll/reader"
)

// Role is what a process runs.
type Role string

// The roles.
const (
	Replica Role = "replica"
	Hosts   Role = "hosts"
	Biller  Role = "biller"
)

// Spec says what a process is.
type Spec struct {
	Role        Role
	Process     string // its name
	Credentials Credentials
	Workload    *workload.Workload
	Cells       [][]string // each cell's replicas
	Dir         string     // the disk that faults act on; each host has a directory in it
	SafeDir     string     // what outlives that disk: a replica's witness, the hosts' receipts
	Addr        string     // where others reach a replica
	Listen      string     // and where it listens
	Hosts       []workload.Host
	Biller      int    // which of the billers it is
	DB          string // and its database
	Life        int    // how many times the process has been started before
	Reboots     int    // how many times its machine has
	Wiped       bool   // its disk has been replaced by an empty one
	Order       Order
}

// Order is the conditions that a process runs under. It replaces the one before it.
type Order struct {
	Timeline  fault.Timeline
	Cut       bool
	Delay     time.Duration
	SyncDelay time.Duration
	Step      time.Duration
	Freezes   fault.Freezes
	Full      bool
}

// Note is what a process tells its parent. It has one of these.
type Note struct {
	Ready     bool       `json:",omitzero"` // the hosts have enrolled and written their backlogs
	Prepared  float64    `json:",omitzero"` // until then, the share of that work which is done
	Load      *Load      `json:",omitzero"`
	Closed    *Closed    `json:",omitzero"`
	Part      *Part      `json:",omitzero"`
	Watermark *Watermark `json:",omitzero"`
	Farewell  *Farewell  `json:",omitzero"`
	Misdated  string     `json:",omitzero"` // a journal gave an event a time that was not true
}

// Load is what a group of hosts has done since its process started.
type Load struct {
	Done            bool                         // and landed
	Backlogs        map[string]uint64            `json:",omitzero"` // the events that each host wrote beforehand
	Saved           map[string]check.Trail       `json:",omitzero"` // once Done, of the hosts that keep no receipts
	Owed            *truth.Account               `json:",omitzero"` // once Done, by the hosts that are not Watched
	Crossings       map[string][]report.Crossing `json:",omitzero"` // once Done, for each timed window
	Unoffered       uint64                       `json:",omitzero"` // once Done, the arrivals that hosts with trackers had no time for
	Append, Landed  *report.Histogram
	Granted         *report.Histogram // takes that needed a new grant
	Acked           *report.Histogram // appends of the hosts with ack_landed, from the call
	WorstHostLanded time.Duration     // p99
}

// Farewell says that a host reaped so many sandboxes in order to retire. Those events are beyond its rate.
type Farewell struct {
	Host   string
	Events uint64
}

// Closed says that the biller committed the window [Start, End) at the true time At.
type Closed struct {
	Start, End, At event.Time
	// The rest is for the story of a run. Passed counts the hosts, and FirstPassed names one.
	CompleteThrough     event.Time
	Passed, Adjustments int
	FirstPassed         string
}

// Part says that the biller committed some tenants' rows at the true time At, and how far each was then closed.
type Part struct {
	billing.Progress
	At event.Time
}

// Watermark says that the biller had read up to a watermark at the true time At.
type Watermark struct{ Watermark, At event.Time }

type actor struct {
	Spec
	log    *slog.Logger
	clocks fault.Clocks
	disk   fault.Disk
	live   chan struct{} // closed once the timeline has a start
	// opening limits how many hosts make their files at once. Each blocks a thread, and Go never ends a thread.
	opening chan struct{}

	mu    sync.Mutex
	order Order
	nets  map[*fault.Net]bool // true while a host with a backlog is still away

	prepared atomic.Int64 // the work that the hosts have done before live load, in events of backlog

	outMu sync.Mutex
	out   *json.Encoder
}

// Main runs the process that in describes, until in ends.
func Main(ctx context.Context, in io.Reader, out io.Writer, log *slog.Logger) error {
	a := &actor{log: log, live: make(chan struct{}), nets: map[*fault.Net]bool{}, out: json.NewEncoder(out)}
	a.opening = make(chan struct{}, 2*runtime.GOMAXPROCS(0))
	orders := json.NewDecoder(in)
	if err := orders.Decode(&a.Spec); err != nil {
		return fmt.Errorf("this command is started by `plimsoll sim`: %w", err)
	}
	a.clocks.Reboots = a.Reboots
	a.obey(a.Order)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for order := (Order{}); orders.Decode(&order) == nil; {
			a.obey(order)
		}
	}()
	run, ok := map[Role]func(context.Context) error{Replica: a.replica, Hosts: a.hosts, Biller: a.biller}[a.Role]
	if !ok {
		return fmt.Errorf("unknown role %q", a.Role)
	}
	if err := run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (a *actor) obey(order Order) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.clocks.Set(order.Timeline, order.Step)
	a.clocks.Freeze(order.Freezes)
	a.disk.Full.Store(order.Full)
	a.disk.SyncDelay.Store(int64(order.SyncDelay))
	for n, away := range a.nets {
		n.Set(order.Cut || away, order.Delay)
	}
	if a.order.Timeline.Start == event.Unset && order.Timeline.Start != event.Unset {
		close(a.live)
	}
	a.order = order
}

// setAway puts n under the parent's orders, and keeps it cut while away.
func (a *actor) setAway(n *fault.Net, away bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nets[n] = away
	n.Set(a.order.Cut || away, a.order.Delay)
}

// network returns options for a network that can be cut, or for the plain one if it never will be.
// A name that is new gets its certificate.
func (a *actor) network(role link.Role, name string, isNew, faulty bool) (n *fault.Net, options link.Options, err error) {
	if options = a.Credentials.Options(name); isNew && role == link.Replica {
		err = a.Credentials.Issue(role, name, a.Addr)
	} else if isNew {
		err = a.Credentials.Issue(role, name)
	}
	if faulty {
		n = fault.NewNet()
		a.setAway(n, false)
		options.Dial, options.WrapListener = n.Dial, n.Wrap
	}
	return n, options, err
}

func (a *actor) note(n Note) {
	a.outMu.Lock()
	defer a.outMu.Unlock()
	_ = a.out.Encode(n) // if the parent is gone, the input ends too
}

func (a *actor) replica(ctx context.Context) error {
	_, options, err := a.network(link.Replica, a.Process, a.Life == 0, a.Workload.Impairs(workload.Leader, workload.Follower, workload.Replicas))
	if err != nil {
		return err
	}
	network, err := link.New(options)
	if err != nil {
		return err
	}
	go store.FitRuntime(ctx, network.Beat())
	return store.Run(ctx, store.Config{
		Dir: a.Dir, WitnessDir: a.SafeDir, Listen: a.Listen, Advertise: a.Addr, Retain: a.Workload.Retain, SwapAfter: a.Workload.SwapAfter,
		RelayFrom: a.Workload.RelayFrom,
		Net:       network, Clock: a.clocks.New(0), FS: &a.disk, Log: a.log,
	})
}

func (a *actor) biller(ctx context.Context) error {
	_, options, err := a.network(link.Biller, a.Process, a.Life == 0, a.Workload.Impairs(workload.Biller))
	if err != nil {
		return err
	}
	memory := a.Workload.BillerGiB << 30
	defer biller.LimitHeap(memory, a.log)()
	config := biller.Config{
		DB: a.DB, Name: BillerName(a.Biller), Memory: memory, ByTenant: a.Workload.Grants, AtCutoff: a.Workload.AtCutoff(), Log: a.log,
		OnCommitted:   a.noteClosed,
		OnClosedEarly: func(p billing.Progress) { a.note(Note{Part: &Part{p, a.clocks.Timeline().True()}}) },
		OnWatermark:   func(w event.Time) { a.note(Note{Watermark: &Watermark{w, a.clocks.Timeline().True()}}) },
	}
	if a.Wiped {
		config.Intent = witness.Replace
	}
	for _, cell := range a.Workload.CellsOf(a.Biller) {
		client, err := reader.Open(reader.Options{
			Cell: CellName(cell), Replicas: a.Cells[cell], TLSDir: options.TLSDir, Insecure: options.Insecure, Dial: options.Dial,
		})
		if err != nil {
			return err
		}
		defer client.Close()
		config.Cells = append(config.Cells, client)
	}
	return biller.Run(ctx, config)
}

// BillerName is a biller's process, and the reader that it and its standby register as.
func BillerName(biller int) string { return fmt.Sprint("biller-", biller) }

// BillsPath is the database of a biller whose disk is dir.
func BillsPath(dir string) string { return filepath.Join(dir, "bills.db") }

// ReceiptsPath is the receipts of a host whose process has safeDir.
func ReceiptsPath(safeDir, host string) string { return filepath.Join(safeDir, host+".receipts") }

// CellName is the name of the cell with that number.
func CellName(cell int) string { return fmt.Sprint("cell-", cell) }

// Target names one of the cells, given the addresses of each.
func Target(cells [][]string, cell int) roster.Target {
	return roster.Target{Name: CellName(cell), Addrs: cells[cell]}
}

func (a *actor) noteClosed(w *core.Window) {
	if w.Closed != nil { // only some tenants' rows
		return
	}
	c := &Closed{Start: w.Start, End: w.End, At: a.clocks.Timeline().True(), CompleteThrough: w.CompleteThrough, Passed: len(w.Passed), Adjustments: w.Adjustments.Len()}
	if c.Passed > 0 {
		c.FirstPassed = w.Passed[0].Host
	}
	a.note(Note{Closed: c})
}
