package hosttest

import (
	"context"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// addReplica starts an empty replica, which belongs to no cell yet, and returns its index.
func (l *lab) addReplica() int {
	ip, _, _ := net.SplitHostPort(l.addrs[0])
	l.addrs = append(l.addrs, testkit.FreeAddr(ip))
	l.replicas = append(l.replicas, l.startReplica(len(l.replicas)))
	return len(l.replicas) - 1
}

// replaceReplica puts a new replica in the place of one, which it kills.
func (l *lab) replaceReplica(old int) {
	added := l.addReplica()
	all := strings.Join(l.addrs[old:], ",")
	l.run("cell", "add", "--store", all, "--replica", l.addrs[added])
	l.run("cell", "remove", "--store", all, "--replica", l.addrs[old])
	l.replicas[old].end(syscall.SIGKILL)
}

func TestAnAgentGivenOneAddressRestartsAfterEveryReplicaIsReplaced(t *testing.T) {
	l := newLab(t)
	h := l.hostAt("single").up("test=" + l.addrs[0])
	for old := range 3 {
		l.replaceReplica(old)
		l.waitPast(h.save(1))
	}
	h.end(syscall.SIGKILL)
	h.up(l.addrs[0]) // an enrolled journal needs no name
	l.finish()
}

func TestANewHostEnrolsThoughTwoOfItsAddressesWereReplaced(t *testing.T) {
	l := newLab(t)
	l.replaceReplica(0)
	l.replaceReplica(1)
	l.waitPast(l.hostAt("late").up(l.store).save(1))
}

func TestHostsPassOverAReplicaThatJoinedAnotherCell(t *testing.T) {
	l := newLab(t)
	l.replaceReplica(0)
	l.check(os.RemoveAll(l.replicaDir(0)))
	l.check(os.RemoveAll(l.replicaDir(0) + ".witness"))
	l.replicas[0] = l.startReplica(0)
	west := l.addrs[l.addReplica()]
	l.run("cell", "init", "--store", west, "--name", "west", "--window", "1s")
	l.run("cell", "add", "--store", west, "--replica", l.addrs[0])
	for i := 1; i <= 3; i++ {
		l.replicas[i].end(syscall.SIGKILL)
		l.replicas[i] = l.startReplica(i)
		l.waitPast(l.steady[0].save(1))
	}
	l.newHost("late") // its first address is west's
	l.wantStates("late", "live")

	h := l.steady[0]
	h.end(syscall.SIGTERM)
	h.up(west)
	socket := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", h.dir+"/agent.sock")
	}}))
	l.eventually("the wrong cell named", func() bool {
		var status struct{ Detail string }
		err := socket.Call(l.ctx, "localhost:1", "GET", "/v1/status", nil, &status)
		return err == nil && strings.Contains(status.Detail, "belongs to another cell")
	})
	h.end(syscall.SIGTERM)
	h.up(l.store)
	l.finish()
}
