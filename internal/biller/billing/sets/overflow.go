package sets

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
)

// overflow is a scratch file with the texts that a Table has no memory for. The Table's lock guards all but get.
type overflow struct {
	file    memory.Scratch
	end     uint32              // in blocks
	free    map[uint32][]uint32 // by a number of blocks, where so many begin that are unused
	failure atomic.Pointer[error]
}

// extent is where a text is in the file.
type extent struct{ block, length uint32 }

const blockBytes = 64

func (e extent) blocks() uint32 { return (e.length + blockBytes - 1) / blockBytes }

func (o *overflow) fail(err error) {
	o.failure.Store(new(fmt.Errorf("scratch file for the sizes and dimensions that do not fit in memory: %w", err)))
}

func (o *overflow) put(text []byte, create func() (memory.Scratch, error)) (extent, error) {
	if o.file == nil {
		file, err := create()
		if err != nil {
			return extent{}, err
		}
		o.file, o.free = file, map[uint32][]uint32{}
	}
	at := extent{o.end, uint32(len(text))}
	if free := o.free[at.blocks()]; len(free) > 0 {
		at.block, o.free[at.blocks()] = free[len(free)-1], free[:len(free)-1]
	} else {
		o.end += at.blocks()
	}
	_, err := o.file.WriteAt(text, int64(at.block)*blockBytes)
	return at, err
}

// get returns "" if it fails.
func (o *overflow) get(at extent, hash uint32) string {
	text := make([]byte, at.length)
	if n, err := o.file.ReadAt(text, int64(at.block)*blockBytes); n < len(text) {
		o.fail(err)
		return ""
	}
	if hashOf(text) != hash {
		o.fail(errors.New("its checksum is wrong"))
		return ""
	}
	return string(text)
}

func (o *overflow) release(at extent) { o.free[at.blocks()] = append(o.free[at.blocks()], at.block) }
