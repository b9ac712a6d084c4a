package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	frameTimeout = 5 * time.Second // of a comparison, and for its connection
	logAfter     = time.Second     // finding the leader takes a few tries
	logEvery     = 30 * time.Second
	watchEvery   = 2 * time.Second // for a recovery, once the journal has left
)

// ship runs until the journal is closed. Once that has left, it connects only when there is reason to.
func (p *Producer) ship() {
	for p.ctx.Err() == nil {
		p.shipUntilLeft()
		p.rest()
	}
}

// rest waits until it is asked to connect, or the cell has been recovered, which may have undone the leaving.
func (p *Producer) rest() {
	for {
		select {
		case <-p.askNow:
			return
		case <-p.ctx.Done():
			return
		case <-time.After(watchEvery):
		}
		var id, life uint64
		var addrs []string
		p.locked(func() { id, life, addrs = p.shipper.LeftIn() })
		for _, s := range cellclient.Statuses(p.ctx, p.cfg.Net, id, addrs) {
			if s.Role == cell.Leader && s.Life != 0 && s.Life != life {
				p.cfg.Log.Info("the cell has been recovered since the journal left it", "replica", s.Replica)
				p.locked(p.shipper.AskAgain)
				return
			}
		}
	}
}

// shipUntilLeft keeps a connection to the leader until the journal has left or is closed.
func (p *Producer) shipUntilLeft() {
	quietUntil := time.Now().Add(logAfter)
	dialer := &dialer{net: p.cfg.Net, to: map[string]*target{}, idleConns: p.idle}
	dialer.handshake = func(addr string, took time.Duration, failed bool) {
		p.locked(func() { p.shipper.Handshake(addr, took, failed) })
	}
	connections, closeAll := context.WithCancel(p.ctx)
	defer func() {
		closeAll()
		dialer.dials.Wait() // first, since a dial can end as an idle connection
		dialer.idleConns.running.Wait()
	}()
	if !p.adopter { // an adopter goes where its operator says, and may not be able to write
		p.recallMembers()
	}
	reading := &logReading{p: p}
	defer reading.end()
	for p.ctx.Err() == nil {
		var attempt shipper.Attempt
		var left, hangs bool
		var turn context.Context
		p.lockedAtWork(func() {
			turn = p.nextTurn(connections, false)
			p.cfg.Net.NoteTime(p.journal.Present(p.cfg.Clock.Now()))
			if left, hangs = p.shipper.Status().Left, p.shipper.DiskHangs(p.cfg.Clock.Now()); !left && !hangs {
				attempt = p.shipper.Connect(p.cfg.Clock.Now())
			}
		})
		if left {
			return
		}
		if hangs {
			reading.end()
			clock.Sleep(p.ctx, shipper.Heartbeat)
			continue
		}
		var err error
		var silence time.Duration
		switch {
		case attempt.Step:
			reading.allow(longestWork)
			err = p.exclusively(connections, p.shipper.Step)
		case attempt.Read != nil:
			err = p.compare(connections, attempt, reading)
			silence = reading.silenceAfter(err)
		default:
			reading.end()
			err = p.converse(connections, turn, dialer, attempt, reading)
			if _, ofReading := errors.AsType[readingEnded](err); ofReading {
				silence = reading.silenceAfter(err)
			}
		}
		var wait time.Duration
		var before shipper.Status
		p.lockedAtWork(func() {
			turn = p.nextTurn(connections, true)
			before, wait = p.shipper.Status(), p.shipper.Disconnected(err, p.cfg.Clock.Now())
			if p.adopter && (errors.Is(err, shipper.ErrDenied) || p.journal.Failed() != nil) {
				p.fatal = errors.Join(err, p.journal.Failed())
			}
			p.announce()
		})
		switch {
		case before.Left:
			p.cfg.Log.Info("the journal is sealed, has landed and has left the watermark")
			return
		case p.ctx.Err() != nil:
			return
		case before.Connected || time.Now().After(quietUntil):
			quietUntil = time.Now().Add(logEvery)
			if errors.Is(err, shipper.ErrReconnect) {
				p.cfg.Log.Info("reconnecting", "replica", attempt.Addr, "reason", err)
			} else {
				p.cfg.Log.Warn("not connected to the store", "replica", attempt.Addr, "reason", err)
			}
		}
		clock.Sleep(turn, max(wait, silence))
	}
}

// nextTurn returns the context of the next attempt, or of the wait before one. A new leader's announcement can end it.
// The lock must be held.
func (p *Producer) nextTurn(connections context.Context, waits bool) (turn context.Context) {
	if p.endTurn != nil {
		p.endTurn(nil)
	}
	turn, p.endTurn = context.WithCancelCause(connections)
	p.betweenAttempts = waits
	return turn
}

