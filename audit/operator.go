package main

// What an operator is told before acting: who holds a recovered cell back, and whether a machine can be wiped.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// epochs gives the reply of GET /v1/hosts with that query.
func (c *cell) epochs(query string) []hostState {
	var reply struct{ Hosts []hostState }
	c.await("the list of hosts", func() bool { return c.ask("/v1/hosts"+query, &reply) })
	return reply.Hosts
}

// recordHolders asks every replica, and `status` in both its forms, who keeps the watermark below goal.
func (c *cell) recordHolders(goal micros, absent []*host) {
	sources := map[string]func(*holders){
		"status": func(h *holders) { h.Named, h.More = parseStatus(c.answeredStatus("\nHosts ")) },
		"status --json": func(h *holders) {
			var reply watermarkReply
			must(json.Unmarshal(c.answeredStatus(`"cell_clock"`, "--json"), &reply))
			h.Named = reply.HeldBy
		},
	}
	for _, addr := range c.addrs {
		sources[addr] = func(h *holders) {
			var reply watermarkReply
			c.await("the holders from "+addr, func() bool { return c.client.call(c.ctx, addr, "/v1/holders", nil, &reply) == nil })
			h.Named = reply.HeldBy
		}
	}
	var queries []func()
	for source, query := range sources {
		queries = append(queries, func() {
			l := line{Client: source, Cell: c.name, Sent: now(), Holders: &holders{Goal: goal, Before: c.epochs("")}}
			query(l.Holders)
			l.Holders.After = c.epochs("")
			for _, h := range absent {
				l.Holders.Absent = append(l.Holders.Absent, h.host)
			}
			c.rec.add(l)
		})
	}
	c.together(queries...)
}

// answeredStatus asks until the cell has answered within the command's timeout, which the sign shows.
func (c *cell) answeredStatus(sign string, args ...string) (output []byte) {
	c.await("an answer to status", func() bool {
		output = c.status(args...)
		return bytes.Contains(output, []byte(sign))
	})
	return output
}

// status gives what `plimsoll status` prints. It exits with 1 while the cell serves no reads.
func (c *cell) status(args ...string) []byte {
	output, _ := exec.CommandContext(c.ctx, c.Plimsoll, c.asOperator(append([]string{"status", "--timeout", "2s"}, args...)...)...).Output()
	c.note("command", fmt.Sprintf("status %v: %s", args, output))
	return output
}

var (
	holderRow   = regexp.MustCompile(`(?m)^(\S+) +(\d+) +(\S+Z) +\S+ +(\w+)`)
	moreHolders = regexp.MustCompile(`(?m)^and (\d+) more`)
)

// parseStatus gives the rows under HELD BY, and how many more the table says that it leaves out.
func parseStatus(text []byte) (named []hostState, more int) {
	_, table, _ := strings.Cut(string(text), "HELD BY")
	for _, row := range holderRow.FindAllStringSubmatch(table, -1) {
		epoch, err := strconv.ParseUint(row[2], 10, 64)
		h := hostState{producer: producer{row[1], epoch}, Reason: row[4]}
		must(errors.Join(err, h.Bound.UnmarshalText([]byte(row[3]))))
		named = append(named, h)
	}
	if count := moreHolders.FindStringSubmatch(table); count != nil {
		more, _ = strconv.Atoi(count[1]) // it is all digits
	}
	return named, more
}

func (h hostState) inMinimum() bool { return h.State == "live" || h.State == "fenced" }

func find(all []hostState, who producer) (hostState, bool) {
	if i := slices.IndexFunc(all, func(h hostState) bool { return h.producer == who }); i >= 0 {
		return all[i], true
	}
	return hostState{}, false
}

// checkHolders checks that an epoch which was below the goal all through a query is named, and an absent host as unreachable.
func (c *cellCheck) checkHolders() {
	for _, l := range c.lines {
		q := l.Holders
		if q == nil {
			continue
		}
		c.expect("P8 lowest first", slices.IsSortedFunc(q.Named, func(a, b hostState) int { return cmp.Compare(a.Bound, b.Bound) }), "at %v, %s gave %v", l.Sent, l.Client, q.Named)
		for _, name := range q.Absent {
			known := slices.ContainsFunc(q.After, func(h hostState) bool { return h.Host == name && h.inMinimum() && h.Bound < q.Goal })
			c.expect("P8 every holder", known, "at %v, %s is absent and holds nothing back: %v", l.Sent, name, q.After)
		}
		more := q.More
		for _, h := range q.After {
			if _, enrolled := find(q.Before, h.producer); !enrolled || !h.inMinimum() || h.Bound >= q.Goal {
				continue
			}
			told, named := find(q.Named, h.producer)
			if !named && more > 0 && len(q.Named) > 0 && q.Named[len(q.Named)-1].Bound <= h.Bound {
				more--
				continue
			}
			c.expect("P8 every holder", named && (told.Reason == "unreachable" || !slices.Contains(q.Absent, h.Host)),
				"at %v, %+v held the cell back, and %s gave %v", l.Sent, h, l.Client, q.Named)
		}
	}
}

