package enrol

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// admission is one hello on its way into a draft.
type admission struct {
	*Registrar
	draft *draft.Draft
	hello *wire.Hello
	// present is the epoch under which the journal saves events now. Its number is zero if the journal asks for a new epoch.
	present *claim
	// earlier is the journal's other epochs, oldest first.
	earlier []*claim
	// landed is the names of all the host's events that have landed, under any epoch.
	landed runs.Set
	// hasConfirmed is true if this life of the cell has every event that the journal has confirmed after a landing.
	hasConfirmed bool
	// seated is the result, once decide has succeeded.
	seated Seat
}

// claim is what a journal says about one of its epochs.
type claim struct {
	*wire.JournalEpoch
	// table gives the journal's name for each seq of the epoch.
	table runs.Table
	// producer is the epoch's row in the head ledger. It is nil if the cell has no such epoch, or has given the number to another journal.
	producer *ledger.Producer
}

func (c *claim) saved() runs.Ranges { return runs.Between(0, event.Seq(c.Saved)) }

func (a *admission) decide(by string) error {
	if err := a.readClaims(); err != nil {
		return err
	}
	if err := a.checkDropped(); err != nil {
		return err
	}
	if err := a.awaitOriginal(); err != nil {
		return err
	}
	if err := a.takeTurn(); err != nil {
		return err
	}
	if err := a.checkPlan(); err != nil {
		return err
	}
	withdrawn, err := a.findWithdrawn()
	if err != nil {
		return err
	}
	if err := a.closeAbandoned(); err != nil {
		return err
	}
	if err := a.recreateForgotten(); err != nil {
		return err
	}
	unfinished := a.accountForEarlier() // debts are numbered first, so that a new epoch is its host's highest
	if a.present.Epoch == 0 && a.present.producer == nil {
		if err := a.enrolPresent(); err != nil {
			return err
		}
		a.countEpoch()
	}
	p := a.present.producer
	if p == nil {
		why := fmt.Errorf("the recovered cell has given epoch %d of %s to another journal", a.present.Epoch, a.hello.Host)
		return Refusal{wire.RefusalKind_REFUSAL_RENUMBER, why, a.findings(a.present)}
	}
	if a.present.Epoch == 0 {
		a.inheritFence()
	}
	a.closeWithdrawn(withdrawn)
	a.noteRepeats()
	a.RetireSettled(a.draft, p.Host)
	if unfinished != nil {
		a.seat(unfinished, wire.Role_ROLE_GUEST)
		return nil
	}
	role, err := a.role(a.present)
	if err != nil {
		return err
	}
	if role == wire.Role_ROLE_OWNER {
		a.rename(a.present, &wire.Naming{})
	}
	// An adopted copy will get an epoch of its own, which is then fenced. The original's epoch is fenced only
	// if the original is not connected, since nobody meant to stop a host that is at work.
	if a.hello.Fence && (role == wire.Role_ROLE_OWNER || role == wire.Role_ROLE_COPY && a.owner(p) == nil) {
		if reason := a.hello.FenceReason; reason != "" {
			by += ": " + reason
		}
		a.draft.FenceAdopted(p, by)
	}
	a.seat(a.present, role)
	return nil
}

func (a *admission) readClaims() error {
	var claims []*claim
	for i, e := range a.hello.Epochs {
		table, err := runs.TableOf(e.Runs)
		switch {
		case err != nil:
			return err
		case len(e.JournalId) == 0 || len(e.JournalId) > maxJournalIDBytes:
			return fmt.Errorf("a journal id has 1 to %d bytes", maxJournalIDBytes)
		case e.Saved >= uint64(runs.End):
			return errors.New("an epoch has more events than can be numbered")
		case e.Epoch == 0 && i+1 < len(a.hello.Epochs):
			return errors.New("an earlier epoch has no number")
		}
		c := &claim{JournalEpoch: e, table: table, producer: a.find(e)}
		if err := a.checkEnrolled(c.producer); err != nil {
			return err
		}
		claims = append(claims, c)
	}
	claims[0].OwesLoss = claims[0].OwesLoss || a.lacksForebears(claims[0])
	a.hasConfirmed = a.findConfirmed(claims)
	a.earlier, a.present = claims[:len(claims)-1], claims[len(claims)-1]
	return nil
}

// checkEnrolled refuses a producer that cannot be named yet, since replicas apply an entry's namings before its enrolments.
func (a *admission) checkEnrolled(p *ledger.Producer) error {
	if p != nil && a.applied.Producer(p.Producer) == nil {
		return Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, error: fmt.Errorf("%v is still being enrolled", p.Producer)}
	}
	return nil
}

