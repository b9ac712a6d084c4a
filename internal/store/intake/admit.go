package intake

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
)

// A hello lists the epochs that a journal has had, and the leader decides from their names alone. It
// keeps two invariants:
//
//  1. One run owns an epoch: only that run's sessions raise the bound or land a seal. Ownership passes
//     only to a journal that has been through that run, and has all that the run landed or promised.
//  2. Every event that a hello names has landed, belongs to the journal's present epoch, or is owed by
//     a closed epoch, which holds the watermark until the event lands or its loss is declared.
//
// The ledger keeps the third: no name lands twice.

// admission is one hello on its way into a draft.
type admission struct {
	*Core
	draft   *draft.Draft
	session *Session
	hello   *wire.Hello
	present *claim
	earlier []*claim // oldest first
	landed  runs.Set // all of the host's
}

// claim is what a journal says of one of its epochs.
type claim struct {
	*wire.JournalEpoch
	table    runs.Table
	producer *ledger.Producer // nil if the cell has given the epoch to another journal
}

func (c *claim) saved() runs.Ranges { return runs.Between(0, event.Seq(c.Saved)) }

// admit gives the session its producer and its role.
func (c *Core) admit(d *draft.Draft, s *Session, h *wire.Hello, by string) error {
	if s.send == nil {
		return nil
	}
	a := &admission{Core: c, draft: d, session: s, hello: h, landed: d.Head.Landed(h.Host)}
	err := a.decide(by)
	if _, classified := errors.AsType[refusal](err); err != nil && !classified {
		return refusal{kind: wire.RefusalKind_REFUSAL_DENIED, error: err}
	}
	return err
}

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
	unfinished := a.accountForEarlier() // first, so that a new epoch is its host's highest
	if a.present.Epoch == 0 && a.present.producer == nil {
		if err := a.enrolPresent(); err != nil {
			return err
		}
		a.countEpoch()
	}
	p := a.present.producer
	if p == nil {
		why := fmt.Errorf("the recovered cell has given epoch %d of %s to another journal", a.present.Epoch, a.hello.Host)
		return refusal{wire.RefusalKind_REFUSAL_RENUMBER, why, a.findings(a.present)}
	}
	if a.present.Epoch == 0 {
		a.inheritFence()
	}
	a.closeWithdrawn(withdrawn)
	a.noteRepeats()
	a.retireSettled(a.draft, p.Host)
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
	// An adopted copy has its own epoch fenced in turn. If the original is at work, nobody meant to stop it.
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
	a.earlier, a.present = claims[:len(claims)-1], claims[len(claims)-1]
	return nil
}

// checkEnrolled refuses a producer that cannot be named yet, since replicas apply an entry's namings before its enrolments.
func (a *admission) checkEnrolled(p *ledger.Producer) error {
	if p != nil && a.applied.Producer(p.Producer) == nil {
		return refusal{kind: wire.RefusalKind_REFUSAL_BUSY, error: fmt.Errorf("%v is still being enrolled", p.Producer)}
	}
	return nil
}

// accountForEarlier sees that the events of the journal's earlier epochs are owed, unless they have
// landed or were carried over. It returns the oldest epoch under which the journal can land some.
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

// inheritFence keeps a journal fenced that goes on from a fenced epoch, which will retire with no seal.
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

// missing is the events of an earlier epoch that have not landed, even as a retry, and that no later one carries.
func (a *admission) missing(c *claim) runs.Set {
	missing := c.table.Names(c.saved()).Without(a.landed)
	delete(missing, runs.Repeats)
	for _, later := range a.earlier[slices.Index(a.earlier, c)+1:] {
		if len(missing) > 0 {
			missing = missing.Without(later.table.Names(later.saved()))
		}
	}
	return missing.Without(a.present.table.Names(runs.Between(0, runs.End)))
}

