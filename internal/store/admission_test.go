package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// timedMessage is a connection whose next message takes so long to arrive.
type timedMessage struct {
	size  int
	takes time.Duration
}

func (timedMessage) ReadWithin(time.Duration) error { return nil }
func (m timedMessage) NextSize() (int, error)       { return m.size, nil }
func (m timedMessage) RecvSteadily(proto.Message, time.Duration, func()) error {
	time.Sleep(m.takes)
	return nil
}

func TestBug5109SlowMessagesKeepNoHealthyHostWaiting(t *testing.T) {
	for name, slow := range map[string]struct {
		hosts, size int
		backlog     bool
	}{
		"small backlogs":     {5000, 190 << 10, true},
		"large backlogs":     {100, 4 << 20, true},
		"live batches":       {400, 190 << 10, false},
		"large live batches": {24, 4 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAdmission()
				receive := func(m timedMessage, backlog bool) {
					_, release, err := a.receive(context.Background(), m, largeFrame, shipTimeout, backlog, func() {})
					testkit.Check(t, err)
					release()
				}
				for range slow.hosts {
					go receive(timedMessage{slow.size, time.Minute}, slow.backlog)
				}
				synctest.Wait()
				for _, size := range []int{smallFrame + 1, mediumFrame, largeFrame} {
					began := time.Now()
					if receive(timedMessage{size: size}, false); time.Since(began) > 2*arrivingEvery {
						t.Errorf("a healthy host's %d bytes waited for %v", size, time.Since(began))
					}
				}
				time.Sleep(time.Hour)
				if !a.medium.TryAcquire(mediumBudget) || !a.large.TryAcquire(largeBudget) || !a.slow.TryAcquire(slowBudget) {
					t.Error("some room was not given back")
				}
			})
		})
	}
}
