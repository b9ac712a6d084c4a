package stall

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

const (
	// Once an entry has waited slowCommit to commit, the store is blamed, since no host's bound can land.
	slowCommit = 2 * time.Second
	// A welcome that has waited less than promptCommit is no reason to blame the store.
	promptCommit = 100 * time.Millisecond
	// A bound that has stood for stuckAfter is not healthy, whatever else is known. That is three of the longest paces.
	stuckAfter = 3 * time.Second
)

// Explain says why the bound of a producer in the minimum is where it is. It leaves out the remedy.
func (v *View) Explain(p *ledger.Producer) cell.Holder {
	c, connected := v.Leader.Connection(p.Producer, v.Now)
	if !connected {
		h := v.explainAbsence(p)
		if (h.Cause == cell.CauseAbsent || h.Cause == cell.CauseRefused) && v.keptWaiting(p) {
			blame(&h, cell.CauseStoreSlow)
		}
		return h
	}
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Since: c.Since, Detail: c.Detail}
	blame(&h, v.causeOf(c))
	if c.Backlog || h.Reason == cell.Backlog {
		h.BacklogEvents = c.Unlanded
	}
	switch {
	case h.Reason == cell.Healthy:
		h.Since = event.Unset
	case h.Cause == cell.CauseNotArriving:
		h.Since = p.Bound
	case h.Cause == cell.CauseHostClock && c.Trouble != wire.Trouble_TROUBLE_CLOCK:
		h.Detail = "its bounds trail the time by a few seconds, as when its clock is slow by less than --max-skew"
	}
	return h
}

// causeOf returns what holds back a connected producer, or the empty cause if nothing does.
func (v *View) causeOf(c Connection) cell.Cause {
	reported, stuck := troubles[c.Trouble], v.stuck(c)
	late := stuck || v.trails(c, c.ClockBehind)
	slowStore := v.Uncommitted > slowCommit || (late || c.Backlog) && v.LastCommit > slowCommit/2
	switch {
	case reported.stops:
		return reported.cause
	case c.LacksRoom && (c.Unlanded > 0 || c.Queued):
		return cell.CauseStoreFull
	case c.PastHorizon:
		return cell.CauseAwaitsWatermark
	case c.AwaitsBiller:
		return cell.CauseAwaitsBiller
	case slowStore && c.Backlog: // any host builds up a backlog while the store is slow
		return cell.CauseStoreSlow
	case c.SlowLink && (late || c.Backlog):
		return cell.CauseSlowLink
	case c.Backlog:
		return cell.CauseBacklog
	case c.Applied.State == wire.State_STATE_FENCED && !c.Applied.IfIdle: // a host that is fenced only if idle ships as usual until then
		return cell.CauseFenced
	case reported.cause != "":
		return reported.cause
	case slowStore:
		return cell.CauseStoreSlow
	case late && (c.Queued || c.BoundInFlight):
		return cell.CauseStoreBusy
	case late && c.AwaitsRetries:
		return cell.CauseAwaitsRetries
	case stuck:
		return cell.CauseNotArriving
	case late && !v.trails(c, c.MaxSkew): // its reports are prompt, and give the time that it keeps. Its bounds go by its wall clock.
		return cell.CauseHostClock
	case late:
		return cell.CauseSlowLink
	case v.Ahead() > aheadAfter:
		return cell.CauseWatermarkAhead
	case v.Applied.Unconfirmed():
		return cell.CauseRecoveryUnconfirmed
	}
	return ""
}

// stuck reports whether a producer's landed bound is old and is not rising. Reconnecting does not change the answer.
// A bound that is within its host's grace, as after an enrolment, is not old.
func (v *View) stuck(c Connection) bool {
	patience := stuckAfter + max(c.Excused, v.Rest)
	old := v.CellClock.Sub(c.Applied.Bound) > patience+c.Grace
	return old && (c.RisenAt == 0 || v.Now.Boot-c.RisenAt > patience)
}

