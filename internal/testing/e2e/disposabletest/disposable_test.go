// Package disposabletest runs embedded hosts that confirm only landed events, on a network that can be cut, against a real cell.
package disposabletest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// machine is one host, and a cell of its own.
type machine struct {
	*testing.T
	*producer.Producer
	ctx     context.Context
	cfg     producer.Config
	disk    *memdisk.FS
	network *fault.Net
	client  *reader.Client
}

func newMachine(t *testing.T, ack host.Ack, ackTimeout time.Duration) *machine {
	testkit.Slow(t)
	t.Parallel()
	c := celltest.Start(celltest.Options{})
	t.Cleanup(c.Close)
	m := &machine{T: t, ctx: testkit.Context(t), disk: memdisk.New(1), network: fault.NewNet(), client: testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs}))}
	t.Cleanup(func() { m.client.Close() })
	m.cfg = producer.Config{
		Host: "spot", Dir: "/j", Cell: celltest.Name, Replicas: c.Addrs, FS: m.disk, Net: testkit.Must(link.New(link.Options{Dial: m.network.Dial})),
		Ack: ack, AckTimeout: ackTimeout,
	}
	if ack == producer.AckLanded {
		m.cfg.FenceAfter = 3 * time.Second
	}
	m.open()
	testkit.Check(t, m.WaitEnrolled(m.ctx))
	m.land(one(event.Reap, "first"))
	return m
}

func (m *machine) open() {
	p := testkit.Must(producer.Open(m.cfg))
	m.Producer = p
	m.Cleanup(func() { _ = p.Close() })
}

// one returns an append of one event, whose sandbox has the name of its id.
func one(kind event.Type, id string) []event.Event {
	return []event.Event{{ID: id, Type: kind, Tenant: "t", Sandbox: id}}
}

// land retries an append, as a daemon does.
func (m *machine) land(events []event.Event) (saved []host.Saved) {
	m.Helper()
	testkit.Retry(m, func() (err error) {
		saved, err = m.Append(m.ctx, events)
		return err
	})
	return saved
}

func (m *machine) wantCode(want cell.Code, events []event.Event) {
	m.Helper()
	if saved, err := m.Append(m.ctx, events); cell.CodeOf(err) != want {
		m.Fatalf("the append of %s returned %+v and %v, want %s", events[0].ID, saved, err, want)
	}
}

func (m *machine) wantStates(want ...cell.State) {
	m.Helper()
	var last []cell.Host
	testkit.Retry(m, func() error {
		hosts, err := m.client.Hosts(m.ctx)
		if err == nil {
			last = hosts
		}
		if !slices.EqualFunc(hosts, want, func(h cell.Host, s cell.State) bool { return h.State == s }) {
			return fmt.Errorf("the host's epochs are %+v, want %v; its status is %+v", last, want, m.Status())
		}
		return nil
	})
}

// landing is an event as the cell has it.
type landing struct {
	host.Saved
	kind      event.Type
	firstTime event.Time
	assumed   bool
}

func (m *machine) landings(sandbox string) (all []landing) {
	m.Helper()
	stream := m.client.Stream(m.ctx, reader.StreamOptions{})
	defer stream.Close()
	testkit.Check(m, stream.Each(m.ctx, func(page *reader.Page) error {
		for _, b := range page.Batches {
			for i, e := range b.All() {
				if at := (host.Saved{Epoch: b.Epoch, Seq: b.FirstSeq + event.Seq(i), Time: e.Time, Moved: e.Moved()}); e.Sandbox == sandbox {
					all = append(all, landing{at, e.Type, e.FirstTime(), event.IsAssumed(e.Labels)})
				}
			}
		}
		return nil
	}))
	return all
}

func (m *machine) wantLandedOnce(id string, as host.Saved) {
	m.Helper()
	as.Duplicate, as.Recalled = false, false // these say how the journal knew, and not where the event is
	if all := m.landings(id); len(all) != 1 || all[0].Saved != as {
		m.Fatalf("%s was confirmed as %+v, and the cell has %+v", id, as, all)
	}
}

