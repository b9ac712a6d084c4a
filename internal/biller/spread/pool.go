package spread

// Pool decides how many workers some tasks get. The zero value does them in the caller's goroutine.
type Pool struct {
	// Run is Tasks, or a stand-in for it that a seeded test controls.
	Run     func(workers, tasks int, do func(worker, task int) error) error
	Workers int
}

// Do does tasks on as many workers as that many nanoseconds of work deserve.
func (p Pool) Do(tasks, nanos int, do func(worker, task int) error) error {
	const nanosPerWorker = 200_000
	return Pool{p.Run, min(p.Workers, nanos/nanosPerWorker)}.All(tasks, do)
}

// All does tasks on all the workers.
func (p Pool) All(tasks int, do func(worker, task int) error) error {
	if p.Run != nil && p.Workers > 1 {
		return p.Run(p.Workers, tasks, do)
	}
	for task := range tasks {
		if err := do(0, task); err != nil {
			return err
		}
	}
	return nil
}
