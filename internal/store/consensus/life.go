package consensus

import (
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

const maxNameBytes = 128

// Member is what a replica says about itself, for `cell init` and `cell add`.
type Member struct {
	ID       uint64   `json:"id,string"`
	Addr     string   `json:"addr"`
	Identity Identity `json:"identity"`
	Voters   int      `json:"voters,omitzero"` // of its cell
	Level    int      `json:"level,omitzero"`  // the highest that the replica understands; release 0.3 states none
}

// Founding asks for a new cell of blank replicas.
type Founding struct {
	Name    string        `json:"name"`
	Window  time.Duration `json:"window"`
	Members []Member      `json:"members"`
}

// Check refuses a name, window or number of replicas that no cell can have.
func (f Founding) Check() error {
	switch {
	case f.Name == "" || len(f.Name) > maxNameBytes || !utf8.ValidString(f.Name) || slices.ContainsFunc([]rune(f.Name), unicode.IsControl):
		return cell.Errorf(cell.Invalid, "a cell's name must be 1 to %d bytes of printable text", maxNameBytes)
	case f.Window < time.Second || f.Window%time.Second != 0 || 24*time.Hour%f.Window != 0:
		return cell.Errorf(cell.Invalid, "the window must be a whole number of seconds that divides a day, and %v is not", f.Window)
	case len(f.Members) == 0 || len(f.Members) > datadir.MaxVoters:
		return cell.Errorf(cell.Invalid, "a cell has 1 to %d replicas", datadir.MaxVoters)
	}
	return nil
}

// Member describes this replica.
func (c *Core) Member() Member {
	return Member{c.state.ID, c.cfg.Addr, c.state.Charter.Identity, len(c.roster.Voters), c.cfg.Level}
}

// becomeBlank takes a new id. That id has promised nothing, so there is no gate. Any log stays
// until a cell takes the replica in.
func (c *Core) becomeBlank() {
	c.state, c.dirty = datadir.State{ID: c.newID(), Serial: c.state.Serial}, true
	c.gate, c.roster = nil, datadir.Membership{}
}

func (c *Core) join(ch datadir.Charter, roster datadir.Membership) {
	c.cfg.Log.Info("joining a cell", "cell", ch.Name)
	c.restart(func() error {
		if err := c.dir.Erase(); err != nil {
			return err
		}
		c.state.Charter, c.state.Joined, c.roster, c.dirty = ch, roster.Index, roster, true
		return nil
	})
}

func (c *Core) busy() error {
	return cell.Errorf(cell.Unavailable, "replica %s is starting", c.cfg.Addr)
}

// Init founds a cell. One replica is enough to ask: the others join when it greets them, if they
// still have the ids that f names. So a founding is all or nothing.
func (c *Core) Init(f Founding) error {
	if err := f.Check(); err != nil {
		return err
	}
	switch {
	case c.change != nil:
		return c.busy()
	case !c.blank():
		return cell.Errorf(cell.Conflict, "%s already belongs to cell %q", c.cfg.Addr, c.state.Charter.Name)
	case c.last.Index > 0:
		return cell.Errorf(cell.Conflict, "%s has a log in %s from an earlier cell: empty that directory first", c.cfg.Addr, c.cfg.Dir)
	}
	var founders datadir.Membership
	for _, m := range f.Members {
		if _, twice := founders.Find(func(x datadir.Member) bool { return x.ID == m.ID || x.Addr == m.Addr }); twice || m.ID == 0 || m.ID>>63 != 0 {
			return cell.Errorf(cell.Invalid, "replica %s is named twice, or has no valid id", m.Addr)
		}
		founders.Members, founders.Voters = append(founders.Members, datadir.Member{ID: m.ID, Addr: m.Addr}), append(founders.Voters, m.ID)
	}
	if !slices.Contains(founders.Members, datadir.Member{ID: c.state.ID, Addr: c.cfg.Addr}) {
		return cell.Errorf(cell.Conflict, "%s is not among the replicas of the new cell", c.cfg.Addr)
	}
	id := Identity{Cell: c.newID(), Name: f.Name, Window: f.Window, Life: c.newID()}
	if f.Level() > cell.FirstLevel {
		id.FoundedAt = f.Level()
	}
	c.join(datadir.Charter{Identity: id, Founders: founders}, founders)
	return nil
}