func TestP11AnAppendThatOutwaitsADropReturnsWhereItLanded(t *testing.T) {
	m := newMachine(t, host.AckLanded, testkit.Patience)
	m.network.Set(true, 0)
	returned := make(chan []host.Saved, 1)
	go func() { returned <- testkit.Must(m.Append(m.ctx, one(event.Reap, "a"))) }()
	m.wantStates(cell.StateDropped)
	time.Sleep(time.Second) // for the watermark to pass the event
	m.network.Set(false, 0)
	saved := (<-returned)[0]
	if m.wantLandedOnce("a", saved); saved.Epoch != 2 || !saved.Moved || saved.Duplicate {
		t.Errorf("the append returned %+v", saved)
	}
}

func TestP11AHostThatIsCutOffConfirmsOnlyWhatHadLanded(t *testing.T) {
	m := newMachine(t, host.AckLanded, 300*time.Millisecond)
	first := m.land(one(event.Claim, "landed"))[0]
	m.network.Set(true, 0)
	testkit.Eventually(t, "the cut", func() bool { return !m.Status().Connected })

	before := m.Status().SavedSeq
	if m.wantCode(cell.Unavailable, append(one(event.Reap, "beside"), one(event.Claim, "refused")...)); m.Status().SavedSeq != before {
		t.Error("a refused append was written")
	}
	again, err := m.Append(m.ctx, one(event.Claim, "landed"))
	if first.Duplicate = true; err != nil || again[0] != first {
		t.Errorf("a retry of a claim that had landed as %+v returned %+v and %v", first, again, err)
	}
	stop := one(event.Reap, "stop")
	stop[0].Time = event.TimeOf(time.Now())
	m.wantCode(cell.NotLanded, stop)
	m.wantCode(cell.NotLanded, stop)
	if found, err := m.Lookup(m.ctx, journal.Slice(stop)); cell.CodeOf(err) != cell.NotLanded {
		t.Errorf("a lookup of an event that has not landed returned %+v and %v", found, err)
	}
	m.network.Set(false, 0)
	m.wantLandedOnce("stop", m.land(stop)[0])
}

func TestP11AnUnconfirmedEventThatCannotBeReadIsOwedByNobodyAndItsIDIsForgotten(t *testing.T) {
	m := newMachine(t, host.AckLanded, 300*time.Millisecond)
	m.network.Set(true, 0)
	m.wantCode(cell.NotLanded, one(event.Reap, "damaged"))
	segment := m.disk.Paths()[slices.IndexFunc(m.disk.Paths(), func(path string) bool { return strings.HasSuffix(path, ".seg") })]
	end := len(strings.TrimRight(string(testkit.Must(disk.ReadFile(m.disk, segment))), "\x00"))
	m.wantCode(cell.NotLanded, one(event.Reap, "intact"))
	testkit.Check(t, m.Close())
	m.disk.FlipBitAt(segment, int64(end-2))

	// The old network stays cut. It still holds both events, and would deliver them undamaged.
	defer m.network.Set(false, 0)
	m.cfg.Net = testkit.Must(link.New(link.Options{}))
	m.open()
	m.wantStates(cell.StateRetired, cell.StateLive)
	for range 2 {
		m.wantLandedOnce("intact", m.land(one(event.Reap, "intact"))[0])
		m.wantLandedOnce("damaged", m.land(one(event.Reap, "damaged"))[0])
		testkit.Check(t, m.Close())
		m.open()
	}
}

func TestP11ARetryOnANewDiskReturnsWhereTheOldDiskLandedIt(t *testing.T) {
	m := newMachine(t, host.AckLanded, 0)
	first := m.land(one(event.Claim, "a"))[0]
	testkit.Check(t, m.Close())
	m.cfg.FS = memdisk.New(2)
	m.open()
	m.wantLandedOnce("a", m.land(one(event.Claim, "a"))[0])
	m.wantStates(cell.StateDropped, cell.StateLive)
	m.wantLandedOnce("a", first)
}

