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

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const start = event.Time(1_800_000_000_000_000)

// world is a model store and the copies of one host's journal, on one thread and one seed.
type world struct {
	t       *testing.T
	rng     *rand.Rand
	entropy io.Reader
	elapsed time.Duration
	store   *modelStore
	copies  []*machine
	saved   map[string]journal.Saved
	named   int
}

type machine struct {
	*world
	fs     *memdisk.FS
	files  disk.FS // in the place of fs, if set
	skew   time.Duration
	boots  int
	cut    bool
	opt    Options
	j      *journal.Journal
	s      *Shipper
	epoch  uint32 // of the connection; zero if there is none
	downs  []*wire.Down
	report *wire.Report
}

func newWorld(t *testing.T, seed uint64) (*world, *machine) {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1)), entropy: rand.NewChaCha8([32]byte{byte(seed)}), saved: map[string]journal.Saved{}}
	w.store = &modelStore{t: t, now: func() event.Time { return start.Add(w.elapsed) }, landed: map[string]landing{}}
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
	return clock.Now{Wall: start.Add(m.elapsed + m.skew), Boot: time.Hour + m.elapsed}
}

func (m *machine) options() journal.Options {
	return journal.Options{
		FS: cmp.Or[disk.FS](m.files, m.fs), Dir: "/j", Host: "h", Grace: 250 * time.Millisecond, MaxSkew: 5 * time.Second,
		Keep: time.Hour, BootID: fmt.Sprint(m.boots), Rand: m.entropy,
	}
}

func (m *machine) open() {
	m.t.Helper()
	j, err := journal.Open(m.options(), m.now())
	if err != nil {
		m.t.Fatal(err)
	}
	m.opt.Replicas, m.opt.Jitter = []string{"a"}, func(time.Duration) time.Duration { return 0 }
	m.j, m.s, m.epoch, m.downs = j, New(j, m.opt), 0, nil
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
		m.epoch, m.downs = 0, nil
	}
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
	m.do(m.j.NextMark(m.now()))
	_ = m.j.Trim(m.now()) // fails if the disk is dying
	switch {
	case m.cut && m.epoch != 0:
		m.check(errors.New("cut off"))
	case m.cut || m.s.Status().Left || m.fs.Dead():
	case m.epoch == 0:
		down := m.store.hello(m.s.Connect(m.now()).Hello.Hello)
		m.epoch = down.GetWelcome().GetEpoch()
		m.check(m.s.Receive(down, m.now()))
	case m.s.Search() != nil:
		_, err := m.s.Found(m.store.read(m.s.Search().Request), m.now())
		m.check(err)
	case len(m.downs) > 0 && (m.downs[len(m.downs)-1].Refusal != nil || m.rng.IntN(3) > 0):
		down := m.downs[0]
		m.downs = m.downs[1:]
		m.check(m.s.Receive(down, m.now()))
	default:
		up, _, err := m.s.Next(m.now())
		if m.check(err); up != nil {
			m.downs = append(m.downs, m.store.batch(m.epoch, up.Batch))
			if up.Report != nil {
				m.report = up.Report
			}
		}
	}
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
	var got []string
	for _, e := range w.store.epochs {
		got = append(got, fmt.Sprintf("%s %d", stateName(e.standing), e.standing.Seq))
	}
	if strings.Join(got, ", ") != want {
		w.t.Fatalf("the epochs are %q, want %q", strings.Join(got, ", "), want)
	}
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
		m.store.set(uint32(1+m.rng.IntN(len(m.store.epochs))), wire.State_STATE_LOST)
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
	for seed := range *seedsFlag {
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
	for seed := range *seedsFlag {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := runUpsets(t, seed, false)
			if len(w.store.epochs) != 1 {
				t.Fatalf("one journal took %d epochs", len(w.store.epochs))
			}
			for name, saved := range w.saved {
				if got := w.store.landed[name]; got.seq != saved.Seq || got.Time != saved.Time && !got.ClockFault {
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
	for seed := range *seedsFlag {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runUpsets(t, seed, true) })
	}
}
