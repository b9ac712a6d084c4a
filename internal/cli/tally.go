package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billstream"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/fleetpage"
	"github.com/larchpoint/plimsoll/internal/biller/monitor"
	liveusage "github.com/larchpoint/plimsoll/internal/biller/usage"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	stripewitness "github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/localuser"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

// dbFlags name a billing database.
type dbFlags struct {
	DB string `name:"db" required:"" help:"A SQLite file, or PostgreSQL as a postgres:// URL or as host=… dbname=…." placeholder:"PATH|URL"`
}

// checkDB refuses a --db that cannot be used. Unless insecure, it has remote servers verified.
func (f *dbFlags) checkDB(insecure bool) (err error) {
	if insecure {
		return usage(dbconn.CheckDSN(f.DB))
	}
	f.DB, err = dbconn.Secured(f.DB)
	return usage(err)
}

// cellTargets is one or more cells. Semicolons let a single variable name several.
type cellTargets []roster.Target

// UnmarshalText reads cells, separated by semicolons.
func (c *cellTargets) UnmarshalText(text []byte) error {
	for part := range bytes.SplitSeq(text, []byte(";")) {
		var one cellTarget
		if err := one.UnmarshalText(bytes.TrimSpace(part)); err != nil {
			return err
		}
		*c = append(*c, one.Target)
	}
	return nil
}

// fleetFlags name one or more cells.
type fleetFlags struct {
	Store []cellTargets `required:"" sep:"none" help:"One cell's name and replicas, as NAME=host:port,host:port. Repeat it for each cell, or separate cells by semicolons." placeholder:"NAME=ADDRS"`
}

func (f *fleetFlags) cells() []roster.Target { return slices.Concat(f.Store...) }

// addrs returns the replicas of all the cells.
func (f *fleetFlags) addrs() (addrs []string) {
	for _, target := range f.cells() {
		addrs = append(addrs, target.Addrs...)
	}
	return addrs
}

// checkNamed requires each cell to have a name of its own. An address may be another cell's, and a bill is for good.
func (f *fleetFlags) checkNamed() error {
	given := map[string]bool{}
	for _, target := range f.cells() {
		switch {
		case target.Name == "":
			return usagef("--store %v needs the name of its cell: give --store NAME=%[1]v; `plimsoll status --store %[1]v` shows the name", target)
		case given[target.Name]:
			return usagef("cell %s is named twice: give it one --store, with commas between its replicas", target.Name)
		}
		given[target.Name] = true
	}
	return nil
}

