// Package replica drives a consensus.Core with real goroutines, timers and sockets.
package replica

import (
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/store/pack"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/volume"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	maxCalls      = 4096                  // queued by Do; more wait
	maxInbox      = 64                    // messages and finished jobs; more wait
	maxAsks       = 16                    // queued by Call and Barrier; more wait, so that they cannot crowd out the hosts either
	maxBatch      = 256                   // inputs between two turns of work
	longestCalls  = 10 * time.Millisecond // between two turns of work, beyond a batch
	soon          = 2 * time.Millisecond
	handOverLimit = 2 * time.Second
	repairWait    = 400 * time.Millisecond // how long a read waits for damage to be repaired
	// A segment of backlog is this many times the usual size, which a return fills in under 0.1 s.
	backlogSegments = 5
)

// Config describes one replica.
type Config struct {
	Dir        string
	Addr       string               // as advertised
	WitnessDir string               // empty for no witness
	MaxBytes   int64                // zero for the whole disk
	SwapAfter  time.Duration        // as in consensus.Config
	Hosts      func() int64         // as in consensus.Config
	CPU        func() time.Duration // as in consensus.Config
	Net        *link.Net
	Clock      clock.Clock
	FS         disk.FS
	Log        *slog.Logger
}

// Replica is one running replica. All its methods are safe for concurrent use.
type Replica struct {
	cfg  Config
	core *consensus.Core // on the loop only

	// Hosts' messages wait in calls. Raft's messages wait in inbox, and readers' and operators' requests in asks, so that neither
	// waits behind thousands of hosts. An overloaded leader can then still say why the watermark is late.
	calls, inbox, asks chan func(clock.Now)
	// bell wakes the loop for calls, so that one wake-up can serve many.
	bell        chan struct{}
	stopped     chan struct{}
	traffic     *traffic
	sampleTimer chore.Timer // on the loop only
	index       *catalog.Index
	inBurst     atomic.Bool // the log has lately taken much backlog
	current     atomic.Pointer[moment]
}

// moment is what the loop last published. next is closed once a later one has another applied index.
type moment struct {
	consensus.View
	copies consensus.CopyCounts
	boot   time.Duration
	next   chan struct{}
}

// Open locks and reads the directory. app is first called from Run.
func Open(cfg Config, app consensus.App) (*Replica, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	segments := seglog.Options{Unpack: pack.Unpack, OpenTable: volume.OpenTable, Backlog: entry.HasBacklog}
	segments.Timers = seglog.Timers{Now: time.Now, AfterFunc: time.AfterFunc}
	// Closing a segment takes several syncs. Replicas do so at different entries, so a majority is never held up.
	segments.SegmentBytes = seglog.DefaultSegmentBytes*7/8 + rand.Int64N(seglog.DefaultSegmentBytes/4)
	segments.BacklogSegmentBytes = backlogSegments * segments.SegmentBytes
	now := cfg.Clock.Now()
	counts := newTraffic(cfg.Clock)
	core, err := consensus.Open(consensus.Config{
		Dir: cfg.Dir, Addr: cfg.Addr, WitnessDir: cfg.WitnessDir, BootID: cfg.Clock.BootID(), MaxBytes: cfg.MaxBytes,
		Segments: segments, SwapAfter: cfg.SwapAfter, Hosts: cfg.Hosts, Pulse: counts.lastPulse, CPU: cfg.CPU,
		FS: cfg.FS, Rand: rand.New(rand.NewChaCha8(seed)), Log: cfg.Log,
	}, app, now)
	if err != nil {
		return nil, err
	}
	if cfg.MaxBytes > 0 {
		core.Log().Fit(cfg.MaxBytes)
	}
	r := &Replica{
		cfg: cfg, core: core, index: catalog.New(core.Log()), bell: make(chan struct{}, 1), stopped: make(chan struct{}), traffic: counts,
		calls: make(chan func(clock.Now), maxCalls), inbox: make(chan func(clock.Now), maxInbox), asks: make(chan func(clock.Now), maxAsks),
	}
	r.current.Store(&moment{View: core.View(), boot: now.Boot, next: make(chan struct{})})
	cfg.Net.SetCell(r.Status().Cell)
	return r, nil
}

// Run runs the loop until ctx ends, hands over the lead, and closes the files. Keep serving HTTP
// until it returns.
func (r *Replica) Run(ctx context.Context) error {
	var jobs sync.WaitGroup
	peers := newTransport(r.cfg.Net, r.cfg.Log, r.traffic)
	peers.gone = func(addr string) { r.put(peers.ctx, r.inbox, func(now clock.Now) { r.core.Gone(addr, now) }) }
	jobs.Go(r.uncacheSegments)
	jobs.Go(r.indexSegments)
	err := r.loop(ctx, peers, &jobs)
	close(r.stopped)
	peers.close()
	jobs.Wait()
	return errors.Join(err, r.core.Close())
}

