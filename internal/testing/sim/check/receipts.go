package check

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"

	"github.com/larchpoint/plimsoll/event"
)

// Receipts is a file of what one host's appends returned, for a host that may be killed or lose
// its disk. It lives outside the host's directory, and needs only to outlast the process.
//
//	content (8) | time (8)     little-endian, one for each event in the order of the appends
//
// An entry is written with time 0 before its append, and completed after it. One left at 0 may
// or may not have been saved. Time -1 marks the destruction of the disk, and its content is the
// number of entries that a restored copy still covers.
type Receipts struct {
	file      *os.File
	from, end int64 // the bytes of the append in progress
	buffer    []byte
}

const (
	receiptBytes = 16
	destroyed    = event.Time(-1)
	// Lifted is the time in the receipt of a stamp that was moved. Its append does not say from where.
	Lifted = event.Time(-2)
)

// OpenReceipts opens or creates the file, to add to it.
func OpenReceipts(path string) (*Receipts, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Receipts{file: file, end: size - size%receiptBytes}, nil
}

// Len is the number of entries.
func (r *Receipts) Len() uint64 { return uint64(r.end / receiptBytes) }

// Begin records events that are about to be appended. Their times are unset.
func (r *Receipts) Begin(receipts []Receipt) error {
	r.from, r.end = r.end, r.end+int64(len(receipts))*receiptBytes
	return r.Saved(receipts)
}

// Saved records that the append returned, with these times.
func (r *Receipts) Saved(receipts []Receipt) error {
	r.buffer = r.buffer[:0]
	for _, receipt := range receipts {
		r.buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(r.buffer, receipt.Content), uint64(receipt.Time))
	}
	_, err := r.file.WriteAt(r.buffer, r.from)
	return err
}

// Refused records that the append saved nothing.
func (r *Receipts) Refused() error {
	r.end = r.from
	return r.file.Truncate(r.end)
}

// Destroyed records that the disk is gone, but for a copy that covers the first kept entries.
func (r *Receipts) Destroyed(kept uint64) error { return r.Begin([]Receipt{{kept, destroyed}}) }

// Close closes the file.
func (r *Receipts) Close() error { return r.file.Close() }

// Spool copies a host's landed events, in commit order, to a Receipts file of their own. It keeps
// no file open, so there can be one for each of thousands of hosts.
type Spool struct {
	Path    string // if empty, only Trail is kept
	Trail   Trail
	waiting []Receipt
}

// spoolBatch is how many receipts a Spool writes at once.
const spoolBatch = 1024

// Batch takes the next events that landed.
func (s *Spool) Batch(first event.Seq, c *event.Columns) error {
	u, _ := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	receipts := u.unpack(c)
	for i, r := range receipts {
		s.Trail.Add(first+event.Seq(i), r)
	}
	if s.Path != "" {
		s.waiting = append(s.waiting, receipts...)
	}
	if len(s.waiting) < spoolBatch {
		return nil
	}
	return s.Flush()
}

// Flush completes the file.
func (s *Spool) Flush() error {
	file, err := OpenReceipts(s.Path)
	if err != nil {
		return err
	}
	err = file.Begin(s.waiting)
	s.waiting = nil
	return errors.Join(err, file.Close())
}

// all yields the entries from the first. A failed read ends them early, which fails an audit.
func (r *Receipts) all() iter.Seq[Receipt] {
	return func(yield func(Receipt) bool) {
		entries, raw := bufio.NewReader(io.NewSectionReader(r.file, 0, r.end)), make([]byte, receiptBytes)
		for {
			if _, err := io.ReadFull(entries, raw); err != nil {
				return
			}
			if !yield(Receipt{binary.LittleEndian.Uint64(raw), event.Time(binary.LittleEndian.Uint64(raw[8:]))}) {
				return
			}
		}
	}
}

// Audit matches what landed for a host with its receipts. An event may be missing only if its
// append never returned, or if it was on a disk when that was destroyed and nothing saved after it
// on that disk has landed. It returns how many events were saved, and how many of them destroyed.
func Audit(v *Violations, host string, receipts, landed *Receipts) (saved, gone uint64) {
	nextLanded, stop := iter.Pull(landed.all())
	defer stop()
	next, more := nextLanded()
	// What an append that never returned seems to have landed may be the work of its retry.
	unclaimed := map[Receipt]bool{}
	var number, missing, firstMissing uint64
	reportMissing := func() {
		if missing > 0 {
			v.Addf("P1", "%s: %d saved events did not land in their place, from receipt %d on", host, missing, firstMissing)
		}
		missing = 0
	}
	for r := range receipts.all() {
		switch number++; {
		case r.Time == destroyed:
			if firstMissing > r.Content {
				gone, missing = gone+missing, 0
			}
			reportMissing()
		case more && r.Content == next.Content && (r.Time == next.Time || r.Time == event.Unset || r.Time == Lifted):
			reportMissing()
			saved++
			if r.Time == event.Unset {
				unclaimed[next] = true
			}
			next, more = nextLanded()
		case unclaimed[r]:
			delete(unclaimed, r)
		case r.Time != event.Unset:
			if saved++; missing == 0 {
				firstMissing = number
			}
			missing++
		}
	}
	if reportMissing(); more {
		v.Addf("P1", "%s: the event at %s landed twice, out of order or without being saved", host, next.Time)
	}
	return saved, gone
}
