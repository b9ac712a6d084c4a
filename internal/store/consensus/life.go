package consensus

import (
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

const (
	maxNameBytes = 128
	// A true watermark can be a little ahead of the clock, and a recovery waits for that.
	watermarkLead = 10 * time.Second
)

// Member is what a replica says about itself, for `cell init` and `cell add`.
type Member struct {
	ID       uint64   `json:"id,string"`
	Addr     string   `json:"addr"`
	Identity Identity `json:"identity"`
	Voters   int      `json:"voters,omitzero"` // of its cell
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
	case len(f.Members) == 0 || len(f.Members) > maxVoters:
		return cell.Errorf(cell.Invalid, "a cell has 1 to %d replicas", maxVoters)
	}
	return nil
}

// Member describes this replica.
func (c *Core) Member() Member {
	return Member{c.state.ID, c.cfg.Addr, c.state.Charter.Identity, len(c.roster.Voters)}
}

// becomeBlank takes a new id. That id has promised nothing, so there is no gate. Any log stays
// until a cell takes the replica in.
func (c *Core) becomeBlank() {
	c.state, c.dirty = state{ID: c.newID(), Serial: c.state.Serial}, true
	c.gate, c.roster = nil, membership{}
}

func (c *Core) join(ch charter, roster membership) {
	c.cfg.Log.Info("joining a cell", "cell", ch.Name)
	c.restart(func() error {
		if err := c.files.erase(); err != nil {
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
	var founders membership
	for _, m := range f.Members {
		if _, twice := founders.find(func(x member) bool { return x.ID == m.ID || x.Addr == m.Addr }); twice || m.ID == 0 || m.ID>>63 != 0 {
			return cell.Errorf(cell.Invalid, "replica %s is named twice, or has no valid id", m.Addr)
		}
		founders.Members, founders.Voters = append(founders.Members, member{m.ID, m.Addr}), append(founders.Voters, m.ID)
	}
	if !slices.Contains(founders.Members, member{c.state.ID, c.cfg.Addr}) {
		return cell.Errorf(cell.Conflict, "%s is not among the replicas of the new cell", c.cfg.Addr)
	}
	c.join(charter{Identity{Cell: c.newID(), Name: f.Name, Window: f.Window, Life: c.newID()}, founders}, founders)
	return nil
}

// Recover starts a new life of the cell, with this replica as its only voter and its log
// committed. The other addresses are invited, so empty replicas there are taken in. published is
// the highest watermark that any reader has seen.
func (c *Core) Recover(published event.Time) error {
	id := c.state.Charter.Identity
	switch {
	case c.change != nil:
		return c.busy()
	case c.blank():
		return cell.Errorf(cell.Conflict, "%s is empty: name the replica whose disk survived", c.cfg.Addr)
	case len(id.Earlier) > 0 && id.Published == published && c.alone() && !c.knownOld():
		return nil // a repeat
	case c.raft == nil || c.applied.Index < c.restored.Index || c.blockedByDamage():
		return cell.Errorf(cell.Conflict, "%s has a damaged or partly copied log, so the cell cannot start from it", c.cfg.Addr)
	case c.supersededBy != "":
		return cell.Errorf(cell.Conflict, "the cell has already been recovered: see %s", c.supersededBy)
	case published > c.now.Wall.Add(watermarkLead):
		// New hosts start at it, and it can never be lowered.
		return cell.Errorf(cell.Invalid, "the watermark %v is in the future: the clock of %s says %v", published, c.cfg.Addr, c.now.Wall)
	case published > c.now.Wall:
		return cell.Errorf(cell.Unavailable, "waiting for the clock of %s to reach %v", c.cfg.Addr, published)
	}
	up, best, most := 0, c.cfg.Addr, c.last
	for _, m := range c.roster.Members {
		p := c.heard(m)
		if p != nil && most.before(p.Last) {
			best, most = m.Addr, p.Last
		}
		if c.roster.votes(m.ID) && (p != nil && !p.Old || m.ID == c.state.ID && !c.knownOld()) {
			up++
		}
	}
	if c.leader != 0 || up > len(c.roster.Voters)/2 {
		return cell.Errorf(cell.Conflict, "a majority of the replicas is up with its disks, so the cell needs no recovery: see `plimsoll status`")
	}
	if best != c.cfg.Addr {
		return cell.Errorf(cell.Conflict, "%s has more of the log than %s: recover from that one", best, c.cfg.Addr)
	}
	// The end of the log may be a deposed leader's, with a watermark past hosts that it never heard
	// of. So what is not known to be committed is dropped, and the hosts send it again.
	shared := c.knownCommitted()
	id.Earlier = append(slices.Clone(id.Earlier), Life{id.Life, shared})
	for i := range id.Earlier {
		id.Earlier[i].LastIndex = min(id.Earlier[i].LastIndex, shared)
	}
	id.Life, id.Published = c.newID(), max(published, id.Published)
	founders := membership{
		Members: []member{{c.state.ID, c.cfg.Addr}}, Voters: []uint64{c.state.ID},
		Invited: slices.DeleteFunc(c.roster.addrs(), func(addr string) bool { return addr == c.cfg.Addr }),
	}
	c.cfg.Log.Warn("recovering the cell from this replica", "published", id.Published, "committed", shared)
	c.restart(func() error {
		if err := c.files.log.Truncate(min(shared, c.files.log.LastIndex())); err != nil {
			return err
		}
		founders.Index = c.files.log.LastIndex()
		c.state.Charter, c.state.Joined, c.state.Fence, c.dirty = charter{id, founders}, founders.Index, fence{}, true
		c.gate, c.roster, c.peers = nil, founders, map[string]*peer{}
		return nil
	})
	return nil
}

// knownCommitted is the last synced entry that is certain to have been committed. A restart forgets
// the commit index, but the newest entries tell what had been committed before them.
func (c *Core) knownCommitted() uint64 {
	if c.alone() {
		return c.durable
	}
	known := max(min(c.commit, c.durable), c.durable-min(c.durable, maxUncommitted))
	for index := c.durable; index > known; index-- {
		entries, err := c.files.log.Read(index, index+1, maxMessageBytes)
		if err == nil && len(entries) > 0 && pb.EntryType(entries[0].Type) == pb.EntryNormal && len(entries[0].Data) > 0 {
			known = max(known, c.app.Proves(index, entries[0].Data))
		}
	}
	return known
}