// canLand reports whether the next event of an earlier epoch is one that this journal should send.
// That takes a recovery: the journal had landed all it could before it left the epoch.
func (a *admission) canLand(c *claim, missing runs.Set) bool {
	p := c.producer
	if !a.id.Recovered() || c.GivenUp || p == nil || p.Left() {
		return false
	}
	return a.reach(c) > p.Seq && c.table.Find(missing).Has(p.Seq+1)
}

// owe enrols a closed epoch for those of the missing events that no epoch owes yet.
func (a *admission) owe(c *claim, missing runs.Set) {
	if len(missing) == 0 {
		return
	}
	for _, p := range a.draft.Head.Epochs(a.hello.Host) {
		missing = missing.Without(p.Owes)
	}
	// Those that need not land get an epoch too. It retires at once, and so later lives know of them.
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
	// An old image has been through the owner's run too, but the owner has promised more since.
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
	// The owner's connection may only have outlived its process. It is another copy if it answers an
	// entry that was proposed after this run had begun.
	since := owner.challenge(c.table.Tip(), a.draft.Index)
	if owner.seen >= since {
		return wire.Role_ROLE_COPY, nil
	}
	why := fmt.Errorf("an earlier run of %v still has a connection, which must answer or fall silent first", p.Producer)
	return 0, refusal{kind: wire.RefusalKind_REFUSAL_BUSY, error: why}
}

// owner returns a session of the run that owns p, unless all of those are closed or silent.
func (a *admission) owner(p *ledger.Producer) *Session {
	for _, s := range a.term.presenceOf(p).sessions {
		if s.owns() && !s.silent(a.draft.Now) {
			return s
		}
	}
	return nil
}

