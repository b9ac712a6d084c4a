package dst

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// operator is what a person knows of the damage, and the commands that they are still running.
type operator struct {
	victim         *replica // may lose data in this round
	victimStruck   bool
	images         []*memdisk.FS // of its disk
	survivor       *replica      // the cell is being recovered from it
	changing       bool          // `cell add` or `cell remove` is running
	cellClockWrong bool
	bills          bills
	rot            rot
	misleading     leeway // see weighClocks
	misled         leeway // as much of that as a replica has kept
}

// onLeader runs a command on a replica that believes it leads, if there is one.
func (w *world) onLeader(command func(*replica)) {
	if r := w.leader(); r != nil {
		r.call(func() { command(r) })
	}
}

// changeMembers adds or removes a replica, keeping three to five.
func (w *world) changeMembers() string {
	leader := w.leader()
	if w.changing || w.survivor != nil || leader == nil || leader.core.View().Status.Term < w.check.current.entries[w.check.current.last()].term {
		return ""
	}
	members := leader.core.View().Status.Replicas
	add, target := len(members) <= 3 || len(members) < 5 && w.oneIn(2), pick(w, w.replicas...)
	if add && slices.Contains(members, target.name) {
		if len(w.replicas) == 7 {
			return ""
		}
		target = w.addReplica()
	}
	w.changing = true
	running := true
	var ask func()
	ask = func() {
		if !running || w.survivor != nil {
			w.changing = false
			return
		}
		w.after(50*ms, ask)
		w.onLeader(func(r *replica) {
			change := func(addr string) error { return r.core.Remove(addr, false) }
			if add {
				change = r.core.Add
			}
			if running && cell.CodeOf(change(target.name)) != cell.Unavailable {
				running = false
			}
		})
	}
	ask()
	if add {
		return "adding " + target.name
	}
	return "removing " + target.name
}

// destroyMajority leaves one disk, which has fallen behind, and recovers the cell from it.
func (w *world) destroyMajority() string {
	s, forks := pick(w, w.replicas...), w.plan.has("host clone")
	if w.check.current.earlier != nil || w.survivor != nil || s == w.victim && w.victimStruck || s.skew.Abs() == forever ||
		!s.process.alive() || s.core.View().Serving != nil || w.changing || !forks && !w.oneIn(3) {
		return ""
	}
	w.survivor = s
	behind := w.while()
	if forks {
		behind += time.Second
	}
	s.isolateFor(behind)
	if w.oneIn(2) { // a producer that the survivor has never heard of
		w.after(w.upTo(behind), func() { w.newHost() })
	}
	if forks {
		pick(w, w.present()...).forkWithin(behind)
	}
	w.after(behind, w.recoverCell)
	return fmt.Sprintf("all but %s, in %v", s.name, behind)
}

// forkWithin starts copies that share unlanded events with the journal, and then fork from it.
func (h *host) forkWithin(d time.Duration) {
	h.isolateFor(d / 2)
	if h.oneIn(4) { // with stamps that the copies may correct differently
		h.powerLoss()
		h.stepClock()
	}
	for range 1 + h.rand.IntN(3) {
		h.after(h.upTo(d/2), func() {
			if !h.off && len(h.present()) < maxDisks {
				h.after(h.upTo(d/2), h.image())
			}
		})
	}
}

func (w *world) recoverCell() {
	s := w.survivor
	if _, restored := s.intake.Ledger(); s.core != nil && s.core.View().Status.AppliedIndex < restored {
		w.reached["survivor was copying"]++ // a calm can end its isolation early
	}
	s.harmed = true // the recovery cuts its log
	for _, r := range w.replicas {
		if r != s {
			r.wipe()
		}
	}
	for _, h := range w.present() {
		if w.oneIn(2) {
			h.isolate()
		}
	}
	w.planBills()
	var ask func()
	ask = func() {
		if w.check.current.earlier == nil {
			w.after(100*ms, ask)
			s.call(func() {
				if w.check.current.earlier == nil {
					w.recoverFrom(s)
				}
			})
		}
	}
	ask()
}

// recoverFrom is refused until the survivor has noticed that it is alone. With no archive to prefer, it gives
// --force when it is told to.
func (w *world) recoverFrom(s *replica) {
	w.rotSurvivor(s)
	err := s.core.Recover(w.highestPublished())
	if cell.CodeOf(err) == cell.Conflict && strings.Contains(err.Error(), "--force") {
		w.reached["recovery forced"]++
		_ = s.core.ForceRecover(w.highestPublished())
	}
}

// epoch is the producer that the host's agent last was.
func (h *host) epoch() (event.Producer, bool) {
	if h.agent == nil {
		return event.Producer{}, false
	}
	return h.journal.Producer(), h.journal.State().Epoch != 0
}

// retire fences the host. Its next start may rejoin.
func (h *host) retire() {
	h.rejoin = h.oneIn(2)
	if h.process != nil && h.shipper.Status().Left {
		h.adopt = false
		h.kill()
	} else if p, enrolled := h.epoch(); enrolled {
		h.onLeader(func(r *replica) { r.intake.Fence(p, "operator", func(error) {}, r.clock()) })
	}
}

// adoptDisk lands the journal from its own disk, or from a copy, which must have been sealed.
func (h *host) adoptDisk() {
	if _, enrolled := h.epoch(); !enrolled || h.copied {
		return
	}
	if h.oneIn(2) {
		pick(h.world, h.kill, h.powerLoss)()
		h.adopt, h.rejoin = true, false
		return
	}
	disk := h.disk.Copy()
	disk.SetCapacity(memdisk.DefaultCapacity)
	opt := h.options(disk.Clone())
	opt.Host = ""
	j, err := journal.Open(opt, h.clock())
	if err == nil && j.State().Seal == nil {
		fail("P6", "an unsealed copy of %s can be adopted", h.name)
	}
	if err == nil && len(h.present()) < maxDisks && !h.rejoin && h.journal.State().Seal != nil && j.State().Next == nil {
		h.reached["sealed copy adopted"]++
		h.id.adoptedCopy = true
		peer := h.addHost(h.id, disk)
		peer.adopt, peer.copied, peer.saved = true, true, slices.Clone(h.saved)
	}
}

// declareLost is a mistake: the disk exists, and will be back.
func (h *host) declareLost() {
	if p, enrolled := h.epoch(); enrolled {
		h.lose(p)
	}
}

func (w *world) lose(p event.Producer) {
	w.check.declared[p] = true
	w.onLeader(func(r *replica) { r.intake.DeclareLost(p, "operator", "gone", func(error) {}, r.clock()) })
}
