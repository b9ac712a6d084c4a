package intake

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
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

// earliestByTenant gives the time of each tenant's earliest event.
func earliestByTenant(c *event.Columns) map[string]event.Time {
	byShape := slices.Repeat([]event.Time{event.MaxTime}, len(c.Shapes))
	for i, ref := range c.Refs {
		byShape[ref] = min(byShape[ref], c.Times[i])
	}
	earliest := map[string]event.Time{}
	for i, t := range byShape {
		if known, ok := earliest[c.Shapes[i].Tenant]; !ok || t < known {
			earliest[strings.Clone(c.Shapes[i].Tenant)] = t // or a waiting batch would keep all of its text
		}
	}
	return earliest
}

// granted refuses an event behind the frontier that has no grant, as its window may be final.
func (b *batch) granted(l *ledger.Ledger, p *ledger.Producer) error {
	if b.earliest >= l.FloorForAll(p) {
		return nil
	}
	covered := b.tenants != nil
	for tenant, earliest := range b.tenants {
		covered = covered && earliest >= l.FloorFor(p, tenant)
	}
	if !covered {
		return fmt.Errorf("the batch at seq %d has an event behind the frontier for which %v has no grant", b.FirstSeq, p.Producer)
	}
	return nil
}
