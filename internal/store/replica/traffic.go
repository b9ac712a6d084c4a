package replica

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// traffic counts what the kernel sends on the connections to other replicas, and notes their signs of life. It is safe for concurrent use.
type traffic struct {
	clock           clock.Clock
	packets, resent atomic.Int64 // since the process started
	lacksBBR        atomic.Bool  // the last connection was refused BBR

	mu   sync.Mutex
	open map[*link.Conn]*counted
	// pulses has the boot time of the last sign of life from each address that has been reached.
	pulses map[string]time.Duration
}

type counted struct {
	addr string
	last link.TCPCounts
}

func newTraffic(c clock.Clock) *traffic {
	return &traffic{open: map[*link.Conn]*counted{}, pulses: map[string]time.Duration{}, clock: c}
}

// watch asks for BBR on a new connection, and counts the connection until the function that it returns is called.
func (t *traffic) watch(addr string, conn *link.Conn, log *slog.Logger) (end func()) {
	err := conn.UseBBR()
	if lacked := t.lacksBBR.Swap(err != nil); err != nil && !lacked {
		log.Warn("cannot use BBR between replicas, so a link that loses packets may delay bills; "+
			"load the module tcp_bbr, and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control", "error", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open[conn] = &counted{addr: addr}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, conn)
	}
}

func (t *traffic) notePulse(addr string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pulses[addr] = t.clock.Now().Boot
}

func (t *traffic) lastPulse(addr string) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pulses[addr]
}

// sample returns the traffic to each address since the last sample.
func (t *traffic) sample() map[string]lossy.Traffic {
	t.mu.Lock()
	defer t.mu.Unlock()
	sent := map[string]lossy.Traffic{}
	for conn, c := range t.open {
		now, err := conn.Counts()
		if err != nil { // the connection has just been closed
			continue
		}
		packets, resent, needless := int64(now.Packets-c.last.Packets), int64(now.Resent-c.last.Resent), int64(now.Needless-c.last.Needless)
		sum := sent[c.addr]
		sum.Add(lossy.Traffic{Bytes: int64(now.Bytes - c.last.Bytes), Packets: packets, Lost: resent - needless})
		sent[c.addr], c.last = sum, now
		t.packets.Add(packets)
		t.resent.Add(resent)
	}
	return sent
}

// Packets counts the TCP packets that this process has sent to other replicas, and those of them that were retransmissions.
func (r *Replica) Packets() (sent, resent int64) {
	return r.traffic.packets.Load(), r.traffic.resent.Load()
}
