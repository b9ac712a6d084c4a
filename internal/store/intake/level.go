package intake

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A cell's level rises in three ways: at its founding, at an operator's request, and when a recovered cell
// learns that an earlier life had got higher.

// Level implements consensus.App.
func (c *Core) Level() int { return c.applied.Level() }

// Upgrade raises the cell to a level for good. It is refused while a replica or a registered reader has not stated that level.
func (c *Core) Upgrade(level int, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error {
		if level <= d.Head.Level() {
			return nil
		}
		if d.Head.Unconfirmed() { // the recovery may yet be given up, and hosts would keep its level
			return cell.Errorf(cell.Conflict, "the cell stays at level %d until its recovery is confirmed", d.Head.Level())
		}
		if obstacles := obstaclesTo(level, d.Head, c.term.levels); len(obstacles) > 0 {
			return cell.Errorf(cell.Conflict, "the cell stays at level %d: %s", d.Head.Level(), strings.Join(obstacles, "; "))
		}
		d.Raise(level)
		return nil
	}, done, now)
}

// obstaclesTo names the replicas and readers that have not stated a level, each with its remedy.
func obstaclesTo(level int, l *ledger.Ledger, replicas consensus.Levels) (obstacles []string) {
	lower, unheard := replicas.Below(level)
	for _, addr := range lower {
		obstacles = append(obstacles, fmt.Sprintf("replica %s has not stated level %d, so upgrade it", addr, level))
	}
	for _, addr := range unheard {
		obstacles = append(obstacles, fmt.Sprintf("replica %s has not been heard, so start it or use `plimsoll cell remove`", addr))
	}
	for _, r := range l.Readers() {
		if wire.LevelOf(r.Level) < level {
			obstacles = append(obstacles, fmt.Sprintf("reader %s has not stated level %d, so upgrade it or, if it is gone for good, use `DELETE /v1/readers/%[1]s`", r.Name, level))
		}
	}
	return obstacles
}

// RegainLevel takes a recovered cell to the level at which its biller had read it.
func (c *Core) RegainLevel(level int, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error { return c.regainLevel(d, level) }, done, now)
}

// regainLevel takes a recovered cell to a level that an earlier life had reached. Readers are not asked, as they
// have met that level already. Nor are replicas that are silent, as a recovery has lost most of those.
func (c *Core) regainLevel(d *draft.Draft, level int) error {
	if level <= d.Head.Level() || !c.id.Recovered() {
		return nil
	}
	if lower, _ := c.term.levels.Below(level); len(lower) > 0 {
		return cell.Errorf(cell.Level, "the cell was at level %d before its recovery, which %s cannot serve: upgrade those replicas", level, strings.Join(lower, " and "))
	}
	d.Raise(level)
	return nil
}

// checkBlockLevel refuses a batch that some of the cell's replicas or readers might not understand.
func checkBlockLevel(b *checked.Batch, l *ledger.Ledger) error {
	if b.Count == 0 || block.Level(b.Block) <= l.Level() {
		return nil
	}
	return fmt.Errorf("the batch at seq %d needs level %d, and the cell is at level %d: run `plimsoll cell upgrade`", b.FirstSeq, block.Level(b.Block), l.Level())
}
