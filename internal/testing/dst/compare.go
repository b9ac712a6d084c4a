package dst

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
)

// compare drives a host's comparison of its journal with the log.
func (h *host) compare(near *conn, request *wire.ReadRequest) {
	h.reached["journal compared with the log"]++
	h.tell("%s compares its journal with the log", h.name)
	near.busy, near.heardAt = h.mustWait, h.now
	near.receive = func(message any) {
		err := io.EOF
		if frame, open := message.(*wire.ReadFrame); open {
			err = h.shipper.Compare(frame, h.clock())
		}
		if err != nil {
			h.tell("%s: %v", h.name, err)
			h.disconnect(err)
		}
	}
	near.deadline(func() time.Duration { return 5 * time.Second })
	near.send(request)
}

// readBeside begins any reading that a welcome calls for.
func (h *host) readBeside(from *replica) error {
	request := h.shipper.Reading()
	if request == nil {
		return nil
	}
	near, far := h.process.dial(from.machine)
	if near == nil {
		return io.EOF
	}
	h.reached["ids read beside a session"]++
	h.beside = near
	from.serveRead(far)
	h.compare(near, request)
	return nil
}

// takeStep drives the part of that which needs no connection.
func (h *host) takeStep() {
	if h.writing {
		h.process.after(ms, h.takeStep)
		return
	}
	h.disconnect(h.shipper.Step())
}

// serveRead serves the read service to a host.
func (r *replica) serveRead(c *conn) {
	var pour func(*feed.Stream, *wire.ReadFrame, error)
	pour = func(stream *feed.Stream, frame *wire.ReadFrame, err error) {
		if err != nil {
			frame = &wire.ReadFrame{ErrorCode: string(cmp.Or(cell.CodeOf(err), cell.Unavailable)), ErrorMessage: err.Error()}
		}
		c.send(frame)
		if err != nil || frame.Done || c.closed {
			c.close()
			return
		}
		c.owner.after(ms+r.diskTime(), func() {
			frame, err := stream.Next(func() bool { return r.oneIn(2) })
			pour(stream, frame, err)
		})
	}
	c.receive = func(message any) {
		if request, open := message.(*wire.ReadRequest); open {
			r.linearizably(func(s source) { pour(feed.Open(context.Background(), s, request)) })
		} else {
			c.close()
		}
	}
}
