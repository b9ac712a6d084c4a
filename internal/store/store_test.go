package store_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP4TheWatermarkNeverFallsWhicheverReplicaIsAsked(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	c.host("a", "")
	network := c.net(link.Reader, "r")
	var highest event.Time
	for i := range c.addrs {
		c.stops[i]()
		c.start(i)
		from, answered := highest, map[string]bool{}
		testkit.Eventually(c, "every replica to give a newer watermark", func() bool {
			for _, addr := range c.addrs {
				var w cell.Watermark
				if err := network.Call(testkit.Context(c), addr, http.MethodGet, "/v1/watermark", nil, &w); cell.CodeOf(err) == cell.Unavailable {
					continue
				} else if err != nil || w.Watermark < highest {
					t.Fatalf("after %v, %s says %v, %v", highest, addr, w.Watermark, err)
				}
				highest, answered[addr] = w.Watermark, true
			}
			return len(answered) == len(c.addrs) && highest > from
		})
	}
}

func TestP6RetireWaitsForTheSeal(t *testing.T) {
	c, dir := newCell(t, 3, store.Config{}), t.TempDir()
	a := c.host("a", dir)
	saved := c.save(a, 3, 1)
	c.check(a.Close())
	c.command(1, "has not left yet", "host", "retire", "a", "--timeout", "500ms")
	if h := c.watermark().HeldBy; len(h) != 1 || h[0].Reason != cell.Fenced || !strings.Contains(h[0].Remedy, "host adopt") {
		t.Fatalf("held by %+v", h)
	}
	c.host("a", dir)
	testkit.Eventually(c, "a to be back", func() bool { return c.watermark().HeldBy[0].Reason == cell.Healthy })
	c.command(1, "will seal once it is idle: sandboxes are still running", "host", "retire", "a", "--timeout", "6s")
	c.command(0, "all 3 of its events have landed", "host", "retire", "a", "--force")
	c.command(0, `"state": "retired"`, "host", "retire", "a", "--json")
	c.command(1, "has retired", "host", "declare-lost", "a", "--epoch", "1", "--reason", "fire", "--yes")
	c.command(1, `no host "b"`, "host", "retire", "b")
	c.command(1, "no epoch 2", "host", "retire", "a", "--epoch", "2")
	if m := c.sealed(saved); m.Events != 3 || len(m.Losses) != 0 {
		t.Errorf("%+v", m)
	}
}

func TestP6AHostIsNotDoneWhileAnotherEpochHasNotLeft(t *testing.T) {
	c, dirs := newCell(t, 3, store.Config{}), []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		old := c.host("a", dir)
		c.save(old, 3, 1)
		c.check(old.Close())
	}
	c.host("a", "")
	c.host("a", "")
	c.command(1, "a/3 and a/4 are both running", "host", "retire", "a")
	c.command(0, "a/4 has retired", "host", "retire", "a", "--epoch", "4")
	c.command(1, "a/1 is unreachable: the host has gone on with another journal, which does not land this one: land this epoch's with `plimsoll host adopt", "host", "retire", "a")
	c.command(1, "declare-lost a --epoch 2", "host", "retire", "a", "--json")
	c.command(0, "a/3 has retired", "host", "retire", "a", "--epoch", "3")
	c.host("a", "") // a replacement that runs is no reason to keep the old disk
	c.command(1, "a/2 is unreachable", "host", "adopt", "--from", dirs[0])
	if out := c.command(0, "a/2 has left", "host", "adopt", "--from", dirs[1]); strings.Contains(out, "WARN") {
		t.Errorf("an adoption that went well warns: %s", out)
	}
	c.command(0, "a/5 has retired", "host", "retire", "a")
}

func TestOnlyARecoveryCanBeConfirmed(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	c.command(1, "never been recovered", "cell", "recover", "--replica", c.addrs[0], "--confirm")
}

