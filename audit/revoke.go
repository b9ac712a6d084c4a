package main

// Certificates that are revoked under load, as docs/operating/certificates.md says.

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// revocationDelay is how many seconds a server has to close a revoked certificate's connections, and one more for a commit.
const revocationDelay = 3

// access is whether a certificate's holder was served.
type access struct {
	Name    string `json:"name"`
	Revoked bool   `json:"revoked"`
	Served  bool   `json:"served"`
}

func (c *cellCheck) checkAccess() {
	for _, l := range c.lines {
		if a := l.Access; a != nil {
			c.expect("revocation", a.Served != a.Revoked, "at %v: %+v", l.Sent, *a)
		}
	}
}

func copyFile(dst, src string) {
	content, err := os.ReadFile(src)
	must(err)
	must(os.WriteFile(dst, content, 0o600))
}

// revokeEverywhere revokes a name's certificates, and gives every process the list.
func (l *lab) revokeEverywhere(role, name string) {
	l.run("certs", "revoke", role, name, "--ca-dir", l.path("ca"))
	for dir := range l.issued.Range {
		copyFile(filepath.Join(dir.(string), "crl.pem"), l.path("ca/crl.pem"))
	}
	l.sleep(revocationDelay)
}

// revoke takes away the certificates of a reader, a host and the leader, in that order. The host goes on with a new key.
func revoke(c *cell, rng *rand.Rand) {
	h := c.hosts[0]
	reader, err := newClient(c.certify("reader", "leaver"), "", readTimeout)
	must(err)
	probe := func(revoked ...string) {
		record := func(name string, served bool) {
			c.rec.add(line{Cell: c.name, Sent: now(), Access: &access{name, slices.Contains(revoked, name), served}})
		}
		c.leader()
		for _, addr := range c.addrs {
			record("leaver", reader.call(c.ctx, addr, "/v1/events?limit=1&level=2", nil, &page{}) == nil)
		}
		before := c.epochs("?host=" + h.host)[0]
		for range 3 {
			c.awaitLanding(c.hosts[1])
			c.sleep(1)
		}
		if !slices.Contains(revoked, h.host) {
			c.awaitLanding(h)
		}
		record(h.host, c.epochs("?host=" + h.host)[0].LandedSeq > before.LandedSeq)
	}
	probe()
	c.revokeEverywhere("reader", "leaver")
	probe("leaver")
	c.revokeEverywhere("host", h.host)
	h.away(func() {
		probe("leaver", h.host)
		c.breakReplica(rng, pick(rng, "kill", "wipe"))
		probe("leaver", h.host)
	})

	request, signed := c.path("request"), c.path("signed")
	c.run("certs", "request", "host", h.host, "--out", request)
	c.run("certs", "issue", "host", h.host, "--request", request+"/request.pem", "--ca-dir", c.path("ca"), "--out", signed)
	copyFile(c.path("tls/"+h.host+"/key.pem"), request+"/key.pem")
	copyFile(c.path("tls/"+h.host+"/cert.pem"), signed+"/cert.pem")
	probe("leaver")

	// The leader is revoked while it runs. The cell must go on without it, and it must then be able to come back.
	at := c.leader()
	p := c.replicas[at]
	c.revokeEverywhere("replica", p.name)
	c.settle()
	c.rec.add(line{Cell: c.name, Sent: now(), Access: &access{p.name, true, c.client.call(c.ctx, c.addrs[at], "/v1/watermark", nil, &watermarkReply{}) == nil}})
	p.kill()
	must(os.RemoveAll(c.path("tls/" + p.name)))
	issue, _ := c.issued.Load(c.path("tls/" + p.name))
	c.run(append(issue.([]string), "--ca-dir", c.path("ca"))...)
	copyFile(c.path("tls/"+p.name+"/crl.pem"), c.path("ca/crl.pem"))
	p.start()
	probe("leaver")
}
