package dst

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const (
	beginning = event.Time(1_800_000_000_000_000)
	window    = time.Second
	ms        = time.Millisecond
)

// world is everything in one run.
type world struct {
	rand    *rand.Rand
	entropy io.Reader
	plan    plan
	paths   pathPlan
	now     time.Duration
	agenda  agenda
	steps   uint64

	network
	operator
	machines         []*machine
	replicas         []*replica
	hosts            []*host // one for each disk that has a journal, so copies share a name
	check            *checker
	readerBack       time.Duration // the end of its stall
	billing          *billing      // nil unless daemons act out stories
	granting         *granting     // nil unless hosts go by grants
	upgrading        *upgrading    // nil unless the cell begins at level 1
	tracking         *tracking     // nil unless daemons save events of level 2
	disposing        *disposing    // nil unless hosts confirm only landed events
	cutting          *cutting      // nil unless the biller closes at the cutoff
	stormy           bool
	readerRegistered bool
	lateCallers      bool

	story   io.Writer
	trace   uint64
	reached map[string]int
}

func newWorld(seed uint64, story io.Writer) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), story: story, reached: map[string]int{}}
	w.showsClosedPorts = seed%2 == 1
	w.entropy = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	w.cut, w.check = map[route]bool{}, newChecker(w)
	w.plan = w.drawPlan()
	w.paths = w.drawPaths()
	w.tell("%v", w.plan)
	return w
}

// step is something that will happen. Steps at one time keep the order in which they were made.
type step struct {
	at     time.Duration
	serial uint64
	in     *process // nil for the world's own
	do     func()
}

type agenda []*step

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(*step)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) schedule(in *process, d time.Duration, do func()) {
	w.steps++
	heap.Push(&w.agenda, &step{w.now + d, w.steps, in, do})
}

func (w *world) after(d time.Duration, do func()) { w.schedule(nil, d, do) }

// often calls do for ever, at random gaps with the given mean.
func (w *world) often(mean time.Duration, do func()) {
	w.after(w.upTo(2*mean), func() {
		do()
		w.often(mean, do)
	})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		s := heap.Pop(&w.agenda).(*step)
		w.now = s.at
		w.mix(uint64(s.at) ^ s.serial)
		if s.in == nil {
			s.do()
		} else {
			s.in.run(s.do)
		}
	}
	w.now = end
}

func (w *world) mix(x uint64) { w.trace = (w.trace ^ x) * 0x100000001b3 }

func (w *world) trueTime() event.Time { return beginning.Add(w.now) }
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}
func (w *world) oneIn(n int) bool       { return w.rand.IntN(n) == 0 }
func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// while is a length of time that is as likely to be short as long.
func (w *world) while() time.Duration { return w.upTo(pick(w, 30*ms, 500*ms, 1500*ms, 4000*ms)) }

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) logger(name string) *slog.Logger {
	if w.story == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(storyWriter{w, name}, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}}))
}

type storyWriter struct {
	*world
	name string
}

func (s storyWriter) Write(line []byte) (int, error) {
	s.tell("%s: %s", s.name, line[:len(line)-1])
	return len(line), nil
}

// machine is a clock, a disk and at most one process.
type machine struct {
	*world
	name    string
	disk    *memdisk.FS
	tmpfs   *memdisk.FS // /run, which a reboot empties
	process *process    // nil while down
	launch  func() error
	off     bool // nothing starts the process again

	wasFull  bool // its disk has been
	bootID   string
	bootedAt time.Duration
	skew     time.Duration
	clockHistory
	asleep      sleep
	pausedUntil time.Duration
	diskDelay   time.Duration
	diskFloor   time.Duration // the least that each half of a job takes
}

func (w *world) newMachine(name string, disk *memdisk.FS, launch func() error) *machine {
	m := &machine{world: w, name: name, disk: disk, launch: launch, skew: w.usualSkew()}
	m.boot()
	w.machines = append(w.machines, m)
	w.after(w.upTo(20*ms), m.start)
	return m
}

func (w *world) newDisk() *memdisk.FS     { return memdisk.New(w.rand.Uint64()) }
func (w *world) usualSkew() time.Duration { return w.upTo(400*ms) - 200*ms }

func (m *machine) boot() {
	m.count, m.lostTimeShown, m.asleep = 0, m.lostTime, sleep{}
	m.bootID, m.bootedAt, m.tmpfs = fmt.Sprint(m.rand.Uint64()), m.now-10*time.Second, m.newDisk()
}

func (m *machine) clock() clock.Now {
	lost := m.frozenFor()
	return clock.Now{Wall: m.trueTime().Add(m.skew - lost), Boot: m.now - m.bootedAt - lost, Suspended: m.suspendedFor()}
}

// diskTime is how long one half of a job takes: before its work is done, or before it is known to be.
func (m *machine) diskTime() time.Duration {
	return m.diskFloor + m.upTo(m.plan.diskTime+m.diskDelay)
}

// start does what a supervisor would.
func (m *machine) start() {
	if m.process != nil || m.off {
		return
	}
	m.tell("%s starts", m.name)
	m.thaw()
	m.wake()
	m.process, m.pausedUntil = &process{machine: m}, 0
	if err := m.launch(); err != nil {
		m.exit(err)
	} else {
		m.process.after(0, func() {})
	}
}

// exit ends a process that gives up. Only a disk that is failing excuses that.
func (m *machine) exit(err error) {
	m.tell("%s exits: %v", m.name, err)
	switch {
	case m.disk.Dead():
		m.die()
	case isDiskFault(err):
		m.kill()
	default:
		fail("stopped", "%s: %v", m.name, err)
	}
}

// die ends a process at the moment that DieAfter chose.
func (m *machine) die() { pick(m.world, m.kill, m.powerLoss, m.powerLoss)() }

func (m *machine) kill() {
	m.thaw()
	if p := m.process; p != nil {
		m.tell("%s is down", m.name)
		for _, c := range p.conns {
			c.close()
		}
		m.tellOfClosedPort()
	}
	m.process = nil
	m.disk.Kill()
	m.tmpfs.Kill()
	m.after(m.while(), m.start)
}

// powerLoss closes no connection.
func (m *machine) powerLoss() {
	m.tell("%s loses power", m.name)
	m.process = nil
	m.kill()
	m.disk.Crash()
	m.boot()
}

// process is one run of a program. Its steps wait while it is paused, and die with it.
type process struct {
	*machine
	conns  []*conn
	jobs   int    // under way
	settle func() // follows each step
	// stopping says that a replica's process has been signalled to end.
	stopping bool
}

func (p *process) alive() bool { return p != nil && p.process == p && !p.disk.Dead() }

func (p *process) after(d time.Duration, do func()) { p.schedule(p, d, do) }

func (p *process) every(d time.Duration, do func()) {
	p.after(d+p.upTo(d/20), func() {
		p.every(d, do)
		do()
	})
}

func (p *process) run(do func()) {
	switch {
	case p.process != p:
		return
	case p.now < p.pausedUntil:
		p.after(p.pausedUntil-p.now, do)
		return
	case p.alive():
		do()
	}
	if p.alive() {
		p.settle()
	}
	if p.process == p && p.disk.Dead() {
		p.die()
	}
}

// job runs disk work beside the process's other steps.
func (p *process) job(run, finish func()) {
	p.jobs++
	p.after(p.diskTime(), func() {
		run()
		p.after(p.diskTime(), func() {
			p.jobs--
			finish()
		})
	})
}
