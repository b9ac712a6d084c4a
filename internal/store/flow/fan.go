package flow

import "time"

// Copies multiply a host's upload, so the leader asks for copies only once backlog queues for the leader's
// links to the followers, and only for as long as more backlog lands with copies than without.
const (
	queuesAt                     = 6 // backlog queues if one part in so many of the credit waits for the log
	directTrial, copiesTrial     = 300 * time.Millisecond, 2 * time.Second
	leastBackOff, longestBackOff = time.Second, 30 * time.Second

	// CopyPatience is how long a block waits for its copies to be reported. After that it is sent whole to the followers that lack it.
	// The credit is at least what landed in that time without copies, so late copies cost no throughput.
	CopyPatience = 250 * time.Millisecond
	// Above that floor, the credit is what lands in creditTurn. More would only wait in the network, ahead of live events.
	creditTurn                      = 80 * time.Millisecond
	leastCopyCredit, mostCopyCredit = 8 << 20, 64 << 20
	// A host whose block was slow to arrive is asked for no copies for this long.
	thinFor = 20 * time.Second
)

type fanState int

const (
	direct   fanState = iota // hosts send to the leader alone
	draining                 // copies are asked for, and what lands was still queued without them
	copying
)

// fan decides whether hosts copy their backlog to the followers. It compares trials with and without copies.
// Its times are boot times.
type fan struct {
	state      fanState
	since      time.Duration // when the state last became copying
	trialAt    time.Duration // when the present trial began
	queued     bool          // whether backlog was queueing at trialAt
	landed     int           // bytes of backlog that have committed since trialAt
	rate       float64       // bytes a second in the last trial
	directRate float64       // bytes a second in the last trial without copies
	backOff    time.Duration // the wait after copies that gained nothing; it doubles each time
	retryAt    time.Duration // when that wait ends
}

// judge ends a trial if it is over. queued is the bytes that wait for the log.
func (f *fan) judge(backlog bool, queued int, now time.Duration) {
	elapsed, queues := now-f.trialAt, queued >= CreditBudget/queuesAt
	rate := float64(f.landed) / elapsed.Seconds()
	switch {
	case !backlog:
		f.state = direct
	case f.state == direct && elapsed < directTrial, f.state == copying && elapsed < copiesTrial:
		return
	case f.state == direct && f.queued && queues && now >= f.retryAt:
		// The trial goes on, as commits come in lumps and the longer one measures better.
		f.state, f.rate, f.directRate = draining, rate, rate
		return
	case f.state == direct:
	case f.state == draining && int64(queued) > f.credit():
		f.rate, f.directRate = rate, rate
		return
	case f.state == draining:
		f.state, f.since = copying, now
	case rate > f.directRate:
		f.backOff = 0
	default:
		f.backOff = min(max(2*f.backOff, leastBackOff), longestBackOff)
		f.state, f.retryAt = direct, now+f.backOff
	}
	f.trialAt, f.queued, f.landed, f.rate = now, queues, 0, rate
}

// credit is the backlog that may be on its way or queued.
func (f *fan) credit() int64 {
	if f.state == direct {
		return CreditBudget
	}
	credit := int64(max(f.directRate*CopyPatience.Seconds(), f.rate*creditTurn.Seconds()))
	return min(max(credit, leastCopyCredit), mostCopyCredit)
}