type tallyCmd struct {
	fleetFlags
	dbFlags
	From event.Time `help:"With a new database, leave out the windows that start before this time." placeholder:"TIME"`
	// NewDB, SecondDB and AcceptLoss have no gain to measure. The first two are never taken from a file, where they would hide a mistyped --db.
	NewDB      bool       `name:"new-db" help:"Let a new database take the place of another, and bill its windows again under the same ids." typed:"" xor:"intent"`
	SecondDB   bool       `name:"second-db" help:"Let a new database bill cells that another bills, or has dropped." typed:"" xor:"intent"`
	IDPrefix   *string    `name:"id-prefix" help:"With --new-db or --from, how the ids began of the database that this one replaces or follows. It is needed only if the cells know several, or none." placeholder:"PREFIX"`
	AcceptLoss event.Time `help:"Close windows up to this time although a recovered cell cannot give them as they were once billed. If it lacks billed events, every later range lists that." placeholder:"TIME"`
	// CloseAt cutoff bills every tenant on time while hosts are away. The default is watermark because a row that is
	// closed at the cutoff may be too high or too low until its adjustments follow. Turn it on when invoices cannot wait for
	// every host. See journal/1440-closing-at-the-cutoff.md.
	CloseAt string `help:"When a window closes. watermark: once it is proven complete. cutoff: without the hosts that are away, whose usage follows as adjustments." enum:"watermark,cutoff" default:"watermark"`
	// ByTenant bills most tenants on time while a host is away: 99.66% of rows and 72.7% of usage within 5 s in one
	// run of 4,000 hosts, but 15.1% and 10.5% in an overloaded one. It is off because it gains nothing without grants,
	// and a window's rows then come in several commits. Turn it on when hosts run with --grants. See
	// journal/176-a-window-for-each-tenant.md.
	ByTenant bool     `help:"Close a tenant's window once it is final in every cell, even while an absent host holds others. It gains only if hosts run with --grants."`
	AddCell  []string `help:"Start to bill this cell, which a --store names. It must have no event in a window that has closed. Repeat it for several." placeholder:"NAME"`
	DropCell []string `help:"Stop billing this cell, once its hosts have left and all of it is billed. Keep its --store until then. Repeat it for several." placeholder:"NAME"`
	// LostCell lets the other cells' bills go on, and has no gain to measure. It names none by default because the
	// cell's unbilled usage is given up for good. See journal/bugs/bug-125-a-destroyed-cell-cannot-be-dropped.md.
	LostCell   []string  `help:"Give up this cell, which is destroyed and has no archive. Keep its --store. The windows that lack its events record the loss. Repeat it for several." placeholder:"NAME"`
	Memory     *byteSize `help:"The memory to stay within. What does not fit waits in --scratch-dir. The default is half of the machine's, and at most 80% of the cgroup's limit." placeholder:"SIZE"`
	ScratchDir string    `help:"A directory on a disk for temporary files. The default is TMPDIR, or else /var/tmp." placeholder:"DIR"`
	// History stops the table pages from growing, by about 90 bytes a sandbox. It is off because a forgotten sandbox can be
	// neither adjusted nor explained. Turn it on when that table's size matters, and make it longer than any event is
	// late. See journal/442-forgetting-ended-lives.md.
	History time.Duration `help:"Forget sandboxes that were reaped this long ago, such as 2160h. An event that may need one is listed as unresolved. The default keeps all." placeholder:"DURATION"`
	volatileFlags
	metricsFlags
	localUserFlags
	netFlags
}

var idPrefixForm = regexp.MustCompile(`^([[:alnum:]]{1,26}-)?$`)

func (cmd *tallyCmd) checkFlags() error {
	const leastMemory = 64 << 20
	if cmd.Memory == nil {
		cmd.Memory = new(byteSize(max(biller.MachineMemory(), leastMemory)))
	}
	if *cmd.Memory < leastMemory {
		return usagef("--memory must be at least 64MiB")
	}
	if err := cmd.checkNamed(); err != nil {
		return err
	}
	if cmd.CloseAt == "cutoff" && cmd.ByTenant {
		return usagef("--close-at cutoff already closes every tenant's window while hosts are away; leave out --by-tenant")
	}
	if cmd.IDPrefix != nil && (!cmd.NewDB && (cmd.From == event.Unset || cmd.SecondDB) || !idPrefixForm.MatchString(*cmd.IDPrefix)) {
		return usagef("--id-prefix needs --new-db or --from, and the id_prefix of a page of bills, with its final '-'")
	}
	if cmd.History < 0 {
		return usagef("--history must not be negative")
	}
	for _, name := range cmd.AddCell {
		if slices.Contains(cmd.DropCell, name) {
			return usagef("cell %s is given to both --add-cell and --drop-cell", name)
		}
	}
	if err := cmd.checkDB(cmd.Insecure); err != nil {
		return err
	}
	return cmd.metricsFlags.checkFlags()
}

func (cmd *tallyCmd) intent() witness.Intent {
	switch {
	case cmd.NewDB:
		return witness.Replace
	case cmd.SecondDB:
		return witness.Second
	}
	return witness.First
}

// checkStart makes the checks of this machine that both a start and --check-config need.
func (cmd *tallyCmd) checkStart() error {
	if dbconn.IsFile(cmd.DB) {
		if err := cmd.checkDurable(cmd.DB); err != nil {
			return err
		}
	}
	if _, err := localuser.NewPolicy(cmd.AllowGroup); err != nil {
		return err
	}
	return cmd.checkMetrics(cmd.netFlags)
}

