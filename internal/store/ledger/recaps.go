package ledger

// The survivor of a recovery can land an event again only under the event's true name, and damage may hide the entry that gave
// that name. So once an epoch has been enrolled or named, each entry with events of that epoch has a recap, until a recap has
// come more than RecapReach entries after the naming. After a hole of up to RecapReach entries, the epoch's first events then
// either have a recap, or show by having none that the hole did not name the epoch.
//
// Every replica follows this, so the rule outlasts a leader. Releases up to 0.6 kept it only within a term. It is in no checkpoint, and
// a replica that has restarted takes every epoch for newly named.
const (
	RecapReach = 127
	// A recap lists the runs that the hole may hide and the one before them, within these limits.
	LeastRecapRuns, mostRecapRuns = 4, 64
)

// recapping says whether an epoch is due recaps. It counts entries as spacing does.
type recapping struct {
	// namedIn is the entry of its last naming, and settledIn that of the last recap which was far enough from one.
	namedIn, settledIn int
	// runs counts those of the namings that are not settled.
	runs int
}

func (r *recapping) due(now int) bool { return r.settledIn <= r.namedIn || r.settledIn == now }

func (r *recapping) name(runs, now int) {
	if !r.due(now) {
		r.runs = 0
	}
	r.namedIn, r.runs = now, r.runs+runs
}

// land follows events of the epoch.
func (r *recapping) land(now int) {
	if r.settledIn <= r.namedIn && now > r.namedIn+RecapReach {
		r.settledIn = now
	}
}

// RecapRuns returns how many of p's last runs the open entry must list beside p's events. It is zero if no recap is due.
func (l *Ledger) RecapRuns(p *Producer) int {
	if !p.recapping.due(l.generations.spacing.now()) {
		return 0
	}
	return min(max(1+p.recapping.runs, LeastRecapRuns), mostRecapRuns)
}
