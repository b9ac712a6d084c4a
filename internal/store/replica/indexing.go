package replica

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/catalog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	indexEvery, uncacheEvery = 250 * time.Millisecond, 100 * time.Millisecond
	// A log that takes this much backlog between two looks is in a burst. Live traffic does not count, as a large cell's alone can be as much.
	burstBytes = 8 << 20
	// During a burst pages are given back this many times as often, so that the log needs few fresh ones.
	burstUncaches = 6
	// Indexing reads a backlog again, so it waits this long after a burst, while billers finish with it.
	indexAfterBurst = 10 * time.Second
)

// uncacheSegments gives back the log's page cache and watches for bursts, until the replica stops.
func (r *Replica) uncacheSegments() {
	var burstAt time.Time
	for size, looks := r.Log().BacklogTaken(), 1; ; {
		pause := r.cfg.Net.Beat().Until(uncacheEvery)
		for range looks {
			if r.sleep(pause/time.Duration(looks)) != nil {
				return
			}
			r.Log().Uncache()
		}
		before := size
		if size, looks = r.Log().BacklogTaken(), 1; size-before > burstBytes {
			looks, burstAt = burstUncaches, time.Now()
		}
		r.inBurst.Store(time.Since(burstAt) < indexAfterBurst)
	}
}

// Index is the catalogs of the log's finished segments.
func (r *Replica) Index() *catalog.Index { return r.index }

// indexSegments gives each closed segment a catalog and shelves the old ones, until the replica stops.
// It rests for as long as it has worked, so it takes at most half a core.
func (r *Replica) indexSegments() {
	for pause := indexEvery; r.sleep(pause) == nil; {
		began := time.Now()
		rest := func() error {
			err := r.sleep(time.Since(began))
			for err == nil && r.inBurst.Load() {
				err = r.sleep(indexEvery)
			}
			began = time.Now()
			return err
		}
		stored := r.current.Load().Stored
		more, err := r.index.Step(stored, r.Identity().Window, rest)
		if !more && err == nil {
			err = r.Log().Shelve(stored)
		}
		if err != nil && !r.noteDamage(err) && !disk.IsFull(err) && r.sleep(0) == nil {
			r.cfg.Log.Warn("a segment could not be indexed or shelved", "error", err)
		}
		if pause = r.cfg.Net.Beat().Until(indexEvery); more && err == nil {
			pause = time.Since(began)
		}
	}
}

// noteDamage starts a repair if err says that the log is damaged, and reports whether it does.
func (r *Replica) noteDamage(err error) bool {
	damage, damaged := errors.AsType[*seglog.DamageError](err)
	if damaged {
		r.Do(func(clock.Now) { r.core.Damaged(damage) })
	}
	return damaged
}

// sleep fails once the replica has stopped.
func (r *Replica) sleep(d time.Duration) error {
	select {
	case <-r.stopped:
	case <-time.After(d):
	}
	select {
	case <-r.stopped:
		return r.errStopped()
	default:
		return nil
	}
}
