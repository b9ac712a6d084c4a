package collect_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	lease  = 30 * time.Second
	period = lease / 3
	// settling is long enough for a collector to reach its source again, and for a renew to be saved.
	settling = 25 * time.Second
)

// machine has a collector, and an agent's real tracker and journal. It runs under synctest.
type machine struct {
	*testing.T
	random    *rand.Rand
	newSource func() collect.Source
	journal   *memjournal.Journal
	disk      *memdisk.FS // the collector's
	agentDisk *memdisk.FS
	downs     []time.Time // when the machine went down
	booted    time.Time
	metrics   *prometheus.Registry
	log       bytes.Buffer
	stop      func() error // ends the collector, and is nil while none runs

	mu          sync.Mutex // guards the fields below
	agent       *hosted.Service
	killed      bool         // the collector's process makes no more requests
	lostReplies int          // how many of the next requests take effect and get no answer
	lostLater   int          // how many requests are answered first
	givenMeters int          // in all requests
	expiries    []event.Time // when the journal forgot the meters' ids
}

func newMachine(t *testing.T, seed uint64, newSource func() collect.Source) *machine {
	m := &machine{
		T: t, random: testkit.Rand(seed), newSource: newSource, journal: memjournal.New(),
		disk: memdisk.New(seed), agentDisk: memdisk.New(seed), booted: time.Now().Add(-time.Hour),
	}
	testkit.Check(t, m.agentDisk.MkdirAll("/agent"))
	m.startAgent()
	t.Cleanup(func() {
		m.kill()
		m.stopAgent()
	})
	return m
}

func (m *machine) bootID() string { return fmt.Sprint("boot-", len(m.downs)) }

func (m *machine) open() (*collect.Collector, error) {
	bootID, booted := m.bootID(), m.booted
	m.metrics = prometheus.NewRegistry()
	return collect.Open(collect.Options{
		Name: "test", Agent: m, Files: m.disk, Dir: "/state", Lease: lease, Metrics: m.metrics, Log: slog.New(slog.NewTextHandler(&m.log, nil)),
		Now: func() collect.Moment {
			return collect.Moment{At: time.Now(), Uptime: event.Uptime{BootID: bootID, Elapsed: time.Since(booted)}}
		},
	})
}

// start starts the collector, unless it runs.
func (m *machine) start() {
	if m.stop != nil {
		return
	}
	m.set(func() { m.killed = false })
	c := testkit.Must(m.open())
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	source := m.newSource()
	go func() { ended <- c.Run(ctx, source) }()
	m.stop = func() error {
		cancel()
		err := <-ended
		m.stop = nil
		return errors.Join(err, c.Close())
	}
	synctest.Wait()
}

// kill ends the collector at once, and drops what it has not synced.
func (m *machine) kill() {
	if m.stop == nil {
		return
	}
	m.set(func() { m.killed = true })
	m.disk.DieAfter(0)
	_ = m.stop() // it fails to save
	m.disk.Crash()
}

// dieInASave kills the collector in one of its next writes.
func (m *machine) dieInASave() {
	m.disk.DieAfter(m.random.IntN(8))
	for waited := 0; !m.disk.Dead() && waited < 20; waited++ {
		m.sleep(100 * time.Millisecond)
	}
	m.kill()
}

func (m *machine) set(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *machine) startAgent() {
	if m.agent == nil {
		quiet := slog.New(slog.DiscardHandler)
		list := testkit.Must(tokens.Open(m.agentDisk, "/agent", "test", quiet))
		m.set(func() {
			m.agent = hosted.New(hosted.Options{Journal: forgetful{m.journal, m}, Admit: func() error { return nil }, Tokens: list, Name: "test", Log: quiet})
		})
	}
}

func (m *machine) stopAgent() {
	synctest.Wait()
	if m.agent != nil {
		m.agent.Close()
		m.set(func() { m.agent = nil })
	}
}

