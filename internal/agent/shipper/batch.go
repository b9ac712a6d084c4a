package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Next returns the next message for the store, or else how long to wait if neither the journal
// nor the store has news. An error ends the connection.
func (s *Shipper) Next(now clock.Now) (*wire.Up, time.Duration, error) {
	s.plannedLive = false
	if !s.welcomed() {
		return nil, Heartbeat, nil
	}
	if s.state == stalled && s.mayRetry(now) {
		return nil, 0, fmt.Errorf("%s: %w", s.stall.detail, ErrReconnect)
	}
	if s.state == shipping && s.timeInDoubt(now) {
		return nil, 0, errTimeInDoubt
	}
	if s.DiskHangs(now) {
		return nil, 0, errDiskHangs
	}
	s.plannedRest = s.resting
	up, wait := &wire.Up{Seen: s.seen}, min(s.heartbeatAt+s.resting-now.Boot, s.untilClosing(now))
	beat, backlog := wait <= 0, uint64(0)
	if s.state == shipping {
		var pause time.Duration
		var err error
		up.Batch, pause, err = s.batch(beat, now)
		if err == nil {
			backlog, err = s.backlog(now)
		}
		switch unsendable := journal.IsDamage(err) || errors.Is(err, journal.ErrUnliftable); {
		case unsendable && len(s.inFlight) > 0: // the leader discards the queued batches of a connection that ends
			s.limit.lower(s.sent.Seq, err)
		case unsendable:
			return nil, 0, fmt.Errorf("%w: %w", err, ErrReconnect)
		case err != nil:
			s.stallFor(err, now)
		}
		wait = min(wait, pause)
	}
	up.Grants = s.grantChange(now)
	// The size of a backlog and the detail of a trouble change all the time, and can wait.
	r := s.describe(backlog, now)
	if r.trouble != s.report.trouble { // it does not wait for a rest to end
		wait = min(wait, s.heartbeatAt-now.Boot)
		beat = wait <= 0
	}
	if now.Boot-s.reportAt >= Heartbeat || r.trouble != s.report.trouble || (r.backlog > 0) != (s.report.backlog > 0) || up.Batch.GetBacklog() {
		if beat || up.Batch != nil || r.backlog > 0 && s.report.backlog == 0 {
			up.Report = &wire.Report{SavedSeq: uint64(s.j.Saved().Seq), BacklogBytes: r.backlog, Trouble: r.trouble, Detail: r.detail, AwaitsRetries: s.j.AwaitsRetries(now)}
			s.testify(up.Report, now)
			s.report, s.reportAt = r, now.Boot
		}
	}
	if up.Batch == nil && up.Report == nil && !beat {
		if up.Grants != nil {
			return up, 0, nil // out of turn
		}
		return nil, wait, nil
	}
	up.Running = s.answerCensus(now)
	s.sentBound()
	s.takeTurn(beat, now)
	return up, 0, nil
}

// backlog is the bytes not yet sent, if they count as backlog.
func (s *Shipper) backlog(now clock.Now) (uint64, error) {
	if s.sent.Seq >= min(s.limit.seq, s.j.Saved().Seq) {
		return 0, nil
	}
	savedAt, bytes, err := s.j.Waiting(s.sent.Seq)
	if err != nil || s.j.Time(now).Sub(savedAt).Abs() <= BacklogAge {
		return 0, err
	}
	return uint64(bytes), nil
}

// batch returns the events that may be sent now, or a bound alone if one is due. With neither, it
// says when events will next be due.
func (s *Shipper) batch(beat bool, now clock.Now) (b *wire.Batch, pause time.Duration, err error) {
	backlog, err := s.backlog(now)
	if err != nil || s.sealSent {
		return nil, Heartbeat, err
	}
	through, next := min(s.limit.seq, s.j.Saved().Seq), journal.Batch{End: s.sent}
	ready := s.sent.Seq < through && len(s.inFlight) < maxInFlight
	pause = s.quiet()
	if backlog > 0 {
		ready = ready && s.spent < s.credit
	} else if ready {
		wait := s.untilLive(beat, now)
		ready = wait <= 0 && s.live < maxLiveBytes
		if wait > 0 {
			pause, s.plannedLive = wait, wait <= s.liveAt-now.Boot
		}
	}
	if ready {
		next, err = s.read(through, now)
		if err != nil {
			return nil, pause, err
		}
		defer next.Release()
		ready = next.End != s.sent
	}
	if !ready && s.sent.Seq < through && !beat {
		return nil, pause, nil
	}
	bound, err := s.promise(next.End.Seq, now)
	seal := s.owner && s.j.State().Seal != nil && next.End.Seq == s.j.Saved().Seq
	// A bound alone waits for the heartbeat, unless it makes up for a stall.
	due := beat && bound > s.bound || bound.Sub(s.promised) > 2*(Heartbeat+s.pace)+s.resting
	if err != nil || !ready && !seal && !due {
		return nil, pause, err
	}
	b = &wire.Batch{
		FirstSeq: uint64(s.sent.Seq + 1), Count: uint32(next.End.Seq - s.sent.Seq), SumBefore: uint64(s.sent.Sum),
		Sum: uint64(next.End.Sum), Bound: int64(bound), Seal: seal, Backlog: ready && backlog > 0,
		ByGrant: ready && s.byGrant(),
	}
	b.Clues = s.own.Clues(next).Wire(s.sent.Seq+1, int(b.Count))
	s.sent, s.sealSent, s.promised = next.End, seal, max(s.promised, bound)
	if ready && s.recalling.behind {
		b.Recalled = s.recalling.covered
	}
	if ready {
		s.giveBlock(b, &next, now)
		s.track(b, now)
		s.more = s.sent.Seq < through
	}
	return b, pause, nil
}

// promise is the bound that goes with the events up to seq. Only an owner has one.
func (s *Shipper) promise(seq event.Seq, now clock.Now) (event.Time, error) {
	if !s.owner {
		return event.Unset, nil
	}
	s.j.Advance(now)
	return s.j.Bound(seq)
}

func (s *Shipper) track(b *wire.Batch, now clock.Now) {
	f := flight{end: s.sent, bytes: b.Load(), sentAt: now.Boot}
	s.patience.sent(f.bytes)
	if b.Backlog {
		s.spent += uint64(b.Load())
	} else {
		f.live = b.Load()
	}
	s.inFlight, s.live = append(s.inFlight, f), s.live+f.live
	s.liveAt, s.hurriedAt = 0, 0
}
