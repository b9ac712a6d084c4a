package event

import "slices"

// AssumedLabel names a label for a stop that nobody saw: its time is only the last at which the sandbox was
// known to run. Another copy of the journal may show that it ran on. In billing, only the text AtExit has a further meaning.
const AssumedLabel = "plimsoll.assumed"

// IsAssumed reports whether some labels have AssumedLabel.
func IsAssumed(labels []Label) bool {
	return slices.ContainsFunc(labels, func(l Label) bool { return l.Name == AssumedLabel })
}

// AtExit is the text of AssumedLabel on a forced reap, which a journal saves for each running sandbox when it retires by force.
const AtExit = "exit"

// IsForced reports whether an event's type and labels are those of a forced reap.
func IsForced(kind Type, labels []Label) bool {
	return kind == Reap && slices.Contains(labels, Label{Name: AssumedLabel, Text: AtExit})
}

// AtResume is the text of AssumedLabel on a tracker's reap of a run that a client left out when it resumed. The daemon
// has not denied that run, so it stays on the journal's list.
const AtResume = "resume"

// IsOfResume reports whether an event's type and labels are those of such a reap.
func IsOfResume(kind Type, labels []Label) bool {
	return kind == Reap && slices.Contains(labels, Label{Name: AssumedLabel, Text: AtResume})
}
