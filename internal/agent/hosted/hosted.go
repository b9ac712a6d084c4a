// Package hosted runs the tracker inside an agent, for a daemon that reaches it over HTTP.
//
// A daemon's process identifies its tracker by a token of its own making. Starting a tracker fences all earlier ones of its name for good.
// A hosted tracker renews only what its daemon reports, since the daemon may be dead.
// Every request is read whole and checked before any of it takes effect.
package hosted

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// saveWait is how long a request waits for one batch to be saved, before it answers with the reason.
const saveWait = 5 * time.Second

var (
	validToken = regexp.MustCompile(`^[!-~]{1,128}$`)

	errFenced     = cell.Errorf(cell.TrackerFenced, "another tracker of the same name has since been started on this agent, so this one must stop for good")
	errNotStarted = cell.Errorf(cell.NotFound, "that tracker is not running, as after the agent's restart: PUT its history to start it")
)

// Options describes a Service.
type Options struct {
	Journal tracker.Recorder
	// Admit returns why the journal cannot serve a tracker at present, such as its cell's level, or nil.
	Admit  func() error
	Tokens *tokens.List
	Name   string // of the trackers, which may be empty
	Log    *slog.Logger
}

// Service serves the requests of the trackers of one name, one at a time. Its methods may be called concurrently.
type Service struct {
	Options
	turn       chan struct{}  // holds a value while a request is served
	oldClients rate.Sometimes // paces the warnings about them

	mu      sync.Mutex // guards Tokens and the fields below. Only the holder of the turn changes them.
	running *run       // nil until a tracker is started in this process
	starts  int
	heard   time.Time // when the running tracker's daemon last made a request
}

// run is a tracker between its start and the agent's exit, or its fence.
type run struct {
	*tracker.Tracker
	token string
	lease time.Duration
	// Only the holder of the turn uses the rest.
	newestSeq   int64 // the highest of any request since the last PUT, or -1
	reportedSeq int64 // that of the last "alive" request that was saved, or -1
}

// New returns a Service with no running tracker.
func New(o Options) *Service {
	return &Service{Options: o, turn: make(chan struct{}, 1), oldClients: rate.Sometimes{Interval: time.Minute}}
}

// Close stops the tracker. Changes that it has not saved were never confirmed, so their daemon gives them again.
// No request may be under way.
func (s *Service) Close() {
	if s.running != nil {
		s.running.Fence()
	}
}

// Status is what GET /v1/status says of the tracker.
type Status struct {
	Running   bool      `json:"running"`             // a daemon has started or resumed it since the agent started
	Sandboxes int       `json:"sandboxes"`           // that it takes to be running
	Queued    int       `json:"queued"`              // what it has yet to save
	LeaseMS   int64     `json:"lease_ms,omitzero"`   // that its events have
	LastHeard time.Time `json:"last_heard,omitzero"` // its daemon's last request
	Starts    int       `json:"starts"`              // trackers started or resumed since the agent started
	Problem   string    `json:"problem,omitzero"`    // why nothing is being saved
}

// Status does not wait for a request that is under way.
func (s *Service) Status() Status {
	s.mu.Lock()
	r, status := s.running, Status{Starts: s.starts, LastHeard: s.heard.UTC()}
	s.mu.Unlock()
	if r == nil {
		return status
	}
	inner := r.Status()
	status.Running, status.LeaseMS = true, r.lease.Milliseconds()
	status.Sandboxes, status.Queued = inner.Running, inner.Queued
	if problem := r.Problem(); problem != nil {
		status.Problem = problem.Error()
	}
	return status
}

// Check returns the refusal that a request with this token gets whatever its body has, or nil. starts says that the request is a PUT.
func (s *Service) Check(token string, starts bool) error {
	if !validToken.MatchString(token) {
		return cell.Errorf(cell.Invalid, "a tracker's token must be 1 to 128 printable ASCII characters with no space, not %.140q", token)
	}
	s.mu.Lock()
	standing, incomplete, r := s.Tokens.Of(token), s.Tokens.Incomplete(), s.running
	s.mu.Unlock()
	// A client posts only after its PUT has succeeded. So if it posts beside another running tracker, its token was fenced and forgotten.
	if standing == tokens.Fenced || standing == tokens.Unknown && incomplete && !starts && r != nil {
		return errFenced
	}
	if err := s.Admit(); err != nil {
		return err
	}
	if !starts && (r == nil || r.token != token) {
		return errNotStarted
	}
	return nil
}

// inTurn calls serve once earlier requests have ended, if the token is still good then. It drops a request whose
// client has gone, since the long PUT of a daemon that has died must not fence that daemon's successor.
func (s *Service) inTurn(in Request, starts bool, serve func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-in.Gone:
	}
	if in.isGone() {
		return cell.Errorf(cell.Unavailable, "the request was given up before its turn: send it again")
	}
	if err := s.Check(in.Token, starts); err != nil {
		return err
	}
	return serve()
}

// replace fences the running tracker, if any, and starts another. The token is on the disk first.
func (s *Service) replace(ctx context.Context, token string, lease time.Duration) error {
	resumed, err := s.claim(token)
	if err != nil {
		return err
	}
	if old := s.running; old != nil {
		old.Fence()
		s.mu.Lock()
		s.running = nil
		s.mu.Unlock()
	}
	t, err := tracker.New(ctx, s.Journal, tracker.Options{Name: s.Name, Lease: lease, Log: s.Log, Resumed: resumed})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = &run{Tracker: t, token: token, lease: lease}
	s.starts++
	s.heard = time.Now()
	return nil
}

func (s *Service) claim(token string) (resumed bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Tokens.Of(token) == tokens.Present {
		s.Log.Info("the daemon's tracker resumes")
		return true, nil
	}
	switch err := s.Tokens.Start(token); {
	case disk.IsFull(err):
		return false, cell.Errorf(cell.JournalFull, "the tracker has not started, as the disk has no room for its token: %v", err)
	case err != nil:
		return false, cell.Errorf(cell.Unavailable, "the tracker has not started, as its token cannot be saved: %v", err)
	}
	s.Log.Info("a daemon has started a new tracker, and any earlier one is fenced")
	return false, nil
}

// ready notes a request, and returns nil once the tracker has saved all that earlier requests gave it.
// The daemon has its own queue, and retries would make this one grow without limit.
func (s *Service) ready(ctx context.Context) error {
	s.mu.Lock()
	s.heard = time.Now()
	s.mu.Unlock()
	if problem := s.running.Problem(); problem != nil {
		return notSaved(problem)
	}
	return s.running.drain(ctx)
}

// drain waits until nothing is queued.
func (r *run) drain(ctx context.Context) error {
	return save(ctx, func(ctx context.Context) error { return r.Report(ctx, tracker.Moment{}, nil, nil) })
}

// save gives one call of the tracker its time.
func save(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, saveWait)
	defer cancel()
	err := call(ctx)
	if err != nil && (cell.CodeOf(err) == "" || errors.Is(err, ctx.Err())) {
		return notSaved(err)
	}
	return err
}

// notSaved keeps the code of the journal's refusal, if there is one.
func notSaved(cause error) error {
	if cell.CodeOf(cause) == "" {
		return cell.Errorf(cell.Unavailable, "the tracker cannot save at present, so send the request again: %v", cause)
	}
	return fmt.Errorf("the tracker cannot save at present, so send the request again: %w", cause)
}
