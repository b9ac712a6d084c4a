package cli

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

type agentCmd struct {
	Host string `help:"This host's name, unique in its cell. Required, unless --join gives it."`
	Dir  string `required:"" help:"The journal's directory." placeholder:"DIR"`
	storeFlags
	joinFlags
	Listen        string        `help:"A socket's path or a host:port (default: DIR/agent.sock)." placeholder:"ADDR"`
	SocketGroup   string        `help:"A group that may use the socket or a loopback port, beside its owner." placeholder:"GROUP"`
	MetricsListen string        `help:"Also serve metrics, health and status on this host:port." placeholder:"ADDR"`
	Grace         time.Duration `default:"250ms" help:"How old an event's own time may be without a move."`
	MaxSkew       time.Duration `default:"5s" help:"How far the clock may be from the cell's and still be believed."`
	MaxBytes      byteSize      `help:"The most that the journal may take, such as 10GiB (default: the disk)." placeholder:"SIZE"`
	Keep          time.Duration `default:"24h" help:"How long landed events stay while there is room."`
	MaxLate       time.Duration `default:"24h" help:"How long ids are remembered, and so how old an event's own time may be."`
	// LocalIDs shrinks the log, which keeps nine bytes for each id.
	// It is off because readers then get no ids, and those of 0.1.0 did. Turn it on when ids
	// serve only retries. See journal/169-local-ids.md and docs/operating/performance.md.
	LocalIDs bool `name:"local-ids" help:"Keep events' ids on this host: they stop duplicates, and are not shipped."`
	// Grants keeps an absent host from holding up other tenants: in a simulated fleet 99.85% of tenants closed on
	// time, against 14%. It is off because a claim may then be refused, and one that needs a new grant takes 7.8 ms
	// against 2.9. Turn it on, with tally --by-tenant, when some host is nearly always away and the daemon handles
	// no_grant. See journal/172-grants.md.
	Grants    bool          `help:"Start sandboxes only for tenants that the store has granted, so that this host holds up no others while it is away. A claim may then be refused with no_grant."`
	GrantIdle time.Duration `default:"10m" help:"With --grants, how long a grant outlasts its tenant's last sandbox here."`
	// Ack, set to landed, lets the cell drop a dead host after FenceAfter with no loss, where it would otherwise hold the bills
	// until somebody acts. It is local by default because the other mode saves nothing while the host is cut off. Choose landed where
	// the disk dies with the machine. See journal/395-dropping-silent-hosts.md.
	Ack        host.Ack       `enum:"local,landed" default:"local" help:"When an append returns: once it is on this host's disk (local), or once it is in the cell (landed). With landed, the host saves nothing while it is cut off, and the cell drops it if it falls silent."`
	AckTimeout time.Duration  `default:"5s" help:"With --ack landed, how long an append waits to land. It then gets not_landed."`
	FenceAfter *time.Duration `help:"With --ack landed, the silence after which the cell drops this host (default: 5s)."`
	// Rejoin puts a host whose journal was sealed back in service with no operator; the gain was not measured. It is
	// off because a seal usually means that the host was retired, and a new epoch holds the watermark again. Turn it
	// on for a machine that is meant to come back. See journal/40-decide-at-the-welcome.md.
	Rejoin bool `help:"If the journal is sealed, enrol a new epoch once it has landed."`
	// RetireOnExit keeps a host that is stopped for good from stalling its cell; the gain was not measured. It is off
	// because every restart then retires the host, which takes no events until it has reached the store again. Turn it
	// on under an autoscaler. See journal/142-leaving-without-an-operator.md.
	RetireOnExit  retireMode    `help:"On SIGTERM or SIGINT, wait for the sandboxes to stop, land the journal and leave the watermark. With =force, reap the sandboxes as assumed instead of waiting. Implies --rejoin."`
	RetireTimeout time.Duration `default:"25s" help:"How long --retire-on-exit may take. The agent then exits 1."`
	witnessFlags
	volatileFlags
	healthFlags
}

// fenceAfter is zero if the flag was not given.
func (a *agentCmd) fenceAfter() time.Duration { return *cmp.Or(a.FenceAfter, new(time.Duration)) }

