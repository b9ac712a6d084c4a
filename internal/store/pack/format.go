// Package pack reads the packed segments that releases up to 0.6 wrote. Such a segment has each producer's small
// batches joined into large blocks. Every entry comes back with its events, so cursors hold.
//
//	packed    = version (1 byte) | sized(zstd(stream)) for each stream | producers | exceptions
//	producers = count | for each: sized(host) | epoch | count | sized(block) for each
//	exception = position of an entry | sized(its data)
//
// Numbers are unsigned varints, and sized is a length and then the bytes. The log checksums the
// whole. The streams are columns of numbers, and one of literal bytes:
//
//	for each entry:    its Raft type | bytes before its landings | bytes after them | landings
//	for each landing:  producer | events << 1, plus 1 on a restart | bound less the producer's last
//	for each restart:  first seq | running checksum after the landing
//
// Unless it is a restart, a landing continues its producer's seq and checksum. An entry that is
// not worth taking apart is all literal. An exception is one that did not come back the same.
package pack

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/format/column"
)

const version = 1

// maxEvents is the most events that a segment has joined.
const maxEvents = 1 << 22

var errMalformed = errors.New("the packed segment is malformed")

// skeleton is all of a segment but its events.
type skeleton struct {
	entries, producers, counts, bounds, restarts column.Column
	literals                                     []byte
}

func (s *skeleton) streams() []*[]byte {
	return append(column.Streams(&s.entries, &s.producers, &s.counts, &s.bounds, &s.restarts), &s.literals)
}