func TestAReplicaAndAJournalRefuseEachOthersDirectory(t *testing.T) {
	c, dir := newCell(t, 1, store.Config{}), t.TempDir()
	c.check(c.host("a", dir).Close())
	c.stops[0]()
	c.command(1, "holds a replica's data", "agent", "--host", "a", "--dir", c.configs[0].Dir, "--listen", testkit.FreeAddr(c.ip))
	c.configs[0].Dir = dir
	if err := store.Run(testkit.Context(c), c.configs[0]); err == nil || !strings.Contains(err.Error(), "holds a host's journal") {
		t.Error(err)
	}
}

func TestP6P8ALostHostIsNamedAndThenMarksItsWindows(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	a, b := c.host("a", ""), c.host("b", "")
	lose := []string{"host", "declare-lost", "b", "--epoch", "1", "--reason", "fire"}
	c.command(2, "--yes", lose...)
	c.command(1, "is connected", append(lose, "--yes")...)
	c.save(b, 2, 1)
	c.check(b.WaitLanded(testkit.Context(c)))
	c.check(b.Close())
	saved := c.save(a, 1, 1)
	testkit.Eventually(c, "b to be named", func() bool {
		w := c.watermark()
		return w.HeldBy[0].Host == "b" && w.HeldBy[0].Reason == cell.Unreachable && w.HeldBy[1].Bound > saved.Add(time.Second)
	})
	c.command(0, "declared lost after seq 2", append(lose, "--yes")...)
	if m := c.sealed(saved); len(m.Losses) != 1 || m.Losses[0].By != "ops" || m.Losses[0].Reason != "fire" || m.Losses[0].LandedSeq != 2 {
		t.Errorf("%+v", m)
	}
}

// destroyAllButTheFirst starts the first replica, which has stopped, beside empty ones.
func (c *testCell) destroyAllButTheFirst() {
	for i := 1; i < len(c.addrs); i++ {
		c.stops[i]()
		c.check(os.RemoveAll(c.configs[i].Dir))
	}
	for i := range c.addrs {
		c.start(i)
	}
}

func TestP7WindowsComeOutTheSameAfterARecovery(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	a := c.host("a", "")
	c.stops[0]() // the survivor will know nothing of b, nor of these events
	b := c.host("b", "")
	c.save(a, 5, 1)
	saved := c.save(b, 7, 1)
	before, published := c.sealed(saved), c.watermark().Watermark
	c.destroyAllButTheFirst()
	c.command(0, "starts again", "cell", "recover", "--replica", c.addrs[0], "--watermark", published.String())
	testkit.Eventually(c, "both hosts to ship again", func() bool {
		var reply struct{ Hosts []cell.Host }
		c.get("/v1/hosts", &reply)
		return len(reply.Hosts) == 2 && reply.Hosts[0].Bound > published && reply.Hosts[1].Bound > published
	})
	for _, path := range []string{"/v1/watermark", "/v1/events", "/v1/windows/" + before.Start.String()} {
		if err := c.net(link.Reader, "r").Call(testkit.Context(c), c.addrs[0], http.MethodGet, path, nil, nil); cell.CodeOf(err) != cell.Unavailable {
			t.Fatalf("%s before the confirmation: %v", path, err)
		}
	}
	for range 2 {
		c.command(0, "confirmed", "cell", "recover", "--replica", c.addrs[0], "--confirm")
	}
	if after := c.sealed(saved); after.Tally != before.Tally || after.Events < 7 {
		t.Errorf("before %+v, after %+v", before, after)
	}
}

func TestP8ARecoveredCellThatDoesNotServeNamesEveryHolder(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	a, b := c.host("a", ""), c.host("b", "")
	c.sealed(c.save(b, 1, 1))
	c.check(errors.Join(a.Close(), b.Close()))
	c.stops[0]()
	c.destroyAllButTheFirst()
	published := event.TimeOf(time.Now())
	c.command(0, "starts again", "cell", "recover", "--replica", c.addrs[0], "--watermark", published.String())
	c.command(0, "confirmed", "cell", "recover", "--replica", c.addrs[0], "--confirm")
	var report cell.Holders
	testkit.Eventually(c, "both hosts to be named", func() bool {
		c.get("/v1/holders", &report)
		return len(report.HeldBy) == 2 && report.HeldBy[0].Reason == cell.Unreachable && report.HeldBy[1].Reason == cell.Unreachable
	})
	for _, want := range []string{"serves no reads", "HELD BY", "\na ", "\nb "} {
		c.command(1, want, "status", "--timeout", "1s")
	}
}

