package shipper

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const start = event.Time(1_800_000_000_000_000)

// world is a store and the copies of one host's journal, on one thread and one seed.
type world struct {
	t          *testing.T
	rng        *rand.Rand
	entropy    io.Reader
	elapsed    time.Duration
	store      *testStore
	transcript *transcript // nil unless the test prints one
	copies     []*machine
	saved      map[string]journal.Saved
	rightTimes map[string]event.Time // that callers took from a clock within the skew
	named      int
	wholeLives bool // a sandbox may have one event of each type, and the store keeps the last
}

type machine struct {
	readsSlowly bool // no frame comes of a reading beside its session
	*world
	fs        *memdisk.FS
	files     disk.FS // in the place of fs, if set
	host      string  // in the place of "h", if set
	skew      time.Duration
	grace     time.Duration // in the place of 250 ms, if set
	boots     int
	bootedAt  time.Duration // taken off the boot-time clock
	cut       bool
	grants    bool
	localIDs  bool
	ackLanded bool
	maxLate   time.Duration
	retryWait time.Duration
	opt       Options
	j         *journal.Journal
	s         *Shipper
	name      string
	session   *intake.Session // nil if there is no connection
	checker   intake.Checker  // of that session
	epoch     event.Epoch     // that it was welcomed as
	pace      time.Duration   // that the store seems to set
	rest      time.Duration   // likewise
	downs     []*wire.Down
	report    *wire.Report
}

func emptyWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1)), entropy: rand.NewChaCha8([32]byte{byte(seed)}), saved: map[string]journal.Saved{}}
	w.rightTimes = map[string]event.Time{}
	w.store = newStore(w)
	return w
}

func newWorld(t *testing.T, seed uint64) (*world, *machine) {
	w := emptyWorld(t, seed)
	m := w.add(memdisk.New(seed))
	w.run(time.Second)
	return w, m
}

func (w *world) add(fs *memdisk.FS) *machine {
	m := &machine{world: w, fs: fs}
	w.copies = append(w.copies, m)
	m.open()
	return m
}

func (m *machine) now() clock.Now {
	return clock.Now{Wall: start.Add(m.elapsed + m.skew), Boot: time.Hour + m.elapsed - m.bootedAt}
}

func (m *machine) options() journal.Options {
	return journal.Options{
		FS: cmp.Or[disk.FS](m.files, m.fs), Dir: "/j", Host: cmp.Or(m.host, "h"), Grace: cmp.Or(m.grace, 250*time.Millisecond), MaxSkew: 5 * time.Second,
		Keep: time.Hour, BootID: fmt.Sprint(m.boots), Rand: m.entropy, Grants: m.grants, GrantIdle: time.Second,
		LocalIDs: m.localIDs, MaxLate: m.maxLate, RetryWait: m.retryWait, AckLanded: m.ackLanded,
	}
}

func (m *machine) open() {
	m.t.Helper()
	j, err := journal.Open(m.options(), m.now())
	if err != nil {
		m.t.Fatal(err)
	}
	m.opt.Replicas, m.opt.Jitter = []string{"a"}, func(time.Duration) time.Duration { return 0 }
	m.close()
	m.j, m.s = j, New(j, m.opt)
}

func (m *machine) reboot() {
	m.fs.Crash()
	m.boots++
	m.open()
}

// stamp appends n events without waiting for the sync, and returns what waits for it.
func (m *machine) stamp(n int, shape func(*event.Event)) (finish func() []string) {
	events, saved := make([]event.Event, n), make([]journal.Saved, n)
	for i := range events {
		m.named++
		events[i] = event.Event{Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint("sb-", m.named)}
		if shape != nil {
			shape(&events[i])
		}
	}
	j := m.j
	commit, err := j.Append(events, saved, m.now())
	return func() (names []string) {
		if j.Flush(); err == nil {
			_, err = commit.Result()
		}
		for i := 0; i < n && err == nil; i++ {
			m.saved[events[i].Sandbox], names = saved[i], append(names, events[i].Sandbox)
		}
		return names
	}
}

func (m *machine) save(n int) []string { return m.stamp(n, nil)() }

func (m *machine) check(err error) {
	if err != nil {
		m.s.Disconnected(err, m.now())
		m.transcript.ended(m, err)
		m.close()
	}
}

func (m *machine) close() {
	if m.session != nil {
		m.store.core.Close(m.session)
	}
	m.session, m.epoch, m.downs = nil, 0, nil
}

var errCut = errors.New("cut off")

func (m *machine) hangUp() {
	if m.session != nil {
		m.check(errCut)
	}
}