// reboot leaves the agent running, and the collector stopped.
func (m *machine) reboot(outage time.Duration) {
	m.kill()
	m.stopAgent()
	m.downs = append(m.downs, time.Now())
	m.journal.RebootFor(outage)
	m.booted = time.Now()
	m.startAgent()
}

// Call implements collect.Agent.
func (m *machine) Call(ctx context.Context, method, path string, body []byte, reply any) (err error) {
	var agent *hosted.Service
	lost := false
	m.set(func() {
		m.givenMeters += bytes.Count(body, []byte(`"meters"`))
		if agent = m.agent; m.killed {
			agent = nil
		}
		if m.lostLater--; m.lostLater < 0 && m.lostReplies > 0 {
			lost, m.lostReplies = true, m.lostReplies-1
		}
	})
	if agent == nil {
		return errors.New("no agent answers")
	}
	if path == "/v1/sandboxes" {
		return json.Unmarshal(testkit.Must(json.Marshal(m.journal.Running().ForDaemon(), jsonv1.FormatDurationAsNano(true))), reply)
	}
	path, query, _ := strings.Cut(strings.TrimPrefix(path, "/v1/trackers/"), "?")
	token, verb, _ := strings.Cut(path, "/")
	if method == http.MethodGet {
		ranAt := testkit.Must(event.ParseTime(testkit.Must(url.ParseQuery(query)).Get("ran_at")))
		return json.Unmarshal(testkit.Must(json.Marshal(agent.Standing(token, ranAt))), reply)
	}
	serve := map[string]func(context.Context, hosted.Request) (hosted.Reply, error){"": agent.Start, "changes": agent.Changes, "alive": agent.Alive}[verb]
	_, err = serve(context.WithoutCancel(ctx), hosted.Request{Token: token, Body: io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))})
	if lost {
		return errors.New("the agent gave no answer")
	}
	return err
}

func (m *machine) listed() (names []host.Name) {
	for _, s := range m.journal.Running().Sandboxes {
		names = append(names, s.Name)
	}
	return names
}

