package sim

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
)

// This file runs a standby on another machine than its biller. The biller's machine has the database and
// keeps the record of both, so the standby's machine sends its notes there, and asks whom each fault hits.

const standbySuffix = actor.StandbySuffix

// billerCost is what one biller's process took.
type billerCost struct {
	CPU    time.Duration
	MaxRSS int64
}

func (b *bills) takeCost(cost billerCost) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.CPU, b.MaxRSS = max(b.CPU, cost.CPU), max(b.MaxRSS, cost.MaxRSS)
}

// victimOf returns the rival that had committed last when the fault was first asked about.
func (b *bills) victimOf(fault int) *process {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.victims[fault] == nil {
		b.victims[fault] = b.closing
	}
	return b.victims[fault]
}

// closingBillers waits for the fault's time, and returns the billers on this machine that are closing then.
func (s *strike) closingBillers(ctx context.Context) (closing []*process, err error) {
	if err := s.sleepUntil(ctx, s.At); err != nil {
		return nil, err
	}
	for _, b := range s.billers {
		if victim := b.victimOf(s.index); b.remote == nil || victim != b.remote.rival {
			closing = append(closing, victim)
		}
	}
	if s.standby == nil {
		return closing, nil
	}
	reply, err := s.standby.ask(ctx, basePatience, standbyRequest{Fault: &s.index})
	if reply.Hit {
		closing = append(closing, s.standby.process)
	}
	return closing, err
}

// standbyRequest has at most one of Note, Fault and Stopped. It is safe to repeat.
type standbyRequest struct {
	Note       *actor.Note
	NoteNumber int64       // from 1
	Fault      *int        // asks whether this fault hits the standby
	Stopped    *billerCost // says that the standby has stopped for good
}

type standbyReply struct {
	Hit       bool
	Dismissed bool // the last window is closed
}

// remoteStandby is the standby as its biller's machine sees it.
type remoteStandby struct {
	bills              *bills
	rival              *process // stands for the standby, and never runs
	lastNote           atomic.Int64
	dismissed, stopped atomic.Bool
}

// serveStandby opens the database and the record to the standby's machine, if there is one.
func (b *bills) serveStandby(ctx context.Context) error {
	if b.layout.standbys == nil {
		return nil
	}
	b.remote = &remoteStandby{bills: b, rival: new(process)}
	mux := http.NewServeMux()
	database.ServeTunnel(mux, b.dbAddr)
	mux.HandleFunc("POST /standby", link.Require(b.remote.answer, link.Operator))
	return b.listen(ctx, b.biller.name+"-machine", b.layout.primaries[b.biller.spec.Biller], mux)
}

func (s *remoteStandby) answer(w http.ResponseWriter, r *http.Request) {
	var request standbyRequest
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	reply := standbyReply{Dismissed: s.dismissed.Load()}
	switch {
	case request.Note != nil && s.lastNote.CompareAndSwap(request.NoteNumber-1, request.NoteNumber):
		s.bills.take(s.rival, *request.Note)
	case request.Fault != nil:
		reply.Hit = s.bills.victimOf(*request.Fault) == s.rival
	case request.Stopped != nil:
		s.bills.takeCost(*request.Stopped)
		s.stopped.Store(true)
	}
	_ = json.NewEncoder(w).Encode(reply) // a caller that misses it asks again
}

// dismiss returns once the standby has stopped. With no remote standby it does nothing.
func (s *remoteStandby) dismiss(ctx context.Context) error {
	if s == nil {
		return nil
	}
	s.dismissed.Store(true)
	return retry(ctx, basePatience, "stopping the standby", func(context.Context) error {
		if !s.stopped.Load() {
			return errors.New("its machine has not said that it has stopped")
		}
		return nil
	})
}

// standby is a standby on its own machine. The methods of a nil standby do nothing.
type standby struct {
	run     *run
	process *process
	primary string // the address of its biller's machine
}

func (r *run) newStandby(biller int) *standby {
	name := actor.BillerName(biller) + standbySuffix
	p := r.newProcess(name, actor.Spec{Role: actor.Biller, Biller: biller, Dir: filepath.Join(r.Dir, name)})
	return &standby{run: r, process: p, primary: r.layout.primaries[biller]}
}

func (s *standby) ask(ctx context.Context, patience time.Duration, request standbyRequest) (reply standbyReply, err error) {
	err = retry(ctx, patience, "reaching the biller's machine", func(ctx context.Context) error {
		return s.run.net.Call(ctx, s.primary, http.MethodPost, "/standby", request, &reply)
	})
	return reply, err
}

// connect waits for the database, and is called before the process starts.
func (s *standby) connect(ctx context.Context, patience time.Duration) error {
	if s == nil {
		return nil
	}
	if _, err := s.ask(ctx, patience, standbyRequest{}); err != nil {
		return err
	}
	var sent int64
	s.process.takeNote = func(note actor.Note) {
		sent++
		if _, err := s.ask(ctx, basePatience, standbyRequest{Note: &note, NoteNumber: sent}); err != nil {
			s.run.abort(err)
		}
	}
	addr, err := database.OpenTunnel(ctx, s.run.net, s.primary)
	s.process.spec.DB = database.URL(addr)
	return err
}

// finish stops the standby once its biller's machine has seen the last window closed.
func (s *standby) finish(ctx context.Context) error {
	if s == nil {
		return nil
	}
	err := retry(ctx, drainPhases*s.run.rereadPatience(), "the last window closing", func(ctx context.Context) error {
		reply, err := s.ask(ctx, basePatience, standbyRequest{})
		if err != nil {
			s.run.abort(err) // that machine has failed
		}
		if !reply.Dismissed {
			return errors.New("the biller's machine is still waiting")
		}
		return nil
	})
	if err != nil {
		return err
	}
	p := s.process
	p.stop(stopTimeout)
	_, err = s.ask(ctx, basePatience, standbyRequest{Stopped: &billerCost{p.metered.cpu, p.maxRSS}})
	return err
}
