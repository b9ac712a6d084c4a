package shipper

import "time"

const (
	fillsThinLink = 8 << 10 // unacknowledged bytes
	maxPatience   = 30 * time.Second
)

// patience lengthens the silence that the store is allowed while this host's own batches may be
// what delays its messages. On a thin link, TCP's acknowledgements queue behind those batches, so
// the store's heartbeats come in bursts. Hanging up would only start the same block again.
type patience struct {
	unacknowledged int // block bytes, on the present connection or the last one
	extra          time.Duration
}

func (p *patience) sent(bytes int) { p.unacknowledged += bytes }

// acknowledged takes the time from sending a batch to its landing. On a quick link, no patience is left.
func (p *patience) acknowledged(bytes int, took time.Duration) {
	p.unacknowledged -= bytes
	p.extra = min(max(took-BaseSilence, 0), maxPatience)
}

// welcomed begins a connection. If the last one ended with the link full, this one waits longer.
func (p *patience) welcomed() {
	if p.unacknowledged >= fillsThinLink {
		p.extra = min(2*p.extra+time.Second, maxPatience)
	}
	p.unacknowledged = 0
}

func (p *patience) allowance() time.Duration {
	if p.unacknowledged < fillsThinLink {
		return 0
	}
	return p.extra
}
