package event

import "slices"

// AssumedLabel names a label for a stop that nobody saw: its time is only the last at which the sandbox was
// known to run. Another copy of the journal may show that it ran on. The label's text does not matter.
const AssumedLabel = "plimsoll.assumed"

// IsAssumed reports whether some labels have AssumedLabel.
func IsAssumed(labels []Label) bool {
	return slices.ContainsFunc(labels, func(l Label) bool { return l.Name == AssumedLabel })
}