// trails reports whether a producer's landed bound is far behind a clock that is so slow. An overloaded cell's bounds keep
// rising, but more slowly than the time.
func (v *View) trails(c Connection, slowBy time.Duration) bool {
	return v.CellClock.Sub(c.Applied.Bound) > stuckAfter+max(c.Excused, v.Rest)+c.Grace+slowBy
}

// keptWaiting reports whether p is its host's latest epoch, and the host waits for its welcome because commits are slow.
func (v *View) keptWaiting(p *ledger.Producer) bool {
	if !v.Leader.AwaitsWelcome(p.Host) || v.Uncommitted < promptCommit {
		return false
	}
	epochs := v.Applied.Epochs(p.Host)
	return epochs[len(epochs)-1] == p
}

// explainAbsence explains a producer that is not connected. A fork or damage shows in the host's later epochs.
func (v *View) explainAbsence(p *ledger.Producer) cell.Holder {
	h := cell.Holder{Producer: p.Producer, Bound: p.Bound, Since: p.Bound}
	blame(&h, cell.CauseAbsent)
	h.Since = cmp.Or(v.Leader.LastHeard(p.Producer), h.Since)
	if limit := v.Applied.FenceAfter(p); limit > 0 {
		h.Detail = fmt.Sprintf("it is dropped after %v of silence, or later if the leader is new or overloaded", limit)
	}
	if p.State == wire.State_STATE_FENCED {
		blame(&h, cell.CauseFenced)
		h.Detail = "not connected"
	}
	if why, ok := v.Refusals.of(p.Host, v.Now); ok && !v.superseded(p) {
		blame(&h, cell.CauseRefused)
		h.Detail = "it is turned away: " + why
	}
	if expired, ok := v.lapseOf(p.Host); ok && !v.superseded(p) {
		blame(&h, cell.CauseCertificateExpired)
		h.Detail = fmt.Sprintf("it is turned away, as its certificate expired at %v", event.TimeOf(expired))
	}
	if p.Closed {
		blame(&h, cell.CauseDamaged)
		h.Detail = v.describeDebt(p)
		return h
	}
	for _, later := range v.Applied.Epochs(p.Host) {
		switch branch := later.Enrolled.Branch; {
		case later.Epoch <= p.Epoch || later.IsDebt():
		case event.Epoch(branch.GetEpoch()) != p.Epoch:
			h.Detail = fmt.Sprintf("the host has since enrolled another journal, as epoch %d", later.Epoch)
		case event.Seq(branch.Seq) > p.Seq:
			blame(&h, cell.CauseDamaged)
			h.Detail = fmt.Sprintf("seq %d to %d have not landed; the events after them went to epoch %d", p.Seq+1, branch.Seq, later.Epoch)
			return h
		default:
			blame(&h, cell.CauseForked)
			h.Detail = fmt.Sprintf("a copy of the journal forked after seq %d and went on as epoch %d", branch.Seq, later.Epoch)
			return h
		}
	}
	return h
}

// describeDebt says which events a closed epoch waits for.
func (v *View) describeDebt(p *ledger.Producer) string {
	owed := p.Owes.Without(v.Applied.Landed(p.Host))
	if seqs := p.Runs.Find(owed); len(seqs) > 0 {
		return fmt.Sprintf("seq %d to %d have not landed, and the journal has gone on under a later epoch without %d of them",
			seqs[0].After+1, seqs[len(seqs)-1].Through, seqs.Count())
	}
	return fmt.Sprintf("it stands for saved events, at least %d, that a journal of this host has lost or could not land", owed.Count())
}

// lapseOf returns when a host's certificate expired, if the host is being turned away for that.
func (v *View) lapseOf(host string) (time.Time, bool) {
	if v.Lapsed == nil {
		return time.Time{}, false
	}
	return v.Lapsed(host)
}

// superseded reports whether the host of p has since enrolled another journal, so that its agent no longer runs p.
func (v *View) superseded(p *ledger.Producer) bool {
	return slices.ContainsFunc(v.Applied.Epochs(p.Host), func(e *ledger.Producer) bool { return e.Epoch > p.Epoch && !e.IsDebt() })
}
