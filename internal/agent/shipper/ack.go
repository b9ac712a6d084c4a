package shipper

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// attemptsBeforeDrop is the least number of times that a host which may be dropped tries to connect within FenceAfter.
const attemptsBeforeDrop = 5

// CanLand reports whether an event that is saved now would be sent.
func (s *Shipper) CanLand() bool { return s.state == shipping && s.j == s.own && !s.reads }

// Confirmed reports whether all of an append's events have landed. An error says that some never will.
func (s *Shipper) Confirmed(c *journal.Confirmation) (bool, error) {
	noneOwed := s.kin.epoch == s.own.Producer().Epoch && len(s.kin.owing) == 0
	return s.own.Confirmed(c, noneOwed)
}

// describeAck adds an epoch's mode of acknowledgement to its part of the hello.
func (s *Shipper) describeAck(described *wire.JournalEpoch, ack journal.Ack) {
	described.Forsaken = s.own.State().ForsakenIn(event.Epoch(described.Epoch)).Wire()
	if ack.Landed {
		described.FenceAfterMs, described.SavedLocally = milliseconds(s.opt.FenceAfter), uint64(ack.SavedLocally)
	}
}

// beforeDrop shortens a wait between attempts, so that a healthy host which is backing off does not pass for dead.
// Taking the remainder keeps the waits of many hosts spread out.
func (s *Shipper) beforeDrop(wait time.Duration) time.Duration {
	longest := s.opt.FenceAfter / attemptsBeforeDrop
	if !s.own.AcksLanded() || longest == 0 || wait <= longest {
		return wait
	}
	return longest - wait%longest
}

// hungSync is how long a sync may take before a host that may be dropped stops talking to the cell.
const hungSync = 10 * time.Second

var errDiskHangs = fmt.Errorf("a sync has lasted for over %v, so this host stays silent until that ends, and the cell may drop it", hungSync)

// DiskHangs reports whether the driver must not connect. The bound cannot rise without a sync, and the cell drops only a silent host.
func (s *Shipper) DiskHangs(now clock.Now) bool {
	return s.own.AcksLanded() && !s.opt.Adopt && s.own.SyncAge(now) > hungSync && s.hasLandedAll()
}

func (s *Shipper) hasLandedAll() bool {
	verified := s.own.Verified()
	return verified.Life == s.life && verified.Seq == s.own.Saved().Seq
}

// WelcomeSilence is how long the store may say nothing before a welcome, on a quick link. A host that may be dropped
// cannot afford that on each of several dead replicas, so it waits less unless its cell is crowded.
func (s *Shipper) WelcomeSilence() time.Duration {
	const usual, least = 2 * time.Second, time.Second
	if !s.own.AcksLanded() {
		return usual
	}
	return min(least+s.lastPace, usual)
}

// neverOwed returns the events of the present epoch, saved or yet to be, that either are in the cell or were never confirmed.
// A recovered cell can lack events that had landed, so there the answer is none until the store says otherwise.
func (s *Shipper) neverOwed() runs.Ranges {
	if s.j != s.own || !s.own.AcksLanded() || !s.findings.hasConfirmed {
		return nil
	}
	confirmed := max(s.own.State().Enrolment.Ack.SavedLocally, s.own.Reached())
	return runs.Between(confirmed, runs.End)
}

// A change of mode takes a new epoch, and the old epoch lands whole first. A busy host always has some event on its way,
// so its appends pause for a moment once its backlog has landed.
const (
	// landingPause is how long appends wait for the last events to land, and requestPause is how long they then wait for the new epoch.
	landingPause, requestPause = 2 * time.Second, 5 * time.Second
	// LongestAckPause is the longest for which an append should wait.
	LongestAckPause = landingPause + requestPause
	// ackChangeRetry is the time from a pause that did not bring the new epoch to the next pause.
	ackChangeRetry = 10 * time.Second
)

// ackChange is the progress of a change of mode.
type ackChange struct {
	// epoch is the journal's epoch at the last welcome.
	epoch event.Epoch
	// backlog is how many events the epoch had saved at the last welcome.
	backlog event.Seq
	// pausedUntil is the boot time at which the latest pause ends, or zero if there has been none.
	pausedUntil time.Duration
	// tried is true once the connection has been ended for the change in that pause.
	tried bool
	// requested is true once this process has begun a pause for a request for an epoch of the other mode.
	requested bool
}

var errAckChanged = errors.New("the mode of acknowledgement has changed")

// PausesAppends reports whether appends should wait for a change of mode. One that does not wait is still safe, since the new epoch carries it.
func (s *Shipper) PausesAppends(now clock.Now) bool {
	c, requested := &s.ackChange, s.own.RequestedOtherAck() // the request may be from before a restart, whatever the flag says now
	if requested && !c.requested {
		c.pausedUntil = now.Boot + requestPause
	}
	c.requested = requested
	return now.Boot < c.pausedUntil && (requested || s.own.WantsOtherAck())
}

// readyForOtherAck reports whether the journal should ask for an epoch of the other mode now. It begins a pause if one is due.
func (s *Shipper) readyForOtherAck(now clock.Now) bool {
	c, landed := &s.ackChange, s.own.Verified().Seq
	if !s.owner || !s.own.WantsOtherAck() || s.own.State().Seal != nil || s.own.Failed() != nil || landed < c.backlog {
		return false
	}
	if c.pausedUntil == 0 || now.Boot >= c.pausedUntil+ackChangeRetry {
		c.pausedUntil, c.tried = now.Boot+landingPause, false
	}
	return landed == s.own.Assigned()
}

// changeAck is the last step of a welcome that lets the journal ship.
func (s *Shipper) changeAck(now clock.Now) error {
	if epoch := s.own.Producer().Epoch; epoch != s.ackChange.epoch {
		s.ackChange = ackChange{epoch: epoch}
	}
	s.ackChange.backlog = s.own.Saved().Seq
	if !s.readyForOtherAck(now) || s.findings.unconfirmed {
		return nil
	}
	return s.branch(errAckChanged, false)
}

// reconnectToChangeAck ends the connection once the epoch has landed whole, since only a welcome can begin another.
func (s *Shipper) reconnectToChangeAck(now clock.Now) error {
	if !s.readyForOtherAck(now) || s.ackChange.tried {
		return nil
	}
	s.ackChange.tried = true
	return fmt.Errorf("%w: %w", errAckChanged, ErrReconnect)
}
