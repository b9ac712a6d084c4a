package store

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// leaderTimeout is how long a request waits for the leader, beyond what its commits are known to take.
const leaderTimeout = 3 * time.Second

var errLeaderChanged = cell.Errorf(cell.Unavailable, "the leader changed before it had answered; it is safe to ask again")

// handler answers a request on the leader. A nil reply is 204.
type handler func(http.ResponseWriter, *http.Request) (any, error)

// leaderRoute runs h for a caller with one of the roles if this replica leads, once it has applied all that
// was committed before the request came. Otherwise it passes the request on. A query outlives a change of leader.
func (s *server) leaderRoute(h handler, roles ...link.Role) http.HandlerFunc {
	return s.replica.Members().Forwardable(func(w http.ResponseWriter, r *http.Request) {
		// A round trip to the leader, its confirmation, and a commit.
		ctx, cancel := context.WithTimeout(r.Context(), leaderTimeout+3*s.replica.CommitTime())
		defer cancel()
		r = r.WithContext(ctx)
		if link.Replaces(r.Method) {
			readAhead(r)
		}
		err := s.tryLeader(w, r, h)
		for r.Method == http.MethodGet && awaitsLeader(err) && clock.Sleep(ctx, consensus.TickEvery) {
			err = s.tryLeader(w, r, h)
		}
		if err != nil {
			httpapi.Fail(w, err)
		}
	}, roles...)
}

// awaitsLeader reports whether err may end in a moment. A replica that has known no leader for
// long gives another error, as its callers had better ask elsewhere.
func awaitsLeader(err error) bool {
	return errors.Is(err, errLeaderChanged) || errors.Is(err, errNoLeader)
}

// tryLeader has written nothing if it fails.
func (s *server) tryLeader(w http.ResponseWriter, r *http.Request, h handler) error {
	status, err := s.replica.Status(), s.replica.Serving()
	switch {
	case status.Leader != "" && status.Leader != status.Replica:
		return s.forward(w, r, status.Leader)
	case err != nil:
		return err
	case status.Leader == "":
		return errNoLeader
	}
	if _, err := s.replica.Barrier(r.Context()); err != nil {
		return err
	}
	reply, err := h(w, r)
	switch {
	case err != nil:
		return err
	case reply == nil:
		w.WriteHeader(http.StatusNoContent)
	default:
		httpapi.Reply(w, reply)
	}
	return nil
}

// forward passes a request to the leader, and gives that up once this replica stops following it.
func (s *server) forward(w http.ResponseWriter, r *http.Request, leader string) error {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, consensus.TickEvery) {
			if s.replica.Status().Leader != leader {
				cancel(errLeaderChanged)
			}
		}
	}()
	r = r.Clone(ctx)
	err := link.InTurn(r.Method, r.URL, func(path string, out any) error {
		_, err := s.Net.CallCell(ctx, s.replica.Status().CellID, leader, http.MethodGet, path, nil, out)
		return err
	})
	if err != nil {
		err = cell.Errorf(cell.Unavailable, "the leader %s did not answer: %v", leader, err)
	} else {
		err = s.Net.TryForward(w, r, leader)
	}
	if err != nil && errors.Is(context.Cause(ctx), errLeaderChanged) {
		return errLeaderChanged
	}
	return err
}
