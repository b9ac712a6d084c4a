package outbox

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestP8AWelcomeIsSentThoughAnotherMessageWaitsBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []*wire.Down
		open := make(chan struct{})
		box := new(Outbox).NewBox(func(down *wire.Down) {
			<-open
			got = append(got, down)
		})
		empty, welcome, refusal := new(wire.Down), &wire.Down{Welcome: new(wire.Welcome)}, &wire.Down{Refusal: new(wire.Refusal)}
		older, newer := &wire.Down{Credit: 1}, &wire.Down{Credit: 2}
		for _, down := range []*wire.Down{empty, welcome, older, newer, refusal} {
			box.Put(down)
			synctest.Wait()
		}
		close(open)
		synctest.Wait()
		if !slices.Equal(got, []*wire.Down{empty, welcome, newer, refusal}) {
			t.Fatalf("the host gets %v", got)
		}
	})
}

func TestThousandsOfBlockedConnectionsBarelyDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o Outbox
		open, written := make(chan struct{}), make(chan struct{})
		for range 4000 {
			o.NewBox(func(*wire.Down) { <-open }).Put(new(wire.Down))
		}
		began := time.Now()
		o.NewBox(func(*wire.Down) { close(written) }).Put(new(wire.Down))
		<-written
		if took := time.Since(began); took > 50*time.Millisecond {
			t.Errorf("the message waited %v", took)
		}
		close(open)
	})
}

func TestOneWriterSendsABurstThatDoesNotBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boxes, each = 1000, 15 * time.Microsecond
		var o Outbox
		written, began := make(chan struct{}, boxes), time.Now()
		for range boxes {
			o.NewBox(func(*wire.Down) {
				time.Sleep(each)
				written <- struct{}{}
			}).Put(new(wire.Down))
		}
		for range boxes {
			<-written
		}
		if took := time.Since(began); took != boxes*each {
			t.Errorf("the writes took %v, so they did not go one at a time", took)
		}
	})
}
