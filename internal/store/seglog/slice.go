package seglog

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// A volume can have a gigabyte, so it goes to a peer in slices. About this many of them have the size of a segment.
const slicesPerSegment = 16

// Slice says which part of a volume a Packed has. A volume's parts are its chunks and then its pages.
type Slice struct {
	Volume uint64 // its id in the log that it comes from
	From   int    // how many parts precede these
	Parts  []Part
	Final  bool
}

// Part describes a chunk or, if it has no entries, a page.
type Part struct {
	Bytes, Entries int
	Sum            uint32
}

// Next returns how many parts of the volume precede its next slice, or zero if there is none.
func (s *Slice) Next() int {
	if s == nil || s.Final {
		return 0
	}
	return s.From + len(s.Parts)
}

// exportSlice fills p with a volume's parts from the one at a position.
func (l *Log) exportSlice(s *segment, from int, p *Packed) error {
	return l.withVolume(s, p.First, p.Last+1, func(f volumeFile) error {
		d, err := f.directory()
		if err != nil {
			return err
		}
		// A recovery may have cut the log inside the volume, and usually at a chunk that is damaged.
		chunks := slices.DeleteFunc(slices.Clone(d.chunks), func(x extent) bool { return x.first > p.Last })
		all := slices.Concat(chunks, d.pages)
		if from < 0 || from >= len(all) {
			return fmt.Errorf("the volume at entry %d has no part %d: %w", p.First, from, ErrUnavailable)
		}
		p.Slice = &Slice{Volume: s.id, From: from}
		for _, x := range all[from:] {
			if int64(len(p.Data)) > l.segmentBytes/slicesPerSegment {
				return nil
			}
			data, err := l.readPart(f, d, x)
			if err != nil {
				return err
			}
			p.Data = append(p.Data, data...)
			p.Slice.Parts = append(p.Slice.Parts, Part{len(data), int(x.end - x.first), x.sum})
		}
		p.Slice.Final = true
		return nil
	})
}

func (l *Log) readPart(f volumeFile, d *directory, x extent) (data []byte, err error) {
	if x.first == x.end {
		return f.page(d, x)
	}
	_, data, err = l.readChunk(f, d, x.first, x.end)
	return data, err
}

// adoption is a peer's volume whose first slices have been written.
type adoption struct {
	*Binding
	volumeID uint64 // in the peer's log
	parts    int
}

// adoptSlice writes a slice, and after the final one adds the volume to the log. The caller holds installing and writing.
func (l *Log) adoptSlice(p *Packed) (err error) {
	if p.Slice.From == 0 {
		l.endAdoption()
		b, err := l.bind(p.First)
		if err != nil {
			return err
		}
		l.adoption = &adoption{Binding: b, volumeID: p.Slice.Volume}
	}
	a := l.adoption
	if a == nil || a.volumeID != p.Slice.Volume || a.volume.first != p.First || a.parts != p.Slice.From {
		return fmt.Errorf("a slice of the volume at entry %d does not follow the last: %w", p.First, ErrUnavailable)
	}
	if err = a.add(p); err == nil && !p.Slice.Final {
		return nil
	}
	defer l.endAdoption()
	if err != nil {
		return err
	}
	return l.finishAdoption(a, p)
}

func (a *adoption) add(p *Packed) (err error) {
	rest := p.Data
	for _, part := range p.Slice.Parts {
		if part.Bytes < 0 || part.Bytes > len(rest) || crc.Of(rest[:part.Bytes]) != part.Sum {
			return ErrBadCopy
		}
		if part.Entries > 0 {
			err = a.Add(rest[:part.Bytes], part.Entries)
		} else {
			err = a.addPage(rest[:part.Bytes])
		}
		if err != nil {
			return err
		}
		rest = rest[part.Bytes:]
		a.parts++
	}
	return nil
}

func (l *Log) finishAdoption(a *adoption, p *Packed) error {
	if a.next <= p.Last {
		return fmt.Errorf("the copy of the volume at entry %d lacks entry %d", p.First, a.next)
	}
	if err := a.writeEnd(); err != nil {
		return err
	}
	l.mu.Lock()
	err := l.extend(a.volume, p)
	if err == nil {
		l.countBound(a.volume)
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return l.Sync()
}

// endAdoption removes a peer's volume, unless it has arrived whole. The caller holds writing.
func (l *Log) endAdoption() {
	if l.adoption != nil {
		l.adoption.Close()
		l.adoption = nil
	}
}
