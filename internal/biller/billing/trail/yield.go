package trail

import "github.com/larchpoint/plimsoll/internal/biller/billing/memory"

// Yielding returns a maker of scratch files on the Log's disk, or nil if the Log has none. The Log's own file only
// saves time, so it is given up when a write to one of these files fails, and the write is then tried again.
func (l *Log) Yielding() func() (memory.Scratch, error) {
	if l.ring.scratch == nil {
		return nil
	}
	return func() (memory.Scratch, error) {
		file, err := l.ring.scratch()
		if err != nil {
			return nil, err
		}
		return essential{file, &l.ring}, nil
	}
}

// essential is a scratch file that billing cannot do without.
type essential struct {
	memory.Scratch
	ring *ring
}

func (f essential) WriteAt(data []byte, at int64) (int, error) {
	if n, err := f.Scratch.WriteAt(data, at); err == nil {
		return n, nil
	}
	f.ring.mu.Lock()
	defer f.ring.mu.Unlock()
	f.ring.dropFile()
	return f.Scratch.WriteAt(data, at)
}
