package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// progress is how far the replica has got since Raft last started.
type progress struct {
	// commit is the last entry that is known to be committed. applied is the last entry that Raft has handed over to be applied.
	commit  uint64
	applied datadir.Position
	// restored is the checkpoint that the App started from. While the log is being copied, restored is
	// ahead of applied, and the App is not given the entries up to it.
	restored datadir.Position
	// ahead is the last entry that a leader gave the App before the leader's own disk had it.
	ahead datadir.Position
	// settleAt is an entry that a leader had committed after Raft started here, or zero if none is known yet.
	// settled is true once the replica has applied that entry.
	settleAt uint64
	settled  bool

	// proposed has this leader's proposals that the App has yet to be given, in order. proposedBytes is their size.
	proposed      []proposal
	proposedBytes int64

	// changeIndex is the entry of the last change of members that this leader proposed.
	changeIndex uint64
	// recent is the entry that had been applied one to two seconds ago. A learner that has it has caught up.
	// Each time that markTimer is due, recent takes the value of mark, and mark that of applied.
	recent, mark uint64
	markTimer    chore.Timer
}

type proposal struct {
	index uint64
	data  []byte
	at    time.Duration // when it was proposed
}

// given is the last entry that the App has had from this run of Raft.
func (p *progress) given() datadir.Position { return datadir.Later(p.applied, p.ahead) }

func (c *Core) apply(m *pb.Message) {
	if !c.state.Logged && c.durable > 0 {
		c.state.Logged, c.dirty = true, true
	}
	for _, e := range m.Entries {
		c.applied = datadir.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		data := e.Data
		if e.GetType() != pb.EntryNormal {
			c.applyChange(e)
			data = nil
		}
		if c.applied.Index > max(c.restored.Index, c.ahead.Index) {
			c.give(c.applied, data)
		}
	}
	for _, reply := range m.Responses {
		c.step(reply)
	}
	if c.isLeader && !c.leading && c.applied.Term == c.state.Term {
		c.leading, c.settleAt, c.changeIndex, c.mark, c.markTimer = true, c.applied.Index, 0, c.applied.Index, 0
		c.copying.board = fanout.NewBoard(c.last.Index + 1)
		c.givenUp.Rewind()
		c.app.Lead(c.state.Term, c.now)
	}
	c.settle()
}

func (c *Core) give(at datadir.Position, data []byte) {
	if len(c.proposed) > 0 && c.proposed[0].index == at.Index {
		c.proposedBytes -= int64(len(c.proposed[0].data))
		c.proposed[0], c.proposed = proposal{}, c.proposed[1:]
	}
	c.upkeep.Checkpoints.Applied(len(data))
	c.newest.Add(seglog.Entry{Index: at.Index, Term: at.Term, Data: data})
	c.app.Apply(at.Index, at.Term, data, c.now)
}

func (c *Core) settle() {
	c.settled = c.settled || c.settleAt > 0 && c.applied.Index >= max(c.settleAt, c.restored.Index)
	if c.settled && c.state.Fence.Emptied {
		c.state.Fence.Emptied, c.dirty = false, true
	}
}

// mayPropose reports whether Raft would take a proposal at the end of the log as the Core knows it.
func (c *Core) mayPropose() bool {
	c.drain()
	return c.leading && c.raft.BasicStatus().LeadTransferee == raft.None
}

const (
	maxProposed = 128
	// So no log has more entries than this that were never committed, counting Raft's own.
	maxUncommitted = 2 * maxProposed
)

func (c *Core) propose() {
	for c.mayPropose() && len(c.proposed) < maxProposed {
		data, soon := c.app.Propose(Pipeline{
			NextIndex: c.last.Index + 1, InFlightEntries: len(c.proposed), InFlightBytes: c.proposedBytes,
			CellClock: c.cellClock(), Clocks: &c.clocks.keeper, Space: c.cellSpace(), RoundTrip: c.roundTrip(),
			Woke: c.woke(), Copies: c.copying.board, Levels: statedLevels{c}, GivenUp: c.givenUp.Note(), Salvage: c.givenUp.SalvageIf(c.givenUp.Salvaging()), Kept: c.givenUp.SalvageIf(c.givenUp.Keeping()),
		}, c.now)
		c.work.Soon = soon
		if len(data) == 0 {
			return
		}
		c.copying.board.Proposed(c.last.Index+1, len(data))
		if err := c.raft.Propose(data); err != nil {
			panic("consensus: a leader's proposal was dropped: " + err.Error())
		}
		index := c.last.Index + 1
		c.proposed = append(c.proposed, proposal{index, data, c.now.Boot})
		c.proposedBytes += int64(len(data))
		if c.drain(); len(c.proposed) > 0 {
			c.proposed[len(c.proposed)-1].data = c.copyOfProposed(index, data)
		}
	}
}

// copyOfProposed returns a lasting copy of the data that has just been proposed. Raft has made one, which is usually still queued.
func (c *Core) copyOfProposed(index uint64, data []byte) []byte {
	if n := len(c.queued.entries); n > 0 && c.queued.entries[n-1].GetIndex() == index {
		return c.queued.entries[n-1].Data
	}
	return slices.Clone(data)
}
