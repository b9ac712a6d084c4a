// Package backup is what an archive keeps to bring a cell back: a checkpoint, and stretches of the
// log that lead up to it. Each is sent and stored as:
//
//	version (1) | body, compressed with zstd | CRC-32C of the rest (4, big-endian)
//
// A checkpoint's body is its JSON. A stretch's body is unsigned varints and the entries' bytes:
//
//	cell | life | first index | term before | for each entry: term | length | bytes
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const version = 1

// ErrDamaged says that stored bytes are not those that were written.
var ErrDamaged = errors.New("it is damaged")

// Checkpoint is a cell's state after the committed entry Index.
type Checkpoint struct {
	Cell   uint64        `json:"cell,string"`
	Name   string        `json:"name"`
	Window time.Duration `json:"window"`
	Life   uint64        `json:"life,string"`
	// Earlier gives, for each earlier life, the last index that this life shares with it.
	Earlier   map[uint64]uint64 `json:"earlier,omitempty"`
	Published event.Time        `json:"published"` // the highest watermark of those lives
	// Billed is the end of the windows that the biller had closed when this life began, if the recovery was told.
	Billed event.Time `json:"billed,omitzero"`
	// BilledDigests says which versions of the last of those windows it had billed, by their starts.
	BilledDigests map[event.Time]event.Digest `json:"billed_digests,omitempty"`
	// Began is when the recovery that began this life was made, which is Unconfirmed if it may yet be given up.
	Began       event.Time `json:"began,omitzero"`
	Unconfirmed bool       `json:"unconfirmed,omitzero"`

	Index     uint64     `json:"index"`
	Clock     event.Time `json:"clock"`
	Watermark event.Time `json:"watermark"`
	Replicas  []string   `json:"replicas"`

	// These are indexes, none of them above Index.
	Oldest   uint64 `json:"oldest"`   // the first that the replica still had
	Retained uint64 `json:"retained"` // the first that the archive should keep
	Needed   uint64 `json:"needed"`   // the first that an unsealed window or a reader needs
	Unsealed uint64 `json:"unsealed"` // no earlier entry has an event of an unsealed window
	// Recent is the first that the archive should keep if there were no readers. Releases up to 0.4.0 do not give it.
	Recent uint64 `json:"recent,omitzero"`
	// Archivers has, by the name of each archiver's position, the first entry whose definitions it needs. Releases up to 0.6.0 do not give it.
	Archivers map[string]uint64 `json:"archivers,omitempty"`

	// Charter and State are in the formats of package consensus.
	Charter json.RawMessage `json:"charter"`
	State   []byte          `json:"state"`
}

// Essential returns the first entry without which the checkpoint is not restored. What a reader needs
// from further back is kept only while the archive has room.
func (c *Checkpoint) Essential() uint64 { return max(c.Needed, c.Recent) }

// Bills reports whether the version of a window that this life has is known to be the one that was billed, or will be.
func (c *Checkpoint) Bills(start event.Time, digest event.Digest) bool {
	if billed, known := c.BilledDigests[start]; known {
		return billed == digest
	}
	return c.Billed != event.Unset && start >= c.Billed
}

// Stretch is one or more consecutive committed entries.
type Stretch struct {
	Cell       uint64
	Life       uint64
	First      uint64
	TermBefore uint64 // of the entry before First
	Entries    []Entry
}

// Entry is one entry of the log. Raft's own have no data.
type Entry struct {
	Term uint64
	Data []byte
}

// Last is the index of the last entry.
func (s *Stretch) Last() uint64 { return s.First + uint64(len(s.Entries)) - 1 }

// Cut keeps the entries from first to last, which the stretch must have.
func (s *Stretch) Cut(first, last uint64) {
	if first > s.First {
		s.TermBefore = s.Entries[first-s.First-1].Term
	}
	s.First, s.Entries = first, s.Entries[first-s.First:last-s.First+1]
}

// Encode returns the stored form.
func (c *Checkpoint) Encode() ([]byte, error) {
	body, err := json.Marshal(c)
	return seal(body), err
}

// DecodeCheckpoint reads the stored form.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	body, err := open(data)
	if err != nil {
		return nil, err
	}
	c := new(Checkpoint)
	return c, json.Unmarshal(body, c)
}

// Encode returns the stored form.
func (s *Stretch) Encode() []byte {
	var body []byte
	for _, n := range []uint64{s.Cell, s.Life, s.First, s.TermBefore} {
		body = binary.AppendUvarint(body, n)
	}
	for _, e := range s.Entries {
		body = binary.AppendUvarint(body, e.Term)
		body = varint.AppendSized(body, e.Data)
	}
	return seal(body)
}

// DecodeStretch reads the stored form.
func DecodeStretch(data []byte) (*Stretch, error) {
	body, err := open(data)
	if err != nil {
		return nil, err
	}
	r := varint.NewReader(body)
	s := &Stretch{Cell: r.Uint(), Life: r.Uint(), First: r.Uint(), TermBefore: r.Uint()}
	for r.Len() > 0 {
		s.Entries = append(s.Entries, Entry{Term: r.Uint(), Data: r.Sized()})
	}
	if !r.Done() || len(s.Entries) == 0 {
		return nil, ErrDamaged
	}
	return s, nil
}

// These fail only on bad options. They are made on demand, since every command has this package.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
)

func seal(body []byte) []byte { return crc.Seal(compressor().EncodeAll(body, []byte{version})) }

func open(data []byte) ([]byte, error) {
	sealed, intact := crc.Open(data)
	switch {
	case !intact || len(sealed) == 0:
		return nil, ErrDamaged
	case sealed[0] != version:
		return nil, fmt.Errorf("it has format version %d, and this release reads version %d", sealed[0], version)
	}
	return decompressor().DecodeAll(sealed[1:], nil)
}
