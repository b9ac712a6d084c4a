package consensus

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// leaderlessFor is how long a replica serves pages with no leader. They are right but stale, and
// readers should look for a replica that is not cut off.
const leaderlessFor = time.Second

// View is a replica's state at one moment. It shares nothing that changes.
type View struct {
	Status    cell.Status
	Identity  Identity
	CellClock event.Time
	Stored    uint64 // the last applied entry that is synced here
	// ReadableFrom, if above the log's first entry, is where the log begins for readers.
	ReadableFrom uint64
	Space        int64 // bytes that this replica can still store
	// CommitTime is how long an entry may take to commit, with the disks and links as they are.
	CommitTime time.Duration
	Voters     int
	Serving    error // nil if the replica may answer readers, else an Unavailable error that says why not
}

// View describes the replica as of the last input.
func (c *Core) View() View {
	id := c.state.Charter.Identity
	v := View{Identity: id, CellClock: c.cellClock(), Stored: c.applied.Index, Space: c.upkeep.Space(), CommitTime: c.commitTime(), Voters: len(c.roster.Voters), Status: cell.Status{
		Cell: id.Name, CellID: id.Cell, Life: id.Life, WindowSeconds: int64(id.Window / time.Second),
		Replica: c.cfg.Addr, Leader: c.addrOf(c.leader), Role: cell.Follower, Replicas: c.roster.Addrs(), Removed: c.roster.Removed,
		Term: c.state.Term, AppliedIndex: c.given().Index, Bytes: c.dir.Log.Bytes(), Detail: c.obstacle(),
	}}
	v.ReadableFrom = c.upkeep.ReadableFrom()
	v.Status.Shortfall = c.upkeep.Shortfall()
	v.Status.ReplicaLevel, v.Status.TooOld = c.cfg.Level, c.tooOld()
	v.Status.Spares, v.Status.LossyLinks = c.spareStatuses(), c.links.named
	if !c.blank() {
		v.Status.Level = c.cellLevel()
	}
	for _, addr := range v.Status.Replicas {
		if p := c.peers[addr]; addr != c.cfg.Addr && (p == nil || c.now.Boot-p.at >= peerSilence) {
			v.Status.Silent = append(v.Status.Silent, addr)
		}
	}
	switch {
	case v.Status.Detail != "":
		v.Status.Role = cell.Recovering
		v.Serving = cell.Errorf(cell.Unavailable, "replica %s is not serving: %s", c.cfg.Addr, v.Status.Detail)
	case c.leading:
		v.Status.Role = cell.Leader
	case c.idleSpare():
		v.Status.Role = cell.Spare
	}
	if v.Serving == nil && len(c.upkeep.Damage.Spans()) > 0 {
		v.Status.Detail = fmt.Sprintf("entries %d to %d are damaged, and are being fetched from the other replicas", c.upkeep.Damage.Spans()[0].From, c.upkeep.Damage.Spans()[0].To)
		if c.upkeep.Origins.Rewinds() && c.alone() {
			v.Status.Detail += "; if none has them, run `plimsoll cell recover --watermark` again, and hosts will send what follows"
		} else if c.alone() {
			v.Status.Detail += "; if none has them, restore the cell from its archive with `plimsoll cell recover --from`"
		}
	}
	return v
}

// obstacle says why the replica does not serve, and what to do about it.
func (c *Core) obstacle() string {
	owed := c.state.Fence.Reported
	leaderless := c.leader == 0 && (!c.settled || c.now.Boot-c.ledAt > leaderlessFor)
	me, listed := c.roster.ByID(c.state.ID)
	switch {
	case c.writeErr != nil && !c.leading:
		return fmt.Sprintf("it cannot write to %s (%v); free some space", c.cfg.Dir, c.writeErr)
	case c.hung() && !c.leading:
		return fmt.Sprintf("a write to %s has not returned for %v; check the disk, or replace it", c.cfg.Dir, c.waited().Round(time.Second))
	case c.change != nil:
		return "it is starting"
	case c.leader == 0 && c.isMisnamed() && c.now.Boot-c.misnamed.at < listenFor:
		return fmt.Sprintf("it advertises %s, and the cell reaches it at %.300s; restart it with that as --advertise", c.cfg.Addr, c.misnamed.addr)
	case c.blank():
		return "it is empty, and waits for `plimsoll cell init`, or for a running cell that has its address"
	case c.superseded() != "":
		return fmt.Sprintf("the cell was recovered from another disk and runs at %s; to rejoin, empty %s and restart", c.superseded(), c.cfg.Dir)
	case leaderless && c.recoveringElsewhere():
		return fmt.Sprintf("the cell was recovered from another disk and runs at %s; keep this disk until that is confirmed", c.recoveringAt)
	case c.state.Joined == datadir.NeverJoined:
		return "it was restored from an archive, and waits for `plimsoll cell recover --watermark`; if the cell runs elsewhere, empty " + c.cfg.Dir + " and restart"
	case c.removed():
		return "it was removed from the cell; stop it, or bring it back with `plimsoll cell add`"
	case listed && me.Addr != c.cfg.Addr:
		return fmt.Sprintf("its disk belongs to the replica at %s; advertise that address, or empty %s and run `plimsoll cell add`", me.Addr, c.cfg.Dir)
	case c.knownOld() && c.leader == 0:
		return "its disk lacks entries that it once acknowledged, so it waits for the replicas that have them; start those, and only if their disks are destroyed, see `plimsoll cell recover --help`"
	case c.leader == 0 && c.lacksCommitted():
		return fmt.Sprintf("entry %d was committed and no replica that is up has it, so it waits for one that does; start the others, and only if their disks are destroyed or were restored, see `plimsoll cell recover --help`", c.state.Fence.Committed.Index)
	case c.gate != nil:
		return fmt.Sprintf("its disk may be old, so it waits to hear from the other replicas (%s); if they cannot return and this disk was never restored or rolled back, run `%s`",
			c.awaited(), c.vouchCommand())
	case c.outOfBudget:
		return fmt.Sprintf("its copy of the log has reached its --max-bytes of %d at entry %d; raise that, or wait for retention", c.cfg.MaxBytes, c.last.Index)
	case c.raft == nil:
		return "its checkpoints are damaged, and it waits for one from another replica"
	case leaderless && c.majorityUp() && c.commitTime() > minElection:
		return fmt.Sprintf("an election is under way, and is slow because the replicas' disks and links take up to %v for a commit; wait, and check them", c.commitTime().Round(100*time.Millisecond))
	case leaderless && c.last.Before(owed):
		return fmt.Sprintf("it may have acknowledged entries up to %d, and waits for a leader that has them; if none can come and this disk was never restored or rolled back, run `%s`", owed.Index, c.vouchCommand())
	case leaderless:
		return "it knows of no leader, which takes a majority of the replicas; start those that are stopped, and see their logs for " +
			"one that cannot be reached or runs another version; only if most disks are destroyed, see `plimsoll cell recover --help`"
	case !c.settled || !c.established():
		return fmt.Sprintf("it is catching up with the log, at entry %d of at least %d", c.applied.Index, max(c.settleAt, c.commit))
	}
	return ""
}

func (c *Core) vouchCommand() string {
	return fmt.Sprintf("plimsoll cell vouch --store %s --replica ADDR", c.cfg.Addr)
}
