package rules

// Two clauses of rule 3 apply only to adopts that landed at level 2. Release 0.3 lacks them and may have billed the
// earlier adopts, so a new verdict on those could refund what was never charged. The bill lists such stays instead.

// countsAsLevel2 reports whether one of those clauses, whose other conditions hold, applies to an adopt.
func (j *Judge) countsAsLevel2(adopt *point) bool {
	if adopt.step.Marks&AdoptAtLevel2 != 0 {
		return true
	}
	j.levelMatters = true
	return j.allAtLevel2
}

// findTermsAndDisputes applies rule 3, and lists each stay that would start with other terms at level 2.
func (j *Judge) findTermsAndDisputes(steps []Step) {
	j.levelMatters = false
	j.findTerms(steps)
	if !j.levelMatters {
		return
	}
	j.allAtLevel2 = true
	j.findTerms(steps)
	atLevel2 := make([]Terms, len(j.Stays))
	for i := range j.Stays {
		atLevel2[i] = j.points[j.Stays[i].first].terms
	}
	j.allAtLevel2 = false
	j.findTerms(steps)
	for i := range j.Stays {
		if stay := &j.Stays[i]; !atLevel2[i].Equal(&j.points[stay.first].terms) {
			j.Listed = append(j.Listed, Listing{From: stay.From, To: stay.From + 1, Why: DisputedTerms})
		}
	}
}
