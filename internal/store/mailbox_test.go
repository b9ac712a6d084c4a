package store

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP8AWelcomeIsSentThoughAnotherMessageWaitsBehindIt(t *testing.T) {
	box := &mailbox{wake: make(chan struct{}, 1)}
	welcome, heartbeat := &wire.Down{Welcome: new(wire.Welcome)}, &wire.Down{Credit: 1}
	box.put(welcome)
	box.put(heartbeat)
	if first, second := box.take(t.Context()), box.take(t.Context()); first != welcome || second != heartbeat {
		t.Fatalf("the host gets %v, and then %v", first, second)
	}
}
