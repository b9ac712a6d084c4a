package producer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostBehindANATConnectsWhicheverReplicaLeads(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, outside := startCell(t), []string{"localhost:1", "localhost:2", "localhost:3"}
	for turn := range outside {
		cfg := c.config(memdisk.New(1), false)
		cfg.Host, cfg.Replicas = fmt.Sprint("h", turn), outside
		cfg.Net = testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			i := slices.Index(outside, addr)
			if i < 0 {
				return nil, errors.New("no route to an advertised address")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", c.Addrs[(i+turn)%len(c.Addrs)])
		}}))
		p := c.open(cfg)
		c.eventually("a connection", func() bool { return p.Status().Connected })
	}
}
