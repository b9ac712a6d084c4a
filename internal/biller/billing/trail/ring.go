package trail

import (
	"encoding/binary"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// A ring is a list of blocks. No chunk is split between two.
//
//	block  any number of: length (2) | CRC-32C (4) | chunk
const blockBytes, headBytes = 64 << 10, 6

// ring keeps the latest blocks in memory, and those before in a file, where each overwrites the oldest.
// If the file fails, the ring does without it: the cell still has the events.
type ring struct {
	inMemory int   // blocks, beside the one that is being filled
	inFile   int64 // likewise
	scratch  func() (memory.Scratch, error)

	mu      sync.RWMutex
	blocks  [][]byte // in memory
	first   int64    // the number of blocks[0]
	oldest  int64    // the number of the first block that can be read
	file    memory.Scratch
	written int64 // blocks, since the file was made
}

// add returns where a chunk now is, and where the oldest is that can still be read.
func (r *ring) add(chunk []byte) (at, oldest int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.blocks) == 0 || len(r.blocks[len(r.blocks)-1])+chunkBytes > blockBytes {
		r.beginBlock()
	}
	last := len(r.blocks) - 1
	start := len(r.blocks[last])
	r.blocks[last] = append(append(r.blocks[last], make([]byte, headBytes)...), chunk...)
	added := r.blocks[last][start:]
	binary.BigEndian.PutUint16(added, uint16(len(chunk)))
	binary.BigEndian.PutUint32(added[2:], crc.Of(added[headBytes:]))
	return (r.first+int64(last))*blockBytes + int64(start), r.oldest * blockBytes
}

func (r *ring) beginBlock() {
	if len(r.blocks) <= r.inMemory {
		r.blocks = append(r.blocks, make([]byte, 0, blockBytes))
		return
	}
	evicted := r.blocks[0]
	if !r.write(evicted[:blockBytes]) {
		r.oldest = r.first + 1
	}
	r.first++
	r.oldest = max(r.oldest, r.first-r.inFile)
	r.blocks = append(r.blocks[1:], evicted[:0])
}

// write copies the first block that is in memory to the file, and reports whether it could.
func (r *ring) write(block []byte) bool {
	if r.inFile == 0 {
		return false
	}
	if r.file == nil {
		file, err := r.scratch()
		if err != nil {
			return false
		}
		r.file = file
	}
	_, err := r.file.WriteAt(block, r.first%r.inFile*blockBytes)
	if r.written++; err != nil {
		r.dropFile()
	}
	return err == nil
}

// dropFile frees the file's room, for which a full disk has better uses. The next file will take half as much.
func (r *ring) dropFile() {
	if r.file == nil {
		return
	}
	_ = r.file.Close()
	r.file, r.oldest = nil, r.first
	r.inFile, r.written = min(r.inFile, r.written)/2, 0
}

// read returns a copy of a chunk, or nil if that is gone or damaged.
func (r *ring) read(at int64) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	data := make([]byte, chunkBytes)
	switch block := at / blockBytes; {
	case block >= r.first:
		copy(data, r.blocks[block-r.first][at%blockBytes:])
	case block < r.oldest:
		return nil
	default:
		if n, _ := r.file.ReadAt(data, at%(r.inFile*blockBytes)); n < len(data) {
			return nil
		}
	}
	chunk := data[headBytes:min(headBytes+int(binary.BigEndian.Uint16(data)), len(data))]
	if crc.Of(chunk) != binary.BigEndian.Uint32(data[2:]) {
		return nil
	}
	return chunk
}

func (r *ring) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != nil {
		_ = r.file.Close() // nothing in it matters any more
	}
}

// GiveWay is for memory.Insisting. The Log's file only saves time, so it is given up.
func (l *Log) GiveWay() (freed bool) {
	l.ring.mu.Lock()
	defer l.ring.mu.Unlock()
	freed = l.ring.file != nil
	l.ring.dropFile()
	return freed
}