func (m *machine) sleep(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// settle ends every fault of the machine, and lets the collector catch up.
func (m *machine) settle() {
	m.startAgent()
	m.set(func() { m.lostReplies = 0 })
	m.start()
	m.sleep(settling)
}

// failAgent brings about or ends a fault of the agent.
func (m *machine) failAgent() {
	switch m.random.IntN(3) {
	case 0:
		m.stopAgent()
	case 1:
		m.startAgent()
	case 2:
		m.set(func() { m.lostLater, m.lostReplies = m.random.IntN(3), 1+m.random.IntN(2) })
	}
}

// failCollector stops the collector in one of three ways.
func (m *machine) failCollector() {
	switch how := m.random.IntN(3); {
	case m.stop == nil:
	case how == 0:
		m.kill()
	case how == 1:
		m.dieInASave()
	default:
		testkit.Check(m, m.stop())
	}
}

func (m *machine) metric(name string) float64 {
	for _, family := range testkit.Must(m.metrics.Gather()) {
		if family.GetName() == "plimsoll_collect_"+name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	panic("there is no metric " + name)
}

// span is some time, in which a sandbox may have had some terms.
type span struct {
	from, to time.Time
	terms    string
}

func (s span) has(t time.Time) bool { return !t.Before(s.from) && t.Before(s.to) }

func termsAt(spans []span, t time.Time) string {
	var all []string
	for _, s := range spans {
		if s.has(t) {
			all = append(all, s.terms)
		}
	}
	return strings.Join(all, " and ")
}

// bill is what the billing rules make of one sandbox's events.
type bill struct {
	first   event.Time // the earliest of its events that is no note
	charged []span
	meters  map[string]int64
}

// bills returns those of each tenant's sandboxes.
func (m *machine) bills() map[string][]bill {
	histories := map[host.Name][]naive.Event{}
	for i, e := range m.journal.Events() {
		name := host.Name{Tenant: e.Tenant, Sandbox: e.Sandbox}
		histories[name] = append(histories[name], naive.Event{Producer: event.Producer{Host: "test", Epoch: 1}, Seq: event.Seq(i + 1), Event: e})
	}
	all := map[string][]bill{}
	for name, history := range histories {
		b := bill{first: event.MaxTime, meters: map[string]int64{}}
		for _, c := range naive.Rules(history).Covers {
			terms := fmt.Sprint(c.VCPUMilli, " ", c.MemoryMiB)
			for _, size := range c.Sizes {
				terms += fmt.Sprint(" ", size.Name, "=", size.Amount)
			}
			for _, dimension := range c.Dimensions {
				terms += " " + dimension.Name + ":" + dimension.Text
			}
			b.charged = append(b.charged, span{c.From.Std(), c.To.Std(), terms})
		}
		for _, e := range history {
			if e.Note == 0 { // a doubt is dated just before the take that follows it
				b.first = min(b.first, e.Time)
			}
			for _, value := range e.Values {
				if !event.IsSize(value.Name) {
					b.meters[value.Name] += value.Amount
				}
			}
		}
		all[name.Tenant] = append(all[name.Tenant], b)
	}
	return all
}

// life is what really happened to a sandbox.
type life struct {
	ran     []span
	changes []time.Time
	until   time.Time // of the last change, not cut to a whole second
}

var forever = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// become takes the sandbox's new terms, which are empty if it has stopped.
func (l *life) become(at time.Time, terms string) {
	if n := len(l.ran); n > 0 && l.ran[n-1].to.After(at) {
		l.ran[n-1].to = at
	}
	if terms != "" {
		l.ran = append(l.ran, span{at, forever, terms})
	}
	l.changes, l.until = append(l.changes, at), time.Now()
}

// judge compares every instant. A blind span in which the sandbox changed excuses free time, and one charge by terms that
// the sandbox has had, from its first start to its last end. It excuses such a charge after that end only in the last lease
// before a reboot, where an unseen death leaves the same evidence as a sandbox that ran on. See docs/reference/limits.md.
func (l *life) judge(charged, blind []span, downs []time.Time) error {
	var edges []time.Time
	for _, s := range slices.Concat(l.ran, charged, blind) {
		edges = append(edges, s.from, s.to)
	}
	slices.SortFunc(edges, time.Time.Compare)
	for i := 1; i < len(edges); i++ {
		at := edges[i-1]
		ran, billed := termsAt(l.ran, at), termsAt(charged, at)
		if ran == billed || edges[i].Sub(at) < 10*time.Microsecond {
			continue
		}
		unseen := slices.ContainsFunc(blind, func(s span) bool { return s.has(at) && slices.ContainsFunc(l.changes, s.has) })
		lastLease := slices.ContainsFunc(downs, func(down time.Time) bool { return !at.Before(down.Add(-lease)) && !edges[i].After(down) })
		hasHad := slices.ContainsFunc(l.ran, func(s span) bool { return s.terms == billed })
		mayHaveRun := hasHad && !at.Before(l.ran[0].from) && (!edges[i].After(l.until) || lastLease)
		if !unseen || billed != "" && !mayHaveRun {
			return fmt.Errorf("from %s to %s it ran as %q, and is billed as %q", at.Format(time.StampMicro), edges[i].Format(time.StampMicro), ran, billed)
		}
	}
	return nil
}

// explain logs a tenant's events.
func (m *machine) explain(tenant string) {
	for _, e := range m.journal.Events() {
		if e.Tenant == tenant {
			m.Log(e.Time.Std().Format(time.StampMicro), e.Sandbox, e.Type, e.Note, e.Change, e.Boot, e.Values, e.Labels)
		}
	}
}

var moreSeeds = flag.Uint64("seeds", 0, "try this many seeds, if that is more than usual")

// seeds runs a story for each seed.
func seeds(t *testing.T, count uint64, story func(*testing.T, uint64)) {
	for seed := range max(testkit.Seeds(count), *moreSeeds) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { story(t, seed) })
		})
	}
}
