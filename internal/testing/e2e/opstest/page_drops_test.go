package opstest

import (
	"syscall"
	"testing"
)

func TestP11ADropShowsInStatusAndOnBothPages(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "east", window: "10s"})
	l.machine("h").boot(l.store)
	spot, addr := l.machine("spot").boot(l.store, "--ack", "landed"), l.freeAddr()
	l.start("tally", "--store", l.store, "--db", l.path("bills.db"), "--metrics-listen", addr)
	spot.save("claim")
	_ = spot.end(syscall.SIGKILL)
	l.expectStatus("1 dropped", l.store)
	for _, server := range []string{l.addrs[0], addr} {
		l.open(server).expect("#windows", "Dropped spot/1, with no loss")
	}
}
