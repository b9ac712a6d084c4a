package kubetest

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	agentSocket     = "/run/plimsoll-agent/agent.sock"
	eventsPerAppend = 50
	appendEvery     = 25 * time.Millisecond
)

// agentNodes are the nodes that commonValues gives an agent.
var agentNodes = []string{"b1", "b2"}

// load appends usage on each node with an agent. Every event has one token, and is sent until it is confirmed.
type load struct {
	release   *release
	confirmed atomic.Int64
	stops     []func()
}

// askAgent makes a request through the socket that a node's workloads mount.
func (r *release) askAgent(node, method, path, body string, out any) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", r.onNode(node, agentSocket))
	}
	client := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	return exchange(client, testkit.Must(http.NewRequest(method, "http://localhost"+path, strings.NewReader(body))), out)
}

func (r *release) startLoad() *load {
	l := &load{release: r}
	for _, node := range agentNodes {
		l.stops = append(l.stops, testkit.Background(r, func(ctx context.Context) error {
			for batch := 0; clock.Sleep(ctx, appendEvery); batch++ {
				l.send(node, batch)
			}
			return nil
		}))
	}
	return l
}

func (l *load) send(node string, batch int) {
	events := make([]string, eventsPerAppend)
	for i := range events {
		events[i] = fmt.Sprintf(`{"id": "%d-%d", "type": "usage", "tenant": "acme", "sandbox": %q, "values": {"tokens": 1}}`, batch, i, node)
	}
	for l.release.askAgent(node, http.MethodPost, "/v1/events", "["+strings.Join(events, ",")+"]", nil) != nil {
		if !clock.Sleep(l.release.Context(), appendEvery) {
			return
		}
	}
	l.confirmed.Add(eventsPerAppend)
}

// stop returns once every event that was sent has been confirmed.
func (l *load) stop() {
	for _, stop := range l.stops {
		stop()
	}
}

// checkBills checks that the bills come to exactly what was confirmed.
func (l *load) checkBills() {
	r := l.release
	billed := r.billedSoFar("acme")
	if billed != l.confirmed.Load() || billed == 0 {
		r.Errorf("%d tokens are billed, and %d were confirmed", billed, l.confirmed.Load())
	}
	r.Logf("%d events were billed", billed)
}

// billedSoFar waits until the present window has closed, and returns a tenant's tokens.
func (r *release) billedSoFar(tenant string) (tokens int64) {
	r.Helper()
	end := time.Now().Add(time.Second).UTC().Format(time.RFC3339)
	var rows string
	testkit.Retry(r, func() (err error) {
		rows, err = r.readyPods("biller")[0].exec("bills", "--tenant", tenant, "--to", end, "--format", "jsonl")
		return err
	})
	for line := range strings.Lines(rows) {
		var row billedRow
		testkit.Check(r, json.Unmarshal([]byte(line), &row))
		tokens += row.Values.Tokens
	}
	return tokens
}

type billedRow struct {
	Tenant string
	Values struct{ Tokens int64 }
}
