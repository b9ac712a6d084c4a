package generation

import (
	"encoding/binary"
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	// Version is a numbered block's first byte. It follows those of ordinary blocks.
	Version = 5
	// MaxEvents limits a numbered block.
	MaxEvents = 4096
	// MaxBytes limits all of a generation's definitions.
	MaxBytes = 4 << 20

	maxLayouts, maxForms, maxSubjects = 64, 128, 1 << 16
	// maxName limits a name and a word with a number. maxText limits any other text, and maxList a list of labels or meters.
	maxName, maxText, maxList = event.MaxTermBytes, 255, 32

	shareBytes, changeBytes, uuidBytes = 8, event.ChangeBytes / 2, 16
)

var (
	// ErrMalformed marks bytes that are not a numbered block of valid events.
	ErrMalformed = errors.New("the numbered block is malformed")
	// ErrUndefined marks a block that needs other definitions than those at hand.
	ErrUndefined = errors.New("the definitions that the numbered block needs are missing or damaged")
	// ErrChecksum marks a block whose numbers do not stand for the events that its journal has.
	ErrChecksum = errors.New("the numbered block's events do not match their checksum")
)

// Is reports whether a block or a preface is numbered.
func Is(block []byte) bool { return len(block) > 0 && block[0] == Version }

// Mark names a generation's definitions up to some block. The zero value names none.
type Mark struct {
	Bytes, CRC uint32
}

// Repeat returns a preface with the last of the definitions that m names.
func (m Mark) Repeat(last []byte) []byte {
	const fixed = 16
	p := preface{from: m.Bytes - uint32(len(last)), to: m, definitions: last}
	return p.append(make([]byte, 0, fixed+len(last)))
}

// preface is the start of a block.
type preface struct {
	events      int
	from        uint32 // where the definitions start among the generation's
	to          Mark
	definitions []byte
}

func readPreface(r *varint.Reader) (p preface) {
	r.Check(r.Uint() == Version)
	p.events, p.from = r.UpTo(MaxEvents), uint32(r.UpTo(MaxBytes))
	if sum := r.Take(crc.Size); sum != nil {
		p.to.CRC = binary.LittleEndian.Uint32(sum)
	}
	p.definitions = r.Take(r.UpTo(MaxBytes - int(p.from)))
	p.to.Bytes = p.from + uint32(len(p.definitions))
	r.Check(p.to.Bytes > 0)
	return p
}

func (p *preface) append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, Version), uint64(p.events))
	dst = binary.AppendUvarint(dst, uint64(p.from))
	return varint.AppendSized(binary.LittleEndian.AppendUint32(dst, p.to.CRC), p.definitions)
}

// Head is what can be known of a block without its generation.
type Head struct {
	// Share is what the events add to their journal's running checksum.
	Share event.Sum
	// IDBytes is how many bytes at the end of the block are its ids. A zero byte can take their place.
	IDBytes int

	preface
	columns, ids []byte
}

// HeadOf finds the parts of a block, and checks none of them.
func HeadOf(block []byte) (h Head, err error) {
	r := varint.NewReader(block)
	h.preface = readPreface(&r)
	if share := r.Take(shareBytes); share != nil {
		h.Share = event.Sum(binary.LittleEndian.Uint64(share))
	}
	h.columns = r.Sized()
	h.IDBytes = r.Len()
	h.ids = r.Take(h.IDBytes)
	if r.Bad() || h.events == 0 || h.IDBytes == 0 {
		return Head{}, ErrMalformed
	}
	return h, nil
}

// Definitions returns those that the block adds to its generation.
func (h *Head) Definitions() []byte { return h.definitions }

// Continues reports whether the block begins a generation, or comes right after the given definitions.
func (h *Head) Continues(m Mark) bool { return h.continues(m) }

func (p *preface) continues(m Mark) bool {
	if p.from == 0 {
		m = Mark{}
	}
	return p.from == m.Bytes && crc.Update(m.CRC, p.definitions) == p.to.CRC
}

// Times returns the events' times, in room.
func (h *Head) Times(room []event.Time) ([]event.Time, error) {
	r := varint.NewReader(h.columns)
	if readTimes(&r, resize(&room, h.events)); r.Bad() {
		return nil, ErrMalformed
	}
	return room, nil
}

// Begins reports whether a block or a preface begins a generation.
func Begins(block []byte) bool {
	r := varint.NewReader(block)
	return readPreface(&r).from == 0 && !r.Bad()
}

// Preface returns the start of a block, which is all that Table.After needs of it. It returns nil if the block
// is not numbered, or defines nothing.
func Preface(block []byte) []byte {
	r := varint.NewReader(block)
	if p := readPreface(&r); r.Bad() || len(p.definitions) == 0 {
		return nil
	}
	end := len(block) - r.Len()
	return block[:end:end]
}
