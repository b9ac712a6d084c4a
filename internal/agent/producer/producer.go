// Package producer runs one host's journal and shipper. It supplies the goroutines, clock and
// connections that those two leave out, and makes no decision of its own.
package producer

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	tendEvery = 500 * time.Millisecond // within the margin that the ceiling keeps
	trimEvery = 10                     // rounds of tending
)

var errClosed = cell.Errorf(cell.Unavailable, "the journal is closed")

// Producer is a running host. Its methods may be called concurrently.
type Producer struct {
	// hearing is held, before mu, while a message from the store is handled. It guards session, which is nil between sessions.
	hearing sync.Mutex
	session *session

	cfg     Config
	adopter bool
	// welcomeBy is set for a journal that was opened with MayReadIDsFirst. See awaitFirstWelcome.
	welcomeBy time.Time
	ctx       context.Context // ends at Close
	cancel    context.CancelFunc
	loops     sync.WaitGroup
	close     func() error

	// Locks are taken in this order. The first two are held across disk writes, and are channels
	// so that a caller can give up waiting.
	tender gate // for marks, compactions and id files
	bulky  gate // for a compaction or a very large append, as the two together take too much memory
	// compactFrom is behind bulky. Until this boot time, such an append's results may still be in use.
	compactFrom time.Duration
	writer      gate // for commits, and for whatever must not overlap one

	mending   mending // behind tender
	committer committer

	mu      sync.Mutex
	journal *journal.Journal
	shipper *shipper.Shipper
	changed chan struct{} // closed at the next news from the store; nil if nobody waits
	newest  *sharedCommit
	fatal   error     // what ends an adoption
	leftOut event.Seq // the events of which warnOfLeftOut has told
	// saysFarewells is set by SayFarewells.
	saysFarewells bool
	// endTurn ends the present attempt at a connection, or the wait for the next one if betweenAttempts is true.
	endTurn         context.CancelCauseFunc
	betweenAttempts bool

	lastBoot    atomic.Value  // an event.Boot, which is stored under mu
	uptimeLead  time.Duration // see journal.Options
	lastFloor   event.Time    // under mu
	floorUptime atomic.Int64  // of lastFloor, and stored under mu
	// lastGreeting is the last attempt whose hello was sent, or nil.
	lastGreeting atomic.Pointer[shipper.Attempt]

	idle *idleConns // its lock is taken after mu

	sendNow, tendNow, holdsNow, grantsNow, askNow signal
	holdsSynced                                   chan struct{} // closed after the next sync of the holds
	pings                                         chan struct{}
}

type gate chan struct{}

