package consensus

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
)

// Each replica states in its hello the highest level that it understands. The App raises the cell's level only
// once every replica has stated that much. A replica that later states less, because it was downgraded or replaced,
// is not admitted: its hellos are dropped, so it never passes the restart gate, joins, votes or gets an entry.

// Levels tells a leader what the cell's replicas have stated. It may be kept, and used on the loop.
type Levels interface {
	// Below returns the addresses of the replicas whose last hello stated less than level, and of those that have sent none.
	Below(level int) (lower, unheard []string)
}

// statedLevels implements Levels.
type statedLevels struct{ core *Core }

func (s statedLevels) Below(level int) (lower, unheard []string) {
	c := s.core
	for _, addr := range c.roster.Addrs() {
		switch stated := c.levelAt(addr); {
		case stated == 0:
			unheard = append(unheard, addr)
		case stated < level:
			lower = append(lower, addr)
		}
	}
	return lower, unheard
}

// levelAt is the level that the replica at an address last stated, or zero if it has sent no hello.
func (c *Core) levelAt(addr string) int {
	if addr == c.cfg.Addr {
		return c.cfg.Level
	}
	if p := c.peers[addr]; p != nil {
		return p.Level
	}
	return c.refusedLevels[addr]
}

// cellLevel is the level that this replica knows its cell to have reached.
func (c *Core) cellLevel() int {
	if c.blank() {
		return cell.FirstLevel
	}
	return max(c.app.Level(), c.state.Charter.FoundedAt)
}

// admitsLevel reports whether the sender of a hello understands the cell's level. If not, the sender is
// forgotten, and with that its other messages are dropped too.
func (c *Core) admitsLevel(m *peermsg.Message) bool {
	refusal := CheckLevel(m.From, m.Hello.Level, c.cellLevel())
	if refusal == nil {
		delete(c.refusedLevels, m.From)
		return true
	}
	delete(c.peers, m.From)
	if c.refusedLevels[m.From] == 0 && slices.Contains(c.roster.Addrs(), m.From) {
		c.cfg.Log.Error("a replica is not admitted", "reason", refusal)
		c.refusedLevels[m.From] = max(m.Hello.Level, cell.FirstLevel)
	}
	return false
}

// tooOld returns the addresses of the cell's replicas that are not admitted.
func (c *Core) tooOld() []string {
	if len(c.refusedLevels) == 0 { // this runs after every input
		return nil
	}
	return slices.Sorted(maps.Keys(c.refusedLevels))
}

// CheckLevel refuses a replica that has stated a level below the cell's.
func CheckLevel(addr string, stated, level int) error {
	if stated == 0 {
		return cell.Errorf(cell.Level, "replica %s is of release 0.3: upgrade the whole cell to 0.5.0 first", addr)
	}
	if stated < level {
		return cell.Errorf(cell.Level, "replica %s understands only level %d, and the cell is at level %d: upgrade that replica", addr, stated, level)
	}
	return nil
}

// Level is the level at which the cell begins: the highest that all of its replicas understand.
func (f Founding) Level() int {
	level := cell.HighestLevel
	for _, m := range f.Members {
		level = min(level, m.Level)
	}
	return level
}
