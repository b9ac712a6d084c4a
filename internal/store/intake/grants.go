package intake

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A change of grants is a request, and does not queue behind the host's events: an ask is safe at any
// time, and a host releases a grant only once the events under it have landed.

// maxGrantChanges limits those of one session that wait for a commit. A host sends fewer.
const maxGrantChanges = 64

// grantChanges counts those of a session.
type grantChanges struct {
	received uint64
	answer   *wire.GrantAnswer // nil until one has landed
}

func checkGrantChange(c *wire.GrantChange) error {
	bytes := 0
	for _, tenant := range slices.Concat(c.GetAsks(), c.GetReleases()) {
		bytes += wire.GrantBytes(tenant)
	}
	if bytes > 2*wire.MaxGrantBytes {
		return errors.New("it changes more grants than a host can have")
	}
	return nil
}

func (c *Core) changeGrants(s *Session, change *wire.GrantChange, now clock.Now) {
	s.grants.received++
	if s.grants.received > s.grants.answer.GetChanges()+maxGrantChanges {
		c.refuse(s, wire.RefusalKind_REFUSAL_BUSY, errors.New("too many changes of grants are waiting"))
		return
	}
	answer := &wire.GrantAnswer{Changes: s.grants.received}
	c.submit(request{
		ofGrants: true,
		run: func(d *draft.Draft) error {
			if err := s.mayChange(); err != nil {
				return err
			}
			change.Host, change.Epoch = s.head.Host, uint32(s.head.Epoch)
			if err := d.Head.ChangeGrants(change, c.id.Window); err != nil {
				return err
			}
			d.Entry.Grants = append(d.Entry.Grants, change)
			answer.Start = int64(d.Head.GrantStart(c.id.Window))
			return nil
		},
		done: func(err error, now clock.Now) {
			if err != nil {
				c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, err)
				return
			}
			s.grants.answer = answer
			c.tell(s, nil, now)
		},
	}, now)
}

// mayChange keeps a change that was slow on an old connection from undoing what a later welcome has said.
func (s *Session) mayChange() error {
	switch {
	case s.send == nil:
		return errors.New("the session has ended")
	case !s.owns():
		return fmt.Errorf("the journal does not speak for %v", s.head.Producer)
	case s.presence.newestOwner != s:
		return fmt.Errorf("a later connection speaks for %v", s.head.Producer)
	}
	return nil
}
