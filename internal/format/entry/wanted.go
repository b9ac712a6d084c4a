package entry

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Wanted is what a read selects from the stretch of one cell's log that its cursors give. The zero
// value wants all. It is comparable, so whatever caches a read can have the whole of it in its key.
type Wanted struct {
	Host            string     // if set, only this host's landings
	Tenant, Sandbox string     // if set, only such events; a replica tallies those that it leaves out
	From, To        event.Time // if To is set, only times in [From, To); a replica leaves this to the client
	NoIDs           bool       // the events' ids are not needed
}

// WantedBy returns what a request selects.
func WantedBy(request *wire.ReadRequest) Wanted {
	return Wanted{Host: request.Host, Tenant: string(request.Tenant), Sandbox: string(request.Sandbox), NoIDs: request.NoIds}
}

// Request returns a request that selects w, with no cursors.
func (w Wanted) Request() *wire.ReadRequest {
	return &wire.ReadRequest{Version: wire.ReadVersion, Host: w.Host, Tenant: []byte(w.Tenant), Sandbox: []byte(w.Sandbox), NoIds: w.NoIDs}
}

// All reports whether no landing may be left out.
func (w Wanted) All() bool { return w.Host == "" && w.AllShapes() }

// AllShapes reports whether every tenant and sandbox is wanted.
func (w Wanted) AllShapes() bool { return w.Tenant == "" && w.Sandbox == "" }

// Shape reports whether a shape has the wanted tenant and sandbox.
func (w Wanted) Shape(s *event.Shape) bool {
	return (w.Tenant == "" || s.Tenant == w.Tenant) && (w.Sandbox == "" || s.Sandbox == w.Sandbox)
}

const (
	blockField = 6 // of wire.Landing
	// minCutBytes is the smallest block that loses its ids. A live batch is smaller, and is mostly
	// shapes, which must be decoded to find the ids: that costs much and saves a fifth at most.
	minCutBytes = 8 << 10
)

// WorthCutting reports whether WithoutIDs would look for the landing's ids.
func (l Landing) WorthCutting() bool { return len(l.Block) >= minCutBytes && block.HasIDs(l.Block) }

// WithoutIDs returns a stored entry with the ids cut from its larger blocks, and every other field as it
// was. That is data itself if there were none. scratch is overwritten.
func WithoutIDs(data []byte, scratch *event.Columns) ([]byte, error) {
	var out, landing []byte
	copied, at := 0, 0 // offsets in data: how much out stands for, and the end of the present field
	err := eachField(data, func(batch field) error {
		at += len(batch.whole)
		if !batch.is(batchesField, protowire.BytesType) || len(batch.bytes) < minCutBytes {
			return nil
		}
		var head []byte
		landing = landing[:0]
		err := eachField(batch.bytes, func(f field) error {
			if !f.is(blockField, protowire.BytesType) {
				landing = append(landing, f.whole...)
			} else if block.HasIDs(f.bytes) {
				head = block.BeforeIDs(f.bytes, scratch)
			}
			return nil
		})
		if head == nil {
			return err
		}
		size := len(head) + len(block.NoIDs)
		landing = appendLength(landing, blockField, size)
		out = append(out, data[copied:at-len(batch.whole)]...)
		out = append(appendLength(out, batchesField, len(landing)+size), landing...)
		out = append(append(out, head...), block.NoIDs...)
		copied = at
		return err
	})
	if out == nil || err != nil {
		return data, err
	}
	return append(out, data[copied:]...), nil
}
