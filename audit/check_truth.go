package main

// The bills against what really ran.

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

const (
	// lateStamp is how long after the deed a journal may stamp it, for the event still to tell when it happened.
	lateStamp = second / 4
	// clockJitter is how far two readings of one machine's clocks may disagree.
	clockJitter = second / 500
	// leastHeld is the share of sandboxes that a run must hold to the truth, so that excuses cannot empty the check.
	leastHeld = 0.25
)

// Some reasons why landed events cannot tell the truth. A story may give others.
const (
	claimedAgain = "claimed again after a contest"
	notLanded    = "not all landed"
	stampedLate  = "stamped late" // the daemon gave no time, and the agent was slow to stamp them, or did so out of order
)

// act is one event of a story. Its place must be from Earliest to Latest.
type act struct {
	Token    string `json:"token"`
	At       micros `json:"at"` // when it really happened
	Earliest micros `json:"earliest"`
	Latest   micros `json:"latest"`
	Edge     bool   `json:"edge,omitempty"` // it starts, stops or resizes the sandbox
}

// story is what one tenant's only sandbox really used.
type story struct {
	Tenant        string   `json:"tenant"`
	Acts          []*act   `json:"acts"`
	Running       int64    `json:"running_us"`
	VCPU          int64    `json:"vcpu_milli_us"`
	Memory        int64    `json:"memory_mib_us"`
	Egress        int64    `json:"egress_bytes"`
	LargestVCPU   int64    `json:"largest_vcpu_milli"`
	LargestMemory int64    `json:"largest_memory_mib"`
	Excuse        string   `json:"excuse,omitempty"` // why only the rules can judge it
	Did           []string `json:"did"`
	Left          []string `json:"left,omitempty"` // hosts that never said that it had stopped
}

// measure checks the place of each act. It gives how far the edges are from their true times in all,
// and why the events cannot tell the truth, if they cannot.
func (v *verdict) measure(s *story, landed map[string]sited) (doubt int64, excuse string) {
	latest := map[string]micros{}
	prior, stops := map[string]sited{}, map[string]sited{} // each host's last event, and last stop
	var adopted micros
	for _, a := range s.Acts {
		e, ok := landed[a.Token]
		if !ok {
			excuse = notLanded
			continue
		}
		v.expect("true times", a.Earliest-clockJitter <= e.at && e.at <= a.Latest+clockJitter, "%+v landed as %+v", *a, *e.usage)
		if a.Edge {
			doubt += int64(max(e.at-a.At, a.At-e.at))
		}
		if e.at > a.At+lateStamp || e.at < latest[e.Host] {
			excuse = cmp.Or(excuse, stampedLate)
		}
		latest[e.Host] = e.at
		if stop, stopped := stops[e.Host]; e.Type == "claim" && stopped && !prior[e.Host].isStop() && journalOrder(stop, prior[e.Host]) > 0 {
			excuse = cmp.Or(excuse, claimedAgain)
		}
		if prior[e.Host] = e; e.isStop() {
			stops[e.Host] = e
		}
		if !e.isStop() && e.at < adopted {
			excuse = cmp.Or(excuse, "aborted within the skew")
		}
		if e.Type == "adopt" {
			adopted = e.at
		}
	}
	return doubt, cmp.Or(excuse, s.Excuse)
}

// checkTruth holds the sum of each tenant's rows to its story. The tenants in unsettled have an excuse of the biller's making.
func (v *verdict) checkTruth(lines []line, rows map[rowKey]billRow, cells []*cellCheck, unsettled map[string]string) {
	landed, sums := map[string]sited{}, map[string]*amounts{}
	for _, c := range cells {
		for i := range c.events {
			landed[c.events[i].token()] = site(c.name, &c.events[i])
		}
	}
	for _, row := range rows {
		entry(sums, row.Tenant).add(row.amounts, 1)
	}
	lists := slices.DeleteFunc(slices.Clone(lines), func(l line) bool { return l.Running == nil })
	stories, held := 0, 0
	for _, l := range lines {
		s := l.Story
		if s == nil {
			continue
		}
		stories++
		doubt, excuse := v.measure(s, landed)
		sum := entry(sums, s.Tenant)
		if excuse != notLanded && excuse != stampedLate {
			v.checkRunning(lists, s, landed)
		}
		if excuse != notLanded {
			v.expect("true values", sum.Values["egress_bytes"].int().Cmp(big.NewInt(s.Egress)) == 0, "%s sent %d, and was billed %v", s.Tenant, s.Egress, sum.Values)
		}
		if excuse = cmp.Or(excuse, unsettled[s.Tenant]); excuse != "" {
			v.shares["judged by the rules: "+excuse]++
			continue
		}
		held++
		v.shares[map[bool]string{true: "held to the truth exactly", false: "held to the truth, within its skew"}[doubt == 0]]++
		near := func(billed integer, truth, size int64) bool {
			return billed.int().Cmp(big.NewInt(truth-doubt*size)) >= 0 && billed.int().Cmp(big.NewInt(truth+doubt*size)) <= 0
		}
		v.expect("true bills", near(sum.Running, s.Running, 1) && near(sum.VCPU, s.VCPU, s.LargestVCPU) && near(sum.Memory, s.Memory, s.LargestMemory),
			"%s ran %d µs and %d vCPU, give or take %d µs, and was billed %s and %s: %s (%s)",
			s.Tenant, s.Running, s.VCPU, doubt, sum.Running, sum.VCPU, s.retell(landed), strings.Join(s.Did, ", "))
	}
	if stories > 0 {
		v.expect("complete", float64(held) >= leastHeld*float64(stories), "only %d of %d sandboxes could be held to the truth", held, stories)
	}
}

// retell gives the story's events as they landed, with seconds since the first.
func (s *story) retell(landed map[string]sited) string {
	var parts []string
	for _, a := range s.Acts {
		e := landed[a.Token]
		part := fmt.Sprintf("%s/%s #%d %.3f %s", e.cell, e.Host, e.Seq, float64(e.at-s.Acts[0].At)/float64(second), e.Type)
		for _, name := range []string{"lease_ms", "vcpu_milli"} {
			if amount, given := e.Values[name]; given {
				part += fmt.Sprint(" ", name, "=", amount)
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}

// runningList is the tenants of a host's GET /v1/sandboxes, once every sandbox with a story has ended.
type runningList struct {
	Host    string   `json:"host"`
	Tenants []string `json:"tenants"`
}

// checkRunning checks that a host lists a sandbox only if it never said that it had stopped.
func (v *verdict) checkRunning(lines []line, s *story, landed map[string]sited) {
	for _, l := range lines {
		if list := l.Running; list != nil && !slices.Contains(s.Left, list.Host) {
			v.expect("running sandboxes", !slices.Contains(list.Tenants, s.Tenant), "%s lists %s, which it has stopped: %s", list.Host, s.Tenant, s.retell(landed))
		}
	}
}
