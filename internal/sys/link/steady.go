package link

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// RecvSteadily is Recv for a message that may take any time, as long as no pause in it is as long
// as idle. It calls arrived after each run of bytes, and replaces the read deadline.
func (c *Conn) RecvSteadily(m proto.Message, idle time.Duration, arrived func()) error {
	if err := c.ReadWithin(idle); err != nil {
		return err
	}
	return c.recv(m, steadyReader{c, idle, arrived})
}

type steadyReader struct {
	conn    *Conn
	idle    time.Duration
	arrived func()
}

func (r steadyReader) Read(p []byte) (int, error) {
	n, err := r.conn.in.Read(p)
	if err != nil || n == len(p) {
		return n, err
	}
	r.arrived()
	return n, r.conn.ReadWithin(r.idle)
}
