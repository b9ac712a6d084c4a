// Package host embeds a journal and its shipper in a sandbox daemon.
//
// An event is saved once Append returns: it is synced to the host's own disk, and lands in the
// cell exactly once, however long the host is cut off. Only the first start needs the store.
// A host whose disk dies with it can use AckLanded instead.
package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/logqueue"
)

// Options describes a host. Host, Dir and Replicas are required.
type Options struct {
	Host     string   // unique in the cell
	Dir      string   // the journal's directory, which is created if need be
	Replicas []string // any of the cell's replicas, as host:port or the path of a Unix socket
	// Cell is the cell's name. A new journal needs it, and enrols in no other cell. Once enrolled, it knows its cell.
	Cell string

	// Grace is how old an event's own time may be without a move. Zero is 250 ms; negative is none.
	Grace time.Duration
	// MaxSkew is how far a clock may be from the cell's and still be believed. Zero is 5 s.
	MaxSkew time.Duration
	// Keep is how long events stay after they have landed, while there is room. Zero is 24 h;
	// negative is not at all.
	Keep time.Duration
	// MaxBytes limits the journal's size. Zero leaves only the disk's limit.
	MaxBytes int64
	// MaxLate is how long ids are remembered, and so how old an event's own time may be. Zero is 24 h,
	// and the least is 10 min.
	MaxLate time.Duration
	// LocalIDs keeps events' ids on this host. They stop duplicates as ever, and readers do not get
	// them, since only a hash of each is shipped. It applies to events saved from now on.
	// It is off because readers of 0.1.0 got ids. Turn it on when they serve only retries. See
	// journal/169-local-ids.md.
	LocalIDs bool
	// Rejoin enrols a new epoch once a journal that was already sealed at Open has landed.
	// That saves an operator's step; the gain was not measured. It is off because a seal usually means that the host
	// was retired. Turn it on for a machine that is meant to come back. See journal/40-decide-at-the-welcome.md.
	Rejoin bool
	// Grants promises the cell that this host starts sandboxes only for tenants that it has been granted,
	// so that it holds up no others while it is away. A claim, wake or adopt may then be refused with NoGrant.
	// It is off for that reason, and because a new grant costs a round trip. Turn it on when some host is nearly
	// always away: in a simulated fleet 99.85% of tenants then closed on time, against 14%. See journal/172-grants.md.
	Grants bool
	// GrantIdle is how long a grant outlasts its tenant's last sandbox here. Zero is 10 min.
	GrantIdle time.Duration
	// Ack says when an append returns. Empty is AckLocal. With AckLanded, a host that dies holds the bills only for FenceAfter,
	// and loses no saved event even with its disk. It is off because such a host saves nothing while it is cut off.
	// Turn it on where the disk dies with the machine. It cannot go with Grants. See journal/395-dropping-silent-hosts.md.
	//
	// A change takes effect once the journal has reached the cell and enrolled a new epoch. Status.Ack has the mode in force.
	Ack Ack
	// AckTimeout is how long an append waits to land, with AckLanded. Zero is 5 s.
	AckTimeout time.Duration
	// FenceAfter is the silence after which the cell drops this host. It needs AckLanded. Zero is 5 s, and the least is 1 s.
	FenceAfter time.Duration
	// WitnessDir is a directory that is not restored with Dir, for telling the journal from a backup
	// of it. Empty means two: one in memory, and one under /var/tmp. In a container that loses
	// those when it restarts, give a volume of its own.
	WitnessDir string
	// AllowVolatile accepts a Dir in memory, as on tmpfs, which saves the time of each sync. It is off because a reboot then
	// loses events that were confirmed. Turn it on for tests and benchmarks. See journal/bugs/bug-508-data-in-memory.md.
	AllowVolatile bool

	TLSDir string // certificates for mutual TLS
	// Insecure allows TCP without TLS, as PLIMSOLL_INSECURE_LOOPBACK=true in the environment does on loopback.
	// That saves issuing certificates and the cost of TLS. It is
	// off because anyone on the path could then read or forge usage. Turn it on only where the network itself is
	// private and authenticated. Runs with and without TLS are in journal/182-the-figures-of-the-first-release.md.
	Insecure bool
	Log      *slog.Logger // is called from a goroutine of its own; if it blocks, lines are dropped
}

type (
	// Saved is where Append put one event.
	Saved = producer.Saved
	// Found is what Lookup says of one event.
	Found = producer.Found
	// Hold is a time taken ahead of the event that will carry it.
	Hold = producer.Hold
	// Running is what the saved events say is running on this host.
	Running = producer.Running
	// Sandbox is one of those.
	Sandbox = producer.Sandbox
	// Overtaken is a renew that was saved before a stop that it followed.
	Overtaken = running.Overtaken
	// Status is a host's view of itself.
	Status = producer.Status
)

// Journal is an open journal with its shipper. Its methods may be called concurrently.
type Journal struct {
	p   *producer.Producer
	log *logqueue.Queue
}

