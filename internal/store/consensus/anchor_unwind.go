package consensus

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Release 0.2 kept no anchor, so after an upgrade no peer has one either. A replica that lacks one has the App work
// it out from the present state and the entries before, while those can still be read. It does so a little at a time.

const unwindEvery, unwindAgainAfter = 50 * time.Millisecond, time.Minute

// unwinding is the progress of that. The loop leaves it alone while its job runs.
type unwinding struct {
	at     datadir.Position
	id     Identity
	encode func() *datadir.Checkpoint
	later  *datadir.Checkpoint
	app    Unwinding
	next   uint64
	anchor *datadir.Checkpoint // once it is done
}

func (c *Core) tickUnwinding() {
	want, lacks := c.servingAnchors()
	u := c.unwinding
	switch {
	case !lacks || c.short(c.space) || !c.holds(c.restored):
		c.unwinding = nil
	case u == nil:
		if state := datadir.Later(c.given(), c.restored); want.To <= state.Index && state.Index <= c.durable {
			c.unwinding = &unwinding{at: c.dir.At(want.To), id: c.state.Charter.Identity, encode: c.takeCheckpoint(), next: want.To + 1}
		}
	case u.at.Index > want.To || !c.dir.Joins(u.at):
		c.unwinding, c.unwindTimer = nil, timer(c.now.Boot+unwindAgainAfter)
	case u.anchor == nil:
		c.stepUnwinding(u)
	case !c.anchoring && !c.dropping:
		c.keepAnchor(u.anchor)
		c.unwinding, c.unwindTimer = nil, timer(c.now.Boot+unwindAgainAfter)
	}
}

func (c *Core) stepUnwinding(u *unwinding) {
	var unread error
	c.chore(&c.steppingBack, func() (err error) {
		if u.later == nil {
			u.later = u.encode()
			u.app, err = c.app.Unwind(u.id, u.at.Index, u.later.Data)
		}
		var entries []seglog.Entry
		if entries, unread = c.dir.Log.Read(u.next, u.later.At.Index+1, maxMessageBytes); err != nil || unread != nil {
			return err
		}
		return u.take(entries)
	}, func(err error) {
		if c.readFailed(unread); unread != nil { // a peer may repair it
			c.unwindTimer = timer(c.now.Boot + rereadEvery)
		} else if err != nil {
			c.cfg.Log.Info("cannot work out an earlier checkpoint", "error", err)
			c.unwinding, c.cannotUnwind = nil, true
		}
	})
}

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
		// The members may be later ones, whose changes are then passed over. A recovery replaces them.
		u.anchor = &datadir.Checkpoint{At: u.at, Members: u.later.Members, UnwoundFrom: u.later.At.Index, Data: state}
	}
	return err
}
