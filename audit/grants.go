package main

// P10: with grants, an absent host holds up only its own tenants, and no tenant's watermark is wrong.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"
)

// early is what a page says of the windows that are final for most tenants.
type early struct {
	summary
	Frontier micros            `json:"frontier"`
	Held     map[string]micros `json:"held_tenants"`
}

// tenantMark is the reply of GET /v1/watermark?tenant=T.
type tenantMark struct {
	Tenant    string `json:"tenant"`
	Watermark micros `json:"watermark"`
}

// absence takes hosts away one by one, and then two at once. Meanwhile the other hosts' tenants must be billed.
func absence(c *cell, rng *rand.Rand) {
	c.sleep(4) // for the hosts to give up the grant for all tenants
	for _, h := range c.hosts[3:] {
		c.note(faultSteady, h.host)
	}
	cut := func(h *host) {
		h.cut(true)
		h.away(c.outlast)
		h.cut(false)
	}
	fail := func(h *host) {
		h.daemon.fail(func() {
			h.away(c.outlast)
			h.start()
		})
	}
	deadline := time.Now().Add(30 * time.Second)
	c.together(repeatFor(deadline, rng, c.harassBiller), func() {
		cut(c.hosts[0])
		fail(c.hosts[1])
		c.together(func() { cut(c.hosts[2]) }, func() { c.sleep(3); fail(c.hosts[0]) })
		c.hosts[1].strand(3)
		c.outlast()
		c.hosts[1].adopt(patience)
		c.hosts[1].boot("--rejoin")
	})
	c.settle()
}

// outlast waits until some tenant has been billed for a later window, which an absent host keeps open.
func (c *cell) outlast() {
	from := now()
	c.await("a tenant to be billed without an absent host", func() bool {
		listed, err := billWatcher{c.Plimsoll, c.DB}.read()
		return err == nil && slices.ContainsFunc(listed.Rows, func(row billRow) bool { return row.Start > from+2*window })
	})
}

// recoverPartlyClosed has the replicas destroyed while a host is cut off, and windows are closed for only some tenants.
func recoverPartlyClosed(c *cell, rng *rand.Rand) {
	c.beforeDisaster = func() (after func()) {
		h := c.hosts[5]
		h.cut(true)
		c.outlast()
		return func() { h.cut(false) }
	}
	recoverCell(c, rng, missedNothing)
}

// hopByTenant reads up to the cursor of one tenant's watermark after another.
func (w *watch) hopByTenant(ctx context.Context) {
	for p := w.newPass(); rest(ctx, pollEvery/4); {
		brief, cancel := context.WithTimeout(ctx, impatience)
		l, goal := w.line(w.anyReplica()), &watermarkReply{}
		tenant := "acme"
		if len(p.tenants) > 0 {
			tenant = p.tenants[rand.IntN(len(p.tenants))]
		}
		err := w.call(brief, l.Replica, "/v1/watermark?tenant="+url.QueryEscape(tenant), nil, goal)
		if err == nil {
			l.TenantMark = &tenantMark{tenant, goal.Watermark}
			w.rec.add(l)
			p.promised, goal.Watermark = l.TenantMark, 0
		}
		for done := false; err == nil && !done; {
			done, err = w.next(brief, &p, w.anyReplica(), 1000, goal, false)
		}
		cancel()
	}
}

// tenantMarks is the highest watermark that a pass has been given for each tenant.
type tenantMarks struct {
	frontier micros
	own      map[string]micros // for those that are not simply at the frontier
}

func (m *tenantMarks) of(tenant string) micros {
	if mark, own := m.own[tenant]; own {
		return mark
	}
	return m.frontier
}

// takeMarks checks what a page says of tenants against what its pass has read and been told, and remembers it.
func (c *cellCheck) takeMarks(w *walk, p *page) {
	m := &w.tenants
	if mark := p.PromisedTo; mark != nil {
		m.own[mark.Tenant] = max(m.of(mark.Tenant), mark.Watermark)
	}
	if p.Early == nil {
		return
	}
	counted := summarize(p.Watermark-p.Watermark%c.window, p.Early.Frontier, w.events)
	c.expect("P10 early counts", p.Early.summary == counted, "%s: at %v the page has %v, and the stream %v", w.name, p.Early.Frontier, p.Early.summary, counted)
	for tenant := range p.Early.Held {
		m.own[tenant] = m.of(tenant)
	}
	for tenant, was := range m.own {
		m.own[tenant] = cmp.Or(p.Early.Held[tenant], p.Early.Frontier)
		c.expect("P10 never falls", m.own[tenant] >= was, "%s: a page gave %q %v after %v", w.name, tenant, m.own[tenant], was)
	}
	c.expect("P10 never falls", p.Early.Frontier >= m.frontier, "%s: the frontier was %v after %v", w.name, p.Early.Frontier, m.frontier)
	m.frontier = p.Early.Frontier
}

// checkTenantQueries checks each tenant's watermark against the replies before it. One recorder asks one at a time.
func (c *cellCheck) checkTenantQueries() {
	known := map[[2]string]micros{}
	for _, l := range c.lines {
		if mark := l.TenantMark; mark != nil {
			key := [2]string{l.Recorder, mark.Tenant}
			c.expect("P10 never falls", mark.Watermark >= known[key], "at %v, %s gave %+v after %v", l.Sent, l.Replica, *mark, known[key])
			known[key] = max(known[key], mark.Watermark)
		}
	}
}

// movedToGrant reports whether a grant's start may have moved an event of the host to that time.
// A grant starts at the end of a window, or at a recovery's --watermark.
func (c *cellCheck) movedToGrant(host string, to micros) bool {
	return c.had(faultGrants, "") && !c.had(faultSteady, host) && (to%c.window == 0 || to == c.faults[fault{Kind: faultResumed, Target: c.name}])
}
