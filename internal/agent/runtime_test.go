package agent

import "testing"

func TestBug3405ALargeHeapHasRoomForGarbage(t *testing.T) {
	const live, gaps = 70 << 20, 10 << 20 // as with 99,000 tracked sandboxes
	if room := memoryLimit(live, gaps) - live - gaps - runtimeBytes; room < live/3 {
		t.Errorf("it has %d MiB", room>>20)
	}
}
