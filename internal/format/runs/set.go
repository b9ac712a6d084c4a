package runs

// Set is a set of names: for each run, the numbers that it gave the events. No run has an empty entry.
type Set map[ID]Ranges

// Add puts some of a run's events in the set.
func (s Set) Add(run ID, numbers Ranges) {
	if len(numbers) > 0 {
		s[run] = s[run].With(numbers)
	}
}

// AddAll puts other names in the set.
func (s Set) AddAll(other Set) {
	for run, numbers := range other {
		s.Add(run, numbers)
	}
}

// Without returns the names that are not among others.
func (s Set) Without(others Set) Set {
	rest := Set{}
	for run, numbers := range s {
		rest.Add(run, numbers.Without(others[run]))
	}
	return rest
}

// Count is the number of names.
func (s Set) Count() uint64 {
	var count uint64
	for _, numbers := range s {
		count += uint64(numbers.Count())
	}
	return count
}
