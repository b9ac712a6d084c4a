package feed_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A reader gives up a replica after half a second of silence, and some reads of history take longer.
func TestBug920AStreamHasHeartbeatsDuringASlowRead(t *testing.T) {
	h, opened := newHistory(t, 4), make(chan struct{})
	h.indexAll()
	finishOpening := sync.OnceFunc(func() { close(opened) })
	defer finishOpening()
	h.files.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && strings.HasSuffix(path, ".seg") {
			<-opened
		}
		return nil
	})
	conn := testkit.Must(testkit.Must(link.New(link.Options{})).Dial(testkit.Context(t), h.replica.Addr, wire.ReadService))
	defer conn.Close()
	testkit.OK(conn.Send(&wire.ReadRequest{Version: wire.ReadVersion, NoIds: true}))
	testkit.OK(conn.SetReadDeadline(time.Now().Add(20 * time.Second)))
	var frame wire.ReadFrame
	for frames, at := 0, uint64(0); !frame.Done; frames, at = frames+1, frame.NextIndex {
		if frames == 4 {
			finishOpening()
		}
		if err := conn.Recv(&frame); err != nil || frame.ErrorCode != "" || frame.NextIndex < at {
			t.Fatalf("after %d frames and at entry %d: %v, %v", frames, at, &frame, err)
		}
	}
}
