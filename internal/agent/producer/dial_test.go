package producer

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAReplicaThatIsSlowToAnswerGetsOneConnectionAtATime(t *testing.T) {
	const tries = 8
	for accepts, want := range map[bool]int32{true: 1, false: tries} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			network := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				if dials.Add(1); accepts {
					conn, _ := net.Pipe()
					return conn, nil
				}
				<-ctx.Done()
				return nil, os.ErrDeadlineExceeded
			}}))
			d := &dialer{net: network, to: map[string]*target{}, handshake: func(string, time.Duration, bool) {}}
			for range tries {
				if _, _, err := d.dial(t.Context(), t.Context(), "127.0.0.1:1", 250*time.Millisecond); err == nil {
					t.Fatal("a silent replica answered")
				}
			}
			if d.dials.Wait(); dials.Load() != want {
				t.Errorf("accepts %t: %d connections, want %d", accepts, dials.Load(), want)
			}
		})
	}
}

func TestTheDialsOfAnOutageEndInOneHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handshakes atomic.Int32
		healed := make(chan struct{})
		network := testkit.Must(link.New(link.Options{Dial: func(context.Context, string) (net.Conn, error) {
			<-healed
			conn, replica := net.Pipe()
			go func() {
				if _, err := replica.Read(make([]byte, 1)); err == nil {
					handshakes.Add(1)
				}
			}()
			return conn, nil
		}}))
		d := &dialer{net: network, to: map[string]*target{}, handshake: func(string, time.Duration, bool) {}}
		for range 8 {
			if _, _, err := d.dial(t.Context(), t.Context(), "127.0.0.1:1", 250*time.Millisecond); err == nil {
				t.Fatal("a replica answered during the outage")
			}
		}
		close(healed)
		d.dials.Wait()
		if handshakes.Load() != 1 {
			t.Errorf("%d handshakes", handshakes.Load())
		}
	})
}
