package stripe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"
)

// The state cannot be rebuilt, because remainders, the pieces of credits and the dates of moved events
// depend on the order in which things happened. So delivery stops as soon as another state is seen to
// have sent anything: the witness has a later mark, or Stripe has an event that this state never tried.
// Once a person has answered, recover.go compares totals in place of sending the earlier windows.

// Witness keeps a state's latest mark outside the state, as a witness.Witness does.
type Witness interface {
	Latest(ctx context.Context, names []string) (witness.Mark, error)
	Record(ctx context.Context, names []string, mark witness.Mark) error
}

// watch is checkWitness, once a minute.
func (r *Receiver) watch(ctx context.Context) error {
	if r.options.DryRun != nil || !r.stopped.Load() && time.Since(r.watched) < time.Minute {
		return nil
	}
	if r.meters == nil { // they name the account
		if err := r.refreshMeters(ctx); err != nil {
			return err
		}
	}
	return r.checkWitness(ctx)
}

// checkWitness returns a deliver.HaltError if another state has sent events, until the mapping has an answer to that.
func (r *Receiver) checkWitness(ctx context.Context) error {
	latest, err := r.witness.Latest(ctx, r.accountNames)
	if err != nil {
		return err
	}
	s, err := r.changeStanding(ctx, func(tx *outbox.Tx, s *outbox.Standing) error {
		if latest.Serial > s.Serial {
			s.Serial, s.Through = latest.Serial, max(s.Through, latest.Through)
			s.StoppedAt, s.WitnessedThrough = nextStop(s), s.Through
		}
		// A mapping that answers a stop which this state never had is a witness too.
		answered := later(r.mapping.Recover, r.mapping.SendDifferences)
		if answered.Unix() > max(s.LostBefore, s.StoppedAt) && answered.Before(time.Now()) {
			s.StoppedAt = nextStop(s)
			s.WitnessedThrough = s.StoppedAt
		}
		return r.takeAnswer(tx, s)
	})
	if err == nil && latest.Serial < s.Serial { // the billing database has gone back
		err = r.witness.Record(ctx, r.accountNames, s.Mark)
	}
	if err == nil {
		r.watched = time.Now()
	}
	return err
}

// Doubt implements deliver.Doubter. The witness has gone back with the billing database, so the setback takes its place.
func (r *Receiver) Doubt(ctx context.Context, setback bills.Setback) (stops bool, err error) {
	if setback.Unproven || r.options.DryRun != nil {
		r.probed, r.doubted = false, true
		return false, nil
	}
	if err := r.refreshMapping(ctx); err != nil {
		return false, err
	}
	through := setback.Through.Std().Add(time.Second - time.Microsecond).Unix()
	s, err := r.changeStanding(ctx, func(tx *outbox.Tx, s *outbox.Standing) error {
		if s.LostBefore >= through {
			return nil
		}
		if repeats, err := r.wouldRepeat(tx, setback); repeats || err != nil {
			r.probed, r.doubted = false, true
			return err
		}
		s.Through = max(s.Through, through)
		if s.WitnessedThrough = max(s.WitnessedThrough, through); s.StoppedAt < through {
			s.StoppedAt = nextStop(s)
		}
		return nil
	})
	if _, stopped := errors.AsType[*deliver.HaltError](err); stopped { // watch reports that, unless the mapping answers it
		return true, nil
	}
	return s.LostBefore >= through, err
}

// shortSetback is enough for a failover that loses the close of an hour.
const shortSetback = 2 * time.Hour

// wouldRepeat reports whether this state would repeat the identifiers of a later copy, so that Stripe itself would stop it.
// A delivery that merely restarted during a failover then goes on. An edit that was lost with that copy could have changed
// the identifiers, so the Courier still lists the setback.
func (r *Receiver) wouldRepeat(tx *outbox.Tx, setback bills.Setback) (bool, error) {
	_, editedAt, err := tx.Entries()
	if err != nil {
		return false, err
	}
	prefix, err := tx.LastSentPrefix()
	unchanged := editedAt < setback.HeardAt && (prefix == "" || prefix == r.mapping.Prefix)
	return unchanged && time.Since(setback.From.Std()) < shortSetback, err
}

