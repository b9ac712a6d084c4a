package replica

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// hangUp has a peer end the transport's connection, and reports whether the transport then takes the peer for gone.
func hangUp(t *testing.T, closesPort bool) bool {
	n, mux := testkit.Must(link.New(link.Options{})), http.NewServeMux()
	l := testkit.Must(n.Listen(testkit.OwnIP() + ":0"))
	greeted, gone := make(chan struct{}, 1), make(chan string, 1)
	link.Handle(mux, peerService, func(ctx context.Context, conn *link.Conn, _ link.Peer) {
		if _, err := conn.RecvBytes(nil); err == nil {
			greeted <- struct{}{}
		}
		if closesPort {
			<-ctx.Done()
		}
	})
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- n.Serve(ctx, l, mux) }()
	defer func() { <-served }()
	defer stop()

	peers := newTransport(n, slog.New(slog.DiscardHandler), newTraffic(clock.System{}))
	defer peers.close()
	peers.gone = func(addr string) { gone <- addr }
	peers.send(&peermsg.Message{Kind: record.Raft, To: l.Addr().String(), Raft: &pb.Message{Type: pb.MsgVote.Enum()}})
	select {
	case <-greeted:
	case <-time.After(2 * dialTimeout): // the machine was too slow for the dial
	}
	if closesPort {
		stop()
	}
	peers.wg.Wait()
	return len(gone) > 0
}

func TestAPeerIsGoneOnlyIfItsPortCloses(t *testing.T) {
	if hangUp(t, false) {
		t.Error("a peer that still listens is gone")
	}
	testkit.Retry(t, func() error { // a slow machine may miss it, and then waits out the silence
		if !hangUp(t, true) {
			return errors.New("a peer whose port has closed is not gone")
		}
		return nil
	})
}
