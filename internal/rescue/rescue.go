// Package rescue takes dead hosts out of the watermark with no person. It watches cells for
// producers that stay away, has the operator's program reboot each machine or attach its disk, and
// adopts the journal on that disk.
//
// Time alone removes no host: it decides only when the program is asked. A rescuer keeps nothing on
// disk, and each of its steps can be repeated, so it may be killed or run twice.
//
//	survey.go    asks the cells who is away
//	absences.go  decides whose turn it is; it has no clock or socket
//	program.go   runs the program, and reads its answer
//	attempt.go   acts on that answer
//	hung.go      leaves behind a step that hangs
package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

// The cells are surveyed four times in Config.After, within these limits.
const leastPause, longestPause = 50 * time.Millisecond, time.Second

// Config describes a rescuer. Only Clock has a default.
type Config struct {
	Cells       []roster.Target
	After       time.Duration // how long a producer must be seen away
	Program     string        // is given the cell, the host and the epoch
	Timeout     time.Duration // of the program, then of the adoption, and then of the check on that
	AtOnce      int
	MaxAway     int  // a cell with more hosts away gets no program, and nor do the other cells if together they have more
	DeclareLost bool // believe a program that says a disk is destroyed
	DryRun      bool // log each run of the program instead

	Net   *link.Net   // as an operator
	Clock clock.Clock // for adopted journals
	Log   *slog.Logger
}

// Rescuer watches cells. Ready and its metrics may be used while it runs.
type Rescuer struct {
	cfg      Config
	cells    []*watchedCell
	metrics  *metrics
	steps    steps
	standing atomic.Pointer[standing]
}

// standing says whether programs may be started.
type standing struct {
	cause restraint
	why   error // nil with unrestrained
}

// restraint is a cause for starting no program.
type restraint string

const (
	unrestrained restraint = ""
	noLeader     restraint = "no_leader" // or the cell cannot be asked
	tooManyAway  restraint = "too_many_away"
	sameName     restraint = "same_name" // the program could not tell two cells apart
)

// New returns a rescuer whose metrics are in the registry.
func New(cfg Config, registry prometheus.Registerer) *Rescuer {
	cfg.Clock = cmp.Or[clock.Clock](cfg.Clock, clock.System{})
	r := &Rescuer{cfg: cfg, metrics: newMetrics(registry), steps: steps{running: map[target]int{}}}
	for _, target := range cfg.Cells {
		r.cells = append(r.cells, &watchedCell{client: cellclient.New(cfg.Net, target)})
	}
	return r
}

// Ready returns nil if a dead host would be rescued now, or else why not.
func (r *Rescuer) Ready() error {
	if s := r.standing.Load(); s != nil {
		return s.why
	}
	return errors.New("the cells have not been asked yet")
}

// Run rescues until ctx ends, and then kills the programs that are running.
func (r *Rescuer) Run(ctx context.Context) {
	pause := min(max(r.cfg.After/4, leastPause), longestPause)
	away := newAbsences(r.cfg.After, pause+surveyTimeout)
	ended := make(chan target, r.cfg.AtOnce)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	began := time.Now()
	for running := 0; ; {
		view, err := r.survey(ctx)
		if ctx.Err() != nil {
			return
		}
		s, rescuable := r.judge(view, err)
		r.report(s, view)
		if rescuable != nil {
			away.see(*rescuable, time.Since(began))
		} else {
			away.lookAway(view)
		}
		r.metrics.unresolved.Set(float64(away.unresolved()))

		// An attempt that ends makes way for the next at once, since thousands may be due.
		for nextSurvey, waiting := time.After(pause), true; waiting; {
			for _, t := range away.take(r.cfg.AtOnce - running) {
				running++
				attempts.Go(func() {
					r.attempt(ctx, t, view.up[t.machine()])
					ended <- t
				})
			}
			r.metrics.running.Set(float64(running))
			select {
			case t := <-ended:
				away.putBack(t)
				running--
			case <-nextSurvey:
				waiting = false
			case <-ctx.Done():
				return
			}
		}
	}
}

// judge decides whether what a survey shows is dead hosts, or more likely a fault of the network.
// It also returns the part of the view that may be rescued, or nil.
func (r *Rescuer) judge(v view, err error) (standing, *view) {
	switch {
	case errors.Is(err, errSameName):
		return standing{sameName, err}, nil
	case err != nil:
		return standing{noLeader, fmt.Errorf("a cell has no leader, or cannot be asked: %w", err)}, nil
	case len(v.away) <= r.cfg.MaxAway:
		return standing{}, &v
	}
	why := fmt.Errorf("%d hosts are away, which is over --max-away (%d), so the likely cause is the network", len(v.away), r.cfg.MaxAway)
	rest, left := v.withoutCellsOver(r.cfg.MaxAway)
	if len(rest.away) > r.cfg.MaxAway || len(left) == len(r.cells) {
		return standing{tooManyAway, why}, nil
	}
	return standing{tooManyAway, fmt.Errorf("%w of %s. Hosts of the other cells are still rescued", why, strings.Join(left, ", "))}, &rest
}

// report publishes a standing, and logs it if its cause is new.
func (r *Rescuer) report(s standing, v view) {
	r.metrics.setRestraint(s.cause)
	if s.cause == unrestrained || s.cause == tooManyAway {
		r.metrics.hostsAway.Set(float64(len(v.away)))
	}
	before := r.standing.Swap(&s)
	switch {
	case before != nil && before.cause == s.cause:
	case s.cause == unrestrained:
		r.cfg.Log.Info("watching for dead hosts", "cells", len(r.cells), "hosts_away", len(v.away))
	default:
		r.cfg.Log.Warn("running no program", "why", s.why)
	}
}