// accountForEarlier makes sure that some epoch owes each event of the journal's earlier epochs, unless the event has landed
// or a later epoch carries it. It returns the oldest earlier epoch under which the journal can still land events, or nil.
func (a *admission) accountForEarlier() (unfinished *claim) {
	for _, c := range slices.Backward(a.earlier) {
		missing := a.missing(c)
		if a.mayOwn(c) {
			a.rename(c, &wire.Naming{Closed: true, Owes: missing.Wire()})
		}
		if a.canLand(c, missing) {
			unfinished = c
		} else {
			a.owe(c, missing)
		}
	}
	for _, c := range append(slices.Clone(a.earlier), a.present) {
		if c.OwesLoss {
			a.owe(c, runs.Set{lossOf(c): runs.Between(0, 1)})
		}
	}
	return unfinished
}

// inheritFence fences a new epoch that goes on from a fenced epoch. The fenced epoch will retire with no seal,
// so the journal would otherwise escape its fence.
func (a *admission) inheritFence() {
	for _, c := range a.earlier {
		p := c.producer
		if p == nil || !p.Closed || p.State != wire.State_STATE_FENCED || c.Epoch != a.present.Branch.GetEpoch() || c.Copy {
			continue
		}
		fence := a.draft.Force
		if p.IfIdle {
			fence = a.draft.FenceIfIdle
		}
		fence(a.present.producer, fmt.Sprintf("the fence of %v", p.Producer))
	}
}

// missing returns the events of an earlier epoch that have not landed, even as retries, and that no later epoch carries.
// Those that the journal has forsaken were never confirmed, and are not missed.
func (a *admission) missing(c *claim) runs.Set {
	missing := c.table.Names(c.saved().Without(runs.RangesOf(c.Forsaken))).Without(a.landed)
	delete(missing, runs.Repeats)
	for _, later := range a.earlier[slices.Index(a.earlier, c)+1:] {
		if len(missing) > 0 {
			missing = missing.Without(later.table.Names(later.saved()))
		}
	}
	return missing.Without(a.present.table.Names(runs.Between(0, runs.End)))
}

// canLand reports whether this journal should send the next event of an earlier epoch. That happens only after
// a recovery, since a journal lands all that it can before it leaves an epoch.
func (a *admission) canLand(c *claim, missing runs.Set) bool {
	p := c.producer
	if !a.draft.Cell.Recovered() || c.GivenUp || p == nil || p.Left() {
		return false
	}
	return a.reach(c) > p.Seq && c.table.Find(missing).Has(p.Seq+1)
}

// owe enrols a debt for the missing events that no epoch owes yet.
func (a *admission) owe(c *claim, missing runs.Set) {
	if len(missing) == 0 {
		return
	}
	for _, p := range a.draft.Head.Epochs(a.hello.Host) {
		missing = missing.Without(p.Owes)
	}
	// The events that need not land get a debt too. That debt retires at once, and tells later lives of the cell about them.
	if rest := missing.Without(writtenOff(a.draft.Head, c.producer)); rest.Count() < missing.Count() {
		a.enrolDebt(c, missing.Without(rest))
		missing = rest
	}
	if len(missing) > 0 {
		a.enrolDebt(c, missing)
	}
}

// agrees reports whether the journal has all that its producer has landed, under the same seqs.
func (c *claim) agrees() bool {
	p := c.producer
	return p != nil && c.table[0].After <= p.Seq && p.Seq <= min(c.table.Shared(p.Runs), event.Seq(c.Saved))
}

// mayOwn reports whether the journal is a continuation of the run that owns its epoch.
func (a *admission) mayOwn(c *claim) bool {
	p := c.producer
	if !c.agrees() || c.Copy || p.Left() || p.Closed || !p.ByCopy && !c.table.Has(p.Runs.Tip()) {
		return false
	}
	if c.table.Tip() == p.Runs.Tip() {
		return true
	}
	// An old image of the disk has been through the owner's run too, but the owner has since promised a higher bound.
	outrun := p.Bound > max(event.Time(a.hello.Ceiling), event.Time(p.Enrolled.Floor))
	return !outrun && (c == a.present || a.owner(p) == nil)
}

// role decides who speaks for the present epoch.
func (a *admission) role(c *claim) (wire.Role, error) {
	p := c.producer
	if p.Left() || p.Closed {
		return wire.Role_ROLE_GUEST, nil
	}
	if !a.mayOwn(c) {
		return wire.Role_ROLE_COPY, nil
	}
	owner := a.owner(p)
	if owner == nil || c.table.Tip() == p.Runs.Tip() {
		return wire.Role_ROLE_OWNER, nil
	}
	// The owner's connection may merely have outlived the owner's process. The owner is a live copy
	// of the journal only if it answers an entry that was proposed after this run had begun.
	if owner.Challenge(c.table.Tip(), a.draft.Index) {
		return wire.Role_ROLE_COPY, nil
	}
	why := fmt.Errorf("an earlier run of %v still has a connection, which must answer or fall silent first", p.Producer)
	return 0, Refusal{Kind: wire.RefusalKind_REFUSAL_BUSY, error: why}
}

