package link

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
)

func TestAHandshakeKeepsItsSlotOnlyWhileItComputes(t *testing.T) {
	open := func() (*gatedConn, net.Conn) {
		server, client := net.Pipe()
		conn := &gatedConn{Conn: server}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, client
	}
	var first *gatedConn
	for range cap(handshakeSlots) {
		if first, _ = open(); first.takeSlot() != nil {
			t.Fatal("a free slot was refused")
		}
	}
	late, client := open()
	if err := late.takeSlot(); !errors.Is(err, errCrowded) {
		t.Fatalf("with no slot free: %v", err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the client was not dropped: %v", err)
	}
	go func() { _, _ = first.Read(make([]byte, 1)) }() // its client stays silent
	if next, _ := open(); next.takeSlot() != nil {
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
	} else if slots := cap(handshakeSlots); slots != 1 {
		t.Fatalf("%d handshakes compute at once on two processors", slots)
	}
}
