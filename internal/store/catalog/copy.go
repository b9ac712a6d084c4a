package catalog

import (
	"bytes"
	"io"
	"math"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Building a volume's catalog takes its whole table into memory. So a replica that has copied a packed file copies the catalog too.

// Export returns the catalog of the packed segment or volume that has exactly the entries first to last, or nil if there is none yet.
func (x *Index) Export(first, last uint64) (data []byte) {
	s, _ := x.log.Holder(first)
	if !s.Packed || s.First != first || s.Last != last {
		return nil
	}
	x.consult(s, func(_ *head, file io.ReaderAt) (err error) {
		data, err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)) // the receiver refuses a part
		return err
	})
	return data
}

// borrowed returns a peer's catalog, rewritten for this log's segment. It returns nil if there is none, or if any of it is damaged.
func (x *Index) borrowed(s seglog.Segment) []byte {
	if x.Borrow == nil {
		return nil
	}
	data := x.Borrow(s)
	file := bytes.NewReader(data)
	h, err := readHead(file)
	if err != nil || h.first != s.First || h.last != s.Last || h.blocks == 0 || h.check(file, true) != nil {
		return nil
	}
	h.id = s.ID
	return encodeFilter(*h, data[h.filterAt:][:h.blocks*blockBytes])
}