// Open locks and recovers the journal, and starts shipping. It does not wait for the store.
func Open(o Options) (*Journal, error) {
	if err := disk.CheckDurable(o.Dir); err != nil && !o.AllowVolatile {
		return nil, err
	}
	net, err := link.New(link.Options{TLSDir: o.TLSDir, Cell: o.Cell, Insecure: o.Insecure})
	if err != nil {
		return nil, err
	}
	net.KeepRevocations(o.Dir)
	witnessDirs := disk.WitnessDirs(o.Dir, o.WitnessDir)
	if len(witnessDirs) == 0 {
		return nil, errors.New("no directory can be written for the journal's witness: give one with --witness-dir, or Options.WitnessDir")
	}
	log := logqueue.New(cmp.Or(o.Log, slog.New(slog.DiscardHandler)))
	p, err := producer.Open(producer.Config{
		Host: o.Host, Dir: o.Dir, Cell: o.Cell, Replicas: o.Replicas, Grace: o.Grace, MaxSkew: o.MaxSkew,
		Keep: o.Keep, MaxBytes: o.MaxBytes, MaxLate: o.MaxLate, LocalIDs: o.LocalIDs, Rejoin: o.Rejoin,
		WitnessDirs: witnessDirs, WitnessPlaces: judgeWitnessDirs(&o, witnessDirs, log.Logger()), Net: net, Log: log.Logger(),
		Grants: o.Grants, GrantIdle: o.GrantIdle, Ack: o.Ack, AckTimeout: o.AckTimeout, FenceAfter: o.FenceAfter,
	})
	if err != nil {
		return nil, err
	}
	p.SayFarewells()
	return &Journal{p, log}, nil
}

// judgeWitnessDirs also warns at once of places that will get a later start refused.
func judgeWitnessDirs(o *Options, dirs []string, log *slog.Logger) journal.WitnessPlaces {
	switch {
	case o.WitnessDir != "":
		return journal.ChosenPlaces
	case !disk.Fleeting(dirs):
		return journal.UsualPlaces
	case o.Ack != AckLanded && !disk.Fleeting([]string{o.Dir}):
		log.Warn("the journal's witnesses will not outlast this container, and the journal will not open without them: give --witness-dir on a lasting volume", "places", dirs)
	}
	return journal.FleetingPlaces
}

// Append saves all of the events or none, and returns after the sync. Concurrent calls share a
// sync. It may put each event's values and labels in order of name, and keeps none of the slices.
//
// A refusal is a *cell.Error with the code Invalid, TooLarge, IDConflict, NotEnrolled, Sealed,
// JournalFull, NoGrant or Unavailable, and changes nothing. After any other error, ctx's included, the
// events may or may not be saved: give them ids, and try again.
//
// With AckLanded it returns only once the events have landed, with the places and times that they have in the cell. If that
// takes longer than AckTimeout, the error has the code NotLanded. That is no refusal, since the events may yet land. While the
// host is disconnected, an append with a new claim, wake or adopt is refused with Unavailable.
func (j *Journal) Append(ctx context.Context, events []event.Event) ([]Saved, error) {
	return j.p.Append(ctx, events)
}

// AppendPacked is Append for a large number of events, in a fraction of the memory. It empties
// events if it succeeds. After an error they can be sent again, unless they are Disposable.
func (j *Journal) AppendPacked(ctx context.Context, events *event.Packed) ([]Saved, error) {
	return j.appendPacked(ctx, new(journal.Call), events)
}

func (j *Journal) appendPacked(ctx context.Context, call *journal.Call, events *event.Packed) ([]Saved, error) {
	saved, err := j.p.AppendCall(ctx, call, events)
	if err == nil {
		events.Reset()
	}
	return saved, err
}

// Hold takes the present time for an event that will be appended later, with the token in its
// Hold field. The cell's watermark waits for it for up to ttl: 30 s if zero, and at most 5 min.
// A hold is synced, and outlives a restart: use or release each one that Holds then lists.
func (j *Journal) Hold(ttl time.Duration) (Hold, error) { return j.p.Hold(ttl) }

// Release ends a hold whose event will not come. An unknown token is ignored.
func (j *Journal) Release(token string) { j.p.Release(token) }

// Holds lists the live holds, the oldest first.
func (j *Journal) Holds() []Hold { return j.p.Holds() }

// Running lists the sandboxes whose last saved event is not a hibernate or a reap. A daemon that has
// crashed needs it to put its record right.
func (j *Journal) Running() Running { return j.p.Running() }

// Status reports progress, and any trouble.
func (j *Journal) Status() Status { return j.p.Status() }

// WaitEnrolled returns once the journal has an epoch. Until then, appends are refused. If the
// journal is sealed and will not rejoin, it returns a *cell.Error with the code Sealed.
func (j *Journal) WaitEnrolled(ctx context.Context) error { return j.p.WaitEnrolled(ctx) }

// WaitLanded returns once every event saved before the call has landed. If the journal cannot land
// some, as when they are damaged, it returns an error that names the epoch which waits for them, until a copy
// has landed them or an operator has declared their loss. A journal that has had several epochs needs a
// connection to know.
func (j *Journal) WaitLanded(ctx context.Context) error { return j.p.WaitLanded(ctx) }

// Retire takes the host out of the watermark for good, before its machine is shut down. It waits
// until no sandbox is running and no hold is open, seals the journal, and returns nil once all of it has
// landed: the disk can then be wiped. The host's own certificate is enough. It fails if another epoch of the
// host is still in the watermark, since that journal may be on this machine too.
//
// If ctx ends while sandboxes are running, the error has the code Conflict and names them, and nothing
// has changed. After any other error the journal may be sealed: open it with Rejoin to go on using it.
func (j *Journal) Retire(ctx context.Context) error { return j.p.Retire(ctx) }

// ForceRetire is Retire for a machine that is about to be taken away. It does not wait for sandboxes or holds: it saves a
// reap with the label event.AssumedLabel for each sandbox that is still running, and seals the journal at once.
func (j *Journal) ForceRetire(ctx context.Context) error { return j.p.ForceRetire(ctx) }

// Ping returns nil once the writer and the shipper have shown that they are not hung, whether or
// not the store can be reached. It suits a watchdog.
func (j *Journal) Ping(ctx context.Context) error { return j.p.Ping(ctx) }

// Close stops shipping and unlocks the journal. What has not landed ships after the next Open,
// and the cell's watermark waits until then.
func (j *Journal) Close() error {
	defer j.log.Flush()
	return j.p.Close()
}
