package join

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// maxRenewalGap is short beside a certificate's life. So an outage of the signer finds every host with nearly the
	// whole life left, and a new revocation list reaches every host soon.
	maxRenewalGap = time.Hour
	firstRetry    = 250 * time.Millisecond
	maxRetry      = 30 * time.Second
)

// renewalGap returns the longest wait between renewals of a certificate with that life.
func renewalGap(life time.Duration) time.Duration { return min(max(life/3, firstRetry), maxRenewalGap) }

// jitter spreads out hosts that started together.
func jitter(longest time.Duration) time.Duration { return longest - rand.N(longest/2) }

// awaitFirst tries until the signer gives an answer.
func (m *Member) awaitFirst(ctx context.Context) error {
	for retry := firstRetry; ; retry = min(2*retry, maxRetry) {
		err := m.obtain(ctx)
		if err == nil || cell.CodeOf(err) == cell.Forbidden {
			return err
		}
		m.cfg.Log.Warn("this host cannot join yet", "signer", m.cfg.Signer, "error", err)
		if !clock.Sleep(ctx, jitter(retry)) {
			return err
		}
	}
}

// Renew renews the certificate at once, and then keeps it fresh until ctx ends. Whatever uses the directory takes up each
// new certificate by itself. Only one call may run at a time.
func (m *Member) Renew(ctx context.Context) {
	for m.renewOnce(ctx) {
		sleepThroughSuspends(ctx, jitter(renewalGap(certs.Life(m.cert))))
	}
}

// renewOnce tries until it succeeds, and returns false if ctx ends first. It goes on after a refusal too, since an operator
// may mend the cause.
func (m *Member) renewOnce(ctx context.Context) bool {
	const logEvery = 10 * time.Minute
	var logged time.Time
	for retry := firstRetry; ctx.Err() == nil; retry = min(2*retry, maxRetry, renewalGap(certs.Life(m.cert))) {
		err := m.obtain(ctx)
		if err == nil {
			if m.failingSince.Swap(nil) != nil {
				m.cfg.Log.Info("the certificate has been renewed", "until", m.cert.NotAfter)
			}
			return true
		}
		m.failingSince.CompareAndSwap(nil, new(time.Now()))
		if ctx.Err() == nil && time.Since(logged) >= logEvery {
			logged = time.Now()
			m.cfg.Log.Warn("the certificate cannot be renewed", "signer", m.cfg.Signer, "expires", m.cert.NotAfter, "error", err)
		}
		clock.Sleep(ctx, jitter(retry))
	}
	return false
}

// sleepThroughSuspends also ends when the wall clock has passed the wait. A timer stands still while its machine is
// suspended, and the certificate may have expired meanwhile.
func sleepThroughSuspends(ctx context.Context, wait time.Duration) {
	const step = 10 * time.Second
	wallEnd := time.Now().Round(0).Add(wait)
	for ; wait > 0 && ctx.Err() == nil && time.Now().Before(wallEnd); wait -= step {
		clock.Sleep(ctx, min(wait, step))
	}
}

// FailingFor returns how long renewal has been failing, or zero.
func (m *Member) FailingFor() time.Duration {
	since := m.failingSince.Load()
	if since == nil {
		return 0
	}
	return time.Since(*since)
}