func (g gate) enter(ctx context.Context) error {
	select {
	case g <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g gate) leave() { <-g }

type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open locks and recovers the journal, and starts shipping. It does not wait for the store.
func Open(cfg Config) (*Producer, error) {
	if err := event.CheckHost(cfg.Host); err != nil {
		return nil, err
	}
	return open(cfg, false)
}

func open(cfg Config, adopter bool) (*Producer, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	if err := disk.CheckOwner(cfg.FS, cfg.Dir, disk.Journal); err != nil {
		return nil, err
	}
	files := cfg.FS
	if files == (disk.OS{}) && disk.CopiesOnWrite(cfg.Dir) {
		files = disk.WithReserve(files, cfg.Dir)
	}
	lead := clock.Lead()
	if own := (clock.Namespace{}); cfg.Clock == (clock.System{}) && own.Lead() != 0 && journal.HasUptimesAhead(cfg.FS, cfg.Dir, own.BootID(), cfg.Clock.Now(), own.Lead()) {
		cfg.Clock, lead = own, own.Lead()
	}
	j, err := journal.Open(journal.Options{
		FS: disk.Sparing{FS: files}, Dir: cfg.Dir, Host: cfg.Host, Grace: cfg.Grace, MaxSkew: cfg.MaxSkew, Keep: cfg.Keep,
		MaxBytes: cfg.MaxBytes, BootID: cfg.Clock.BootID(), UptimeLead: lead, Rand: crand.Reader, WitnessDirs: cfg.WitnessDirs,
		MaxLate: cfg.MaxLate, RetryWait: journal.RetryWait, Rejoin: cfg.Rejoin, LocalIDs: cfg.LocalIDs,
		Grants: cfg.Grants, GrantIdle: cfg.GrantIdle, AckLanded: cfg.Ack == AckLanded, WitnessPlaces: cfg.WitnessPlaces,
	}, cfg.Clock.Now())
	if err != nil {
		return nil, err
	}
	if err := cfg.checkNamed(j.State()); err != nil {
		return nil, errors.Join(err, j.Close())
	}
	if j.NoteOpened(cfg.Clock.Now()); !adopter {
		disk.KeepSpareInodes(cfg.FS, cfg.Dir)
	}
	p := &Producer{
		cfg: cfg, adopter: adopter, uptimeLead: lead, journal: j, tender: make(gate, 1), writer: make(gate, 1), bulky: make(gate, 1),
		sendNow: make(signal, 1), tendNow: make(signal, 1), holdsNow: make(signal, 1), holdsSynced: make(chan struct{}),
		pings: make(chan struct{}), grantsNow: make(signal, 1), askNow: make(signal, 1),
		mending:   newMending(&cfg),
		committer: committer{next: make(chan *sharedCommit)},
	}
	if j.MayReadIDsFirst() {
		p.welcomeBy = time.Now().Add(cmp.Or(cfg.welcomeWait, firstWelcomeWait))
	}
	p.idle = newIdleConns(cfg.Net, p.idleOpened, p.leaderAnnounced, p.relayed)
	p.shipper = shipper.New(j, shipper.Options{
		Cell: cfg.Cell, Replicas: cfg.Replicas, Adopt: adopter, FenceReason: cfg.fenceReason, Rejoin: cfg.Rejoin,
		Jitter: rand.N[time.Duration], IdleTo: p.idle.has, FenceAfter: cfg.FenceAfter,
		OnFault: func(err error) {
			cfg.Log.Error("a batch goes in an ordinary block, because of a bug: please report it", "error", err)
		},
	})
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.close = sync.OnceValue(p.shutDown)
	p.loops.Go(p.ship)
	p.loops.Go(p.tend)
	p.loops.Go(p.syncHolds)
	p.loops.Go(p.syncGrants)
	return p, nil
}

// Close stops shipping and unlocks the journal.
func (p *Producer) Close() error { return p.close() }

func (p *Producer) shutDown() error {
	p.cancel()
	p.loops.Wait()
	_, _ = p.do(p.journal.NextGrantSync)     // or else the next start keeps a released grant until it has been idle again
	_ = p.tender.enter(context.Background()) // cannot fail
	defer p.tender.leave()
	return p.exclusively(context.Background(), func() error {
		p.journal.NoteAlive(p.cfg.Clock.Now())
		return p.journal.Close()
	})
}

// locked runs f under the lock of the journal and the shipper.
func (p *Producer) locked(f func()) {
	p.mu.Lock()
	p.finishLocked(f)
}

// finishLocked is locked, for a caller that has taken the lock.
func (p *Producer) finishLocked(f func()) {
	defer p.mu.Unlock()
	f()
	if boot := p.journal.LastBoot(); boot != p.LastBoot() {
		p.lastBoot.Store(boot)
	}
	if floor := p.journal.Floor(); floor != p.lastFloor {
		p.lastFloor = floor
		p.floorUptime.Store(int64(p.journal.FloorUptime(p.cfg.Clock.Now())))
	}
}

// FloorUptime is the journal's method of that name. It waits for no lock.
func (p *Producer) FloorUptime() time.Duration { return time.Duration(p.floorUptime.Load()) }

// LastBoot names the stretch in which the journal last saw the host running. It waits for no lock, and is never
// behind the boot of an event whose append has returned.
func (p *Producer) LastBoot() event.Boot {
	boot, _ := p.lastBoot.Load().(event.Boot)
	return boot
}

// exclusively runs f under the lock, while no commit is under way.
func (p *Producer) exclusively(ctx context.Context, f func() error) (err error) {
	if err := p.writer.enter(ctx); err != nil {
		return err
	}
	defer p.writer.leave()
	p.locked(func() { err = f() })
	return err
}

// do runs the job that next returns, if there is one, with the slow part outside the lock.
func (p *Producer) do(next func() *journal.Job) (ran bool, err error) {
	var job *journal.Job
	if p.locked(func() { job = next() }); job == nil {
		return false, nil
	}
	job.Run()
	p.locked(func() { err = p.finish(job) })
	return true, err
}

// finish ends a job that has run. The lock must be held.
func (p *Producer) finish(job *journal.Job) error {
	err := job.Finish()
	if err == nil {
		p.wakeHolds()
	}
	return err
}

// Running lists the sandboxes that the saved events leave running.
func (p *Producer) Running() (r Running) {
	p.locked(func() { r = p.journal.List(p.cfg.Clock.Now()) })
	r.Source = p
	return r
}

// KeepInOrder is the journal's.
func (p *Producer) KeepInOrder(readings []journal.Reading) {
	p.locked(func() { p.journal.KeepInOrder(readings, p.cfg.Clock.Now()) })
}

// BreaksSince returns the reboots, suspensions and steps forward of the clock that followed a caller's time, oldest first.
// The uptime is the reading that came with that time, or the zero value.
func (p *Producer) BreaksSince(t event.Time, read event.Uptime) (all []journal.Break) {
	p.locked(func() { all = p.journal.BreaksSince(t, read, p.cfg.Clock.Now()) })
	return all
}

// Status reports progress, and any trouble.
func (p *Producer) Status() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	j, ship, now := p.journal, p.shipper.Status(), p.cfg.Clock.Now()
	s := Status{
		Host: j.State().Host, Epoch: j.State().Epoch, SavedSeq: j.Saved().Seq, LandedSeq: j.Verified().Seq,
		Bound: ship.Bound, Connected: ship.Connected, Sealed: j.State().Seal != nil, Left: ship.Left,
		ClockFault: j.ClockFault(now), Holds: j.Holds(now), Bytes: j.Bytes(), Counts: j.Counts(), Detail: ship.Problem,
		Grants: j.GrantTable().Len(), Level: j.Level(), Boot: j.Boot(now),
	}
	if s.Ack = AckLocal; j.AcksLanded() {
		s.Ack = AckLanded
	}
	horizon := j.IDHorizon(now)
	s.IDHorizonSeconds, s.IDsShortened = int64(horizon.Seconds()), horizon < p.cfg.MaxLate
	refusal, full := j.Refusal(), j.Full()
	if err := cmp.Or(refusal, full); err != nil {
		s.Refusal = err.Error()
	}
	return s
}

