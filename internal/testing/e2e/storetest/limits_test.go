package storetest

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// peakMiB is the most memory that the process has had.
func (r *replica) peakMiB() (mib int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.process.Process.Pid))
	r.check(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &mib)
	r.check(err)
	return mib >> 10
}

// Hundreds of hosts send the largest messages at once, which is 3 GiB. Some are hellos.
func TestLargeMessagesFromManyHostsStayWithinAGiB(t *testing.T) {
	c := newCell(t, 1)
	r, junk := c.replicas[0], make([]byte, block.MaxBytes)
	// A wire.Up with one unknown field, so that the senders can share their bytes.
	head := []byte{15<<3 | 2, 0x80, 0x80, 0x80, block.MaxBytes >> 21}
	conns := make([]*link.Conn, 400)
	for i := range conns {
		conn, err := c.net.Dial(testkit.Context(c), r.addr, wire.ShipService)
		c.check(err)
		defer conn.Close()
		if conns[i] = conn; i < 300 {
			c.check(conn.Send(&wire.Up{Hello: &wire.Hello{Version: wire.ShipVersion, Host: fmt.Sprint("h", i), Epochs: []*wire.JournalEpoch{{JournalId: []byte("j"), Runs: []*wire.Span{{Run: 1}}}}}}))
		}
	}
	var senders sync.WaitGroup
	for i, conn := range conns {
		senders.Go(func() {
			_ = conn.SetReadDeadline(time.Now().Add(testkit.Patience))
			var down wire.Down
			if i >= 300 {
				if conn.SendBytes(head, junk) == nil && conn.Recv(&down) == nil {
					t.Errorf("a hello of 8 MiB was read, and got %v", &down)
				}
				return
			}
			var err error
			for err == nil && down.Welcome == nil && down.Refusal == nil { // empty ones come while a commit is slow
				err = conn.Recv(&down)
			}
			if err != nil || down.Welcome == nil {
				t.Errorf("%v, %v", &down, err)
			} else if err := conn.SendBytes(head, junk); err != nil {
				t.Errorf("a message within the limit: %v", err)
			}
		})
	}
	senders.Wait()
	c.roles()
	if t.Logf("peak: %d MiB", r.peakMiB()); r.peakMiB() > 1024 && !underRaceDetector() {
		t.Fail()
	}
}

// underRaceDetector reports whether memory is several times its usual size.
func underRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

var logMiB = flag.Int64("log-mib", 160, "the size of the log in TestARestartDoesNotGrowWithTheLog")

func TestARestartDoesNotGrowWithTheLog(t *testing.T) {
	c := newCell(t, 1)
	r := c.replicas[0]
	restart := func() (mib int) {
		time.Sleep(6 * time.Second) // for a checkpoint
		r.kill()
		began := time.Now()
		r.start()
		c.roles()
		t.Logf("a log of %d MiB serves after %v, with %d MiB of memory", r.status().Bytes>>20, time.Since(began).Round(time.Millisecond), r.peakMiB())
		return r.peakMiB()
	}
	empty := restart()
	p, err := producer.Open(producer.Config{Host: "h", Dir: t.TempDir(), Cell: "test", Replicas: c.addrs(), Net: c.net, Keep: -1})
	c.check(err)
	c.check(p.WaitEnrolled(testkit.Context(c)))
	for noise := make([]byte, 24<<10); r.status().Bytes < *logMiB<<20; {
		events := make([]event.Event, 200)
		for i := range events {
			_, _ = rand.Read(noise)
			events[i] = event.Event{Type: event.Reap, Tenant: "acme", Sandbox: base64.StdEncoding.EncodeToString(noise)}
		}
		_, err := p.Append(testkit.Context(c), events)
		c.check(errors.Join(err, p.WaitLanded(testkit.Context(c))))
	}
	c.check(p.Close())
	// The last segment is read, and the scrub has begun.
	if restart() > empty+100 && !underRaceDetector() {
		t.Fail()
	}
}
