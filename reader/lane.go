package reader

import (
	"context"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// laneDepth is how many pieces one replica is asked for at once, so that it makes some while it sends others.
const laneDepth = 4

type laneState int

const (
	dialing laneState = iota
	connected
	resting // after a failure, and until it is open again
)

// lane is one connection to one replica, which answers requests for pieces in order.
type lane struct {
	addr     string
	requests chan span

	// Only the spread's goroutine uses these.
	state laneState
	owed  []*piece
}

// news is what a lane reports: a frame, its failure, or with neither, that it is open.
type news struct {
	lane  *lane
	frame *work
	err   error
}

// startLane connects to addr after a rest.
func (s *spread) startLane(ctx context.Context, addr string, state laneState, rest time.Duration) *lane {
	l := &lane{addr: addr, requests: make(chan span, laneDepth), state: state}
	go func() {
		if clock.Sleep(ctx, rest) {
			s.report(ctx, news{lane: l, err: s.runLane(ctx, l)})
		}
	}()
	return l
}

func (s *spread) report(ctx context.Context, n news) {
	select {
	case s.news <- n:
	case <-ctx.Done():
	}
}

// runLane returns only with an error.
func (s *spread) runLane(ctx context.Context, l *lane) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience, stop := context.WithTimeout(ctx, maxSilence)
	defer stop()
	conn, err := s.client.net.DialWide(patience, l.addr, wire.ReadService)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	asked := make(chan span, laneDepth)
	go func() {
		defer cancel()
		s.sendRequests(ctx, conn, l.requests, asked)
	}()
	s.report(ctx, news{lane: l})
	for {
		var want span
		select {
		case want = <-asked:
		case <-ctx.Done():
			return ctx.Err()
		}
		w, err := s.client.receive(l.addr, conn, maxSilence)
		if err != nil {
			return err
		}
		at := cursorOf(&w.frame)
		if at != s.cursor(at.Index) || at.Index <= want.from || at.Index > want.until {
			return errors.New("the replica sent a frame that is not of the piece")
		}
		s.report(ctx, news{lane: l, frame: w})
	}
}

// sendRequests passes each request on to sent.
func (s *spread) sendRequests(ctx context.Context, conn *link.Conn, requests <-chan span, sent chan<- span) {
	request := s.options.request()
	request.Piece = true
	for {
		select {
		case want := <-requests:
			request.Cursor = s.cursor(want.from).String()
			request.Until = s.cursor(want.until).String()
			if conn.Send(request) != nil {
				return
			}
			sent <- want
		case <-ctx.Done():
			return
		}
	}
}

func (s *spread) cursor(index uint64) cell.Cursor {
	return cell.Cursor{Cell: s.start.Cell, Life: s.start.Life, Index: index}
}

func (l *lane) ask(pc *piece) {
	l.owed = append(l.owed, pc)
	l.requests <- pc.span
}
