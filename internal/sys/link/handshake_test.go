package link

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHandshakeKeepsItsSlotOnlyWhileItComputes(t *testing.T) {
	queues := newHandshakeQueues(handshakeSlots)
	open := func() (*gatedConn, net.Conn) {
		server, client := net.Pipe()
		conn := &gatedConn{Conn: server, queues: queues}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, client
	}
	var first *gatedConn
	for range handshakeSlots {
		if first, _ = open(); first.takeSlot(FirstRank) != nil {
			t.Fatal("a free slot was refused")
		}
	}
	late, client := open()
	if err := late.takeSlot(FirstRank); !errors.Is(err, errCrowded) {
		t.Fatalf("with no slot free: %v", err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the client was not dropped: %v", err)
	}
	go func() { _, _ = first.Read(make([]byte, 1)) }() // its client stays silent
	if next, _ := open(); next.takeSlot(FirstRank) != nil {
		t.Error("a handshake that waits for its client kept its slot")
	}
}

func TestHandshakesLeaveProcessorsFreeUnderACPULimit(t *testing.T) {
	if os.Getenv("GOMAXPROCS") != "2" {
		limited := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		limited.Env = append(os.Environ(), "GOMAXPROCS=2")
		if output, err := limited.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	} else if slots := cap(testkit.Must(New(Options{})).handshakes.slots()); slots != 1 {
		t.Fatalf("%d handshakes compute at once on two processors", slots)
	}
}

func TestBug4202TheServersOfOneProcessDoNotShareSlots(t *testing.T) {
	crowded, other := testkit.Must(New(Options{})), testkit.Must(New(Options{}))
	for range handshakeSlots {
		crowded.handshakes.slots() <- struct{}{}
	}
	server, _ := net.Pipe()
	testkit.Check(t, (&gatedConn{Conn: server, queues: other.handshakes}).takeSlot(FirstRank))
}

func TestHostsHandshakesQueueBehindOthersAndAreNotDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newHandshakeQueues(1)
		slots, served := queues.slots(), make(chan Rank)
		slots <- struct{}{}
		arrivals := []Rank{IdleRank, IdleRank, IdleRank, HostRank, HostRank, HostRank, FirstRank}
		for _, rank := range arrivals {
			go func() {
				server, _ := net.Pipe()
				if err := (&gatedConn{Conn: server, queues: queues}).takeSlot(queues.rankOf([]string{string(rank)})); err != nil {
					t.Errorf("%q: %v", rank, err)
				}
				served <- rank
			}()
			time.Sleep(handshakeWait - time.Millisecond)
		}
		if !(&Net{handshakes: queues}).HandshakesWaiting() {
			t.Error("no host is said to wait")
		}
		var order []Rank
		for range arrivals {
			<-slots
			order = append(order, <-served)
			synctest.Wait()
		}
		if !slices.Equal(order, []Rank{IdleRank, FirstRank, HostRank, HostRank, HostRank, IdleRank, IdleRank}) {
			t.Errorf("they were served in the order %q", order)
		}
	})
}
