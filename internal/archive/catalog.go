package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// checkpointName has what it takes to order and to prune checkpoints without reading them. Its first
// fields say which is the newer with no help from a clock: a recovery adds a life, and never lowers published.
// That cannot order two recoveries from one disk, so the archive's contents name the life that was abandoned.
type checkpointName struct {
	published   event.Time
	lives       int
	life, index uint64
	retained    uint64
	clock       event.Time
}

const checkpointFormat = "%018d-%04d-%016x-%020d-%d-%d"

func nameOf(c *backup.Checkpoint) checkpointName {
	return checkpointName{c.Published, len(c.Earlier), c.Life, c.Index, c.Retained, c.Clock}
}

func (n checkpointName) String() string {
	return fmt.Sprintf(checkpointFormat, int64(n.published), n.lives, n.life, n.index, n.retained, int64(n.clock))
}

// stretchName names the entries from first to last of a life's log.
type stretchName struct{ first, last, life uint64 }

const stretchFormat = "%020d-%020d-%016x"

func (n stretchName) String() string { return fmt.Sprintf(stretchFormat, n.first, n.last, n.life) }

// catalog lists an archive's checkpoints, oldest first, and its stretches, by their first entries.
type catalog struct {
	checkpoints []checkpointName
	stretches   []stretchName
	abandoned   []uint64 // lives whose checkpoints count as the oldest
}

func (a Archive) listCheckpoints(ctx context.Context) (names []checkpointName, err error) {
	objects, err := a.bucket.List(ctx, a.checkpointsDir())
	for _, o := range objects {
		var n checkpointName
		_, _ = fmt.Sscanf(path.Base(o.Key), checkpointFormat, &n.published, &n.lives, &n.life, &n.index, &n.retained, &n.clock)
		if o.Key == a.checkpointsDir()+n.String() {
			names = append(names, n)
		}
	}
	return names, err
}

// readCatalog lists the checkpoints first, so that it sees all the stretches that they stand on.
func (a Archive) readCatalog(ctx context.Context) (*catalog, error) {
	checkpoints, err := a.listCheckpoints(ctx)
	if err != nil {
		return nil, err
	}
	return a.catalogWith(ctx, checkpoints)
}

// catalogWith lists the log. It passes over objects with other names.
func (a Archive) catalogWith(ctx context.Context, checkpoints []checkpointName) (*catalog, error) {
	objects, err := a.bucket.List(ctx, a.logDir())
	if err != nil {
		return nil, err
	}
	c := &catalog{checkpoints: checkpoints}
	for _, o := range objects {
		var n stretchName
		_, _ = fmt.Sscanf(path.Base(o.Key), stretchFormat, &n.first, &n.last, &n.life)
		if o.Key == a.logDir()+n.String() {
			c.stretches = append(c.stretches, n)
		}
	}
	return c, nil
}

func (c *catalog) abandon(lives []uint64) {
	c.abandoned = lives
	slices.SortFunc(c.checkpoints, c.compare)
}

func (c *catalog) compare(a, b checkpointName) int {
	switch abandoned := slices.Contains(c.abandoned, a.life); {
	case abandoned == slices.Contains(c.abandoned, b.life):
		return cmp.Compare(a.String(), b.String())
	case abandoned:
		return -1
	}
	return 1
}

func (c *catalog) addCheckpoint(n checkpointName) {
	at, found := slices.BinarySearchFunc(c.checkpoints, n, c.compare)
	if !found {
		c.checkpoints = slices.Insert(c.checkpoints, at, n)
	}
}

func (c *catalog) addStretch(n stretchName) {
	at, _ := slices.BinarySearchFunc(c.stretches, n, func(a, b stretchName) int { return cmp.Compare(a.first, b.first) })
	c.stretches = slices.Insert(c.stretches, at, n)
}

// piece is the entries from first to last of a stretch.
type piece struct {
	of          stretchName
	first, last uint64
}

// pieces returns what the stretches have of a checkpoint's log, from an index on: in order, with no
// overlap, and perhaps with gaps. An earlier life's stretch counts as far as the lives share their log.
func (c *catalog) pieces(cp *backup.Checkpoint, from uint64) (all []piece) {
	for _, s := range c.stretches {
		p := piece{s, max(s.first, from), min(s.last, cp.Index)}
		if s.life != cp.Life {
			p.last = min(p.last, cp.Earlier[s.life])
		}
		if p.first <= p.last {
			all, from = append(all, p), p.last+1
		}
	}
	return all
}

// unbroken is pieces, after their last gap.
func (c *catalog) unbroken(cp *backup.Checkpoint, from uint64) []piece {
	pieces := c.pieces(cp, from)
	start := max(len(pieces)-1, 0)
	for start > 0 && pieces[start-1].last+1 == pieces[start].first {
		start--
	}
	return pieces[start:]
}

// firstGap returns the first entries of a checkpoint's log, from an index on, that no stretch has.
func (c *catalog) firstGap(cp *backup.Checkpoint, from uint64) (first, last uint64, found bool) {
	for _, p := range c.pieces(cp, from) {
		if p.first > from {
			return from, p.first - 1, true
		}
		from = p.last + 1
	}
	return from, cp.Index, from <= cp.Index
}

const (
	// So many of the newest checkpoints are kept with their log, so that one which is being read stays a while.
	newestKept = 4
	// Older ones are kept this far apart while the log reaches them, in case a later stretch is damaged.
	olderKeptEvery = time.Hour
)

// floor is the first entry that is kept.
func (c *catalog) floor() uint64 {
	newest := c.checkpoints[max(len(c.checkpoints)-newestKept, 0):]
	return slices.MinFunc(newest, func(a, b checkpointName) int { return cmp.Compare(a.retained, b.retained) }).retained
}

// expire takes out and returns what is no longer kept.
func (c *catalog) expire() (expired catalog) {
	older, floor := max(len(c.checkpoints)-newestKept, 0), c.floor()
	var kept []checkpointName
	for i, n := range c.checkpoints {
		spaced := len(kept) == 0 || kept[len(kept)-1].clock.Window(olderKeptEvery) != n.clock.Window(olderKeptEvery)
		if i >= older || spaced && n.index >= floor && !slices.Contains(c.abandoned, n.life) {
			kept = append(kept, n)
		} else {
			expired.checkpoints = append(expired.checkpoints, n)
		}
	}
	c.checkpoints = kept
	c.stretches = slices.DeleteFunc(c.stretches, func(n stretchName) bool {
		if n.last < floor {
			expired.stretches = append(expired.stretches, n)
		}
		return n.last < floor
	})
	return expired
}