// nextStop returns the present time, or the other state's if its clock was ahead. No earlier stop has that time.
func nextStop(s *outbox.Standing) int64 {
	return max(time.Now().Unix(), time.UnixMicro(s.Serial).Unix(), s.Through, s.StoppedAt+1, s.LostBefore+1)
}

// takeAnswer ends a stop that the mapping answers. An answer quotes the stop's time, so a line that stays in the file answers no later stop.
func (r *Receiver) takeAnswer(tx *outbox.Tx, s *outbox.Standing) (err error) {
	witnessed := s.WitnessedThrough != 0
	switch {
	case s.StoppedAt == 0:
		return nil
	case r.mapping.Recover.Unix() == s.StoppedAt:
		s.LostBefore = s.StoppedAt
		err = tx.DoubtEveryLane()
	case witnessed && r.mapping.From.Unix() >= s.WitnessedThrough:
		s.LostBefore = max(s.LostBefore, s.WitnessedThrough)
		r.options.Log.Warn("another --state has sent events, all of them from before `from`; usage that it was holding may be left out")
	case !witnessed && r.mapping.OtherDatabase.Unix() == s.StoppedAt:
		err = tx.PrefixUntried(r.mapping.Prefix)
	default:
		return nil
	}
	s.StoppedAt, s.WitnessedThrough = 0, 0
	return err
}

// sign gives the state and then the witness a new mark, which every earlier copy of the state lacks.
func (r *Receiver) sign(ctx context.Context, through int64) error {
	if err := r.checkWitness(ctx); err != nil {
		return err
	}
	s, err := r.changeStanding(ctx, func(_ *outbox.Tx, s *outbox.Standing) error {
		// The time orders the marks of two states that never saw each other's.
		s.Serial, s.Through = max(s.Serial+1, time.Now().UnixMicro()), max(s.Through, through)
		return nil
	})
	if err != nil {
		return err
	}
	return r.witness.Record(ctx, r.accountNames, s.Mark)
}

// stopAt stops the delivery, because Stripe has an event that this state has never tried. It saves e, unless that is nil.
func (r *Receiver) stopAt(ctx context.Context, e *outbox.Event) error {
	_, err := r.changeStanding(context.WithoutCancel(ctx), func(tx *outbox.Tx, s *outbox.Standing) error {
		if s.StoppedAt == 0 {
			s.StoppedAt = nextStop(s)
		}
		if e == nil {
			return nil
		}
		return tx.Save(e)
	})
	return err
}

// changeStanding saves a change, and returns a deliver.HaltError if delivery is stopped after it.
func (r *Receiver) changeStanding(ctx context.Context, change func(*outbox.Tx, *outbox.Standing) error) (s outbox.Standing, err error) {
	err = r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		before, err := tx.Standing()
		if err != nil {
			return err
		}
		s = before
		if err := change(tx, &s); err != nil {
			return err
		}
		if r.stopped.Store(s.StoppedAt != 0); s == before {
			return nil
		}
		listed := map[string]string{}
		if s.StoppedAt != 0 {
			listed["state"] = explainStop(s)
		}
		return errors.Join(tx.Relist(stateLost, listed), tx.PutStanding(s))
	})
	if err != nil {
		return s, err
	}
	if r.lostBefore.Store(s.LostBefore); s.StoppedAt != 0 {
		return s, deliver.Halt(errors.New(stateLost + ": " + explainStop(s)))
	}
	return s, nil
}

func explainStop(s outbox.Standing) string {
	const remedy = "Start with the latest state if you have it. Otherwise stop any other `deliver` to this account, put `recover: %[1]s` in the mapping, " +
		"and start again: later windows are then sent, and what Stripe lacks of the earlier ones is listed"
	at := stamp(time.Unix(s.StoppedAt, 0))
	if s.WitnessedThrough != 0 {
		return fmt.Sprintf("another --state, or a later copy of this one, has sent these bills to this Stripe account, "+
			"or may have before the billing database went back. "+remedy, at)
	}
	return fmt.Sprintf("Stripe has an event that this --state never sent. "+remedy+
		". If the event is another billing database's, give this mapping a `prefix` of its own, and `other_database: %[1]s` instead", at)
}
