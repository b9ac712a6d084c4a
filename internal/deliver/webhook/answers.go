package webhook

import (
	"maps"
	"sync"
)

// stage says how far a batch has come.
type stage int

const (
	unanswered stage = iota
	crashed          // the endpoint has yet to take something else
	suspected        // it has, so another crash is the batch's fault
	answered         // taken or refused
)

type answer struct {
	stage    stage
	refusal  error // nil for a batch that was taken
	failures int   // of a trial, or the page's tries that timed out
	events   int   // before the place where a batch was cut
}

// answers has what is known of each request of one page, by message id. A page that fails goes on
// from there. Otherwise it would never get through an endpoint that limits its rate.
type answers struct {
	mu    sync.Mutex
	known map[string]answer
}

func (a *answers) get(id string) answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.known[id]
}

func (a *answers) put(id string, known answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.known[id] = known
}

// forgetFailures keeps only the batches that were taken.
func (a *answers) forgetFailures() {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.known, func(_ string, known answer) bool { return known.stage != answered || known.refusal != nil })
}