func TestAFullStorePushesBackUntilItsReaderMovesOn(t *testing.T) {
	const budget, rounds, perRound = 2 << 20, 100, 4
	c := newCell(t, 1, store.Config{MaxBytes: budget, Retain: time.Millisecond})
	var pinned cell.Reader
	c.check(c.operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/biller", cell.Reader{}, &pinned))
	a := c.host("a", "")
	for range rounds { // twice the budget, slowly enough that a window fits
		c.save(a, perRound, 10<<10)
		time.Sleep(60 * time.Millisecond)
	}
	testkit.Eventually(c, "push-back to be explained", func() bool { return strings.Contains(c.watermark().HeldBy[0].Detail, "too full") })
	var status cell.Status
	if c.get("/v1/status", &status); status.Bytes > budget {
		t.Errorf("the log has %d bytes", status.Bytes)
	}
	c.get("/v1/events?limit=1&cursor="+pinned.Cursor.String(), nil)

	c.check(c.operator.Call(testkit.Context(c), http.MethodDelete, "/v1/readers/biller", nil, nil))
	testkit.Eventually(c, "everything to land", func() bool { return a.Status().LandedSeq == rounds*perRound })
	if err := c.operator.Call(testkit.Context(c), http.MethodPut, "/v1/readers/biller", pinned, nil); cell.CodeOf(err) != cell.CursorExpired {
		t.Errorf("registering at a deleted position: %v", err)
	}
}

func TestABatchLargerThanTheStoreStillLands(t *testing.T) {
	c, dir := newCell(t, 1, store.Config{MaxBytes: 2 << 20, Retain: time.Millisecond}), t.TempDir()
	a := c.host("a", dir)
	c.stops[0]()
	for range 50 {
		c.save(a, 5, 10<<10)
		time.Sleep(100 * time.Millisecond)
	}
	c.check(a.Compact(testkit.Context(c)))
	c.start(0)
	testkit.Eventually(c, "everything to land", func() bool { return a.Status().LandedSeq == 250 })
	if epoch := a.Status().Epoch; epoch != 1 {
		t.Errorf("the host went on as epoch %d", epoch)
	}
}

func TestEachRoleDoesOnlyItsOwnJob(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	c.host("a", "")
	nets := map[link.Role]*link.Net{}
	for _, role := range link.Roles {
		nets[role] = c.net(role, "me")
	}
	for request, allowed := range map[string][]link.Role{
		"GET /v1/status":                link.Roles,
		"GET /v1/watermark":             {link.Reader, link.Operator},
		"GET /v1/holders":               {link.Reader, link.Operator},
		"GET /v1/hosts":                 {link.Reader, link.Operator},
		"GET /v1/readers":               {link.Reader, link.Operator},
		"PUT /v1/readers/me":            {link.Reader, link.Operator},
		"PUT /v1/readers/other":         {link.Operator},
		"DELETE /v1/readers/other":      {link.Operator},
		"POST /v1/hosts/b/1/fence":      {link.Operator},
		"POST /v1/hosts/b/1/lost":       {link.Operator},
		"PUT /v1/readers/me/dropped":    {link.Operator}, // and the cell's only biller
		"GET /healthz":                  link.Roles,
		"GET /readyz":                   link.Roles,
		"GET /metrics":                  link.Roles,
		"GET /":                         {link.Reader, link.Operator},
		"GET /v1/replicas":              {link.Reader, link.Operator},
		"GET /v1/events":                {link.Reader, link.Operator},
		"GET /v1/windows":               {link.Reader, link.Operator},
		"GET /v1/windows/0":             {link.Reader, link.Operator},
		"GET /v1/backup/log":            {link.Reader, link.Operator},
		"GET /v1/backup/checkpoint":     {link.Reader, link.Operator},
		"GET /v1/backup/archived":       {link.Reader, link.Operator},
		"PUT /v1/backup/archived/me":    {link.Reader, link.Operator},
		"PUT /v1/backup/archived/other": {link.Operator},
		"POST /v1/names":                {link.Reader, link.Operator},
		"GET " + link.TurnPath:          {link.Reader, link.Operator, link.Replica},
		"POST /v1/cell/upgrade":         {link.Operator},
		"POST /v1/cell/accept-clocks":   {link.Operator},
		"POST /v1/cell/correct":         {link.Operator},
		"POST /v1/cell/expect-bills":    {link.Operator},
		"POST /v1/cell/bills":           {link.Operator},
		"PUT /v1/readers/other/dropped": {link.Operator},
		"DELETE /v1/cell/dropped":       {link.Operator},
		"POST /v1/cell/confirm":         {link.Operator},
		"GET /v1/cell/member":           {link.Operator},
		"POST /v1/cell/init":            {link.Operator},
		"POST /v1/cell/add":             {link.Operator},
		"POST /v1/cell/remove":          {link.Operator},
		"POST /v1/cell/vouch":           {link.Operator},
		"POST /v1/cell/recover":         {link.Operator},
	} {
		method, path, _ := strings.Cut(request, " ")
		for role, network := range nets {
			for _, addr := range c.addrs { // followers pass requests on, and must keep the caller's role
				var err error
				testkit.Eventually(c, "an answer", func() bool {
					err = network.Call(testkit.Context(c), addr, method, path, nil, nil)
					return cell.CodeOf(err) != cell.Unavailable
				})
				if (cell.CodeOf(err) != cell.Forbidden) != slices.Contains(allowed, role) {
					t.Errorf("%s as %s: %v", request, role, err)
				}
			}
		}
	}
	for service, allowed := range map[string][]link.Role{"raft": {link.Replica}, wire.ShipService: {link.Host, link.Operator}} {
		for role, network := range nets {
			conn, err := network.Dial(testkit.Context(c), c.addrs[0], service)
			if (err == nil) != slices.Contains(allowed, role) {
				t.Errorf("%s as %s: %v", service, role, err)
			} else if err == nil {
				c.check(conn.Close())
			}
		}
	}
	for want, hello := range map[string]*wire.Hello{"only as itself": {Host: "a"}, "only an operator": {Host: "me", Fence: true}, "must be a hello": nil} {
		conn, err := nets[link.Host].Dial(testkit.Context(c), c.addrs[0], wire.ShipService)
		c.check(err)
		var down wire.Down
		c.check(conn.Send(&wire.Up{Hello: hello}))
		c.check(conn.Recv(&down))
		c.check(conn.Close())
		if down.Refusal.GetKind() != wire.RefusalKind_REFUSAL_DENIED || !strings.Contains(down.Refusal.Message, want) {
			t.Errorf("want %q, got %v", want, &down)
		}
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	ahead, foreign := c.watermark().Cursor, c.watermark().Cursor
	ahead.Index, foreign.Cell = 1<<40, 1
	for _, r := range []struct {
		method, path string
		body         any
		want         cell.Code
	}{
		{http.MethodPut, "/v1/readers/r", map[string]string{"cursor": "nonsense"}, cell.BadCursor},
		{http.MethodPut, "/v1/readers/r", cell.Reader{Cursor: ahead}, cell.BadCursor},
		{http.MethodPut, "/v1/readers/r", cell.Reader{Cursor: foreign}, cell.BadCursor},
		{http.MethodPut, "/v1/readers/a%20b", nil, cell.Invalid},
		{http.MethodPost, "/v1/hosts/a/one/fence", nil, cell.Invalid},
		{http.MethodPost, "/v1/hosts/a/1/fence", nil, cell.NotFound},
		{http.MethodPost, "/v1/hosts/a/1/lost", nil, cell.Invalid},
	} {
		if err := c.operator.Call(testkit.Context(c), r.method, r.path, r.body, nil); cell.CodeOf(err) != r.want {
			t.Errorf("%s %s %v: %v, want %s", r.method, r.path, r.body, err, r.want)
		}
	}
	var reply struct{ Readers []cell.Reader }
	if c.get("/v1/readers", &reply); len(reply.Readers) != 0 {
		t.Errorf("registered: %v", reply.Readers)
	}
}

func TestMonitoringUsesMetricsThatExist(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	a := c.host("a", "")
	c.save(a, 3, 1)
	network := c.net(link.Reader, "prometheus")
	var metrics string
	testkit.Retry(c, func() error { // a reader has series of its own
		return network.Call(testkit.Context(c), c.addrs[0], http.MethodPut, "/v1/readers/prometheus", nil, nil)
	})
	testkit.Eventually(c, "the metrics to show the host and the reader", func() bool {
		resp, err := network.Client().Get(network.URL(c.addrs[0], "/metrics"))
		c.check(err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		c.check(err)
		metrics = string(body)
		return strings.Contains(metrics, "plimsoll_store_events_total 3\n") && strings.Contains(metrics, `plimsoll_store_producers{reason="healthy"} 1`) &&
			strings.Contains(metrics, `{reader="prometheus"}`)
	})
	for _, path := range []string{"packaging/monitoring/alerts.yml", "packaging/monitoring/dashboard.json", "docs/operating/monitoring.md"} {
		text, err := os.ReadFile("../../" + path)
		c.check(err)
		for _, name := range regexp.MustCompile(`plimsoll_store_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s uses %s", path, name)
			}
		}
	}
}

func TestP7ALossThatIsDeclaredAgainGivesNoSecondManifest(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	a, b := c.host("a", ""), c.host("b", "")
	kept := c.sealed(c.save(a, 1, 1))
	testkit.Eventually(c, "the survivor to have that window", func() bool {
		var m cell.Manifest
		return c.net(link.Reader, "r").Call(testkit.Context(c), c.addrs[0], http.MethodGet, "/v1/windows/"+kept.Start.String(), nil, &m) == nil
	})
	c.stops[0]()
	saved := c.save(b, 7, 1)
	testkit.Eventually(c, "b's events to land", func() bool { return b.Status().LandedSeq == 7 })
	c.check(b.Close())
	lose := func(at int, reason string) {
		testkit.Eventually(c, "the loss", func() bool {
			path := store.HostPath(event.Producer{Host: "b", Epoch: 1}, "lost")
			return c.net(link.Operator, "op").Call(testkit.Context(c), c.addrs[at], http.MethodPost, path, store.HostChange{Reason: reason}, nil) == nil
		})
	}
	lose(1, "first")
	before, published := c.sealed(saved), c.watermark().Watermark
	c.destroyAllButTheFirst()
	c.command(0, "starts again", "cell", "recover", "--replica", c.addrs[0], "--watermark", published.String())
	lose(0, "second")
	c.command(0, "confirmed", "cell", "recover", "--replica", c.addrs[0], "--confirm")
	if after := c.sealed(saved); !after.Resealed || after.Tally == before.Tally || len(after.Losses) != 1 {
		t.Errorf("before %+v, after %+v", before, after)
	}
	for start, want := range map[event.Time]cell.Code{kept.Start: "", before.Start: cell.Resealed} {
		var m cell.Manifest
		if err := c.net(link.Reader, "r").Call(testkit.Context(c), c.addrs[0], http.MethodGet, "/v1/windows/"+start.String(), nil, &m); cell.CodeOf(err) != want {
			t.Errorf("the window at %v is %+v: %v", start, m, err)
		}
	}
}
