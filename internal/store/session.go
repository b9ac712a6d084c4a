package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/trunk"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// sessionRole is that of a host's connection from its hello on. It joins the connection, and any relay, to the core's session.
type sessionRole struct {
	*hostConn
	host    string
	session *intake.Session // only on the loop, and for the welcome
	paths   *trunk.Session
	// checker is set before the welcome is sent, and so before the host can send a batch by either path.
	checker atomic.Pointer[intake.Checker]
	// backlog is true if the host's last report, by either path, had one.
	backlog atomic.Bool

	// Only write uses these. answer gets the welcome or refusal once that has been sent, or nil if the connection has failed first.
	// It is nil afterwards. members is the replicas as the host last heard them.
	answer  chan *wire.Down
	members []string
}

// beginSession gives the core a hello, and waits for the answer. That is nil if the connection or the replica has ended.
func (h *hostConn) beginSession(hello *wire.Hello) *wire.Down {
	answered := make(chan *wire.Down, 1)
	r := &sessionRole{hostConn: h, host: hello.Host, answer: answered}
	r.paths = h.hub.Open(r.check, func() { h.replica.Do(func(now clock.Now) { h.core.Remind(r.session, now) }) })
	h.role = r
	box := h.post.newBox(h.conn, r.write)
	if !h.replica.Do(func(now clock.Now) { r.session = h.core.Open(hello, h.peer.Name, box.put, now) }) {
		return nil
	}
	select {
	case answer := <-answered:
		return answer
	case <-h.ctx.Done():
		return nil
	}
}

func (r *sessionRole) silence() time.Duration { return shipTimeout }

func (r *sessionRole) takeSmall(up *wire.Up) bool {
	checker := r.checker.Load()
	m, small := checker.CheckSmall(up)
	return small && r.paths.TryReceive(up, func() {
		checker.Pass(m)
		r.queue(up, m, func() {})
	})
}

func (r *sessionRole) takeNext() (hello *wire.Up, goesOn bool) {
	arriving := func() { r.replica.Do(func(now clock.Now) { r.core.Arriving(r.session, now) }) }
	up, release, err := r.admission.receive(r.ctx, r.conn, largeFrame, shipTimeout, r.backlog.Load(), arriving)
	if err == nil {
		r.paths.Receive(up, release)
		r.replica.Wake()
	}
	return nil, err == nil
}

// check takes the session's next message, from either path.
func (r *sessionRole) check(up *wire.Up, release func()) {
	r.queue(up, r.admission.check(*r.checker.Load(), up), release)
}

// queue leaves it to whoever read the message to wake the loop.
func (r *sessionRole) queue(up *wire.Up, m intake.Message, release func()) {
	if up.Report != nil {
		r.backlog.Store(up.Report.BacklogBytes > 0)
	}
	r.replica.Queue(func(now clock.Now) {
		r.core.Receive(r.session, m, now)
		release()
	})
}

func (r *sessionRole) stop() {
	r.replica.Do(func(clock.Now) { r.core.Close(r.session) })
	r.paths.Close()
}

func (r *sessionRole) write(down *wire.Down) {
	switch {
	case !r.send(down):
		_ = r.conn.Close() // which ends the reading
		r.answered(nil)
	case down.Refusal != nil && r.answer == nil:
		time.AfterFunc(refusalTimeout, func() { _ = r.conn.Close() })
	case down.Refusal != nil, down.Welcome != nil:
		r.answered(down)
	}
}

func (r *sessionRole) send(down *wire.Down) (sent bool) {
	if down.Refusal != nil {
		return r.refused(down)
	}
	if down.Welcome != nil {
		r.members = down.Welcome.Replicas
		checker := intake.NewChecker(event.Producer{Host: r.host, Epoch: event.Epoch(down.Welcome.Epoch)}, r.replica.Identity().Window)
		checker.Reserve, checker.Retain = r.reserve.Load(), r.Retain
		checker.Resume(r.session)
		r.checker.Store(&checker)
	} else if present := r.replica.Status().Replicas; r.answer == nil && !slices.Equal(present, r.members) {
		down.Replicas, r.members = present, present
	}
	return r.paths.Send(down) || r.conn.Send(down) == nil
}

func (r *sessionRole) answered(down *wire.Down) {
	if r.answer != nil {
		r.answer <- down
		r.answer = nil
	}
}
