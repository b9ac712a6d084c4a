package upkeep

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Release 0.2 kept no anchors, so after an upgrade no peer has one either. A replica that lacks an anchor has the App work one out from
// the present state and the entries before it, while those entries can still be read. That is called unwinding, and goes a step at a time.
const unwindEvery, unwindAgainAfter = 50 * time.Millisecond, time.Minute

// unwinding is the progress of one such attempt. The loop leaves it alone while a step runs.
type unwinding struct {
	at     datadir.Position // where the anchor will be
	id     datadir.Identity
	encode func() *datadir.Checkpoint // gives later, in the first step
	later  *datadir.Checkpoint        // the state that is unwound
	app    Unwinding
	next   uint64              // the next entry of the present pass
	anchor *datadir.Checkpoint // the result; nil until there is one
}

func (o *Origins) tickUnwinding(v View, dropping bool) {
	want, lacks := o.wanted()
	u := o.unwinding
	switch {
	case !lacks || o.short(o.space) || o.copying(v):
		o.unwinding = nil
	case u == nil:
		if state := datadir.Later(v.Given, v.Restored); want.To <= state.Index && state.Index <= v.Durable {
			o.unwinding = &unwinding{at: o.dir.At(want.To), id: v.State.Charter.Identity, encode: o.replica.TakeCheckpoint(), next: want.To + 1}
		}
	case u.at.Index > want.To || !o.dir.Joins(u.at):
		o.unwinding, o.unwindTimer = nil, chore.After(o.now(), unwindAgainAfter)
	case u.anchor == nil:
		o.stepUnwinding(u)
	case !o.saving && !dropping:
		o.keepAnchor(u.anchor)
		o.unwinding, o.unwindTimer = nil, chore.After(o.now(), unwindAgainAfter)
	}
}

func (o *Origins) stepUnwinding(u *unwinding) {
	var unread error
	o.chores.Run(&o.stepping, func() (err error) {
		if u.later == nil {
			u.later = u.encode()
			u.app, err = o.app.Unwind(u.id, u.at.Index, u.later.Data)
		}
		var entries []seglog.Entry
		entries, unread = o.dir.Log.Read(u.next, u.later.At.Index+1, ReadBytes)
		if err != nil || unread != nil {
			return err
		}
		return u.take(entries)
	}, func(err error) {
		o.damage.ReadFailed(unread)
		if unread != nil { // a peer may repair the entry
			o.unwindTimer = chore.After(o.now(), RereadEvery)
		} else if err != nil {
			o.chores.Log.Info("cannot work out an earlier checkpoint", "error", err)
			o.unwinding, o.cannotUnwind = nil, true
		}
	})
}

// take gives the App the next entries of a pass, and ends the pass after its last entry.
func (u *unwinding) take(entries []seglog.Entry) (err error) {
	for _, e := range entries {
		if u.next++; datadir.IsApps(e) {
			err = u.app.Take(e.Index, e.Term, e.Data)
		}
		if err != nil {
			return err
		}
	}
	if u.next <= u.later.At.Index {
		return nil
	}
	state, err := u.app.EndPass()
	if u.next = u.at.Index + 1; state != nil {
		// The anchor gets the later members, so changes of members up to then are passed over. A recovery replaces the members anyway.
		u.anchor = &datadir.Checkpoint{At: u.at, Members: u.later.Members, UnwoundFrom: u.later.At.Index, Data: state}
	}
	return err
}
