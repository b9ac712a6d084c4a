package intake

import (
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// HostQuery chooses producers. The zero value chooses all.
type HostQuery struct {
	Host   string // only this one
	Prefix string // of the host's name
	States []cell.State
	After  event.Producer
	Limit  int
}

func (q HostQuery) wantsHost(name string) bool {
	return strings.HasPrefix(name, q.Prefix) && (q.Host == "" || q.Host == name)
}

func (q HostQuery) wantsState(state cell.State) bool {
	return len(q.States) == 0 || slices.Contains(q.States, state)
}

// HostList is the answer to a query, as far as it needs the loop.
type HostList struct {
	query   HostQuery
	table   *ledger.Snapshot
	members map[event.Producer]cell.Host // those in the minimum that the query wants
	counts  cell.HostCounts
}

// ListHosts describes the producers in the minimum. Only the leader knows which are connected.
// Those that have left take no time here: Page adds them, off the loop.
func (c *Core) ListHosts(q HostQuery, now clock.Now) (*HostList, error) {
	if c.term == nil {
		return nil, errNotLeader
	}
	list := &HostList{query: q, table: c.applied.Snapshot(), members: map[event.Producer]cell.Host{}}
	list.counts.Retired, list.counts.Lost = list.table.Departed()
	for _, p := range c.applied.Minimum() {
		if states[p.State] == cell.StateFenced {
			list.counts.Fenced++
		} else {
			list.counts.Live++
		}
		if q.wantsHost(p.Host) && q.wantsState(states[p.State]) {
			list.members[p.Producer] = c.describe(p, q.Host != "", now)
		}
	}
	return list, nil
}

// Page returns the chosen producers by host and epoch. It may run off the loop.
func (l *HostList) Page() cell.HostPage {
	q, page := l.query, cell.HostPage{Hosts: []cell.Host{}, Counts: &l.counts}
	first := event.Producer{Host: max(q.Host, q.Prefix)}
	if first.Compare(q.After) < 0 {
		first = q.After
	}
	withDeparted := q.wantsState(cell.StateRetired) || q.wantsState(cell.StateLost)
	for p := range l.table.Producers(first, withDeparted) {
		if !q.wantsHost(p.Host) { // the wanted names are next to each other
			break
		}
		if p.Producer == q.After || !q.wantsState(states[p.State]) {
			continue
		}
		if q.Limit > 0 && len(page.Hosts) == q.Limit {
			page.Next = page.Hosts[q.Limit-1].String()
			break
		}
		if p.Left() {
			page.Hosts = append(page.Hosts, rowOf(p))
		} else {
			page.Hosts = append(page.Hosts, l.members[p.Producer])
		}
	}
	return page
}

// Hosts describes every epoch of a host, or of all if host is empty.
func (c *Core) Hosts(host string, now clock.Now) ([]cell.Host, error) {
	list, err := c.ListHosts(HostQuery{Host: host}, now)
	if err != nil {
		return nil, err
	}
	return list.Page().Hosts, nil
}

func rowOf(p *ledger.Producer) cell.Host {
	return cell.Host{
		Producer: p.Producer, State: states[p.State], LandedSeq: p.Seq, Bound: p.Bound,
		BranchOf: event.Epoch(p.Enrolled.GetBranch().GetEpoch()), Closed: p.Closed,
	}
}

// describe gives the row of a producer in the minimum. For thousands of hosts, the words would be
// most of the reply.
func (c *Core) describe(p *ledger.Producer, withWords bool, now clock.Now) cell.Host {
	h, why := rowOf(p), c.explain(p, now)
	h.Reason, h.Cause, h.HostUp = why.Reason, why.Cause, c.hostIsUp(p.Host, now)
	if s := c.term.connection(p.Producer, now); s != nil {
		h.Connected, h.AgentVersion = true, s.agentVersion
	}
	if withWords {
		h.Detail, h.Remedy = why.Detail, c.remedy(why)
	}
	return h
}
