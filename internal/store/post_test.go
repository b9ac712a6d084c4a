package store

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// fakeOutput is a connection whose kernel takes nothing more while it is full.
type fakeOutput struct {
	mu      sync.Mutex
	full    bool
	waiting func()
}

func (o *fakeOutput) WhenSent(f func()) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting = f
	return o.full
}

func (o *fakeOutput) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.full = false
	go o.waiting()
}

func TestP8AWelcomeIsSentThoughAnotherMessageWaitsBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []*wire.Down
		conn := &fakeOutput{full: true}
		box := new(post).newBox(conn, func(down *wire.Down) { got = append(got, down) })
		announcement, welcome, refusal := &wire.Down{Announcement: new(wire.Announcement)}, &wire.Down{Welcome: new(wire.Welcome)}, &wire.Down{Refusal: new(wire.Refusal)}
		older, newer := &wire.Down{Credit: 1}, &wire.Down{Credit: 2}
		for _, down := range []*wire.Down{announcement, new(wire.Down), welcome, older, newer, refusal} {
			box.put(down)
			synctest.Wait()
		}
		conn.drain()
		synctest.Wait()
		if !slices.Equal(got, []*wire.Down{announcement, welcome, newer, refusal}) {
			t.Fatalf("the host gets %v", got)
		}
	})
}

func TestThousandsOfFullConnectionsDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p post
		for range 4000 {
			p.newBox(&fakeOutput{full: true}, func(*wire.Down) { t.Error("a full connection was written to") }).put(new(wire.Down))
		}
		began, written := time.Now(), make(chan struct{})
		p.newBox(new(fakeOutput), func(*wire.Down) { close(written) }).put(new(wire.Down))
		if <-written; time.Since(began) > 0 {
			t.Errorf("the message waited %v", time.Since(began))
		}
	})
}

func TestOneWriterSendsAShortBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boxes, each = 1000, 15 * time.Microsecond
		var p post
		written, began := make(chan struct{}, boxes), time.Now()
		for range boxes {
			p.newBox(new(fakeOutput), func(*wire.Down) {
				time.Sleep(each)
				written <- struct{}{}
			}).put(new(wire.Down))
		}
		for range boxes {
			<-written
		}
		if took := time.Since(began); took != boxes*each {
			t.Errorf("the writes took %v, so they did not go one at a time", took)
		}
	})
}