func (p *Producer) leaderAnnounced(addr string, a *wire.Announcement) {
	p.locked(func() {
		if follow, interrupt := p.shipper.Announced(addr, a); interrupt || follow && p.betweenAttempts {
			p.endTurn(shipper.ErrNewLeader)
		}
	})
}

func (p *Producer) idleOpened(addr string) { p.locked(func() { p.shipper.IdleOpened(addr) }) }

// compare streams the host's part of the log to the shipper, and returns why that ended.
func (p *Producer) compare(connections context.Context, attempt shipper.Attempt, reading *logReading) error {
	reading.allow(longestPageWait)
	ctx, cancel := context.WithCancel(connections)
	defer cancel()
	dialing, stop := context.WithTimeout(ctx, frameTimeout)
	defer stop()
	conn, err := p.cfg.Net.Dial(dialing, attempt.Addr, wire.ReadService)
	if err != nil {
		return err
	}
	closeWith(ctx, conn)
	for err = conn.Send(attempt.Read); err == nil; {
		var frame wire.ReadFrame
		if err := errors.Join(conn.SetReadDeadline(time.Now().Add(frameTimeout)), conn.Recv(&frame)); err != nil {
			return fmt.Errorf("comparing the journal with the cell's log: %w", err)
		}
		reading.allow(longestWork)
		for piece := range piecesOf(&frame) {
			if err = p.exclusively(ctx, func() error { return p.shipper.Compare(piece, p.cfg.Clock.Now()) }); err != nil {
				break
			}
			runtime.Gosched() // an agent has few cores, and the reading could keep one for seconds
		}
		reading.allow(longestPageWait)
	}
	return err
}

// piecesOf cuts a frame, which can have megabytes, into frames that are quick to take. Appends and bounds go in between.
func piecesOf(frame *wire.ReadFrame) iter.Seq[*wire.ReadFrame] {
	const pieceBytes = 32 << 10
	return func(yield func(*wire.ReadFrame) bool) {
		for count, bytes := 1, 0; count < len(frame.Entries); count++ {
			if bytes += len(frame.Entries[count-1].Entry); bytes < pieceBytes {
				continue
			}
			if !yield(&wire.ReadFrame{CellId: frame.CellId, Life: frame.Life, Entries: frame.Entries[:count], NextIndex: frame.Entries[count].Index}) {
				return
			}
			frame.Entries, count, bytes = frame.Entries[count:], 0, 0
		}
		yield(frame)
	}
}

// readingEnded is why a reading ended, and with it the session that it ran beside.
type readingEnded struct{ error }

func (e readingEnded) Unwrap() error { return e.error }

// converse runs one connection, and returns why it ended.
func (p *Producer) converse(connections, turn context.Context, dialer *dialer, attempt shipper.Attempt, reading *logReading) (err error) {
	defer func() {
		if errors.Is(context.Cause(turn), shipper.ErrNewLeader) {
			err = shipper.ErrNewLeader
		}
	}()
	ctx, cancel := context.WithCancel(turn)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	look, stopLooking := p.lookAround(connections, dialer)
	defer stopLooking()
	conn, took, err := dialer.greet(connections, turn, attempt)
	if err != nil {
		return err
	}
	p.lastGreeting.Store(&attempt)
	keep := closeWith(ctx, conn)
	s, endSession := p.beginSession(conn, look)
	defer endSession()
	var silence time.Duration
	p.lockedAtWork(func() { silence = p.shipper.WelcomeSilence() })
	if err := p.awaitWelcome(ctx, s, silence+max(2*took, attempt.Crowding())); err != nil {
		if _, idle := errors.AsType[leavesIdle](err); idle && keep() {
			dialer.idleConns.add(connections, attempt.Addr, conn)
		}
		return err
	}
	p.tendNow.raise() // the ceiling has stood still
	p.lockedAtWork(func() {
		if beside := (shipper.Attempt{Addr: attempt.Addr, Read: p.shipper.Reading()}); beside.Read != nil {
			group.Go(func() error { return readingEnded{p.compare(ctx, beside, reading)} })
		}
		p.cfg.Log.Info("connected", "replica", attempt.Addr, "epoch", p.journal.State().Epoch,
			"saved_seq", p.journal.Saved().Seq, "landed_seq", p.journal.Verified().Seq)
		if problem := p.shipper.Status().Problem; problem != "" {
			p.cfg.Log.Warn("shipping is held up", "reason", problem)
		}
	})
	group.Go(func() error { return p.transmit(ctx, connections, s, dialer) })
	group.Go(func() (err error) {
		for err == nil {
			err = p.receive(ctx, s, p.silence(s))
		}
		return err
	})
	return group.Wait()
}