func (r *Replica) loop(ctx context.Context, peers *transport, jobs *sync.WaitGroup) error {
	beat := r.cfg.Net.Beat() // the replica's other timers keep to it too
	ticker, poll := time.NewTimer(beat.Until(consensus.TickEvery)), time.NewTimer(0)
	defer ticker.Stop()
	defer poll.Stop()
	polling, onlyHosts := true, false
	stop := ctx.Done()
	var giveUp <-chan time.Time
	for {
		now := r.cfg.Clock.Now()
		work := r.core.Work(now)
		if work.Err != nil {
			return work.Err
		}
		for _, job := range work.Jobs {
			jobs.Go(func() {
				job.Run()
				r.put(context.Background(), r.inbox, func(now clock.Now) { r.core.Finish(job, now) })
			})
		}
		for _, m := range work.Messages {
			peers.send(m)
		}
		if !onlyHosts || len(work.Jobs)+len(work.Messages) > 0 { // most turns only queue a few batches
			r.publish(now)
		}
		worked := r.cfg.Clock.Now().Boot - now.Boot
		onlyHosts = false
		if giveUp != nil && r.core.Stop() {
			return nil
		}
		if work.Soon && !polling {
			poll.Reset(soon)
			polling = true
		}
		select {
		case f := <-r.inbox:
			f(r.cfg.Clock.Now())
		case f := <-r.asks:
			f(r.cfg.Clock.Now())
		case <-r.bell:
			onlyHosts = true
		case <-ticker.C:
			ticker.Reset(beat.Until(consensus.TickEvery))
			r.takeQueued(r.inbox) // a heartbeat that has arrived counts before the time that has passed
			r.core.Tick(r.cfg.Clock.Now())
			r.fitSegments()
			r.sampleTraffic()
		case <-poll.C:
			polling = false
		case <-stop:
			stop, giveUp = nil, time.After(handOverLimit)
		case <-giveUp:
			return nil
		}
		others := r.takeQueued(r.inbox)
		r.takeCalls(min(worked, longestCalls))
		others += r.takeQueued(r.asks)
		onlyHosts = onlyHosts && others == 0
	}
}

func (r *Replica) sampleTraffic() {
	if now := r.cfg.Clock.Now(); r.sampleTimer.Due(now, lossy.SampleEvery-consensus.TickEvery/2) {
		r.core.NoteTraffic(r.traffic.sample(), now)
	}
}

// fitSegments follows what the log may take, which changes as other files come and go.
func (r *Replica) fitSegments() {
	if v := r.current.Load(); v.Space > 0 { // it is also zero until it has been measured
		r.Log().Fit(v.Space + v.Status.Bytes)
	}
}

// takeCalls takes a batch of calls, and more until it has spent so long. So however costly a turn's work is, hosts get their share of the loop.
func (r *Replica) takeCalls(share time.Duration) {
	for until := r.cfg.Clock.Now().Boot + share; r.takeQueued(r.calls) > 0 && r.cfg.Clock.Now().Boot < until; {
	}
	r.Wake()
}

func (r *Replica) takeQueued(queue chan func(clock.Now)) (taken int) {
	if taken = min(len(queue), maxBatch); taken > 0 {
		now := r.cfg.Clock.Now()
		for range taken {
			(<-queue)(now)
		}
	}
	return taken
}

func (r *Replica) publish(now clock.Now) {
	if kept := r.core.KeptTime(); kept != nil {
		r.cfg.Net.NoteTime(kept.Offset.At(now.Boot))
	}
	old := r.current.Load()
	m := &moment{r.core.View(), r.core.CopyCounts(), now.Boot, old.next}
	m.Status.LacksBBR = r.traffic.lacksBBR.Load()
	if m.Status.AppliedIndex != old.Status.AppliedIndex {
		m.next = make(chan struct{})
		defer close(old.next)
	}
	if m.Status.Cell != old.Status.Cell {
		r.cfg.Net.SetCell(m.Status.Cell)
	}
	r.current.Store(m)
}

func (r *Replica) put(ctx context.Context, queue chan func(clock.Now), f func(clock.Now)) bool {
	select {
	case <-r.stopped:
		return false
	default:
	}
	if len(queue) >= maxBatch {
		r.Wake()
	}
	select { // the usual case, which locks only one channel
	case queue <- f:
		return true
	default:
	}
	select {
	case queue <- f:
		return true
	case <-ctx.Done():
		return false
	case <-r.stopped:
		return false
	}
}

func (r *Replica) errStopped() error {
	return cell.Errorf(cell.Unavailable, "replica %s has stopped", r.cfg.Addr)
}

// Do queues f for the loop, and reports false if the replica has stopped. Never call it on the loop.
func (r *Replica) Do(f func(clock.Now)) bool {
	defer r.Wake()
	return r.Queue(f)
}

// Queue is Do for a caller that has many, and calls Wake after the last.
func (r *Replica) Queue(f func(clock.Now)) bool { return r.put(context.Background(), r.calls, f) }

// Wake has the loop take what is queued.
func (r *Replica) Wake() {
	if len(r.calls) > 0 {
		select {
		case r.bell <- struct{}{}:
		default:
		}
	}
}

