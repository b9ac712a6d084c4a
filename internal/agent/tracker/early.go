package tracker

import "slices"

// answer is what the daemon said of a sandbox at one moment.
type answer struct {
	at    Moment
	alive bool
}

// earlyAnswers keeps the daemon's answers from before Start, while the history waits for the journal.
// The history says what ran when the tracker began. Only these answers say what has run since.
type earlyAnswers map[Name][]answer

// add keeps the first no of a row, and the first and last yes of a row. The other answers change no bill.
func (e earlyAnswers) add(name Name, next answer) {
	kept := e[name]
	switch n := len(kept); {
	case n > 0 && !next.alive && !kept[n-1].alive:
	case n > 1 && next.alive && kept[n-1].alive && kept[n-2].alive:
		kept[n-1] = next
	default:
		e[name] = append(kept, next)
	}
}

func (e earlyAnswers) hasYes(name Name) bool {
	return slices.ContainsFunc(e[name], func(a answer) bool { return a.alive })
}

func (e earlyAnswers) endsWithNo(name Name) bool {
	kept := e[name]
	return len(kept) > 0 && !kept[len(kept)-1].alive
}

// reportEarly states a sandbox's early answers, each with its own time.
func (c *Core) reportEarly(s *sandbox) {
	for _, a := range c.early[s.name()] {
		c.Report(a.at, s.name(), a.alive)
	}
}
