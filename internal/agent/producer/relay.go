package producer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/relay"
)

// session is one conversation with a leader. Some of its messages may go through a follower.
type session struct {
	conn *link.Conn
	look *time.Timer // of lookAround
	// These are under the producer's lock. failure is why the shipper refused a message; it gets no later one.
	paths   relay.Host
	failure error
}

// beginSession has relayed messages given to a new session, until the function that it returns is called.
func (p *Producer) beginSession(conn *link.Conn, look *time.Timer) (s *session, end func()) {
	set := func(s *session) {
		p.hearing.Lock()
		defer p.hearing.Unlock()
		p.session = s
	}
	s = &session{conn: conn, look: look}
	set(s)
	return s, func() { set(nil) }
}

// relayed takes a message that has come on an idle connection.
func (p *Producer) relayed(envelope *wire.Relayed) {
	p.hearing.Lock()
	defer p.hearing.Unlock()
	s, isOwn := p.session, false
	p.locked(func() { isOwn = s != nil && s.paths.Owns(envelope) })
	var down wire.Down
	if !isOwn || proto.Unmarshal(envelope.Message, &down) != nil || down.Welcome != nil || down.Refusal != nil {
		return
	}
	if p.hear(p.ctx, s, &down) != nil {
		_ = s.conn.Close() // the goroutine that reads it then finds the failure
		return
	}
	_ = s.conn.SetReadDeadline(time.Now().Add(p.silence(s))) // a closed connection has ended the session
}

// sendAgain sends on the session's own connection some messages that a relay may have lost.
func (s *session) sendAgain(messages [][]byte) error {
	for _, data := range messages {
		if err := s.conn.SendBytes(data); err != nil {
			return err
		}
	}
	return nil
}
