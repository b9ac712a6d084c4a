package stall

import (
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// HostQuery chooses producers. The zero value chooses all.
type HostQuery struct {
	Host   string // if set, only the host with this name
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

// HostList is the part of the answer to a HostQuery that must be gathered on the replica's loop.
type HostList struct {
	query   HostQuery
	table   *ledger.Snapshot
	members map[event.Producer]cell.Host // the producers in the minimum that the query wants
	counts  cell.HostCounts
	leftOut map[event.Epoch]event.Seq // if the query is for one host
}

// ListHosts describes the chosen producers that are in the minimum. The producers that have left cost no
// time here: Page adds them, off the loop.
func (v *View) ListHosts(q HostQuery) *HostList {
	list := &HostList{query: q, members: map[event.Producer]cell.Host{}}
	var chosen []*ledger.Producer
	for _, p := range v.Applied.Minimum() {
		if p.State == wire.State_STATE_FENCED {
			list.counts.Fenced++
		} else {
			list.counts.Live++
		}
		if q.wantsHost(p.Host) && q.wantsState(states[p.State]) {
			chosen, list.members[p.Producer] = append(chosen, p), v.describe(p, q.Host != "")
		}
	}
	if q.Host != "" {
		list.leftOut = v.Applied.LeftOut(q.Host)
	}
	list.table = v.Applied.SnapshotOf(chosen)
	list.counts.Retired, list.counts.Lost = list.table.Departed()
	list.counts.Dropped = list.table.Dropped()
	return list
}

// Page returns the chosen producers by host and epoch. It may run off the loop.
func (l *HostList) Page() cell.HostPage {
	q, page := l.query, cell.HostPage{Hosts: []cell.Host{}, Counts: &l.counts}
	first := event.Producer{Host: max(q.Host, q.Prefix)}
	if first.Compare(q.After) < 0 {
		first = q.After
	}
	for p := range l.table.ProducersWith(first, func(state wire.State) bool { return q.wantsState(states[state]) }) {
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
			row := rowOf(p)
			row.LeftOut = l.leftOut[p.Epoch]
			page.Hosts = append(page.Hosts, row)
		} else {
			page.Hosts = append(page.Hosts, l.members[p.Producer])
		}
	}
	return page
}

func rowOf(p *ledger.Producer) cell.Host {
	return cell.Host{
		Producer: p.Producer, State: states[p.State], LandedSeq: p.Seq, Bound: p.Bound,
		BranchOf: event.Epoch(p.Enrolled.GetBranch().GetEpoch()), Closed: p.Closed,
	}
}

// describe returns the row of a producer in the minimum. The detail and the remedy are optional, because for
// thousands of hosts they would be most of the reply.
func (v *View) describe(p *ledger.Producer, withWords bool) cell.Host {
	h, why := rowOf(p), v.Explain(p)
	h.Reason, h.Cause, h.HostUp = why.Reason, why.Cause, v.hostIsUp(p.Host)
	if c, ok := v.Leader.Connection(p.Producer, v.Now); ok {
		h.Connected, h.AgentVersion = true, c.AgentVersion
	}
	if withWords {
		h.Detail, h.Remedy, h.Journal = why.Detail, v.remedy(why), cell.JournalDigest(p.Enrolled.GetJournalId())
	}
	return h
}

var states = map[wire.State]cell.State{
	wire.State_STATE_LIVE: cell.StateLive, wire.State_STATE_FENCED: cell.StateFenced,
	wire.State_STATE_RETIRED: cell.StateRetired, wire.State_STATE_LOST: cell.StateLost, wire.State_STATE_DROPPED: cell.StateDropped,
}

// hostIsUp reports whether a host's agent is in touch, whichever epoch it runs and even if it is refused.
func (v *View) hostIsUp(host string) bool {
	if v.Leader.HearsAgent(host, v.Now) {
		return true
	}
	_, refused := v.Refusals.of(host, v.Now)
	_, lapsed := v.lapseOf(host)
	return refused || lapsed
}
