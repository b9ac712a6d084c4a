package reader

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

const (
	// A stream is far behind when farFrames remain, judging by a frame of at least fullFrameBytes.
	farFrames, fullFrameBytes = 16, 64 << 10
	// The pieces that may be asked for ahead of the stream: so many for each decoder, and at least minWindow.
	windowPerDecoder, minWindow = 4, 8
)

// spread reads a stretch of the log from every replica at once, since the path to one machine
// carries less than the reader can take. Committed entries are the same on all replicas of one life.
//
// It judges no error. When it can get no further, the receiver asks one replica from the same cursor.
type spread struct {
	client  *Client
	options StreamOptions
	start   cell.Cursor
	news    chan news

	// Only the spread's goroutine uses these.
	plan  *plan
	lanes []*lane
	limit uint64 // the plan's end follows the log's, up to this index
}

// run hands the frames to deliver in order, and reports whether it reached the end. It gives up when
// no replica has sent a frame for patience.
func (s *spread) run(ctx context.Context, addrs []string, patience time.Duration, deliver func(*work) error) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.news = make(chan news, len(addrs)*(laneDepth+1))
	for _, addr := range addrs {
		s.lanes = append(s.lanes, s.startLane(ctx, addr, dialing, 0))
	}
	silence := time.NewTimer(patience)
	defer silence.Stop()
	for !s.plan.done() {
		for len(s.news) > 0 {
			s.hear(ctx, <-s.news)
		}
		s.askAhead()
		if frame := s.plan.take(); frame != nil {
			if deliver(frame) != nil {
				return false
			}
			silence.Reset(patience)
			continue
		}
		if !slices.ContainsFunc(s.lanes, func(l *lane) bool { return l.state != resting }) {
			return false
		}
		s.askAgain()
		select {
		case n := <-s.news:
			if n.frame != nil {
				silence.Reset(patience)
			}
			s.hear(ctx, n)
		case <-silence.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (s *spread) hear(ctx context.Context, n news) {
	l := n.lane
	switch {
	case n.err != nil:
		for _, pc := range l.owed {
			pc.askers--
		}
		s.lanes[slices.Index(s.lanes, l)] = s.startLane(ctx, l.addr, resting, restAfterSilence)
	case n.frame == nil:
		l.state = connected
	default:
		pc := l.owed[0]
		l.owed = l.owed[1:]
		s.plan.extend(min(n.frame.frame.EndIndex, s.limit))
		if !s.plan.fill(pc, n.frame, n.frame.frame.NextIndex) {
			workPool.Put(n.frame)
		}
	}
}

// leastBusy returns the open lane that owes the fewest pieces, or nil if all have enough to do.
func (s *spread) leastBusy() (best *lane) {
	fewest := laneDepth
	for _, l := range s.lanes {
		if l.state == connected && len(l.owed) < fewest {
			best, fewest = l, len(l.owed)
		}
	}
	return best
}

// askAhead deals out pieces. A replica gets more as it answers, so its share follows its speed.
func (s *spread) askAhead() {
	for l := s.leastBusy(); l != nil; l = s.leastBusy() {
		pc := s.plan.ask()
		if pc == nil {
			return
		}
		l.ask(pc)
	}
}

// askAgain has an idle replica fetch what is owed by the one that the stream waits for. The first
// answer counts. So a replica that is slow, behind or frozen holds up nothing, and needs no timeout.
func (s *spread) askAgain() {
	idle, awaited := s.leastBusy(), s.plan.awaited()
	if idle == nil || len(idle.owed) > 0 {
		return
	}
	late := slices.IndexFunc(s.lanes, func(l *lane) bool { return slices.Contains(l.owed, awaited) })
	if late < 0 {
		return
	}
	for _, pc := range s.lanes[late].owed {
		if pc.frame == nil {
			pc.askers++
			idle.ask(pc)
		}
	}
}
