package feed

import (
	"context"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

type emptyLog struct{ Source }

func (emptyLog) Applied() uint64 { return 0 }

func TestAPausedStreamKeepsNoTurnAndGetsOneWhenItResumes(t *testing.T) {
	s := &server{scans: newSlots(1, scanPatience)}
	s.scans.busy <- struct{}{} // another scan's
	paused, resumed, got := make(chan struct{}), make(chan struct{}), make(chan int, 1)
	pause := sync.OnceFunc(func() { close(paused) })
	go func() {
		turns, _ := s.takeTurns(context.Background(), &walk{src: emptyLog{}, known: true}, func(*wire.ReadFrame) {
			pause()
			<-resumed
		})
		got <- turns
	}()
	<-paused
	<-s.scans.busy
	select {
	case s.scans.busy <- struct{}{}:
		<-s.scans.busy
	case <-testkit.Context(t).Done():
		t.Fatal("the paused stream has kept the turn")
	}
	close(resumed)
	if turns := <-got; turns != 1 || len(s.scans.busy) != 1 {
		t.Fatalf("it goes on with %d turns, and %d are taken", turns, len(s.scans.busy))
	}
}
