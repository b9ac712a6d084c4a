package hosttest

import (
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestP6OfTwoMachinesUnderOneNameNeitherIsRetiredByGuess(t *testing.T) {
	l := newLab(t)
	l.newHost("h")
	replacement := l.newHost("h")
	l.refused("--epoch", "host", "retire", "--force", "h", "--store", l.store)
	if states := l.states("h"); states != "live, live" {
		t.Fatalf("after the refusal they are %s", states)
	}
	l.run("host", "retire", "--force", "h", "--epoch", "1", "--store", l.store)
	replacement.save(1)
	l.finish()

	l.history.unfollow()
	warned := func(p *process) bool {
		p.end(syscall.SIGKILL)
		return strings.Contains(p.output.String(), "two machines run under one name")
	}
	if !slices.ContainsFunc(l.replicas, warned) {
		t.Error("no replica warned of it")
	}
}