// rename gives the producer the journal's names for the events that have yet to land. If that changes anything, it ends
// the producer's other sessions, which would send events under the old names.
func (a *admission) rename(c *claim, n *wire.Naming) {
	p := c.producer
	tail := c.table.From(p.Seq)
	n.Droppable = a.offer(c).Terms(a.draft, p.Seq)
	n.ForkedRuns = a.forkedRuns()
	sameNames := slices.Equal(tail, p.Runs.From(p.Seq)) && (len(n.ForkedRuns) == 0 || slices.Equal(n.ForkedRuns, p.ForkedRuns))
	if !n.Closed && !p.ByCopy && proto.Equal(n.Droppable, p.Droppable) && sameNames && a.hello.MaxSkewMs <= p.MaxSkewMS {
		return
	}
	n.Runs, n.MaxSkewMs = tail.Wire(), a.hello.MaxSkewMs
	a.draft.Name(p, n)
	a.sessions.End(p, fmt.Errorf("another run of the journal has spoken for %v", p.Producer))
}

// forkedRuns is what the ledger is to keep of the forks that the journal has found. A replica below level 3 would not keep them.
func (a *admission) forkedRuns() []uint64 {
	if a.draft.Head.Level() < cell.ThirdLevel {
		return nil
	}
	return a.hello.ForkedRuns
}

// reach is the last event that a journal may land under an epoch which it does not own.
func (a *admission) reach(c *claim) event.Seq {
	p := c.producer
	if !c.agrees() || p.Left() {
		return 0
	}
	last := min(c.table.Shared(p.Runs), event.Seq(c.Saved), p.Limit)
	if p.Closed {
		last = min(last, p.Runs.Find(p.Owes).Reach(p.Seq))
	}
	return last
}

// seat admits the journal to ship under the epoch of c.
func (a *admission) seat(c *claim, role wire.Role) {
	s := Seat{Producer: c.producer, Role: role, Reach: c.producer.Limit, Agrees: c.agrees(), Findings: a.findings(c), Kin: a.kin()}
	if role != wire.Role_ROLE_OWNER {
		s.Reach = a.reach(c)
	} else {
		s.Offer = a.offer(c)
	}
	forgotten := a.billedForgotten()
	s.Findings.Awaited = uint32(a.awaited(s.Owing))
	s.Findings.Forgotten, s.Findings.Copied = len(forgotten) > 0, a.mayBeACopys(forgotten)
	s.Findings.AwaitsForgotten = a.awaitsForgotten(s.Findings.Forgotten)
	s.Findings.LacksBilled = a.lacksBilled() || a.awaitsBills() && !s.Findings.AwaitsForgotten
	a.seated = s
}

// RetireSettled retires the closed epochs of a host that owe no more events.
func (r *Registrar) RetireSettled(d *draft.Draft, host string) {
	members := d.Head.Members(host)
	if !slices.ContainsFunc(members, func(p *ledger.Producer) bool { return p.Closed }) {
		return
	}
	landed := d.Head.Landed(host)
	for _, p := range slices.Clone(members) {
		if p.Closed && len(p.Owes.Without(landed).Without(r.repeats[p.Producer])) == 0 || isWrittenOff(d.Head, p, landed) {
			d.Retire(p)
		}
	}
}

// checkDropped refuses a hello that would enrol an epoch in a dropped cell. A journal that has left is let
// through, so that it can be told that it has.
func (a *admission) checkDropped() error {
	by := a.draft.Head.DroppedBy()
	enrols := func(c *claim) bool { return c.producer == nil || c.OwesLoss || c != a.present && len(a.missing(c)) > 0 }
	if by == "" || !enrols(a.present) && !slices.ContainsFunc(a.earlier, enrols) {
		return nil
	}
	return fmt.Errorf("the biller %s has dropped cell %q, so nothing that landed here would be billed: give this host another cell and a new journal. "+
		"If this journal has events to land, keep it, bill the cell with `plimsoll tally --second-db` and a --db of its own, and let hosts in with `DELETE /v1/cell/dropped`", by, a.draft.Cell.Name)
}

// owner returns the connection of the run that owns p, or nil.
func (a *admission) owner(p *ledger.Producer) Owner { return a.sessions.Owner(p, a.draft.Now) }