// lookAround has the dialer look around each time that the timer fires, until stop is called. Each word from the store puts the timer off.
func (p *Producer) lookAround(connections context.Context, dialer *dialer) (look *time.Timer, stop func()) {
	stopped := false // under the lock
	fire := func() {
		if !stopped {
			dialer.lookAround(connections, p.shipper.Others())
			look.Reset(p.shipper.LookAfter())
		}
	}
	p.lockedAtWork(func() { look = time.AfterFunc(p.shipper.LookAfter(), func() { p.locked(fire) }) })
	return look, func() {
		look.Stop()
		p.lockedAtWork(func() { stopped = true })
	}
}

func (p *Producer) silence(s *session) (limit time.Duration) {
	p.locked(func() { limit = p.shipper.Silence() + s.paths.Grace() })
	return limit
}

// awaitWelcome waits for as long as the leader keeps saying that the welcome is to come.
func (p *Producer) awaitWelcome(ctx context.Context, s *session, silence time.Duration) error {
	for welcomed := false; !welcomed; {
		if err := p.receive(ctx, s, silence); err != nil {
			return err
		}
		p.lockedAtWork(func() { welcomed = p.shipper.Status().Connected })
	}
	return nil
}

// transmit sends whatever the shipper has to say. A send may take any time: it is the store's
// silence that ends a connection.
func (p *Producer) transmit(ctx, connections context.Context, s *session, dialer *dialer) error {
	timer := time.NewTimer(shipper.Heartbeat)
	defer timer.Stop()
	for ctx.Err() == nil {
		var up *wire.Up
		var again [][]byte
		var direct bool
		var wait time.Duration
		var err error
		p.lockedAtWork(func() {
			now := p.cfg.Clock.Now()
			if addrs, due := p.shipper.IdleWanted(now); due {
				dialer.idleConns.keep(connections, addrs)
			}
			if again = s.paths.Overdue(now.Boot); again != nil {
				return
			}
			up, wait, err = p.shipper.Next(now)
			p.shipper.Copy(up, dialer.idleConns.offer)
			if up != nil {
				again, direct = s.paths.Send(up, now.Boot, dialer.idleConns.pass)
			}
			wait = s.paths.Due(now.Boot, wait)
			p.tellBounds()
			p.wakeGrants()
		})
		if err != nil {
			return err
		}
		if err = s.sendAgain(again); err == nil && direct {
			err = s.conn.Send(up)
		}
		if err != nil {
			// The store may have closed after a refusal, which says more. Let that be read first.
			clock.Sleep(ctx, p.silence(s))
			return err
		}
		if up != nil || again != nil {
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-p.sendNow:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (p *Producer) tellBounds() {
	if p.cfg.OnBounds != nil {
		status := p.shipper.Status()
		p.cfg.OnBounds(status.Promised, status.Bound)
	}
}

// receive hands the shipper one message from the session's own connection.
func (p *Producer) receive(ctx context.Context, s *session, timeout time.Duration) error {
	var down wire.Down
	if err := errors.Join(s.conn.SetReadDeadline(time.Now().Add(timeout)), s.conn.Recv(&down)); err != nil {
		p.locked(func() { err = cmp.Or(s.failure, fmt.Errorf("no word from the store: %w", err)) })
		return err
	}
	p.hearing.Lock()
	defer p.hearing.Unlock()
	return p.hear(ctx, s, &down)
}

// hear hands the shipper a message from either path. The caller holds p.hearing.
func (p *Producer) hear(ctx context.Context, s *session, down *wire.Down) error {
	var epoch event.Epoch
	var before, landed event.Seq
	take := func() error {
		if s.failure != nil || !s.paths.Receive(down) {
			return s.failure
		}
		arrived := p.cfg.Clock.Now()
		epoch, before = p.journal.State().Epoch, p.journal.Verified().Seq
		err := p.shipper.Receive(down, arrived)
		s.look.Reset(p.shipper.LookAfter())
		if err != nil && p.shipper.LeavesIdle(down) {
			err = leavesIdle{err}
		}
		if err == nil && down.Welcome != nil {
			p.warnOfLeftOut()
		}
		if now := p.journal.State().Epoch; now != epoch {
			epoch, before = now, 0
		}
		if landed = p.journal.Verified().Seq; p.shipper.Waiting() || s.paths.Due(arrived.Boot, time.Second) == 0 {
			p.sendNow.raise()
		}
		if landed > before && p.journal.State().Seal != nil {
			p.tendNow.raise() // to mark how far it has landed
		}
		p.wakeGrants()
		p.announce()
		p.tellBounds()
		s.failure = err
		return err
	}
	var err error
	if down.Welcome != nil || down.Refusal != nil {
		defer p.atWork()()
		err = p.exclusively(ctx, take)
	} else {
		p.locked(func() { err = take() })
	}
	if !p.adopter && (down.Welcome != nil || len(down.Replicas) > 0) {
		p.rememberMembers()
	}
	if landed > before && p.cfg.OnLanded != nil {
		p.cfg.OnLanded(epoch, landed)
	}
	return err
}
