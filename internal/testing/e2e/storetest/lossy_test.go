package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// These tests lose real TCP packets, and change no setting of the machine: each replica puts a filter on its own sockets.

const (
	// lossRules is a child's flag. It names a file of "PORT LOSS CONTROL": the port of the replica whose links are lossy
	// or 0 for all, the share of packets that they lose, and a congestion control to force or "-".
	lossRules = "--loss-rules"
	// smallPacket makes the tests' light load take as many packets as a busy cell's.
	smallPacket = 200
)

// sourceOf is the address from which the replica with a port dials, so that its peers can tell its connections.
func sourceOf(port int) [4]byte { return [4]byte{127, 254, byte(port >> 8), byte(port)} }

func portOf(addr string) int { return int(netip.MustParseAddrPort(addr).Port()) }

// runLossy is `plimsoll store` with links that follow the rules.
func runLossy(ctx context.Context, args []string) int {
	flag := func(name string) string { return args[slices.Index(args, name)+1] }
	own := portOf(flag("--listen"))
	source := sourceOf(own)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source[:]}, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			testkit.OK(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallPacket))
		})
	}}
	network := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", addr)
	}}))
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			followRules(flag(lossRules), own)
		}
	}()
	testkit.OK(store.Run(ctx, store.Config{Dir: flag("--dir"), Listen: flag("--listen"), WitnessDir: flag("--witness-dir"), Net: network, Log: slog.Default()}))
	return 0
}

// followRules visits this process's sockets. It ignores errors, since any socket may close meanwhile.
func followRules(path string, own int) {
	var port int
	var loss float64
	var control string
	rules, _ := os.ReadFile(path)
	if _, err := fmt.Sscan(string(rules), &port, &loss, &control); err != nil {
		return
	}
	for _, file := range testkit.Must(os.ReadDir("/proc/self/fd")) {
		fd := testkit.Must(strconv.Atoi(file.Name()))
		name, _ := unix.Getpeername(fd)
		peer, connected := name.(*unix.SockaddrInet4)
		if connected && control != "-" {
			_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, control)
		}
		if connected && (port == 0 || port == own || port == peer.Port || sourceOf(port) == peer.Addr) {
			_ = dropAtRandom(fd, loss)
		}
	}
}

// dropAtRandom makes a socket drop a share of the packets that reach it.
func dropAtRandom(fd int, loss float64) error {
	const loadRandom = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadRandom},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(loss * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// underEachControl runs a test with the congestion control that the replicas choose, and with cubic, under which loss does more harm.
// The test starts a loss of 5% around the replica with a port, or on all links.
func underEachControl(t *testing.T, test func(c *testCell, l *load, lose func(port int))) {
	for name, control := range map[string]string{"chosen": "-", "cubic": "cubic"} {
		t.Run(name, func(t *testing.T) {
			fd := testkit.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			defer unix.Close(fd)
			err := dropAtRandom(fd, 0)
			if err == nil && control != "-" {
				err = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, control)
			}
			if err != nil {
				t.Skipf("the kernel refuses this user a socket filter or that congestion control: %v", err)
			}
			rules := filepath.Join(t.TempDir(), "rules")
			c := newCell(t, 3, lossRules, rules)
			l := c.startLoad()
			test(c, l, func(port int) { c.check(os.WriteFile(rules, fmt.Appendln(nil, port, 0.05, control), 0o600)) })
			c.check(os.WriteFile(rules, []byte("0 0 -"), 0o600))
			l.verify()
		})
	}
}

func (c *testCell) awaitLossyLink(from, to *replica) {
	c.Helper()
	testkit.Eventually(c, "`status` to name the link", func() bool {
		_, output := c.try("status")
		return strings.Contains(output, "the link from "+from.addr+" to "+to.addr+" loses")
	})
}

const gaveWay = "giving up the lead"

func TestALeaderWhoseLinksLosePacketsGivesWay(t *testing.T) {
	underEachControl(t, func(c *testCell, l *load, lose func(int)) {
		old, others := c.roles()
		lose(portOf(old.addr))
		testkit.Eventually(c, "the leader to give way", func() bool { return strings.Contains(old.logged(), gaveWay) })
		l.flows()
		next := others[0]
		if next.status().Role != cell.Leader {
			next = others[1]
		}
		c.awaitLossyLink(next, old)
		if strings.Contains(others[0].logged()+others[1].logged(), gaveWay) {
			c.Error("the next leader gave way too")
		}
	})
}

func TestALeaderStaysWhenAllLinksLosePackets(t *testing.T) {
	underEachControl(t, func(c *testCell, l *load, lose func(int)) {
		leader, others := c.roles()
		lose(0)
		c.awaitLossyLink(leader, others[0])
		c.awaitLossyLink(others[0], others[1])
		for range 5 {
			l.flows()
		}
		for _, r := range c.replicas {
			if strings.Contains(r.logged(), gaveWay) {
				c.Errorf("%s gave way", r.addr)
			}
		}
	})
}
