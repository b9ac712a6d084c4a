package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
)

// guards sends what must be refused. If any of it is saved all the same, the check finds an event that nobody wrote.
func guards(c *cell, _ *rand.Rand) {
	h, other := c.hosts[0], c.newCell("other")
	spare, stopped := other.enrol(), other.enrol()
	c.settle()
	expect := func(what string, want int, err error) {
		if c.note("guard", what); statusOf(err) != want {
			c.broken("%s: got %v, want status %d", what, err, want)
		}
	}
	event := func(field string, value any) map[string]any {
		e := map[string]any{"type": "claim", "tenant": "t", "sandbox": "s"}
		e[field] = value
		return e
	}
	labels := map[string]string{}
	for i := range 257 {
		labels[fmt.Sprint(i)] = ""
	}
	post := func(h *host, events ...any) error {
		return h.agent.call(c.ctx, "localhost", "/v1/events", events, new(any))
	}
	good := event("type", "claim")
	expect("an unknown field", 400, post(h, good, event("colour", 1)))
	expect("an unknown type", 400, post(h, good, event("type", "nap")))
	expect("a time without an offset", 400, post(h, good, event("time", "2027-01-04T10:00:00")))
	expect("a value past int64", 400, post(h, good, event("values", map[string]string{"x": "9223372036854775808"})))
	expect("an event over 64 KiB", 413, post(h, good, event("tenant", strings.Repeat("x", 65<<10))))
	expect("257 labels", 413, post(h, good, event("labels", labels)))
	expect("a hold of over 5 minutes", 400, h.agent.call(c.ctx, "localhost", "/v1/holds", map[string]string{"ttl": "301s"}, new(any)))
	expect("headers over 8 KiB", 431, h.agent.call(c.ctx, "localhost", "/v1/events", encoded{header: http.Header{"X": {strings.Repeat("x", 9<<10)}}}, new(any)))
	expect("a negative size", 400, post(h, good, event("values", map[string]int{"vcpu_milli": -1})))
	expect("a time beyond --max-late", 400, post(h, good, event("time", now()-25*hour)))
	expect("an unknown encoding", 415, h.agent.call(c.ctx, "localhost", "/v1/events", encoded{[]byte("{}"), http.Header{"Content-Encoding": {"br"}}}, new(any)))
	refusalsChangeNothing(h)
	changed := event("id", "k")
	changed["tenant"] = "u"
	expect("a new id", 200, post(spare, event("id", "k")))
	expect("the id with other content", 409, post(spare, changed))
	other.refuse("host", "retire", spare.host) // a sandbox runs there
	spare.retire(1)
	expect("an append to a sealed journal", 410, post(spare, good))

	as := func(name, path string, body any) error {
		client, err := newClient(c.path("tls/"+name), "", readTimeout)
		must(err)
		return client.call(c.ctx, c.addrs[c.leader()], path, body, new(any))
	}
	var foreign watermarkReply
	c.await("the other cell", func() bool { return other.ask("/v1/watermark", &foreign) })
	expect("another cell's cursor", 400, as("audit", "/v1/events?cursor="+url.QueryEscape(foreign.Cursor), nil))
	expect("a host that reads", 403, as(h.host, "/v1/events", nil))
	expect("a reader that fences", 403, as("audit", "/v1/hosts/"+h.host+"/1/fence", struct{}{}))
	expect("a host that declares a loss", 403, as(h.host, "/v1/hosts/"+c.hosts[1].host+"/1/lost", map[string]string{"reason": "x"}))
	c.run("certs", "ca", "--ca-dir", c.path("ca2"))
	c.run("certs", "issue", "operator", "stranger", "--ca-dir", c.path("ca2"), "--out", c.path("tls/stranger"))
	ca, err := os.ReadFile(c.path("tls/ops/ca.pem"))
	must(err)
	must(os.WriteFile(c.path("tls/stranger/ca.pem"), ca, 0o600))
	expect("another CA's certificate", 0, as("stranger", "/v1/events", nil))

	c.refuse("host", "adopt", "--from", h.dir()) // its agent runs
	c.refuse("cell", "recover", "--replica", c.addrs[0], "--watermark", now().String())
	c.refuse("cell", "add", "--replica", other.addrs[0])
	other.refuse("cell", "init", "--name", "third")
	stopped.kill()
	c.refuse("host", "adopt", "--from", stopped.dir())
	c.await("a closed window", func() bool {
		listed, err := billWatcher{c.Plimsoll, c.DB}.read()
		return err == nil && len(listed.Windows) > 0
	})
	other.refuse("tally", "--db", c.DB) // the database is pinned to other cells
	if c.attempt(patience, c.asOperator("host", "list", "--store", other.addrs[0])...) == nil {
		c.broken("host list answered for one of two cells")
	}
	c.expectFleetHolder(stopped)
}

// expectFleetHolder asks `status` about this cell and that of a host which has died. That host must hold the fleet.
func (c *cell) expectFleetHolder(dead *host) {
	c.sleep(float64(reasonDelay / second))
	c.settle()
	replies, err := printed[watermarkReply](c.Plimsoll, c.asOperator(append([]string{"status", "--json"}, dead.cell.storeFlag()...)...)...)
	must(err)
	want, fleet := dead.cell.epochs("?host=" + dead.host)[0], replies[0]
	if fleet.Watermark != want.Bound || len(fleet.HeldBy) == 0 || fleet.HeldBy[0].producer != want.producer {
		c.broken("%+v holds the fleet, and status gave %+v", want, fleet)
	}
}

// refusalsChangeNothing has a held event refused for its neighbour's fault. Its hold must stand, and its id be unspent.
func refusalsChangeNothing(h *host) {
	l := h.lab
	caller := h.writer().newLane(l.rec, h.name+" refused", 0)
	defer caller.agent.http.CloseIdleConnections()
	first, call := caller.invent(true), appendCall{Host: h.host, Events: []usage{caller.invent(true)}}
	first.Time = 0
	caller.try(appendCall{Host: h.host, Events: []usage{first}}, func() bool { return false })
	stillHeld := caller.hold(caller.agent, &call)
	first.Tenant += " changed"
	if err := h.agent.call(l.ctx, "localhost", "/v1/events", []usage{call.Events[0], first}, nil); statusOf(err) != http.StatusConflict {
		l.broken("an id with other content got %v", err)
	}
	l.sleep(1.5) // in which the floor would pass a hold that had ended
	if !h.listsHold(call.Events[0].Hold) {
		l.broken("%s does not list a hold whose event it refused", h.host)
	}
	caller.try(call, stillHeld)
	if h.listsHold(call.Events[0].Hold) {
		l.broken("%s lists a hold whose event it has saved", h.host)
	}
}

func (h *host) listsHold(token string) bool {
	var listed struct{ Holds []struct{ Hold string } }
	must(h.agent.call(h.lab.ctx, "localhost", "/v1/holds", nil, &listed))
	return slices.Contains(listed.Holds, struct{ Hold string }{token})
}
