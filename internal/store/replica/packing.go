package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/supply"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	packEvery      = 100 * time.Millisecond
	packRetryAfter = 10 * time.Second
	// While a log takes this much backlog between two looks, packing would gain little and delay live events. So it waits,
	// though not for longer than packPatience. Live traffic does not count, as a large cell's alone can be as much.
	burstBytes   = 8 << 20
	packPatience = time.Minute
	// Meanwhile its pages are given back this many times as often, so that it needs few fresh ones.
	burstUncaches = 6
	// Reading a packed segment takes many times the work and memory. So the newest ones stay as
	// they are while a replica or a reader has yet to get them, up to so much of the disk.
	maxSpared, sparedShare = 4 << 30, 8
	// The segments that wait for their volume to be finished may take as much again.
	maxVolumeBytes = maxSpared
	// While the supplier makes progress, the segments that wait for its files may take this part of the free space.
	waitingShare = 4
	// A reader that is behind counts for between one and two of these after its last read.
	laggardsEvery = 5 * time.Second
	// A reader within so many entries of the end is not behind. They are less than a segment.
	liveLag = 32
)

// packSegments shrinks applied segments until the replica stops. It runs off the loop, since it changes no entry.
func (r *Replica) packSegments(ctx context.Context) {
	worker, packer := &r.packing, &r.packing.Packer
	defer worker.Close()
	client := supplyClient{net: r.cfg.Net}
	defer client.close()
	worker.Addr, worker.Patience, worker.Ended = r.cfg.Addr, supply.DefaultPatience, r.noteTaking
	worker.Fetch = func(addr string, first uint64, parts int) (*seglog.Packed, error) {
		reply, err := client.ask(ctx, addr, supplyRequest{First: first, Parts: parts})
		return reply.Packed, err
	}
	var burstAt, levelAt time.Time
	size, caughtUp := r.Log().BacklogTaken(), time.Now()
	for pause, looks := packEvery, 1; ; {
		for range looks {
			if r.sleep(pause/time.Duration(looks)) != nil {
				return
			}
			r.Log().Uncache()
		}
		before := size
		if size, looks = r.Log().BacklogTaken(), 1; size-before > burstBytes && time.Since(caughtUp) < packPatience {
			pause, looks, burstAt = packEvery, burstUncaches, time.Now()
			r.final.Store(0)
			continue
		}
		v := r.current.Load()
		had := min(v.Shared, r.laggards.had(time.Now()))
		through := min(v.Stored, max(had, packable(r.Log().Segments(), had, min(maxSpared, v.Space/sparedShare))))
		s := supply.Situation{Now: r.cfg.Clock.Now().Boot, Through: through, Shared: r.sharesPacking(v.Status), Follower: v.Status.Role == cell.Follower}
		s.Room = v.Space / waitingShare
		if !catchingUp(v.View) {
			levelAt = time.Now()
		} else if worker.Taking() && time.Since(levelAt) < packPatience {
			pause = packEvery
			continue
		}
		if peers := r.suppliers.Load(); peers != nil {
			s.Peers = *peers
		} else if s.Shared {
			pause = packEvery
			continue
		}
		packer.VolumeBytes = 0
		if v.Status.Level > cell.FirstLevel {
			packer.VolumeBytes = max(1, min(maxVolumeBytes, v.Space/sparedShare))
		}
		more, err := worker.Step(r.Log(), s)
		if err != nil && !r.noteDamage(err) {
			r.cfg.Log.Warn("a segment could not be packed, and stays as it is", "error", err)
			pause = packRetryAfter
			continue
		}
		if pause = r.cfg.Net.Beat().Until(packEvery); more {
			pause = 0
		} else {
			caughtUp = time.Now()
		}
		if !more && time.Since(burstAt) > indexAfterBurst {
			r.final.Store(worker.Final())
		}
	}
}

// catchingUp reports whether a replica that is up is far behind. It then needs the links more than a packed file does.
func catchingUp(v consensus.View) bool {
	return len(v.Status.Silent) == 0 && v.Shared+2*liveLag < v.Status.AppliedIndex || v.Status.Role == cell.Recovering
}

// sharesPacking reports whether the replica exchanges packed files with its peers. At level 1 some of them may be of release 0.3.
func (r *Replica) sharesPacking(s cell.Status) bool {
	return !r.cfg.PackAlone && s.Level > cell.FirstLevel && len(s.Replicas) > 1
}

// noteDamage starts a repair if err says that the log is damaged, and reports whether it does.
func (r *Replica) noteDamage(err error) bool {
	damage, damaged := errors.AsType[*seglog.DamageError](err)
	if damaged {
		r.Do(func(clock.Now) { r.core.Damaged(damage) })
	}
	return damaged
}

func (r *Replica) noteTaking(addr string, file seglog.Receipt, err error) {
	if err == nil {
		r.filesTaken.Add(1)
	} else if r.sleep(0) == nil {
		r.cfg.Log.Info("a packed file was not taken from another replica", "replica", addr, "first", file.First, "last", file.Last, "reason", err)
	}
}

// FilesTaken counts the packed segments and volumes that the replica has taken from peers, in place of packing.
func (r *Replica) FilesTaken() uint64 { return r.filesTaken.Load() }

// packable returns the last entry that may be packed, if everyone has those up to had.
func packable(segments []seglog.Segment, had uint64, spare int64) uint64 {
	last := uint64(math.MaxUint64)
	for _, s := range slices.Backward(segments) {
		if spare -= s.Bytes; spare < 0 || s.Last <= had {
			break
		}
		last = s.First - 1
	}
	return last
}

// laggards remembers how far the readers that are behind have got.
type laggards struct {
	mu    sync.Mutex
	next  [2]uint64 // the lowest entry wanted in this period and in the last; zero for none
	since time.Time
}

func (l *laggards) want(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next[0] == 0 || index < l.next[0] {
		l.next[0] = index
	}
}

// had returns the last entry that all of them have read.
func (l *laggards) had(now time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= laggardsEvery {
		l.next, l.since = [2]uint64{0, l.next[0]}, now
	}
	return min(l.next[0]-1, l.next[1]-1) // zero wraps to the highest
}