func TestP11ARetryThatAnOldImageSavedAgainReturnsWhereItsFirstCopyLanded(t *testing.T) {
	m := newMachine(t, host.AckLanded, 300*time.Millisecond)
	image := m.disk.Clone()
	m.land(one(event.Reap, "other"))
	m.land(one(event.Reap, "a"))
	testkit.Check(t, m.Close())
	image.Crash()
	m.cfg.FS = image
	m.network.Set(true, 0)
	m.open()
	m.wantCode(cell.NotLanded, one(event.Reap, "a"))
	m.network.Set(false, 0)
	m.wantLandedOnce("a", m.land(one(event.Reap, "a"))[0])
}

func TestP11ATrackerWaitsOutADropAndRepeatsNothing(t *testing.T) {
	m := newMachine(t, host.AckLanded, 200*time.Millisecond)
	tracker := testkit.Must(host.Track(m.ctx, m.Producer, nil, host.TrackOptions{Lease: 3 * time.Second, Log: slog.New(slog.DiscardHandler)}))
	change := func(step host.Step) host.Change {
		return host.Change{Step: step, Name: host.Name{Tenant: "t", Sandbox: "s"}, At: time.Now()}
	}
	start := change(host.Start)
	start.Size = host.Size{VCPUMilli: 1000}
	testkit.Check(t, tracker.Record(m.ctx, start))
	m.network.Set(true, 0)
	m.wantStates(cell.StateDropped)
	short, cancel := context.WithTimeout(m.ctx, time.Second)
	defer cancel()
	if err := tracker.Record(short, change(host.End)); cell.CodeOf(err) != cell.NotLanded || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a change on a host that is cut off returned %v", err)
	}
	m.network.Set(false, 0)
	testkit.Check(t, tracker.Close(m.ctx))

	counts, renewed := map[event.Type]int{}, map[event.Time]bool{}
	for _, e := range m.landings("s") {
		if counts[e.kind]++; e.kind == event.Renew {
			renewed[e.firstTime] = true
		}
	}
	if counts[event.Claim] != 1 || counts[event.Reap] != 1 || counts[event.Renew] == 0 || counts[event.Renew] != len(renewed) {
		t.Errorf("these landed: %v, with renews of %d times", counts, len(renewed))
	}
}

func TestAForcedRetirementReapsWhatRunsAsAssumed(t *testing.T) {
	for _, ack := range []host.Ack{host.AckLocal, host.AckLanded} {
		t.Run(string(ack), func(t *testing.T) {
			m := newMachine(t, ack, 0)
			m.land(one(event.Claim, "running"))
			testkit.Must(m.Hold(time.Minute))
			testkit.Check(t, m.ForceRetire(m.ctx))
			m.wantStates(cell.StateRetired)
			if all := m.landings("running"); len(all) != 2 || all[1].kind != event.Reap || !all[1].assumed {
				t.Errorf("the running sandbox has the events %+v", all)
			}
			if all := m.landings("first"); len(all) != 1 {
				t.Errorf("a sandbox that had stopped has the events %+v", all)
			}
			m.wantCode(cell.Sealed, one(event.Renew, "late"))
		})
	}
}

// Nothing is left to land, but only a retired epoch tells readers that the host came back and left no usage unbilled.
func TestP6AHostThatIsDroppedWhileItRetiresIsSeenToRetire(t *testing.T) {
	m := newMachine(t, host.AckLanded, 0)
	m.network.Set(true, 0)
	retired := make(chan error, 1)
	go func() { retired <- m.Retire(m.ctx) }()
	m.wantStates(cell.StateDropped)
	m.network.Set(false, 0)
	testkit.Check(t, <-retired)
	if epoch := m.Status().Epoch; epoch != 2 {
		t.Fatalf("Retire succeeded under epoch %d, which was dropped", epoch)
	}
	m.wantStates(cell.StateDropped, cell.StateRetired)
}
