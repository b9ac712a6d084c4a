package event

import (
	"cmp"
	"slices"
)

// FirstTimeLabel names a label that only the journal sets. An event has it if its time was
// corrected and it then had to be moved: ReportedTime is the corrected time, and the label has the first.
const FirstTimeLabel = "plimsoll.first_time"

// FirstTime is the time that the event had before any move or correction.
func (e *Event) FirstTime() Time {
	if !e.Moved() {
		return e.Time
	}
	_, labelled := CutFirstTime(e.Labels)
	return cmp.Or(labelled, e.ReportedTime)
}

// CutFirstTime returns the labels that the caller gave, and the time in FirstTimeLabel or Unset.
// It does not change its argument.
func CutFirstTime(labels []Label) (given []Label, first Time) {
	i := slices.IndexFunc(labels, isFirstTime)
	if i < 0 {
		return labels, Unset
	}
	first, err := ParseTime(labels[i].Text)
	if err != nil {
		return labels, Unset // release 0.1 let a caller use the name
	}
	return slices.Concat(labels[:i], labels[i+1:]), first
}

func isFirstTime(l Label) bool { return l.Name == FirstTimeLabel }
