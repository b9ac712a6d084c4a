package consensus

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// Release 0.2 kept no anchor, so after an upgrade no peer has one either. A replica that lacks one has the App work
// it out from the present state and the entries before, while those can still be read. It does so a little at a time.

const unwindEvery, unwindAgainAfter = 50 * time.Millisecond, time.Minute

// unwinding is the progress of that. The loop leaves it alone while its job runs.
type unwinding struct {
	at     position
	id     Identity
	encode func() *checkpoint
	later  *checkpoint
	app    Unwinding
	next   uint64
	anchor *checkpoint // once it is done
}

func (c *Core) tickUnwinding() {
	want, lacks := c.servingAnchors()
	u := c.unwinding
	switch {
	case !lacks || c.short(c.space) || !c.holds(c.restored):
		c.unwinding = nil
	case u == nil:
		if state := later(c.given(), c.restored); want.To <= state.Index && state.Index <= c.durable {
			c.unwinding = &unwinding{at: c.files.at(want.To), id: c.state.Charter.Identity, encode: c.takeCheckpoint(), next: want.To + 1}
		}
	case u.at.Index > want.To || !c.files.joins(u.at):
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
			u.app, err = c.app.Unwind(u.id, u.at.Index, u.later.data)
		}
		var entries []seglog.Entry
		if entries, unread = c.files.log.Read(u.next, u.later.At.Index+1, maxMessageBytes); err != nil || unread != nil {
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
		if u.next++; isApps(e) {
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
		u.anchor = &checkpoint{At: u.at, Members: u.later.Members, UnwoundFrom: u.later.At.Index, data: state}
	}
	return err
}

// dropInexactAnchors comes before a recovery starts from origin. The new life's entries will not fit an anchor that
// differs from it there.
func (f *files) dropInexactAnchors(origin position) error {
	for slot := range len(anchors{}) {
		if cp, err := f.readAnchor(slot); err == nil && cp.At != origin && cp.UnwoundFrom > origin.Index {
			if err := errors.Join(f.fs.Remove(filepath.Join(f.dir, anchorName+copies[slot])), f.fs.SyncDir(f.dir)); err != nil {
				return err
			}
		}
	}
	return nil
}