// KeepCopy takes a block that a host has also sent to the leader, and calls kept once the loop has it.
func (r *Replica) KeepCopy(block []byte, kept func()) bool {
	b := fanout.Of(block)
	return r.Do(func(now clock.Now) {
		r.core.KeepCopy(b, now)
		kept()
	})
}

// CopyCounts says what has become of those blocks.
func (r *Replica) CopyCounts() consensus.CopyCounts { return r.current.Load().copies }

// Call runs f on the loop and waits for it. After an error f may still run.
func (r *Replica) Call(ctx context.Context, f func(clock.Now)) error { return r.call(ctx, r.asks, f) }

// CallBehindHosts is Call, but f waits behind all that Do has queued.
func (r *Replica) CallBehindHosts(ctx context.Context, f func(clock.Now)) error {
	return r.call(ctx, r.calls, f)
}

func (r *Replica) call(ctx context.Context, queue chan func(clock.Now), f func(clock.Now)) error {
	done := make(chan struct{})
	r.put(ctx, queue, func(now clock.Now) {
		f(now)
		close(done)
	})
	r.Wake()
	return r.await(ctx, done)
}

func (r *Replica) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.stopped:
		return r.errStopped()
	}
}

// Barrier returns once everything committed before the call has been applied here.
func (r *Replica) Barrier(ctx context.Context) (uint64, error) {
	if err := r.Serving(); err != nil {
		return 0, err
	}
	var applied uint64
	var failure error
	done := make(chan struct{})
	r.put(ctx, r.asks, func(clock.Now) {
		r.core.Barrier(func(index uint64, err error) {
			applied, failure = index, err
			close(done)
		})
	})
	if err := r.await(ctx, done); err != nil {
		return 0, err
	}
	if failure != nil {
		return 0, failure
	}
	return applied, r.WaitApplied(ctx, applied)
}

// Applied is the last applied index.
func (r *Replica) Applied() uint64 { return r.current.Load().Status.AppliedIndex }

// WaitApplied waits until Applied reaches index.
func (r *Replica) WaitApplied(ctx context.Context, index uint64) error {
	for {
		m := r.current.Load()
		if m.Status.AppliedIndex >= index {
			return nil
		}
		if err := r.await(ctx, m.next); err != nil {
			return err
		}
	}
}

// Read returns the applied entries from lo up to but not including hi, as seglog.Log.Read does.
// Raft's own entries have no data. Damage that is not repaired in a moment is Unavailable.
func (r *Replica) Read(lo, hi uint64, maxBytes int) ([]seglog.Entry, error) {
	return r.Sift(lo, hi, maxBytes, entry.Wanted{})
}

// Sift is Read, except that it may leave out batches that are not wanted, as pack.Sieve does.
func (r *Replica) Sift(lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]seglog.Entry, error) {
	if hi = min(hi, r.Applied()+1); lo >= hi {
		return nil, nil
	}
	for waited := time.Duration(0); ; waited += consensus.TickEvery {
		entries, err := r.core.Read(lo, hi, maxBytes, pack.Sieve(wanted, r.Identity().Window))
		damage, damaged := errors.AsType[*seglog.DamageError](err)
		if !damaged {
			for i := range entries {
				if pb.EntryType(entries[i].Type) != pb.EntryNormal {
					entries[i].Data = nil
				}
			}
			return entries, err
		}
		if waited >= repairWait || waited == 0 && !r.Do(func(clock.Now) { r.core.Damaged(damage) }) {
			return nil, cell.Errorf(cell.Unavailable, "replica %s is repairing its log: %v", r.cfg.Addr, damage)
		}
		time.Sleep(consensus.TickEvery)
	}
}

// FirstIndex is the oldest retained entry.
func (r *Replica) FirstIndex() uint64 {
	return max(r.Log().FirstIndex(), r.current.Load().ReadableFrom)
}

// Log is the replica's log, for reading. Only applied entries are final.
func (r *Replica) Log() *seglog.Log { return r.core.Log() }

// Status is this replica's view of the cell.
func (r *Replica) Status() cell.Status { return r.current.Load().Status }

// Voters counts the cell's voting replicas, as far as this one knows.
func (r *Replica) Voters() int { return r.current.Load().Voters }

// CommitTime is how long an entry may take to commit, with the disks and links as they are.
func (r *Replica) CommitTime() time.Duration { return r.current.Load().CommitTime }

// Identity is the cell's.
func (r *Replica) Identity() consensus.Identity { return r.current.Load().Identity }

// CellClock is the time as the replicas have agreed it.
func (r *Replica) CellClock() event.Time {
	m := r.current.Load()
	return m.CellClock.Add(r.cfg.Clock.Now().Boot - m.boot)
}

// Serving returns nil if the replica may answer readers, or else why not.
func (r *Replica) Serving() error {
	select {
	case <-r.stopped:
		return r.errStopped()
	default:
		return r.current.Load().Serving
	}
}