func (m *machine) connect() {
	attempt := m.s.Connect(m.now())
	if attempt.Step {
		m.check(m.s.Step())
		return
	}
	if attempt.Read != nil {
		m.check(m.s.Compare(m.store.read(attempt.Read), m.now()))
		return
	}
	hello := attempt.Hello.Hello
	m.transcript.hello(m, hello)
	m.session = m.store.core.Open(hello, "h", func(down *wire.Down) { m.downs = append(m.downs, down) }, m.store.clock())
	m.store.hurry(4 * time.Millisecond)
	m.receive()
}

// receive takes all that the store has sent.
func (m *machine) receive() {
	for len(m.downs) > 0 {
		down := m.downs[0]
		m.downs = m.downs[1:]
		if down.Welcome != nil {
			m.epoch = event.Epoch(down.Welcome.Epoch)
			m.checker = intake.NewChecker(event.Producer{Host: m.options().Host, Epoch: m.epoch}, time.Second)
			m.checker.Resume(m.session)
		}
		down.PaceMs = uint32(m.pace.Milliseconds())
		down.RestMs = uint32(m.rest.Milliseconds())
		m.transcript.down(m, down)
		m.check(m.s.Receive(down, m.now()))
	}
}

// send passes on the shipper's next message, if it has one.
func (m *machine) send() (*wire.Up, time.Duration) {
	up, wait, err := m.s.Next(m.now())
	if m.check(err); up != nil {
		m.transcript.up(m, up)
		m.report = cmp.Or(up.Report, m.report)
		m.checker.Retain, m.checker.Reserve = m.store.retain, m.store.reserve
		m.store.core.Receive(m.session, m.checker.Check(proto.CloneOf(up)), m.store.clock())
	}
	return up, wait
}

func (m *machine) do(job *journal.Job) {
	if job != nil {
		job.Run()
		_ = job.Finish() // a failure shows in what lands
	}
}

// step does one thing that a driver would.
func (m *machine) step() {
	m.do(m.j.NextHoldSync())
	m.do(m.j.NextGrantSync())
	m.do(m.j.NextMark(m.now()))
	_ = m.j.Trim(m.now()) // fails if the disk is dying
	switch {
	case m.cut:
		m.hangUp()
	case m.s.Status().Left || m.fs.Dead():
	case m.session == nil:
		m.connect()
	case len(m.downs) > 0 && (m.transcript != nil || m.downs[len(m.downs)-1].Refusal != nil || m.rng.IntN(3) > 0):
		m.receive()
	case m.s.Reading() != nil && !m.readsSlowly:
		m.check(m.s.Compare(m.store.read(m.s.Reading()), m.now()))
	default:
		m.send()
	}
	m.store.commit()
}

func (w *world) run(d time.Duration) {
	for end := w.elapsed + d; w.elapsed < end; w.elapsed += 25 * time.Millisecond {
		for _, m := range w.copies {
			m.step()
		}
	}
}

func (w *world) wantAllLanded(except ...string) {
	w.t.Helper()
	for name := range w.saved {
		if _, ok := w.store.landed[name]; !ok && !slices.Contains(except, name) {
			for _, m := range w.copies {
				w.t.Logf("%v saved %d: %+v", m.j.Producer(), m.j.Saved().Seq, m.s.Status())
			}
			w.t.Fatalf("%s was saved as %+v and has not landed", name, w.saved[name])
		}
	}
}

func (w *world) wantStates(want string) {
	w.t.Helper()
	if got := w.store.states(); got != want {
		w.t.Fatalf("the epochs are %q, want %q", got, want)
	}
}

// wantOneLoss checks that exactly one epoch stalls as damaged, and declares it lost.
func (w *world) wantOneLoss() {
	w.t.Helper()
	damaged := slices.DeleteFunc(w.store.holders(), func(h cell.Holder) bool { return h.Reason != cell.Damaged })
	if len(damaged) != 1 {
		w.t.Fatalf("events are gone, and the watermark is held by %+v", w.store.holders())
	}
	if w.run(3 * time.Second); w.store.watermark > damaged[0].Bound {
		w.t.Fatalf("no loss was declared, and the watermark has passed %+v", damaged[0])
	}
	w.store.lose(damaged[0].Epoch)
}

func (w *world) wantCurrentWatermark() {
	w.t.Helper()
	if lag := w.store.now().Sub(w.store.watermark); lag > time.Second || lag < -5*time.Second {
		w.t.Fatalf("the watermark is %v behind", lag)
	}
}

