// Package service runs a deliver.Courier: it adds the clock, the pauses after failures, the log and the metrics.
package service

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	firstPause   = 100 * time.Millisecond // after a failure; it doubles with each further failure
	longestPause = 15 * time.Second
	longestAsked = 24 * time.Hour // the most that a receiver's Retry-After can hold up a delivery
	reofferEvery = time.Minute    // from the end of one round of refused rows to the start of the next
)

// Service is one running delivery.
type Service struct {
	courier  *deliver.Courier
	log      *slog.Logger
	unproven bool // is true of the last window that was delivered
	metrics  *metrics
	lag      *lag

	mu      sync.Mutex
	failure error // of the last step
}

// New registers the metrics of a delivery.
func New(courier *deliver.Courier, log *slog.Logger, registry prometheus.Registerer) *Service {
	s := &Service{courier: courier, log: log, failure: errors.New("starting"), lag: newLag(courier.State)}
	s.metrics = newMetrics(registry, s.lag.seconds)
	if courier.Volatile {
		courier.OnWaiting = s.lag.noteWaiting
	}
	return s
}

// Ready returns the error of the last step.
func (s *Service) Ready() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// Run delivers until ctx ends, and then returns nil. It tries again after any failure but a deliver.HaltError, which it returns.
func (s *Service) Run(ctx context.Context) error {
	var lastRound time.Time
	pause := firstPause
	for {
		if s.courier.Reoffering() {
			lastRound = time.Now()
		} else if time.Since(lastRound) >= reofferEvery {
			lastRound = time.Now()
			s.courier.Reoffer()
		}
		outcome, err := s.step(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if _, halted := errors.AsType[*deliver.HaltError](err); halted {
			s.metrics.halted.Set(1)
			return err
		}
		if err == nil {
			pause = firstPause
			if outcome.Behind {
				clock.Sleep(ctx, firstPause)
			}
			continue
		}
		var asked time.Duration
		if busy, ok := errors.AsType[*deliver.BusyError](err); ok {
			asked = min(busy.Pause, longestAsked)
			if busy.Progressed {
				pause = firstPause
			}
		}
		wait := max(pause/2+rand.N(pause/2), asked)
		s.metrics.failures.Inc()
		s.log.Warn("delivery failed, and will be tried again", "error", err, "in", wait.Round(time.Millisecond))
		clock.Sleep(ctx, wait)
		pause = min(2*pause, longestPause)
	}
}

// RunOnce delivers what is closed and what was refused. It returns at the first error.
func (s *Service) RunOnce(ctx context.Context) error {
	s.courier.Reoffer()
	for s.courier.Reoffering() { // a round ends only after the last page
		outcome, err := s.step(ctx)
		if err != nil {
			return err
		}
		if outcome.Behind {
			return errBehind
		}
	}
	return nil
}

var errBehind = errors.New("the billing database is behind what has been delivered, as after a failover, and the biller has yet to catch up")

// step lets the courier and then the receiver do some work, and records how that went.
func (s *Service) step(ctx context.Context) (deliver.Outcome, error) {
	if err := s.lag.load(ctx); err != nil {
		s.setHealth(deliver.Outcome{}, err)
		return deliver.Outcome{}, err
	}
	outcome, err := s.courier.Step(ctx)
	_, halted := errors.AsType[*deliver.HaltError](err)
	if tender, ok := s.courier.Receiver.(deliver.Tender); ok && !halted {
		err = errors.Join(err, tender.Tend(ctx))
	}
	err = errors.Join(err, s.metrics.record(ctx, outcome, s.courier.State))
	if len(outcome.Refusals) > 0 {
		first := outcome.Refusals[0]
		s.log.Warn("the receiver refused rows, which are kept; `plimsoll deliver list` shows them",
			"rows", len(outcome.Refusals), "first", first.ID, "code", first.Code, "detail", first.Detail)
	}
	if outcome.CaughtUp && err == nil {
		err = s.lag.noteCaughtUp(ctx)
	}
	s.logProof(outcome.Window)
	s.setHealth(outcome, err)
	return outcome, err
}

// logProof says when delivered windows begin and cease to be unproven. Stripe gets no markers, and so cannot show that itself.
func (s *Service) logProof(w *bills.Window) {
	if w == nil || s.unproven == (w.CompleteThrough < w.End) {
		return
	}
	if s.unproven = !s.unproven; s.unproven {
		s.log.Warn("delivered a window that is not proven, so amounts may be too high or too low until adjustments follow",
			"window", w.Start, "complete_through", w.CompleteThrough, "passed_hosts", len(w.Passed)+w.PassedOmitted)
	} else {
		s.log.Info("the delivered windows are proven again", "complete_through", w.CompleteThrough)
	}
}

func (s *Service) setHealth(outcome deliver.Outcome, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil:
	case outcome.Behind:
		err = errBehind
		if !errors.Is(s.failure, errBehind) {
			s.log.Warn(errBehind.Error())
		}
	case s.failure != nil:
		s.log.Info("delivering", "through", outcome.Through)
	}
	s.failure = err
}
