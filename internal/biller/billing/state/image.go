package state

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// A Snapshot is written while later slices are billed. So each shard is copied as it was, by whichever comes to it first: the Snapshot,
// or a change. A copy takes a fiftieth of the time that encoding does. Those that have to wait go to a scratch file, but for a few.

// copiesShare is the part of the Budget that the waiting copies may take.
const copiesShare = 16

// image is one shard as of a Snapshot.
type image struct {
	copies *copies

	mu    sync.Mutex
	shard *Shard // nil once it has been copied

	abandoned   *[abandonedBytes]byte
	count       int     // of the sandboxes, with the stowed ones
	stowedBytes int     // how much of the data is the shard's scratch file. The packed sandboxes follow.
	data        *[]byte // nil while it is in the copies' file
	spilled     spill
	counted     int64 // among the copies' bytes
	err         error
}

type spill struct {
	offset int64
	length int
	sum    uint32
}

// copies is the memory and the scratch file of a Snapshot's images.
type copies struct {
	budget     *memory.Budget
	bytes, end atomic.Int64

	opening sync.Once
	file    memory.Scratch // nil if none has been needed, or it could not be made
}

var imageRooms = sync.Pool{New: func() any { return new([]byte) }}

// preserve comes before any change to what a checkpoint has of a shard.
func (sh *Shard) preserve() {
	m := sh.image
	if m == nil {
		return
	}
	sh.image = nil
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shard != nil {
		m.copyShard()
		m.setAside()
	}
}

func (m *image) copyShard() {
	sh := m.shard
	m.shard, m.data = nil, imageRooms.Get().(*[]byte)
	m.count, m.stowedBytes = len(sh.entries)+sh.stowed.count, sh.stowed.bytes
	if sh.abandoned != nil {
		m.abandoned = new(*sh.abandoned)
	}
	data := slices.Grow((*m.data)[:0], m.stowedBytes+sh.packed.Room)[:m.stowedBytes]
	m.err = sh.stowed.read(data)
	for first := 0; first < len(sh.entries); first += warm.Together {
		end := min(first+warm.Together, len(sh.entries))
		for i := first; i < end; i++ {
			sh.Warm(i)
		}
		for i := first; i < end; i++ {
			data = append(data, sh.At(i)...)
		}
	}
	*m.data = data
}

// setAside moves a copy to the scratch file, if the others fill their memory. It stays if that fails.
func (m *image) setAside() {
	c, data := m.copies, *m.data
	m.counted = int64(len(data))
	if c.bytes.Add(m.counted) <= c.budget.MaxBytes/copiesShare || c.budget.Scratch == nil || len(data) == 0 {
		return
	}
	c.opening.Do(func() {
		if file, err := c.budget.Scratch(); err == nil {
			c.file = file
		}
	})
	if c.file == nil {
		return
	}
	m.spilled = spill{c.end.Add(m.counted) - m.counted, len(data), crc.Of(data)}
	if _, err := c.file.WriteAt(data, m.spilled.offset); err == nil {
		m.release()
	}
}

// open puts the image's data in memory, until release.
func (m *image) open() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.shard != nil {
		m.copyShard()
	}
	if m.data != nil || m.err != nil {
		return m.err
	}
	m.data = imageRooms.Get().(*[]byte)
	*m.data = slices.Grow((*m.data)[:0], m.spilled.length)[:m.spilled.length]
	if n, err := m.copies.file.ReadAt(*m.data, m.spilled.offset); n < m.spilled.length {
		return stowError(err)
	}
	if crc.Of(*m.data) != m.spilled.sum {
		return stowError(errors.New("its checksum is wrong"))
	}
	return nil
}

func (m *image) release() {
	m.copies.bytes.Add(-m.counted)
	imageRooms.Put(m.data)
	m.data, m.counted = nil, 0
}

// drop has no later change copy the shard.
func (m *image) drop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shard, m.data = nil, nil
}

// appendTo encodes the shard, unless it is empty.
func (m *image) appendTo(dst []byte, e *encoder) ([]byte, error) {
	if err := m.open(); err != nil {
		return nil, err
	}
	defer m.release()
	if m.count == 0 && m.abandoned == nil {
		return dst, nil
	}
	dst = appendShardHead(dst, m.abandoned, m.count)
	if m.stowedBytes > 0 {
		stowed, err := openStowed((*m.data)[:m.stowedBytes])
		if err != nil {
			return nil, err
		}
		stowed.Sized() // its own head
		stowed.Uint()
		dst = append(dst, stowed.Take(stowed.Len())...)
	}
	for packed := (*m.data)[m.stowedBytes:]; len(packed) > 0; {
		var some [warm.Together]Packed
		count := 0
		for ; count < len(some) && len(packed) > 0; count++ {
			length := binary.LittleEndian.Uint32(packed)
			some[count], packed = packed[:length], packed[length:]
		}
		dst = e.appendPacked(dst, some[:count])
	}
	return dst, nil
}
