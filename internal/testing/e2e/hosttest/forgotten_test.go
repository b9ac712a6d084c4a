package hosttest

import (
	"syscall"
	"testing"
)

func TestP1ADiskThatIsOutOfUseLandsInARecoveredCellThatForgotItsHost(t *testing.T) {
	l := newLab(t)
	l.waitPast(l.steady[0].save(1))
	l.replicas[0].end(syscall.SIGTERM)
	h := l.newHost("h")
	l.waitPast(h.save(10))
	h.goAway(100)
	l.recoverFromFirst()
	l.run("host", "adopt", "--from", h.dir, "--out-of-use", "--copy-to", t.TempDir(), "--store", l.store)
	l.wantStates("h", "retired")
	l.run("cell", "recover", "--store", l.store, "--replica", l.addrs[0], "--confirm")
	l.follow()
	l.finish()
}