func (a *agentCmd) checkFlags() error {
	if a.GrantIdle <= 0 {
		return usagef("--grant-idle must be above zero")
	}
	if a.Ack == host.AckLanded && a.Grants {
		return usagef("--ack landed cannot go with --grants: such a host holds up no tenant for longer than --fence-after")
	}
	if a.FenceAfter != nil && a.Ack != host.AckLanded {
		return usagef("--fence-after needs --ack landed: the cell never drops a host that confirms events from its own disk, so add that flag or remove this one")
	}
	if d := a.fenceAfter(); a.FenceAfter != nil && (d < producer.MinFenceAfter || d > producer.MaxFenceAfter) {
		return usagef("--fence-after must be from %v to %v", producer.MinFenceAfter, producer.MaxFenceAfter)
	}
	if err := checkPositive("--ack-timeout", a.AckTimeout); err != nil {
		return err
	}
	if a.MaxLate < journal.MinMaxLate {
		return usagef("--max-late must be at least %v", journal.MinMaxLate)
	}
	if err := a.checkNaming(); err != nil {
		return err
	}
	if err := checkPositive("--max-skew", a.MaxSkew); err != nil {
		return err
	}
	if err := checkPositive("--retire-timeout", a.RetireTimeout); err != nil {
		return err
	}
	if err := checkAgentAddr("--listen", a.Listen); err != nil {
		return err
	}
	return checkHostPort("--metrics-listen", a.MetricsListen)
}

// checkSecurity checks the certificate, or with --join what the agent needs to get a certificate.
func (a *agentCmd) checkSecurity() error {
	if a.Join != "" {
		return a.joinConfig().Check()
	}
	ports := slices.DeleteFunc([]string{a.Listen, a.MetricsListen}, agent.IsPath)
	if err := a.allow(append(ports, a.Store.Addrs...)...); err != nil {
		return err
	}
	return a.checkCertificate(a.certificateUse())
}

func (a *agentCmd) checkConfig() error {
	if err := a.checkSecurity(); err != nil {
		return err
	}
	if err := agent.CheckSocket(a.Listen, a.Dir, a.SocketGroup); err != nil {
		return err
	}
	if err := disk.CheckOwner(disk.OS{}, a.Dir, disk.Journal); err != nil {
		return err
	}
	if err := (&producer.Config{Dir: a.Dir, Cell: a.Store.Name, Replicas: a.Store.Addrs}).CheckNamed(); err != nil {
		return err
	}
	return a.checkDurable(a.Dir)
}

// certificateUse allows for an operator, who may ship as any host.
func (a *agentCmd) certificateUse() link.Use {
	serves := !agent.IsPath(a.Listen) || a.MetricsListen != ""
	return link.Use{Roles: []link.Role{link.Host, link.Operator}, Host: a.Host, Serves: serves}
}

func (a *agentCmd) Run(ctx context.Context, c *console) error {
	if err := a.checkDurable(a.Dir); err != nil { // before the socket makes the directory
		return err
	}
	if c.Err == os.Stderr { // the process is ours
		agent.TuneRuntime()
	}
	if a.Join != "" {
		return a.runJoined(ctx, a.config(c))
	}
	if err := a.checkCertificate(a.certificateUse()); err != nil { // events must be saved all the same
		c.Log.Error("the certificate will be refused until it is replaced", "error", err)
	}
	return agent.Run(ctx, a.config(c))
}

func (a *agentCmd) config(c *console) agent.Config {
	// To the host package, zero means the default and a negative duration means none.
	exact := func(d time.Duration) time.Duration {
		if d == 0 {
			return -1
		}
		return d
	}
	return agent.Config{
		Options: host.Options{
			Host: a.Host, Dir: a.Dir, Cell: a.Store.Name, Replicas: a.Store.Addrs, Grace: exact(a.Grace), MaxSkew: a.MaxSkew, Keep: exact(a.Keep),
			MaxBytes: int64(a.MaxBytes), MaxLate: a.MaxLate, LocalIDs: a.LocalIDs, Rejoin: a.Rejoin || a.RetireOnExit != stay,
			WitnessDir: a.WitnessDir, TLSDir: a.TLSDir, Insecure: a.Insecure, Log: c.Log,
			Grants: a.Grants, GrantIdle: a.GrantIdle, AllowVolatile: a.AllowVolatile,
			Ack: a.Ack, AckTimeout: a.AckTimeout, FenceAfter: a.fenceAfter(),
		},
		Listen: a.Listen, SocketGroup: a.SocketGroup, MetricsListen: a.MetricsListen, Probes: a.probes,
		RetireOnExit: a.RetireOnExit != stay, ForceRetire: a.RetireOnExit == retireByForce, RetireTimeout: a.RetireTimeout,
	}
}
