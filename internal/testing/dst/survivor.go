package dst

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// rot is the damage on the survivor's disk.
type rot struct {
	planned bool
	index   uint64 // zero until it has struck
}

// RunWithDamagedSurvivor is Run with a recovery, from a disk that cannot read one entry with events.
func RunWithDamagedSurvivor(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.rot.planned, w.plan.index = true, false
	w.plan.faults = append(w.plan.faults, faultNamed("majority destroyed"))
	return w.play()
}

// rotSurvivor damages an entry that is still awaited, and then finds that as the scrub would, also after a restart.
func (w *world) rotSurvivor(s *replica) {
	if !w.rot.planned {
		return
	}
	if w.rot.index == 0 {
		w.rot.planned = w.flipInEntry(s)
	}
	if w.rot.planned {
		_, err := s.core.Log().Read(w.rot.index, w.rot.index+1, 1)
		s.noteDamage(err)
	}
}

func (w *world) flipInEntry(s *replica) bool {
	entries, candidates := w.check.current.entries, []uint64(nil)
	for i := max(s.intake.Awaited(), s.core.Log().FirstIndex()); i < min(s.core.View().Stored, s.core.View().Status.AppliedIndex); i++ {
		if len(entries[i].rows) > 0 {
			candidates = append(candidates, i)
		}
	}
	if len(candidates) == 0 {
		return false
	}
	index := pick(w, candidates...)
	for _, path := range s.disk.Paths() {
		if !strings.HasSuffix(path, ".seg") {
			continue
		}
		data, _ := disk.ReadFile(s.disk, path) // a failing disk is left alone
		if at := bytes.Index(data, entries[index].data); at >= 0 {
			w.tell("FAULT entry %d rots on %s", index, s.name)
			s.disk.FlipBitAt(path, int64(at))
			w.rot.index = index
			return true
		}
	}
	return false
}

// sealedBehindRot reports whether a window's manifest is in the part of the log that a survivor's damage lets expire.
// That is up to the damaged entry, if the recovery kept it, and by then nothing awaited it: a reader was registered,
// all had passed it, and every window with an event up to there was sealed.
func (h *history) sealedBehindRot(start event.Time, rotten uint64) bool {
	kept := min(h.shared, h.last())
	if h.earlier == nil || rotten == 0 || rotten > kept || h.entries[rotten].watermark < start.Add(window) {
		return false
	}
	readers := map[string]uint64{}
	for i, c := range h.entries[:kept+1] {
		open := func(r row) bool { return r.time.Window(window).Add(window) > h.entries[kept].watermark }
		if uint64(i) <= rotten && slices.ContainsFunc(c.rows, open) {
			return false
		}
		if e := parse(c.data); e.Term == c.term {
			for _, control := range e.Controls {
				if r := control.GetSetReader(); r != nil {
					readers[r.Name] = r.Index
				}
				delete(readers, control.GetDeleteReader())
			}
		}
	}
	return len(readers) > 0 && slices.Min(slices.Collect(maps.Values(readers))) > rotten
}

// Propose counts the steps of a salvage.
func (a *watched) Propose(p consensus.Pipeline, now clock.Now) ([]byte, bool) {
	data, soon := a.Core.Propose(p, now)
	if data != nil && p.Kept != nil {
		a.replica.reached["entry while salvaged events are kept"]++
		for _, n := range parse(data).Notices {
			if bytes.HasPrefix(n.JournalId, []byte("salvage ")) {
				a.replica.reached["kept events given a new epoch"]++
			}
		}
	}
	if data != nil && p.Salvage != nil && len(parse(data).Batches) > 0 {
		a.replica.reached["events salvaged"]++
	}
	return data, soon
}