// recoverWithout confirms a recovery while some hosts that the survivor knows are down, and then brings them back one by one.
func recoverWithout(c *cell, rng *rand.Rand) {
	recoverCell(c, rng, missedNothing, slices.Concat(c.hosts[2:3], c.hosts[5:])...)
}

// depart runs a command that speaks for all epochs of those hosts, and records where they stand once it has returned.
func (c *cell) depart(hosts []*host, args ...string) {
	l := line{Client: strings.Join(args, " "), Cell: c.name, Sent: now(), Departure: &departure{}}
	if err := c.attempt(patience, c.asOperator(append(args, "--timeout", "20s")...)...); err != nil {
		exit, ok := errors.AsType[*exec.ExitError](err)
		if !ok {
			must(err)
		}
		l.Departure.Exit, l.Departure.Output = exit.ExitCode(), err.Error()
	}
	for _, h := range hosts {
		l.Departure.Epochs = append(l.Departure.Epochs, c.epochs("?host="+h.host)...)
	}
	c.rec.add(l)
}

// checkDepartures checks that such a command succeeds only if every epoch has left, and otherwise names each that has not.
func (c *cellCheck) checkDepartures() {
	for _, l := range c.lines {
		d := l.Departure
		if d == nil {
			continue
		}
		for _, h := range d.Epochs {
			named := d.Exit == 1 && strings.Contains(d.Output, fmt.Sprintf("%s/%d ", h.Host, h.Epoch))
			c.expect("P6 safe to wipe", !h.inMinimum() || named, "`%s` exited with %d, and does not name %+v. %s", l.Client, d.Exit, h, d.Output)
		}
		c.expect("P6 safe to wipe", d.Exit == 0 || slices.ContainsFunc(d.Epochs, hostState.inMinimum), "`%s` failed with no epoch left: %s", l.Client, d.Output)
	}
}

// retireHosts takes hosts out of service that have a second epoch. Nothing is destroyed, so nothing may be missing.
func retireHosts(c *cell, rng *rand.Rand) {
	c.settle()
	s, h := 1+rng.Float64(), c.hosts
	retire := func(h *host) { c.depart([]*host{h}, "host", "retire", "--force", h.host) }
	adopt := func(h *host) { c.depart([]*host{h}, "host", "adopt", "--from", h.dir()) }
	// succeed leaves unlanded events in the host's journal, and starts the one that next gives in its place.
	succeed := func(h *host, next func() *host) *host {
		h.strand(s)
		h.stopWriter()
		successor := next()
		successor.boot()
		successor.awaitEpochAfter(1)
		c.awaitLanding(successor)
		return successor
	}
	empty := func(h *host) *host { return succeed(h, func() *host { return c.newDisk(h.host) }) }
	copied := func(h *host) *host { c.note(faultForked, h.host); return succeed(h, h.clone) }
	c.together(
		func() { // the first epoch is unreachable
			empty(h[0])
			retire(h[0])
			retire(h[0])
			adopt(h[0])
			retire(h[0])
		},
		func() { // it is forked
			copied(h[1])
			retire(h[1])
			adopt(h[1])
		},
		func() { // both run
			copied(h[2])
			h[2].boot()
			c.awaitLanding(h[2])
			retire(h[2])
			h[2].retire(1)
			h[2].retire(2)
		},
		func() { // neither runs
			second := empty(h[3])
			second.strand(s)
			adopt(second)
			adopt(h[3])
		},
		func() { // the first is fenced, and its seal has not landed
			empty(h[4])
			c.refuse("host", "retire", "--force", h[4].host, "--epoch", "1", "--timeout", "1s")
			retire(h[4])
			adopt(h[4])
		},
		func() { // the first has left
			h[5].suffer("retire", s)
			retire(h[5])
		})
	c.settle()
}
