package main

// Scenarios of a cell's long life: disks that rot, a log that is trimmed, and a CA that is replaced.

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const shortRetain = 3 * time.Second

func (l *lab) retains() bool { return l.Scenario == "retention" }

// register keeps a new cell's whole log for readers that have yet to start.
func (c *cell) register(names ...string) {
	var start watermarkReply
	c.await("a cursor", func() bool { return c.ask("/v1/watermark", &start) })
	operator, err := newClient(c.path("tls/ops"), "", readTimeout)
	must(err)
	for _, name := range names {
		c.await(name+" to be registered", func() bool {
			return operator.send(c.ctx, http.MethodPut, c.addrs[0], "/v1/readers/"+name, map[string]string{"cursor": start.Cursor}, nil) == nil
		})
	}
}

// minority breaks as many replicas at once as the cell can spare, the leader among them. It must go on without them.
func minority(c *cell, rng *rand.Rand) {
	for range 6 {
		leader := c.leader()
		var mend []func()
		for i := range len(c.replicas) / 2 {
			p := c.replicas[(leader+i)%len(c.replicas)]
			if how := pick(rng, "cut", "kill", "wipe"); how == "cut" {
				p.cut(true)
				mend = append(mend, func() { p.cut(false) })
			} else {
				if p.kill(); how == "wipe" {
					must(os.RemoveAll(p.dir()))
				}
				mend = append(mend, func() { p.start() })
			}
		}
		c.settle()
		c.together(mend...)
	}
	c.leader()
}

// rot flips a bit in each kind of file of a replica and of a journal, and then in every running replica's log at once.
func rot(c *cell, rng *rand.Rand) {
	c.sleep(6) // for a checkpoint
	hit := func(p *process, share float64, patterns ...string) {
		for _, pattern := range patterns {
			c.note("flip", p.name+"/"+pattern)
			corrupt(filepath.Join(p.dir(), pattern), share)
		}
	}
	c.together(func() {
		rng := rand.New(rand.NewPCG(c.Seed, 1))
		for i, pattern := range []string{"state", "state.copy", "*.seg"} {
			h := c.hosts[i]
			c.awaitLanding(h)
			h.kill()
			hit(h.process, rng.Float64()/2, pattern) // the first half has landed
			h.start()
			c.awaitLanding(h)
		}
	}, func() {
		for _, patterns := range [][]string{
			{"state.a"}, {"state.b"}, {"state.a", "state.b"}, {"checkpoint.a"}, {"checkpoint.a", "checkpoint.b"},
			{"log/manifest.b"}, {"log/manifest.a", "log/manifest.b"}, {"log/mark"}, {"log/*.seg"},
		} {
			p := c.replicas[(c.leader()+rng.IntN(2))%len(c.replicas)]
			c.await(p.name+" to have those files", func() bool {
				return !slices.ContainsFunc(patterns, func(pattern string) bool {
					paths, _ := filepath.Glob(filepath.Join(p.dir(), pattern))
					return paths == nil
				})
			})
			p.kill()
			hit(p, rng.Float64(), patterns...)
			p.start()
		}
	})
	c.leader()
	for i, p := range c.replicas {
		hit(p, (float64(i)+rng.Float64()/2)/float64(len(c.replicas)), "log/*.seg")
	}
	c.settle()
}

// retention has the log trimmed while its readers, a host and a replica are each away for longer than it is kept.
func retention(c *cell, rng *rand.Rand) {
	long := 4 * shortRetain.Seconds()
	trim := func() {
		var mark watermarkReply
		c.await("a cursor", func() bool { return c.ask("/v1/watermark", &mark) })
		taken := time.Now()
		c.await("a cursor to expire", func() bool {
			return slices.ContainsFunc(c.addrs, func(addr string) bool {
				return statusOf(c.client.call(c.ctx, addr, "/v1/events?limit=1&cursor="+url.QueryEscape(mark.Cursor), nil, &page{})) == http.StatusGone
			})
		})
		if age := time.Since(taken); age < shortRetain {
			c.broken("a cursor expired after %v", age)
		}
	}
	h := c.hosts[1]
	c.note(faultForked, h.host)
	c.awaitLanding(h)
	h.stopWriter()
	h.stop()
	twin := h.clone()
	h.boot()
	c.awaitLanding(h)
	trim()
	c.note(faultOutlived, h.host)
	twin.boot() // after the log that has their common past is gone
	twin.awaitEpochAfter(1)
	c.awaitLanding(twin)
	twin.discard()
	for _, biller := range c.billers {
		biller.kill()
	}
	c.sleep(2 * long)
	for _, biller := range c.billers {
		biller.start()
	}
	c.hosts[0].suffer("cut", long/2)
	p := c.replicas[c.leader()]
	p.kill()
	trim()
	p.start()
	for _, name := range []string{"wipe", "reboot all", "move"} {
		c.breakReplica(rng, name)
	}
	trim()
}

// rotate replaces the CA under load as docs/operating/deploy.md says, with no restart. The old certificates must then be refused.
func rotate(c *cell, _ *rand.Rand) {
	read := func(name string) []byte {
		content, err := os.ReadFile(c.path(name))
		must(err)
		return content
	}
	install := func(dir string, ca []byte) {
		must(os.WriteFile(dir+"/ca.new", ca, 0o600))
		must(os.Rename(dir+"/ca.new", dir+"/ca.pem"))
	}
	everywhere := func(step func(dir string, issue []string)) {
		for dir, issue := range c.issued.Range {
			step(dir.(string), issue.([]string))
		}
		c.sleep(3)
		c.settle()
	}
	c.run("certs", "ca", "--ca-dir", c.path("next-ca"))
	next := read("next-ca/ca.pem")
	both := slices.Concat(next, read("ca/ca.pem"))
	install(c.path("next-ca"), both)
	everywhere(func(dir string, _ []string) { install(dir, both) })
	mirror(c.path("revoked"), c.path("tls/ops"))
	revoked, err := newClient(c.path("revoked"), "", readTimeout)
	must(err)
	served := func(addr string) bool { return revoked.call(c.ctx, addr, "/v1/status", nil, &replicaStatus{}) == nil }
	everywhere(func(_ string, issue []string) { c.run(append(issue, "--ca-dir", c.path("next-ca"))...) })
	c.await("an old certificate to be served while both CAs are trusted", func() bool { return served(c.addrs[0]) })
	everywhere(func(dir string, _ []string) { install(dir, next) })
	if slices.ContainsFunc(c.addrs, served) {
		c.broken("a certificate of the old CA is still served")
	}
}