func (cmd *tallyCmd) checkConfig() error {
	if _, err := os.ReadDir(cmd.ScratchDir); err != nil && cmd.ScratchDir != "" {
		return fmt.Errorf("scratch directory: %w", err)
	}
	if err := cmd.allow(cmd.addrs()...); err != nil {
		return err
	}
	if err := cmd.checkCertificate(link.Use{Roles: []link.Role{link.Biller, link.Operator}}); err != nil {
		return err
	}
	return cmd.checkStart()
}

func (cmd *tallyCmd) Run(ctx context.Context, c *console) error {
	if err := cmd.checkStart(); err != nil {
		return err
	}
	config := biller.Config{DB: cmd.DB, From: cmd.From, ByTenant: cmd.ByTenant, Memory: int64(*cmd.Memory), ScratchDir: cmd.ScratchDir, Log: c.Log}
	config.IDPrefix = cmd.IDPrefix
	config.History, config.Intent, config.AcceptLoss = cmd.History, cmd.intent(), cmd.AcceptLoss
	config.AtCutoff = cmd.CloseAt == "cutoff"
	config.AddCells, config.DropCells, config.LostCells = cmd.AddCell, cmd.DropCell, cmd.LostCell
	for _, target := range cmd.cells() {
		client, err := cmd.openReader(target)
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }()
		config.Cells = append(config.Cells, client)
	}
	certified, err := cmd.certifiedName()
	if err != nil {
		return err
	}
	config.Name = cmp.Or(certified, config.Name)
	defer biller.LimitHeap(config.Memory, c.Log)()

	progress, registry := new(monitor.Monitor), prometheus.NewRegistry()
	registry.MustRegister(progress)
	config.OnClosed, config.OnWatermark = progress.Closed, progress.Watermark
	config.OnCutoff, config.OnProven = progress.Cutoff, progress.Proven
	config.OnClosedEarly, config.OnUnbilled = progress.ClosedEarly, progress.Unbilled
	config.OnFirstWindow, config.OnFrontier = progress.FirstWindow, progress.Frontier
	config.OnResumed, config.OnCommitted, config.OnRecalled = progress.Resumed, progress.Committed, progress.Recalled
	network, err := cmd.net()
	if err != nil {
		return err
	}
	page := fleetpage.New(ctx, network, cmd.cells(), config.Name, progress)
	var leads atomic.Bool
	page.From, config.OnStandby = config.From, func(standby bool) {
		page.StandsBy(standby)
		leads.Store(!standby)
	}
	stream := billstream.NewServer(config.Memory, progress.Waiting)
	live := liveusage.NewServer(page.Fleet)
	config.Beside = func(ctx context.Context, previewer core.Previewer) {
		var serving sync.WaitGroup
		defer serving.Wait()
		serving.Go(func() { stripewitness.Witness{DSN: cmd.DB}.Serve(ctx, leads.Load, c.Log) })
		live.Run(ctx, previewer)
	}
	config.OnOpened = func(db *billdb.DB) {
		page.Opened(db)
		stream.Opened(db)
		live.Opened(db)
	}
	cmd.followers = billstream.MaxFollowers + liveusage.MaxRequests
	cmd.pagesGroup = cmd.AllowGroup
	return cmd.serveBeside(ctx, cmd.netFlags, registry, progress.Ready, func(ctx context.Context) error {
		return billThroughRefusals(ctx, config, progress, network.Expiry())
	}, page.Mount, stream.Mount, live.Mount)
}

// billThroughRefusals takes a refusal at the start for a mistake, and a later one for a certificate that has
// expired or is being replaced. New files are picked up by themselves, so it waits for them. It also does
// that if the certificate that it started with has reached its expiry, however little was read by then.
func billThroughRefusals(ctx context.Context, config biller.Config, progress *monitor.Monitor, expiry time.Time) error {
	const pause, clocksDiffer = 2 * time.Second, time.Minute
	for {
		err := biller.Run(ctx, config)
		expired := !expiry.IsZero() && time.Until(expiry) < clocksDiffer
		if cell.CodeOf(err) != cell.Forbidden || !progress.HasRead() && !expired {
			return err
		}
		config.Log.Error("a cell refuses the biller, which waits for its certificate to be renewed", "error", err)
		if !clock.Sleep(ctx, pause) {
			return nil
		}
	}
}
