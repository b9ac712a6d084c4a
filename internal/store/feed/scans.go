package feed

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// scanTurns is how many cores all scans together keep busy. The rest are for live traffic, registered billers and
// queries, none of which waits for a turn. Scans get turns in order, each for about a heartbeat.
var scanTurns = max(1, min(maxReaders, cores/2))

// scanPatience is how long a page of a scan waits for its turn.
const scanPatience = 30 * time.Second

// readPatience is how long heartbeats cover one read of history. The disk may have hung, so the reader should then try another replica.
const readPatience = 10 * time.Second

// nextFrame makes a stream's next frame, in its turn if it is a scan. Meanwhile it sends heartbeats to beats, unless that is nil.
func (s *server) nextFrame(ctx context.Context, stream *Stream, beats chan<- *wire.ReadFrame) (*wire.ReadFrame, error) {
	w := stream.walk
	scanning := w.scanning()
	if scanning {
		var alive func(*wire.ReadFrame)
		if beats != nil {
			alive = func(standing *wire.ReadFrame) { beats <- standing }
		}
		turns, err := s.takeTurns(ctx, w, alive)
		if err != nil {
			return nil, err
		}
		usual := w.readers
		w.readers = turns
		defer func() {
			w.readers = usual
			for range turns {
				<-s.scans.busy
			}
		}()
	}
	if err := s.checkRoom(w); err != nil {
		return nil, err
	}
	if beats != nil && w.known && scanning {
		stop, err := beatDuringRead(w, beats)
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	began := time.Now()
	frame, err := stream.Next(func() bool { return time.Since(began) > heartbeat || ctx.Err() != nil })
	if !w.biller && s.unsent.Load() > scarceUnsent {
		w.forget()
	}
	return frame, err
}

// beatDuringRead sends heartbeats until stop returns, since a scan's read can take longer than a reader waits.
// It never waits for a reader that has paused.
func beatDuringRead(w *walk, beats chan<- *wire.ReadFrame) (stop func(), err error) {
	standing, began := new(wire.ReadFrame), time.Now()
	if err := stamp(standing, w); err != nil {
		return nil, err
	}
	cancel, stopped := every(heartbeat, func() {
		if time.Since(began) > readPatience {
			return
		}
		select {
		case beats <- proto.CloneOf(standing):
		default:
		}
	})
	return func() {
		cancel()
		<-stopped
	}, nil
}

// takeTurns waits for one turn, or takes as many as are free and the walk can use.
func (s *server) takeTurns(ctx context.Context, w *walk, alive func(*wire.ReadFrame)) (turns int, err error) {
	for free := true; free && turns < max(w.readers, 1); {
		select {
		case s.scans.busy <- struct{}{}:
			turns++
		default:
			free = false
		}
	}
	if turns > 0 {
		return turns, nil
	}
	w.forget() // many may wait, so they hold no entries meanwhile
	beat := func() {}
	if alive != nil && w.known {
		standing := new(wire.ReadFrame)
		if err := stamp(standing, w); err != nil {
			return 0, err
		}
		beat = func() { alive(proto.CloneOf(standing)) }
	}
	return 1, s.awaitTurn(ctx, beat)
}

// awaitTurn calls beat at each heartbeat meanwhile. If that blocks, the reader has paused: it
// gives the turn back, and waits for another once it reads again.
func (s *server) awaitTurn(ctx context.Context, beat func()) error {
	for {
		stop, stopped := every(heartbeat, beat)
		select {
		case s.scans.busy <- struct{}{}:
			stop()
		case <-ctx.Done():
			stop()
			<-stopped
			return ctx.Err()
		}
		select {
		case <-stopped:
			return nil
		case <-time.After(slowAfter):
			<-s.scans.busy
			<-stopped
		}
	}
}

// every calls do at intervals until stop is called. stopped is closed once the last call has returned.
func every(interval time.Duration, do func()) (stop func(), stopped <-chan struct{}) {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for clock.Sleep(ctx, interval) {
			do()
		}
	}()
	return stop, done
}
