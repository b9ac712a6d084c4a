package tracker

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// known is a take, resize or stop that a tracker has been given. There is one for each sandbox at least, so it is kept small.
type known struct {
	at    event.Time   // as the daemon dated it
	terms *sharedTerms // the sandbox's terms after the change
	tag   tag
	kind  event.Type // a resize is a Renew
	flags knownFlags
}

type knownFlags uint8

const (
	keepsSizes      knownFlags = 1 << iota // the change gave no sizes, so it has those of the change before
	keepsDimensions                        // likewise
	watched                                // the wall clock is known to have run from the change's time without a step back
	justHappened                           // when it was given, so no change that was given earlier can be later
	replayed                               // it is from the history
	suspect                                // a wrong clock may have dated the change
	witnessed                              // watched, and this tracker itself saw the wall clock show that time, or an uptime bears the time out
	unsaved                                // the journal has yet to answer for the change
)

func (k *known) has(flag knownFlags) bool { return k.flags&flag != 0 }

// mayBeOld reports whether the journal may yet show the change to be one that was given again.
func (k *known) mayBeOld() bool { return k.has(unsaved) && !k.has(justHappened|replayed) }

// isListedRun reports whether the entry is no change, and stands for the run that the journal listed.
func (k *known) isListedRun() bool { return k.tag == tag{} }

// runsAfter takes whether the sandbox ran before the change.
func (k *known) runsAfter(ran bool) bool { return k.kind.IsTake() || ran && !k.kind.IsStop() }

// sandbox is all that a tracker keeps for one name.
type sandbox struct {
	names       string  // the tenant, then the sandbox
	changes     []known // the latest, in the order in which they were given
	lastRenew   event.Time
	found       event.Time // of the first yes after the last no, if that no came since the last take
	waiting     *statement // the last renew in the queue, if a later renew may take its place
	clearedUp   *Moment    // of the last stop that only cleared up, if any
	tenantBytes uint32
	changed     uint32 // Core.given at the latest change
	signed      uint8  // how many of the last breaks it has a sign for
	runs        bool   // by its changes
	named       bool   // the daemon named it as running at the start
	proven      bool   // it has had a renew since the last take, no or break
	missing     bool   // the daemon's last answer was no, and it has given no take since
	denied      bool   // likewise, but a take counts only once the journal has shown it to be new
	unnamed     bool   // if it is missing, that is because the daemon left it out of the running sandboxes
	scheduled   bool   // it is in a sweep
	doubted     bool   // it has a place among the missing sandboxes to ask about again
	trimmed     bool   // it has had more changes than it keeps
	retired     bool   // it has a place among the stopped sandboxes
}

func (s *sandbox) name() Name {
	return Name{Tenant: s.names[:s.tenantBytes], Sandbox: s.names[s.tenantBytes:]}
}

// wasMissing reports whether the daemon has said no since the last take, and gave no yes between that no and a time.
func (s *sandbox) wasMissing(at event.Time) bool { return s.denied || at <= s.found }

// isLeftOut reports whether the daemon left the sandbox out of the running ones, and nothing has overruled that.
func (s *sandbox) isLeftOut() bool { return s.missing && s.unnamed }

// find returns the index in changes of the change with a tag, or -1.
func (s *sandbox) find(t tag) int {
	return slices.IndexFunc(s.changes, func(k known) bool { return k.tag == t })
}

// around returns the change with a tag and the changes that happened after it, and whether the sandbox ran before it.
func (s *sandbox) around(t tag) (from []*known, ran bool) {
	life := inOrder(s.changes)
	for i, k := range life {
		if k.tag == t {
			return life[i:], ran
		}
		ran = k.runsAfter(ran)
	}
	return nil, ran
}

// before returns the change that happened before the change with a tag, or nil.
func (s *sandbox) before(t tag) *known {
	life := inOrder(s.changes)
	if i := slices.IndexFunc(life, func(k *known) bool { return k.tag == t }); i > 0 {
		return life[i-1]
	}
	return nil
}

// runningBefore returns the change that the sandbox ran under when the change with a tag was given, or nil if it did not run.
func (s *sandbox) runningBefore(t tag) *known { return runningAfter(s.changes[:s.find(t)]) }

// runningBySaved is runningBefore for the first change that the journal has yet to answer for.
func (s *sandbox) runningBySaved() *known {
	return runningAfter(slices.DeleteFunc(slices.Clone(s.changes), func(k known) bool { return k.has(unsaved) }))
}

// mayRun reports whether the sandbox runs, or may do so if the last change that was given proves to be an old one.
func (s *sandbox) mayRun() bool { return s.runs || len(s.changes) > 0 && s.lastGiven().mayBeOld() }

func (s *sandbox) lastGiven() *known { return &s.changes[len(s.changes)-1] }

// runningAfter returns the last of some changes to have happened, or nil if they leave their sandbox stopped.
func runningAfter(changes []known) (last *known) {
	runs := false
	for _, k := range inOrder(changes) {
		last, runs = k, k.runsAfter(runs)
	}
	if !runs {
		return nil
	}
	return last
}

// last returns the change that happened last. The sandbox must have a change.
func (s *sandbox) last() *known {
	if len(s.changes) == 1 {
		return &s.changes[0]
	}
	life := inOrder(s.changes)
	return life[len(life)-1]
}

// sureTerms returns a change's terms. It leaves the sets that the change keeps to the biller, if they may come from an old change that was given again.
func (s *sandbox) sureTerms(k *known) terms {
	if !k.has(keepsSizes|keepsDimensions) || !slices.ContainsFunc(s.changes, func(other known) bool { return other.tag != k.tag && other.mayBeOld() }) {
		return k.terms.terms
	}
	return k.following(terms{})
}

func (s *sandbox) hasUnsaved() bool {
	return slices.ContainsFunc(s.changes, func(k known) bool { return k.has(unsaved) })
}
