// Package volume reads the volumes that releases 0.4 to 0.6 wrote. A volume has log entries with their shapes replaced by
// numbers, which one table explains. Every entry comes back with blocks that stand alone, and differs from the original
// only in that the shapes of its blocks are not compressed. See journal/424-numbered-shapes.md.
//
// A shape is a subject, which is a producer's tenant, sandbox and labels, and three terms: its sizes and meters,
// its tracker's fields, and its further sizes and dimensions. Labels and terms are phrases, which are lists of block.Token.
// Pages of the table and chunks of entries each begin with a version, and go on with streams of package column:
//
//	page  = lengths of strings | lengths of phrases | tokens | producers | tenants | sandboxes | labels | 3 usual terms | text
//	chunk = entries | landings | seqs | bounds | repeats | subjects | 3 terms | codes | numbers | literals, and then raw bytes
//
//	in producers:  1 if new, or 0 to go on with the last | if new: host's string, epoch, a seq | count of subjects
//	in sandboxes:  the string's number, less that of the subject before, signed
//	in entries:    Raft type | bytes before the landings | bytes after them | count of landings
//	in landings:   producer | count | block's version, or 0 for a block in literals | bytes in numbers or literals | bytes of ids
//	in codes:      for each event, its type and the flags in chunk.go
//	raw bytes:     for each landing with events, its checksum (8, little-endian) | its ids
package volume

import (
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const version = 1

var errMalformed = errors.New("the volume is malformed")

// open returns a reader of what follows the version of a page or chunk.
func open(data []byte) (varint.Reader, error) {
	if len(data) == 0 {
		return varint.Reader{}, errMalformed
	}
	if data[0] != version {
		return varint.Reader{}, fmt.Errorf("the volume has format version %d, and this release reads version %d", data[0], version)
	}
	return varint.NewReader(data[1:]), nil
}

// termParts counts the parts of a shape that can change from one of a subject's events to the next.
const termParts = 3

// terms has a phrase for each of those parts.
type terms [termParts]uint32

// shape has the numbers of two strings and four phrases. A subject is stored as its usual shape.
type shape struct {
	tenant, sandbox, labels uint32
	terms                   terms
}

const shapeBytes, producerBytes = 24, 128

type producer struct {
	host     uint32 // a string
	epoch    event.Epoch
	seq      event.Seq // which the seqs of its landings are counted from
	subjects []shape
}

// lists holds many short lists in one array. List 0 is the empty one.
type lists[T any] struct {
	items []T
	ends  []uint32 // list i is from ends[i] up to ends[i+1]
}

func (l *lists[T]) len() int { return len(l.ends) - 1 }

func (l *lists[T]) at(i uint32) []T { return l.items[l.ends[i]:l.ends[i+1]] }

// close ends a list after the items so far.
func (l *lists[T]) close() { l.ends = append(l.ends, uint32(len(l.items))) }

// Table explains the numbers in the chunks of one volume. Once it has been read, its methods may overlap.
type Table struct {
	strings   lists[byte] // as event.PackID gives them, except for hosts
	phrases   lists[block.Token]
	producers []producer
	subjects  int // of all producers

	mu       sync.Mutex
	searches map[entry.Wanted][]bool
}

func newTable() *Table {
	return &Table{strings: lists[byte]{ends: []uint32{0, 0}}, phrases: lists[block.Token]{ends: []uint32{0, 0}}}
}

// Bytes is about the memory that the table takes once it has been read.
func (t *Table) Bytes() int {
	words := len(t.strings.ends) + len(t.phrases.ends) + len(t.phrases.items)
	return len(t.strings.items) + 4*words + shapeBytes*t.subjects + producerBytes*len(t.producers)
}

// Subjects returns how many subjects the table has.
func (t *Table) Subjects() int { return t.subjects }

// Hosts yields the host of each producer that has a subject.
func (t *Table) Hosts() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, p := range t.producers {
			if len(p.subjects) > 0 && !yield(t.strings.at(p.host)) {
				return
			}
		}
	}
}

// Names yields the tenant and the sandbox of each subject. They are valid until the next are yielded.
func (t *Table) Names() iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		var tenant, sandbox []byte
		for _, p := range t.producers {
			for _, s := range p.subjects {
				tenant = event.UnpackID(tenant[:0], t.strings.at(s.tenant))
				sandbox = event.UnpackID(sandbox[:0], t.strings.at(s.sandbox))
				if !yield(tenant, sandbox) {
					return
				}
			}
		}
	}
}

// maxSearches is how many searches a table remembers its candidates for.
const maxSearches = 64

// candidates says, by number, which producers have the wanted host, and a subject with the wanted tenant and sandbox.
func (t *Table) candidates(wanted entry.Wanted) []bool {
	key := entry.Wanted{Host: wanted.Host, Tenant: wanted.Tenant, Sandbox: wanted.Sandbox}
	t.mu.Lock()
	defer t.mu.Unlock()
	if found, ok := t.searches[key]; ok {
		return found
	}
	tenant, sandbox := string(event.PackID(nil, key.Tenant)), string(event.PackID(nil, key.Sandbox))
	matches := func(number uint32, name string) bool { return name == "" || name == string(t.strings.at(number)) }
	found := make([]bool, len(t.producers))
	for i, p := range t.producers {
		if !matches(p.host, key.Host) {
			continue
		}
		for j := 0; j < len(p.subjects) && !found[i]; j++ {
			found[i] = matches(p.subjects[j].tenant, tenant) && matches(p.subjects[j].sandbox, sandbox)
		}
	}
	if t.searches == nil || len(t.searches) == maxSearches {
		t.searches = map[entry.Wanted][]bool{}
	}
	t.searches[key] = found
	return found
}
