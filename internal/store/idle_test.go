package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A host that has not said that it listens would close its idle connection at any message.
func TestANewLeaderAnnouncesItselfOnlyToHostsThatListen(t *testing.T) {
	c := newCell(t, 3, store.Config{})
	var before cell.Status
	testkit.Eventually(t, "a leader", func() bool {
		c.get("/v1/status", &before)
		return before.Leader != ""
	})
	network, heard := c.net(link.Host, "h"), map[bool]chan *wire.Down{true: make(chan *wire.Down, 100), false: make(chan *wire.Down, 100)}
	for _, addr := range c.addrs {
		for listens, messages := range heard {
			conn := testkit.Must(network.Dial(testkit.Context(t), addr, wire.ShipService))
			t.Cleanup(func() { _ = conn.Close() })
			c.check(conn.Send(&wire.Up{Idle: true, Listens: listens}))
			go func() {
				for down := new(wire.Down); conn.Recv(down) == nil; down = new(wire.Down) {
					messages <- down
				}
			}()
		}
	}
	c.stops[slices.Index(c.addrs, before.Leader)]()
	for announced := new(wire.Announcement); announced.GetTerm() <= before.Term || announced.GetCellId() != before.CellID; {
		select {
		case down := <-heard[true]:
			announced = down.Announcement
		case <-time.After(30 * time.Second):
			t.Fatal("no new leader has announced itself")
		}
	}
	c.watermark()
	if len(heard[false]) > 0 {
		t.Errorf("a host that does not listen got %v", <-heard[false])
	}
}

func TestBug3700ALeaderAnnouncesItselfEachTimeThatItIsAsked(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	c.watermark()
	conn := testkit.Must(c.net(link.Host, "h").Dial(testkit.Context(t), c.addrs[0], wire.ShipService))
	defer conn.Close()
	c.check(conn.SetReadDeadline(time.Now().Add(30 * time.Second)))
	for _, up := range []*wire.Up{{Idle: true, Listens: true}, {Listens: true}, {Listens: true}} {
		var down wire.Down
		c.check(conn.Send(up))
		if c.check(conn.Recv(&down)); down.Announcement == nil {
			t.Fatalf("%v is answered with %v", up, &down)
		}
	}
}