// upset does something at random to a machine. With copies, the journal may be cloned or lost.
func (m *machine) upset(copies bool) {
	switch n := m.rng.IntN(100); {
	case n < 35:
		finish := m.stamp(1+m.rng.IntN(4), func(e *event.Event) {
			if m.rng.IntN(3) == 0 {
				e.Time = m.now().Wall.Add(time.Duration(m.rng.NormFloat64() * float64(2*time.Second)))
				if m.skew.Abs() <= m.options().MaxSkew {
					m.rightTimes[e.Sandbox] = e.Time
				}
			}
		})
		m.run(time.Duration(m.rng.IntN(3)) * 300 * time.Millisecond)
		finish()
	case n < 45:
		hold, _ := m.j.Hold(time.Second, m.now())
		m.run(time.Duration(m.rng.IntN(1500)) * time.Millisecond)
		m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })()
	case n < 57:
		m.cut = !m.cut
	case n < 63:
		m.skew = []time.Duration{0, 0, 100 * time.Millisecond, -4 * time.Second, time.Minute, -time.Hour, 9000 * time.Hour}[m.rng.IntN(7)]
	case n < 70:
		m.fs.DieAfter(m.rng.IntN(12))
	case n < 74:
		m.fs.Kill()
		m.open()
	case n < 78:
		_ = m.j.CloseSegment() // fails if the disk is dying
		m.do(m.j.NextCompaction(m.j.Verified().Seq))
	case n < 82 && copies && len(m.copies) < 3 && !m.fs.Dead():
		m.add(m.fs.Clone()).cut = m.rng.IntN(2) == 0
	case n < 84 && copies:
		m.store.lose(event.Epoch(1 + m.rng.IntN(len(m.store.ledger().Epochs("h")))))
	default:
		m.run(time.Duration(m.rng.IntN(1000)) * time.Millisecond)
	}
}

// rot flips a bit in one of the journal's files.
func (m *machine) rot() {
	paths := slices.DeleteFunc(m.fs.Paths(), func(p string) bool { return strings.HasSuffix(p, ".copy") })
	m.fs.FlipBit(paths[m.rng.IntN(len(paths))])
}

// With bits flipping, events can be lost. None may land twice or late, and shipping must go on.
func TestP5RotNeverDoublesOrDelaysPastTheWatermark(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range testkit.Seeds(*seedsFlag) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w, m := newWorld(t, seed)
			for i := range 150 {
				if m.upset(false); m.fs.Dead() {
					m.reboot()
				}
				if i%50 == 25 {
					m.rot()
				}
			}
			m.cut = false
			m.reboot()
			clear(w.saved)
			m.save(1)
			w.run(20 * time.Second)
			w.wantAllLanded()
		})
	}
}

func runUpsets(t *testing.T, seed uint64, copies bool) *world {
	w, _ := newWorld(t, seed)
	for range 150 {
		w.copies[w.rng.IntN(len(w.copies))].upset(copies)
		for _, m := range w.copies {
			if m.fs.Dead() {
				m.reboot()
			}
		}
	}
	for _, m := range w.copies {
		m.cut = false
		m.reboot()
	}
	w.run(20 * time.Second)
	w.wantAllLanded()
	return w
}

var seedsFlag = flag.Uint64("seeds", 150, "how many seeds each random test tries")

func TestP1P2P5ThroughCrashesCutsAndClockSteps(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(*seedsFlag) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := runUpsets(t, seed, false)
			if len(w.store.ledger().Epochs("h")) != 1 {
				t.Fatalf("one journal took the epochs %s", w.store.states())
			}
			for name, saved := range w.saved {
				got := w.store.landed[name]
				_, first := event.CutFirstTime(got.Labels)
				corrected := got.ClockFault || first == saved.Time || first != event.Unset && saved.Moved
				// An append puts a lost boot's times on one of its clocks. That is undone for a caller's time that proves right.
				right, known := w.rightTimes[name]
				undone := known && saved.Moved && saved.Time.Sub(right).Abs() > time.Minute && min(got.Time, cmp.Or(got.ReportedTime, got.Time)) == right
				if got.seq != saved.Seq || got.Time != saved.Time && !corrected && !undone {
					t.Fatalf("%s was saved as %+v and landed as %+v", name, saved, got)
				}
			}
			w.copies[0].skew = 0 // skew costs lag
			w.run(2 * time.Second)
			w.wantCurrentWatermark()
		})
	}
}

func TestP1CopiesOfAJournalLandEachEventOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range testkit.Seeds(*seedsFlag) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runUpsets(t, seed, true) })
	}
}
