// Package fanout lets a block reach the followers without crossing the leader's links to them,
// each of which carries a third of what a replica can take from many hosts at once.
//
//	host      sends the block to the leader, and a copy to each follower that the leader has named
//	follower  keeps the copy in its Cache, and reports the digest to the leader's Board
//	leader    proposes the whole entry, and leaves the block out of its append to that follower
//	follower  puts the block back before Raft sees the entry
//
// Both sides forget a digest once they have used it. So a follower that lacks a block only drops
// the append, as a network might, and the append that Raft sends in its place is whole.
//
// The package holds no goroutine, clock or socket.
package fanout

import (
	"crypto/sha256"
	"time"
)

// Digest names a block. It is a strong hash, so that one host cannot pass a block off as another's.
type Digest [sha256.Size]byte

// Block is a block with its digest.
type Block struct {
	Digest Digest
	Data   []byte
}

// Of hashes a block, which takes too long for a replica's loop.
func Of(data []byte) Block { return Block{sha256.Sum256(data), data} }

// Piece is a block's place in an entry.
type Piece struct {
	Digest       Digest
	Offset, Size int
}

const (
	// DefaultCacheBytes holds the credit that hosts have, and the entries of a follower that is in step.
	DefaultCacheBytes = 128 << 20
	maxCached         = 8192
	keepFor           = 20 * time.Second
)

// Cache holds the newest blocks that have not been taken. The zero value holds only digests.
type Cache struct {
	MaxBytes int

	blocks   map[Digest]*cached
	arrivals []*cached // oldest first; those that were taken are passed over
	bytes    int
	news     News
}

// News is what has come to a cache, and then what it has dropped unused.
type News struct{ Kept, Dropped []Digest }

type cached struct {
	Block
	at time.Duration
}

// Put adds a block, and drops the oldest to make room.
func (c *Cache) Put(b Block, now time.Duration) {
	if c.blocks == nil {
		c.blocks = map[Digest]*cached{}
	}
	c.Take(b.Digest)
	entry := &cached{b, now}
	c.blocks[b.Digest] = entry
	c.arrivals = append(c.arrivals, entry)
	c.bytes += len(b.Data)
	c.news.Kept = append(c.news.Kept, b.Digest)
	c.Trim(now)
}

// TakeNews returns the news since it was last called.
func (c *Cache) TakeNews() (news News) {
	news, c.news = c.news, News{}
	return news
}

// Has reports whether Take would succeed.
func (c *Cache) Has(d Digest) bool { return c.blocks[d] != nil }

// Take removes a block and returns it.
func (c *Cache) Take(d Digest) (data []byte, ok bool) {
	entry := c.blocks[d]
	if entry == nil {
		return nil, false
	}
	delete(c.blocks, d)
	data, entry.Data = entry.Data, nil
	c.bytes -= len(data)
	return data, true
}

// Trim drops the blocks that are over a limit, or too old to be wanted.
func (c *Cache) Trim(now time.Duration) {
	for len(c.arrivals) > 0 {
		oldest := c.arrivals[0]
		if c.bytes <= c.MaxBytes && len(c.arrivals) <= maxCached && now-oldest.at < keepFor {
			return
		}
		if c.blocks[oldest.Digest] == oldest {
			c.Take(oldest.Digest)
			c.news.Dropped = append(c.news.Dropped, oldest.Digest)
		}
		c.arrivals[0], c.arrivals = nil, c.arrivals[1:]
	}
}

// Around returns the parts of an entry that lie around its pieces, which are in order.
func Around(entry []byte, pieces []Piece) [][]byte {
	parts, from := make([][]byte, 0, len(pieces)+1), 0
	for _, p := range pieces {
		parts = append(parts, entry[from:p.Offset])
		from = p.Offset + p.Size
	}
	return append(parts, entry[from:])
}

// Rebuild undoes Around, given its parts joined. It takes the pieces from the cache, and reports
// false if one is missing or they do not fit.
func (c *Cache) Rebuild(rest []byte, pieces []Piece) (parts [][]byte, ok bool) {
	size := 0
	for _, p := range pieces {
		block, found := c.Take(p.Digest)
		before := p.Offset - size
		if !found || len(block) != p.Size || before < 0 || before > len(rest) {
			return nil, false
		}
		parts = append(parts, rest[:before], block)
		rest, size = rest[before:], p.Offset+p.Size
	}
	return append(parts, rest), true
}
