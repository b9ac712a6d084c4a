package shipper

import (
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// ErrNewLeader is the cause with which a driver ends an attempt or a connection when Announced says so.
var ErrNewLeader = errors.New("another replica has announced that it leads")

// announcements is what a host has heard from new leaders on its idle connections. With them, a host finds the next leader
// without waiting out the last one's silence, or its own back-off.
type announcements struct {
	// term is that of the last leader that has welcomed the host, or has announced itself since.
	term uint64
	// announced is the replica that the next attempt goes to, or is empty.
	announced string
}

// Announced takes an announcement from the idle connection to addr. If follow is true, the driver cuts short any wait for
// the next attempt. If interrupt is true too, it first ends the present attempt or connection with ErrNewLeader.
func (s *Shipper) Announced(addr string, a *wire.Announcement) (follow, interrupt bool) {
	// A host with no session takes any term, since a recovered cell can have lower ones.
	if a.GetCellId() != s.roster.Cell() || s.welcomed() && a.GetTerm() <= s.term {
		return false, false
	}
	s.announcements = announcements{term: a.GetTerm(), announced: addr}
	return true, s.welcomed() || s.state == connecting && addr != s.current
}

// LookAfter is how long the present replica may say nothing before the host looks around, and again between looks.
// To look around, the driver asks every replica of Others at once for its announcement, and dials those to which it has no idle
// connection. The present attempt or connection goes on meanwhile, so a replica that is only slow loses nothing.
func (s *Shipper) LookAfter() time.Duration {
	if s.welcomed() {
		return s.Silence() - s.crowd()
	}
	return BaseSilence + max(s.crowd(), s.slowness())
}

// Others returns the replicas beside the present one.
func (r *route) Others() []string { return r.roster.Beside(r.current) }

// welcomedIn notes the term of a welcome, which may have crossed a later leader's announcement.
func (a *announcements) welcomedIn(term uint64) {
	if a.announced == "" || term >= a.term {
		*a = announcements{term: term}
	}
}

// followAnnouncement points an attempt that is about to begin at the replica that has announced itself, if one has.
func (r *route) followAnnouncement() {
	if r.announced != "" {
		r.current, r.announced = r.announced, ""
		r.hinted, r.rumour = false, rumour{}
	}
}

// willHearLeader reports whether the host has an idle connection to every replica but one, which is the last leader after a failover.
func (r *route) willHearLeader() bool {
	missing := 0
	for _, addr := range r.roster.Addrs() {
		if r.idleTo == nil || !r.idleTo(addr) {
			missing++
		}
	}
	return missing <= 1
}
