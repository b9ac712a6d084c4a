package reader_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func TestP3AStreamLeavesABusyLeaderIfAnotherReplicaServes(t *testing.T) {
	for name, followerUp := range map[string]bool{"follower up": true, "follower down": false} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			log := feedtest.NewLog(5, 20)
			replicas := log.Serve(t, 2, link.Options{})
			replicas[0].BusyLeader.Store(true)
			if !followerUp {
				replicas[1].Stop()
			}
			received := map[string]*atomic.Int64{replicas[0].Addr: {}, replicas[1].Addr: {}}
			client := open(t, reader.Options{Replicas: []string{replicas[0].Addr}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				return counting(received[addr])(ctx, addr)
			}})
			stream := client.Stream(ctx, reader.StreamOptions{Follow: true})
			var got seen
			for range 5 {
				log.Grow(20)
				for got.cursor.Index <= log.Head() {
					page := testkit.Must(stream.Next(ctx))
					got.take(t, log, page)
					page.Release()
				}
			}
			got.expect(t, log.Rows)
			if bytes := received[replicas[1].Addr].Load(); (bytes > 0) != followerUp {
				t.Errorf("%d bytes came from the follower", bytes)
			}
		})
	}
}