// until waits for a condition that only news from the store can bring about. It is tested under
// the lock.
func (p *Producer) until(ctx context.Context, reached func() bool) error {
	for {
		var changed chan struct{}
		p.locked(func() {
			if reached() {
				return
			}
			if p.changed == nil {
				p.changed = make(chan struct{})
			}
			changed = p.changed
		})
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
			return errClosed
		case <-ctx.Done():
			if detail := p.Status().Detail; detail != "" {
				return fmt.Errorf("%w; the last problem was: %s", ctx.Err(), detail)
			}
			return ctx.Err()
		}
	}
}

// announce wakes those in until. The lock must be held.
func (p *Producer) announce() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// WaitEnrolled returns once the journal has an epoch that is not sealed, and takes events. If it is sealed, and is not
// about to rejoin, it returns the refusal that an append would get.
func (p *Producer) WaitEnrolled(ctx context.Context) error {
	p.awaitFirstWelcome(ctx)
	var sealed error
	err := p.until(ctx, func() bool {
		state := p.journal.State()
		if state.Seal == nil {
			return state.Epoch != 0 && !p.journal.ReadsIDsFirst()
		}
		if p.cfg.Rejoin && !p.shipper.Status().Left {
			return false
		}
		sealed = p.journal.Refusal()
		return true
	})
	return cmp.Or(err, sealed)
}

