package catalog

import (
	"cmp"
	"io"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// Search passes what one read does not want. It remembers where the wanted names were defined, so it asks each catalog about once.
// It is not safe for concurrent use.
type Search struct {
	index  *Index
	wanted entry.Wanted
	window time.Duration

	// The segments from the entry from up to the entry next have been asked for the tenant and the sandbox.
	from, next uint64
	// tenantTo and sandboxTo follow the last of those segments that may have each name.
	tenantTo, sandboxTo uint64
}

// Search begins a search of a log whose windows have the given length.
func (x *Index) Search(wanted entry.Wanted, window time.Duration) *Search {
	return &Search{index: x, wanted: wanted, window: window}
}

// Skip returns the strides from lo on, and before hi, that have no wanted event. If there is none,
// the entries before readUntil must be read. It looks at the strides of one segment.
func (s *Search) Skip(lo, hi uint64) (skipped []Stride, readUntil uint64) {
	end, ok := s.index.consultAt(lo, func(h *head, file io.ReaderAt) error {
		some, err := s.mayMatch(h, file)
		if err != nil {
			return err
		}
		for _, stride := range h.from(lo) {
			skips := stride.First >= lo && stride.Last < hi && (!some || !s.mayHaveTimes(stride))
			switch {
			case skips && readUntil == 0:
				skipped = append(skipped, stride)
			case skips || len(skipped) > 0:
				return nil
			default:
				readUntil = stride.Last + 1
			}
		}
		return nil
	})
	if !ok {
		return nil, end
	}
	return skipped, readUntil
}

// mayMatch is false only if a segment has no wanted event.
func (s *Search) mayMatch(h *head, file io.ReaderAt) (bool, error) {
	if h.earliest > h.latest || !s.wanted.Overlaps(h.earliest, h.latest+1) {
		return false, nil
	}
	if has, err := h.mayHave(file, hostName, s.wanted.Host); !has || err != nil {
		return has, err
	}
	return s.mayHaveNames(h, file)
}

// mayHaveNames is false only if no event of a segment has both the wanted tenant and the wanted sandbox.
func (s *Search) mayHaveNames(h *head, file io.ReaderAt) (bool, error) {
	if s.wanted.AllShapes() {
		return true, nil
	}
	from := h.definedFrom()
	if from < s.from || from > s.next {
		s.from, s.next, s.tenantTo, s.sandboxTo = from, from, 0, 0
	}
	for s.next < h.first {
		if end, ok := s.index.consultAt(s.next, s.ask); !ok {
			s.next = cmp.Or(end, h.first)
			s.tenantTo, s.sandboxTo = s.next, s.next
		}
	}
	if s.next == h.first {
		if err := s.ask(h, file); err != nil {
			return true, err
		}
	}
	return min(s.tenantTo, s.sandboxTo) > from, nil
}

// ask looks for the names in the segment that has the entry s.next.
func (s *Search) ask(h *head, file io.ReaderAt) error {
	tenant, tenantErr := h.mayHave(file, tenantName, s.wanted.Tenant)
	sandbox, sandboxErr := h.mayHave(file, sandboxName, s.wanted.Sandbox)
	if err := cmp.Or(tenantErr, sandboxErr); err != nil {
		return err
	}
	if s.next = h.last + 1; tenant {
		s.tenantTo = s.next
	}
	if sandbox {
		s.sandboxTo = s.next
	}
	return nil
}

// definedFrom is the first entry whose definitions the segment's events can need.
func (h *head) definedFrom() uint64 {
	var e entry.Entry
	for _, s := range h.strides {
		if e.Parse(s.Data) == nil {
			return min(h.first, e.DefinedFrom(s.First))
		}
	}
	return h.first
}

// mayHaveTimes is false only if the stride adds to no window of the wanted times.
func (s *Search) mayHaveTimes(stride Stride) bool {
	var e entry.Entry
	return len(stride.Data) > 0 && (s.wanted.AllTimes() || e.Parse(stride.Data) != nil || s.wanted.OverlapsAny(e.LeftOut, s.window))
}
