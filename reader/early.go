package reader

import (
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// earlyParts is what one connection has brought of an Early that is too large for a frame.
type earlyParts []byte

// join takes a frame's part, and gives the whole to the frame that has the last.
func (p *earlyParts) join(frame *wire.ReadFrame) error {
	if *p = append(*p, frame.EarlyPart...); !frame.EarlyEnds {
		return nil
	}
	whole := *p
	*p, frame.Early = nil, new(wire.Early)
	return proto.Unmarshal(whole, frame.Early)
}
