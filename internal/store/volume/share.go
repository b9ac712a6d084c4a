package volume

import "sync"

// One core rebuilds only about a million events a second, which a large cell can take in.
// So work on more than sharedEvents is shared among workers.
const workers, sharedEvents = 4, 1024

// share divides the items up to n, which have so many events, into consecutive parts. It calls do for each, and waits for them all.
func share(n, events int, do func(worker, from, to int)) {
	if events <= sharedEvents {
		do(0, 0, n)
		return
	}
	var group sync.WaitGroup
	for worker := 1; worker < workers; worker++ {
		group.Go(func() { do(worker, n*worker/workers, n*(worker+1)/workers) })
	}
	do(0, 0, n/workers)
	group.Wait()
}