// WaitLanded returns once every event saved before the call has landed. It fails if some are owed,
// until a copy has landed them or their loss has been declared.
func (p *Producer) WaitLanded(ctx context.Context) error {
	var epoch event.Epoch
	var seq event.Seq
	var owed error
	p.askAgain()
	p.locked(p.shipper.Hurry)
	p.sendNow.raise()
	err := p.until(ctx, func() (settled bool) {
		if now := p.journal.State().Epoch; now != epoch { // a new epoch numbers them afresh
			epoch, seq = now, p.journal.Saved().Seq
		}
		settled, owed = p.shipper.Landed(seq)
		return settled || owed != nil
	})
	return cmp.Or(err, owed)
}

// tend does the journal's chores.
func (p *Producer) tend() {
	beat := p.cfg.Net.Beat()
	timer := time.NewTimer(beat.Until(tendEvery))
	defer timer.Stop()
	var last string
	for round := 0; ; round++ {
		select {
		case <-p.ctx.Done():
			return
		case <-timer.C:
			timer.Reset(beat.Until(tendEvery))
		case <-p.tendNow:
		case <-p.pings:
		}
		err := p.chores(round%trimEvery == 0)
		if err != nil && err.Error() != last && p.ctx.Err() == nil {
			last = err.Error()
			p.cfg.Log.Error("the journal's upkeep failed", "error", err)
		}
	}
}

func (p *Producer) chores(trim bool) error {
	if err := p.tender.enter(p.ctx); err != nil {
		return err
	}
	defer p.tender.leave()
	mendErr := p.mend()
	p.locked(p.wakeHolds) // some may have lapsed
	_, markErr := p.do(func() *journal.Job { return p.journal.NextMark(p.cfg.Clock.Now()) })
	var trimErr error
	p.sendNow.raise()       // the ceiling may have risen, or a trouble begun
	if trim && !p.adopter { // which does not know how long the agent was told to keep events and ids
		p.locked(func() { trimErr = p.journal.Trim(p.cfg.Clock.Now()) })
	}
	packed, packErr := p.compactOne()
	indexed, idErr := p.do(p.journal.NextIDJob)
	if packed || indexed && idErr == nil {
		p.tendNow.raise()
	}
	return errors.Join(mendErr, markErr, trimErr, packErr, idErr)
}

// compactOne leaves the work for a later round if a very large append is under way, or has just ended.
func (p *Producer) compactOne() (ran bool, err error) {
	select {
	case p.bulky <- struct{}{}:
		defer p.bulky.leave()
		if p.cfg.Clock.Now().Boot >= p.compactFrom {
			return p.do(p.shipper.NextCompaction)
		}
	default:
	}
	return false, nil
}

// Compact packs the events that wait into large blocks, as a host does by itself while cut off.
func (p *Producer) Compact(ctx context.Context) error {
	if err := p.tender.enter(ctx); err != nil {
		return err
	}
	defer p.tender.leave()
	err := p.exclusively(ctx, p.journal.CloseSegment)
	for ran := true; ran && err == nil; {
		if err = ctx.Err(); err == nil {
			ran, err = p.do(func() *journal.Job { return p.journal.NextCompaction(p.journal.Verified().Seq) })
		}
	}
	return err
}

// Ping returns nil once it has passed through every lock and the loop that does the chores, so a
// hung disk or a deadlock makes it wait. The shipper waits for nothing else without a deadline.
func (p *Producer) Ping(ctx context.Context) error {
	select {
	case p.pings <- struct{}{}:
	case <-p.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return ctx.Err()
	}
	passed := make(chan error, 1)
	go func() { passed <- p.exclusively(ctx, p.journal.Failed) }()
	select {
	case err := <-passed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