// rename gives the producer the journal's names for the events that have yet to land.
func (a *admission) rename(c *claim, n *wire.Naming) {
	p := c.producer
	tail := c.table.From(p.Seq)
	if !n.Closed && !p.ByCopy && slices.Equal(tail, p.Runs.From(p.Seq)) && a.hello.MaxSkewMs <= p.MaxSkewMS {
		return
	}
	n.Runs, n.MaxSkewMs = tail.Wire(), a.hello.MaxSkewMs
	a.draft.Name(p, n)
	for _, s := range slices.Clone(a.term.presenceOf(p).sessions) {
		a.refuse(s, wire.RefusalKind_REFUSAL_BUSY, fmt.Errorf("another run of the journal has spoken for %v", p.Producer))
	}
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

func (a *admission) seat(c *claim, role wire.Role) {
	s := a.session
	s.head, s.role, s.findings = c.producer, role, a.findings(c)
	s.reach = c.producer.Limit
	if role != wire.Role_ROLE_OWNER {
		s.reach = a.reach(c)
	}
	s.agrees, s.kin = c.agrees(), a.kin()
	s.findings.Awaited = uint32(a.awaited(s.owing))
	forgotten := a.billedForgotten()
	s.findings.Forgotten, s.findings.Copied = len(forgotten) > 0, a.mayBeACopys(forgotten)
	s.findings.AwaitsForgotten = a.awaitsForgotten(s.findings.Forgotten)
	a.join(s)
}

// findings tells the journal, by its own seqs, what the cell knows of one epoch's events.
func (a *admission) findings(c *claim) *wire.Findings {
	head, bills := a.draft.Head, a.draft.Head.Bills()
	f := &wire.Findings{
		Life: a.id.Life, Watermark: int64(head.Watermark()), Landed: c.table.Find(a.landed).Wire(),
		Published: int64(a.id.Published), SealedBefore: int64(a.id.Published.Window(a.id.Window)), Unconfirmed: head.Unconfirmed(),
	}
	if bills.Before != event.Unset {
		f.BilledBefore, f.Billed = int64(bills.Before), c.table.Find(bills.Names).Wire()
		f.BilledFrom, f.LostBefore = int64(bills.From), int64(event.Time(head.Life().GetPublishedBefore()).Window(a.id.Window))
	}
	// The held tenants may be many, and mean nothing to a journal that has landed all those windows.
	caughtUp := c.agrees() && c.producer.Seq == event.Seq(c.Saved) && c.producer.Bound >= bills.Before
	if bills.Before != event.Unset && !caughtUp {
		f.Held = bills.Held
		for _, before := range slices.Sorted(maps.Keys(bills.Partly)) {
			f.PartlyBilled = append(f.PartlyBilled, &wire.PartlyBilled{LandedBefore: int64(before), Events: c.table.Find(bills.Partly[before]).Wire()})
		}
		for _, number := range slices.Sorted(maps.Keys(bills.Earlier)) {
			group := bills.Earlier[number]
			if events := c.table.Find(group.Names); len(events) > 0 {
				f.PartlyBilled = append(f.PartlyBilled, &wire.PartlyBilled{Events: events.Wire(), Except: group.Except})
			}
		}
	}
	f.Words = head.Words(a.hello.Host, c.Epoch)
	for _, p := range head.Epochs(a.hello.Host) {
		f.Forked = f.Forked || p.Enrolled.Branch != nil
		for _, s := range c.table.Match(p.Runs, p.Seq) {
			first, last := p.Checksums(s.OtherAfter, s.OtherAfter+(s.Through-s.After))
			f.Stretches = append(f.Stretches, &wire.Stretch{
				Epoch: uint32(p.Epoch), After: uint64(s.After), Through: uint64(s.Through), LandedAfter: uint64(s.OtherAfter),
				First: first, Last: last,
			})
		}
		if b := a.oldBranch(c, p); b != nil {
			f.OldBranches = append(f.OldBranches, b)
		}
	}
	if c == a.present {
		f.Earlier, f.Aliases = a.earlierFindings(), a.aliases()
		f.LandedAs = c.landedAs().Wire()
	}
	return f
}

// earlierFindings describes the missing events of the journal's earlier epochs, which a new one may carry.
func (a *admission) earlierFindings() []*wire.EarlierFindings {
	var all []*wire.EarlierFindings
	for _, c := range a.earlier {
		if missing := c.table.Find(a.missing(c)); len(missing) > 0 {
			all = append(all, &wire.EarlierFindings{Epoch: c.Epoch, Missing: missing.Wire(), Findings: a.findings(c)})
		}
	}
	return all
}

// oldBranch describes p if release 0.1 began it with an event whose name the journal has, and is otherwise nil.
func (a *admission) oldBranch(c *claim, p *ledger.Producer) *wire.OldBranch {
	branch := p.Enrolled.Branch
	if branch == nil || p.Enrolled.Naming != nil || p == c.producer {
		return nil
	}
	parent := a.draft.Head.Producer(event.Producer{Host: p.Host, Epoch: event.Epoch(branch.Epoch)})
	if parent == nil {
		return nil
	}
	firstName := runs.Between(event.Seq(branch.Seq), event.Seq(branch.Seq)+1)
	first := c.table.Find(runs.Set{runs.Derived(parent.Enrolled.JournalId, ""): firstName})
	if len(first) == 0 {
		return nil
	}
	run := runs.Derived(p.Enrolled.JournalId, "")
	return &wire.OldBranch{Epoch: uint32(p.Epoch), After: uint64(first[0].After), Run: uint64(run), Landed: uint64(p.Landed()[run].Count())}
}

// retireSettled retires the closed epochs of a host that owe nothing more.
func (c *Core) retireSettled(d *draft.Draft, host string) {
	members := d.Head.Members(host)
	if !slices.ContainsFunc(members, func(p *ledger.Producer) bool { return p.Closed }) {
		return
	}
	landed := d.Head.Landed(host)
	for _, p := range slices.Clone(members) {
		if p.Closed && len(p.Owes.Without(landed).Without(c.term.presenceOf(p).repeats)) == 0 || isWrittenOff(d.Head, p, landed) {
			d.Retire(p)
		}
	}
}
