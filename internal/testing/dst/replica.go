package dst

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const (
	storeDir     = "/data"
	storeReserve = 16 << 10
)

// replica is a machine of the store. Its methods do what packages replica and store do.
type replica struct {
	*machine
	core         *consensus.Core
	intake       *intake.Core
	index        *catalog.Index
	definitions  *feed.Definitions
	level        int // that its process states
	polling      bool
	announcement *wire.Announcement // nil unless it leads
	harmed       bool               // its disk has lost synced data, at some time
	heard        map[event.Producer]time.Duration

	// The boot and the disk on which it last kept the right time.
	keptIn string
	keptOn *memdisk.FS
	proven bool
}

func (w *world) addReplica() *replica {
	r := &replica{heard: map[event.Producer]time.Duration{}}
	r.machine = w.newMachine(fmt.Sprintf("%c:1", 'a'+len(w.replicas)), w.newDisk(), r.open)
	w.replicas = append(w.replicas, r)
	return r
}

func (w *world) replicaAt(addr string) *replica { return w.replicas[addr[0]-'a'] }

func (r *replica) open() (err error) {
	p := r.process
	r.level, r.announcement = r.chooseLevel(), nil
	r.intake = intake.New(intake.Config{
		Retain: r.plan.retain, Reserve: storeReserve, Replicas: func() []string { return r.core.View().Status.Replicas },
		Credit: r.paths.credit, AlwaysFanOut: r.paths.fanOut, MoreHosts: r.paths.moreHosts, Announce: r.announce,
	})
	cfg := consensus.Config{
		Dir: storeDir, Addr: r.name, BootID: r.bootID, MaxBytes: r.plan.storeBytes, FS: mounts{r.disk, r.tmpfs},
		Segments: seglog.Options{SegmentBytes: r.plan.segmentBytes},
		Rand:     rand.New(rand.NewPCG(r.rand.Uint64(), 0)), Log: r.logger(r.name),
		EarlyBytes: int(r.plan.segmentBytes / 64), CopyBytes: r.paths.copyBytes, Level: r.level, SwapAfter: r.plan.swapAfter,
	}
	if r.plan.witness {
		cfg.WitnessDir = "/run"
	}
	if r.core, err = consensus.Open(cfg, &watched{Core: r.intake, replica: r}, r.clock()); err != nil {
		return err
	}
	p.settle, r.polling = r.work, false
	p.every(consensus.TickEvery, func() { r.core.Tick(r.clock()) })
	p.after(ms, r.checkWitness)
	r.index, r.definitions = catalog.New(r.core.Log()), new(feed.Definitions)
	if r.plan.index {
		p.every(time.Second, r.indexSegment)
	}
	return nil
}

func (r *replica) indexSegment() {
	indexed, err := r.index.Step(r.core.View().Stored, window, func() error { return nil })
	if r.noteDamage(err); indexed && err == nil {
		r.reached["segment indexed"]++
	}
}

// checkWitness fails a false alarm. With a peer dead, that would leave `cell recover` as the only remedy.
func (r *replica) checkWitness() {
	if !r.harmed && strings.Contains(r.core.View().Status.Detail, "once acknowledged") {
		fail("progress", "%s takes its disk for an old one", r.name)
	}
}

func (r *replica) work() {
	p, work := r.process, r.core.Work(r.clock())
	if work.Err != nil {
		r.exit(work.Err)
	}
	if !p.alive() {
		return
	}
	for _, job := range work.Jobs {
		p.job(job.Run, func() { r.core.Finish(job, r.clock()) })
	}
	for _, m := range work.Messages {
		to := r.replicaAt(m.To)
		if r.plan.encode || m.Abridged() {
			var err error
			m, err = peermsg.Decode(slices.Concat(m.Encode()...))
			must(err)
		}
		r.post(r.machine, to.machine, func() { to.step(m) })
	}
	r.noteKeptTime()
	if work.Soon && !r.polling {
		r.polling = true
		p.after(4*ms, func() { r.polling = false })
	}
}

func (r *replica) noteDamage(err error) {
	if damage, ok := errors.AsType[*seglog.DamageError](err); ok {
		r.reached["log damage found by a read"]++
		r.core.Damaged(damage)
	}
}

// call runs f on the loop, if the process is up and lives that long.
func (r *replica) call(f func()) {
	if p := r.process; p != nil {
		p.after(r.latency(), f)
	}
}

// stop ends the process as a signal would.
func (r *replica) stop() {
	if r.process != nil {
		r.process.stopping = true
	}
	r.call(func() {
		giveUp := r.now + 2*time.Second
		r.core.Stop()
		r.process.every(10*ms, func() {
			if r.core.Stop() || r.now > giveUp {
				if r.process.jobs == 0 {
					_ = r.core.Close() // a failure leaves the disk as a kill does
				}
				r.kill()
			}
		})
	})
}

