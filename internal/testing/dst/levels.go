package dst

import (
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
)

// upgrading is a cell that begins below the highest level, and whose processes are upgraded one by one amid the faults.
// A process of the old release is the shipped code, stating the old level. The checker fails what that release could not take.
type upgrading struct {
	oldReplicas map[*replica]bool // those that have yet to be upgraded
	oldReader   bool
	oldLevel    int
}

// RunWithUpgrade is Run for a cell that is upgraded. Half of the runs may recover it, and some of those from a damaged disk.
func RunWithUpgrade(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.upgrading = &upgrading{oldReplicas: map[*replica]bool{}, oldReader: true, oldLevel: cell.FirstLevel + int(seed%2)}
	w.plan.faults = append(w.plan.faults, fault{"upgrade of a process", (*world).upgradeProcess})
	recovers := w.oneIn(2)
	if recovers {
		w.plan.faults = append(w.plan.faults, faultNamed("majority destroyed"))
		w.rot.planned = !w.plan.index && w.oneIn(2)
	}
	unheard := recovers && !w.rot.planned // the level rises only while the survivor is cut off
	w.often(pick(w, 50*ms, 200*ms, time.Second), func() {
		switch {
		case !w.stormy:
		case w.oneIn(2):
			w.upgradeProcess()
		case !unheard || w.survivor != nil:
			w.upgradeCell()
		}
	})
	return w.play()
}

// install gives the old release to the first of a new cell's replicas, and to some of the others.
func (w *world) install(r *replica) {
	if w.upgrading != nil && (r == w.replicas[0] || w.oneIn(3)) {
		w.upgrading.oldReplicas[r] = true
	}
}

// chooseLevel returns what a replica that is starting will state. By mistake, an empty one may have the old release again.
func (r *replica) chooseLevel() int {
	u, h := r.upgrading, r.check.current
	switch {
	case u == nil:
	case u.oldReplicas[r]:
		return u.oldLevel
	case r.stormy && h.level > u.oldLevel && len(r.disk.Paths()) == 0 && r.oneIn(2):
		r.reached["old replica started after the upgrade"]++
		return u.oldLevel
	}
	return cell.HighestLevel
}

func (w *world) upgradeProcess() string {
	u := w.upgrading
	if at := slices.IndexFunc(w.replicas, func(r *replica) bool { return u.oldReplicas[r] }); at >= 0 && (!u.oldReader || !w.oneIn(3)) {
		r := w.replicas[at]
		delete(u.oldReplicas, r)
		pick(w, r.stop, r.kill)()
		return r.name
	}
	if u.oldReader {
		u.oldReader = false
		return "the reader"
	}
	return ""
}

func (w *world) upgradeCell() {
	w.onLeader(func(r *replica) {
		r.intake.Upgrade(cell.HighestLevel, func(err error) {
			if cell.CodeOf(err) == cell.Conflict {
				w.reached["cell upgrade refused"]++
			}
		}, r.clock())
	})
}

// upgradeProcesses begins a calm.
func (w *world) upgradeProcesses() {
	if w.upgrading == nil {
		return
	}
	clear(w.upgrading.oldReplicas)
	w.upgrading.oldReader = false
	for _, r := range w.replicas {
		if r.level < cell.HighestLevel {
			r.kill()
		}
	}
}

// finishUpgrade ends a calm. Nothing may then keep the cell at the old level.
func (w *world) finishUpgrade() {
	if w.upgrading != nil {
		w.await(func() string {
			if w.check.current.level == cell.HighestLevel {
				return ""
			}
			w.upgradeCell()
			return "the cell cannot be upgraded"
		})
	}
}

// registerReader moves the reader's position, and states its level.
func (r *replica) registerReader(at cell.Cursor, done func(error)) {
	registration := intake.Registration{Name: "tally", Cursor: at, Level: cell.HighestLevel}
	if r.upgrading != nil && r.upgrading.oldReader {
		registration.Level = r.upgrading.oldLevel
	}
	r.intake.Register(registration, intake.Turn{}, func(_ cell.Reader, err error) { done(err) }, r.clock())
}

// useLevel2 makes some events need level 2, and a few of those before the host has heard of that level.
func (h *host) useLevel2(e *event.Event) {
	if h.upgrading != nil && (h.journal.Level() > cell.FirstLevel && h.oneIn(3) || h.oneIn(50)) {
		e.Dimensions = []event.Label{{Name: "region", Text: "eu"}}
	}
}

// takeLevel checks what a live entry says of levels.
func (h *history) takeLevel(index uint64, e *wire.Entry) {
	level := max(int(e.Level), cell.FirstLevel)
	switch {
	case level < h.level:
		fail("level", "entry %d takes the level from %d to %d", index, h.level, level)
	case (level > h.level || tellsOfDrop(e)) != (e.Version != 1):
		fail("level", "entry %d has version %d, and takes the level from %d to %d", index, e.Version, h.level, level)
	case level > h.level:
		h.checkRaise(index, level)
	}
	h.level = level
	for _, b := range e.Batches {
		if b.Count > 0 && block.Level(b.Block) > level {
			fail("level", "entry %d has a block of level %d, at level %d", index, block.Level(b.Block), level)
		} else if b.Count > 0 && block.Level(b.Block) > cell.FirstLevel {
			h.check.reached["block of level 2 landed"]++
		}
	}
}

func (h *history) checkRaise(index uint64, level int) {
	u := h.check.upgrading
	switch {
	case u == nil || level <= u.oldLevel: // the founding
	case h.earlier != nil && h.earlier.level > u.oldLevel:
		h.check.reached["level regained after a recovery"]++
	case u.oldReader && h.check.readerRegistered && h.earlier == nil:
		fail("level", "entry %d raises the level, though the registered reader is of the old release", index)
	default:
		h.check.reached["level raised"]++
	}
}

// checkUnderstood fails a replica of the old release that has been given what needs a higher level. A recovered cell
// does not wait for silent replicas, so there the old release may meet that level, and stops by its version.
func (a *watched) checkUnderstood() {
	if r := a.replica; a.Level() > r.level && a.history.earlier == nil {
		fail("level", "%s is of the old release, and has been taken to level %d", r.name, a.Level())
	}
}

// checkWelcome fails a cell that takes a host's events at a lower level than the host has known it to have.
func checkWelcome(hello *wire.Hello, down *wire.Down) {
	if down.Level < hello.CellLevel {
		fail("level", "%s has known the cell at level %d, and is welcomed at level %d", hello.Host, hello.CellLevel, wire.LevelOf(down.Level))
	}
}

// checkFrameLevel fails a frame unless its level is that of each of its events.
func (h *history) checkFrameLevel(frame *wire.ReadFrame) {
	for _, logged := range frame.Entries {
		c := h.entries[logged.Index]
		if len(c.rows) > int(logged.Skip+logged.Beyond) && c.level != wire.LevelOf(frame.Level) {
			fail("level", "the events of entry %d landed at level %d, and are served at level %d", logged.Index, c.level, wire.LevelOf(frame.Level))
		}
	}
}
