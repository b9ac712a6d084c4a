package fold

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// file has the segments of one Spill.
type file struct {
	memory.Scratch
	end  atomic.Int64
	last event.Time // the highest slice
}

// room is the memory for the open slices. The Book's sandboxes come first, but never take it all.
func (f *Folder) room() int64 {
	return max(f.config.Budget.Unpinned()-f.config.Budget.Sandboxes.Load(), f.config.Budget.Unpinned()/2)
}

// Bytes is about the size of the open slices, in memory and in scratch files.
func (f *Folder) Bytes() int64 {
	n := f.bytes()
	for _, file := range f.files {
		n += file.end.Load()
	}
	return n
}

func (f *Folder) bytes() (n int64) {
	for _, w := range f.workers {
		n += w.bytes
	}
	return n
}

// Fullness is the share of their memory that the open slices use, with the sealed ones that have
// yet to be billed. At 1, wait for those, and Spill if that is not enough.
func (f *Folder) Fullness() float64 {
	return float64(f.bytes()-f.stuck+f.handed.Load()) / float64(f.room()+1)
}

// Spill moves open slices to a new scratch file, the latest first, until a quarter of their memory
// is free. The tracks of running sandboxes mostly stay, and so does an index of what has moved.
func (f *Folder) Spill() error {
	defer f.Guard.Hold()()
	scratch, err := f.config.Budget.Scratch()
	if err != nil {
		return spillError(err)
	}
	out, goal := &file{Scratch: scratch}, f.room()/4*3
	f.files = append(f.files, out)
	f.shedTracks(goal / 2)
	var chosen [][]*draft
	excess := f.bytes() - goal
	for _, start := range slices.Backward(f.open()) {
		if excess <= 0 {
			break
		}
		var drafts []*draft
		for _, w := range f.workers {
			if d := w.drafts[start]; d != nil {
				drafts, excess = append(drafts, d), excess-d.bytes()+draftBytes+indexBytes*int64(len(d.segments))
			}
		}
		chosen, out.last = append(chosen, drafts), max(out.last, start)
	}
	defer func() { f.stuck = max(f.bytes()-goal, 0) }()
	return f.config.Pool.All(len(chosen), func(worker, i int) error {
		w, drafts := f.workers[worker], chosen[i]
		for _, d := range drafts {
			w.bytes -= d.bytes() - draftBytes
		}
		merge(drafts...)
		for i := range drafts[0].segments {
			if err := out.take(&drafts[0].segments[i]); err != nil {
				return err
			}
		}
		w.bytes += drafts[0].bytes() - draftBytes
		return nil
	})
}

// shedTracks lightens the producers, if their tracks take more than so many bytes. Those of running
// sandboxes go only if they alone would crowd out the rest, since each then costs one step more.
func (f *Folder) shedTracks(bytes int64) {
	if f.trackBytes() <= bytes {
		return
	}
	if f.trackBytes() > f.lightTracks+f.lightTracks/8 { // otherwise it would take seconds, and free little
		_ = f.config.Pool.Do(len(f.all), int(f.trackBytes()), func(worker, i int) error {
			f.workers[worker].lighten(f.all[i])
			return nil
		})
		defer func() { f.lightTracks = f.trackBytes() }()
	}
	excess, n := f.trackBytes()-f.config.Budget.ForTracks(), 0
	for ; excess > 0 && n < len(f.all); n++ {
		excess -= f.all[n].counted
	}
	_ = f.config.Pool.All(n, func(worker, i int) error {
		f.workers[worker].weed(f.all[i], func(*track) bool { return false })
		f.workers[worker].count(f.all[i])
		return nil
	})
}

func (f *Folder) trackBytes() (n int64) {
	for _, p := range f.all {
		n += p.counted
	}
	return n
}

// lighten leaves a producer only the tracks that run, with one step each.
func (w *folder) lighten(p *producer) {
	w.weed(p, func(t *track) bool {
		if t.base.follows {
			w.file(p, t)
		}
		return p.runs(t)
	})
	w.count(p)
}

func spillError(err error) error {
	return fmt.Errorf("scratch file for the open windows that do not fit in memory: %w", err)
}

// take moves a segment to the file, unless it is in one.
func (f *file) take(s *segment) error {
	if s.data == nil {
		return nil
	}
	for i := range MeterPart + 1 {
		if part := s.data[s.parts[i]:s.parts[i+1]]; len(part) > 0 {
			body := part[:len(part)-crc.Size]
			binary.BigEndian.PutUint32(part[len(body):], crc.Of(body))
		}
	}
	offset := f.end.Add(int64(len(s.data))) - int64(len(s.data))
	if _, err := f.WriteAt(s.data, offset); err != nil {
		return spillError(err)
	}
	s.data, s.file, s.offset = nil, f, offset
	return nil
}

// load brings a segment back from its file, if it is in one.
func (s *segment) load() error {
	if s.data != nil {
		return nil
	}
	s.data = make([]byte, s.parts[MeterPart+1])
	return s.read(s.data, 0)
}

func (s *segment) read(into []byte, from int) error {
	if n, err := s.file.ReadAt(into, s.offset+int64(from)); n < len(into) {
		return spillError(err)
	}
	return nil
}

// Part returns one of a segment's parts, which it may read from its file.
func (s *segment) Part(i int) (part []byte, err error) {
	switch from, to := int(s.parts[i]), int(s.parts[i+1]); {
	case from == to:
		return nil, nil
	case s.data != nil:
		part = s.data[from:to]
	default:
		part = make([]byte, to-from)
		err = s.read(part, from)
	}
	body := part[:len(part)-crc.Size]
	if err == nil && s.file != nil && binary.BigEndian.Uint32(part[len(body):]) != crc.Of(body) {
		err = spillError(errors.New("its checksum is wrong"))
	}
	return body, err
}

// dropFiles closes the files that have nothing from that time on.
func (f *Folder) dropFiles(from event.Time) {
	f.files = slices.DeleteFunc(f.files, func(s *file) bool {
		if s.last < from {
			_ = s.Close() // nothing in it matters any more
		}
		return s.last < from
	})
}

// Discard closes the scratch files. Neither the Folder nor its slices can be used afterwards.
func (f *Folder) Discard() {
	f.dropFiles(event.MaxTime)
}
