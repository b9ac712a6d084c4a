package attempt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
)

// The agent keeps a copy of each record, for the users and containers that cannot see its file.

// First names the runs to one agent that began with an event.
func First(event []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(event)) }

// Name is the attempt's own, among those with the same first event.
func (a *Attempt) Name() string { return a.name }

// Copy returns the Record, and as many marks as fit in so many bytes.
func (a *Attempt) Copy(most int) []byte {
	record, _ := binary.Append(nil, binary.LittleEndian, &a.Record) // it has a fixed size
	return append(record, a.marks.bytes[:min(len(a.marks.bytes), most-len(record))]...)
}

// FromCopy returns an attempt whose file is out of sight. Its first Save makes a file in dir. FromCopy returns nil
// if dir has the file after all, or if the copy is cut short.
func FromCopy(dir, key, name string, copied []byte) *Attempt {
	a := &Attempt{dir: dir, key: key, name: name, Foreign: true}
	if _, err := os.Lstat(a.path()); err == nil {
		return nil
	}
	n, err := binary.Decode(copied, binary.LittleEndian, &a.Record)
	if err != nil {
		return nil
	}
	a.marks.bytes = bytes.Clone(copied[n:][:(len(copied)-n)/markBytes*markBytes])
	a.Unmark() // the agent's file never shrinks
	return a
}