func (r *replica) leads() bool {
	if !r.process.alive() {
		return false
	}
	_, self := r.intake.Leader()
	return self
}

// leader returns a replica that believes it leads, or nil.
func (w *world) leader() *replica {
	leaders := slices.DeleteFunc(slices.Clone(w.replicas), func(r *replica) bool { return !r.leads() })
	if len(leaders) == 0 {
		return nil
	}
	return pick(w, leaders...)
}

// serveShip serves a host's connection.
func (r *replica) serveShip(c *conn) {
	var session *intake.Session
	var hello *wire.Hello
	var producer event.Producer
	var checker intake.Checker
	send := func(down *wire.Down) {
		if w := down.Welcome; w != nil {
			checkWelcome(hello, down)
			producer = event.Producer{Host: hello.Host, Epoch: event.Epoch(w.Epoch)}
			checker, r.heard[producer] = intake.NewChecker(producer, window), r.now-r.lostTime
			checker.Reserve, checker.Retain = storeReserve, r.plan.retain
			checker.Resume(session)
		}
		c.send(down)
		switch {
		case down.Refusal.GetKind() == wire.RefusalKind_REFUSAL_NOT_LEADER && producer.Host == "":
			if !hello.Ask {
				r.listen(c)
			}
			hello = nil
		case down.Refusal != nil:
			c.close()
		}
	}
	c.trickle = func() {
		r.heard[producer] = r.now - r.lostTime
		r.intake.Arriving(session, r.clock())
		r.checkArriving(producer)
	}
	c.receive = func(message any) {
		up, open := message.(*wire.Up)
		switch {
		case !open:
			if c.close(); session != nil {
				r.intake.Close(session)
			}
		case hello == nil && up.Hello == nil && up.Listens:
			r.listen(c)
		case hello == nil && up.Hello == nil:
			r.keepCopy(up.Copy)
		case hello == nil && r.carry(c, up):
		case hello == nil:
			hello, c.listening = up.Hello, false
			session = r.intake.Open(hello, hello.Host, send, r.clock())
		default:
			r.heard[producer] = r.now
			r.intake.Receive(session, checker.Check(up), r.clock())
		}
	}
	c.deadline(func() time.Duration {
		if hello == nil { // an idle connection may be silent
			c.heardAt = r.now
		}
		return 30 * time.Second
	})
}

// watched shows the checker what a replica applies.
type watched struct {
	*intake.Core
	replica *replica
	history *history
	index   uint64
}

func (a *watched) Restore(id consensus.Identity, index uint64, data []byte) error {
	a.history, a.index = a.replica.check.life(id), index
	if index > a.history.last() {
		fail("P3", "%s starts from entry %d, and only %d are known to be committed", a.replica.name, index, a.history.last())
	}
	defer a.checkUnderstood()
	return a.Core.Restore(id, index, data)
}

func (a *watched) Apply(index, term uint64, data []byte, now clock.Now) {
	if a.index++; index != a.index {
		fail("P3", "%s applies entry %d after %d", a.replica.name, index, a.index-1)
	}
	if index > a.replica.core.Log().LastIndex() {
		a.replica.reached["entry applied before the leader's disk had it"]++
	}
	a.history.applied(a.replica.name, index, term, data)
	a.Core.Apply(index, term, data, now)
	a.checkUnderstood()
	a.history.observe(a.replica, index)
}

func (a *watched) Lead(term uint64, now clock.Now) {
	if other, taken := a.history.leaders[term]; taken {
		fail("P3", "%s leads in term %d, as %s did", a.replica.name, term, other)
	}
	a.history.leaders[term] = a.replica.name
	a.replica.reached["leader elected"]++
	a.Core.Lead(term, now)
}

// mounts keeps the witness off the disk.
type mounts struct {
	*memdisk.FS
	run *memdisk.FS
}

func (m mounts) of(path string) *memdisk.FS {
	if strings.HasPrefix(path, "/run") {
		return m.run
	}
	return m.FS
}

func (m mounts) MkdirAll(dir string) error             { return m.of(dir).MkdirAll(dir) }
func (m mounts) Create(path string) (disk.File, error) { return m.of(path).Create(path) }
func (m mounts) Open(path string) (disk.File, error)   { return m.of(path).Open(path) }
func (m mounts) Remove(path string) error              { return m.of(path).Remove(path) }

func (r *replica) String() string {
	if r.process == nil {
		return r.name + " is down"
	}
	s := r.core.View().Status
	return fmt.Sprintf("%s is %s in term %d, has entries %d to %d and has applied %d: %s", r.name, s.Role, s.Term,
		r.core.Log().FirstIndex(), r.core.Log().LastIndex(), s.AppliedIndex, cmp.Or(s.Detail, "serving"))
}
