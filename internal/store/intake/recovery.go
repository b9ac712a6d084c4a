package intake

import (
	"errors"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Confirmed implements consensus.App.
func (c *Core) Confirmed() bool {
	return c.applied.Life().GetId() == c.id.Life && !c.applied.Unconfirmed()
}

// endedLives returns the lives that this one has replaced for good. Until it is confirmed, an earlier one may yet go on.
func (c *Core) endedLives() (lives []uint64) {
	if !c.Confirmed() {
		return nil
	}
	for _, life := range c.id.Earlier {
		lives = append(lives, life.ID)
	}
	return lives
}

// Confirms implements consensus.App.
func (*Core) Confirms(data []byte) bool {
	var e entry.Entry
	return e.Parse(data) == nil && slices.ContainsFunc(e.Controls, (*wire.Control).GetConfirmRecovery)
}

// takeCorrections follows each change to the applied ledger.
func (c *Core) takeCorrections() {
	c.id.Published = max(c.id.Published, event.Time(c.applied.Life().GetPublished()))
}

var errCorrected = errors.New("the recovery has been corrected")

// correct is change for a request that may begin the life again. If the request does, every host must reconnect and judge its events anew.
func (c *Core) correct(run func(*draft.Draft) error, done func(error), now clock.Now) {
	var corrected bool
	c.change(func(d *draft.Draft) error {
		before := len(d.Entry.Controls)
		err := run(d)
		corrected = len(d.Entry.Controls) > before
		return err
	}, func(err error) {
		if err == nil && corrected {
			c.refuseAll(wire.RefusalKind_REFUSAL_RESYNC, errCorrected)
		}
		done(err)
	}, now)
}

// RaisePublished corrects the watermark that a recovery was given. It keeps the bills.
func (c *Core) RaisePublished(published event.Time, done func(error), now clock.Now) {
	c.correct(func(d *draft.Draft) error { return recovery.RaisePublished(d, published) }, done, now)
}

// ExpectBills tells a recovered cell how far its biller has closed windows. It comes before TakeBills.
func (c *Core) ExpectBills(next recovery.Reach, done func(error), now clock.Now) {
	c.correct(func(d *draft.Draft) error { return recovery.ExpectBills(d, next) }, done, now)
}

// TakeBills tells a recovered cell a part of what its biller had billed. The biller's record begins at from.
func (c *Core) TakeBills(part *wire.Bills, from event.Time, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error { return recovery.TakeBills(d, c.term.registrar, part, from) }, done, now)
}

// ConfirmRecovery lets the watermark of a recovered cell move again.
func (c *Core) ConfirmRecovery(done func(error), now clock.Now) {
	c.control(&wire.Control{Change: &wire.Control_ConfirmRecovery{ConfirmRecovery: true}}, done, now)
}

// CheckNoneForgotten fails if the bills prove that there is a journal which the cell does not know, and so would not wait for.
func (c *Core) CheckNoneForgotten(now clock.Now) error {
	t := c.term
	if t == nil {
		return errNotLeader
	}
	runsKnown := func(p *ledger.Producer) bool { return t.presenceOf(p).runsKnown }
	return recovery.CheckNoneForgotten(c.applied, runsKnown, !t.beganLife && t.young(len(c.applied.Minimum()), now))
}

// GiveUp implements consensus.App.
func (c *Core) GiveUp(earlier []byte) func(iter.Seq[consensus.CutEntry], func([]byte) bool) []byte {
	return recovery.GiveUp(c.applied.Snapshot(), earlier)
}
