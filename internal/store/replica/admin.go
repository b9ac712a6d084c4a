package replica

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Change names the replica that /v1/cell/add or /v1/cell/remove is about. Both answer 503, with
// their progress, until the change is complete.
type Change struct {
	Replica string `json:"replica"`
	Force   bool   `json:"force,omitzero"` // lets a removal leave fewer than three voters
	Spare   bool   `json:"spare,omitzero"` // adds a replica that votes only in place of a dead voter
}

// Recovery is the body of /v1/cell/recover.
type Recovery struct {
	Published event.Time `json:"published"`
	Force     bool       `json:"force,omitzero"` // takes a replica that has yet to get the log
}

// Mount adds the peer service and /v1/cell/{member,init,add,remove,vouch,recover}.
func (r *Replica) Mount(mux *http.ServeMux) {
	a := &arrivals{bundles: map[uint64]*arrival{}}
	link.Handle(mux, peerService, func(ctx context.Context, conn *link.Conn, peer link.Peer) { r.receive(ctx, a, conn, peer) }, link.Replica)
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /v1/cell/member":   operation(r, func(struct{}) error { return nil }),
		"POST /v1/cell/init":    operation(r, r.core.Init),
		"POST /v1/cell/vouch":   operation(r, func(struct{}) error { return r.core.Vouch() }),
		"POST /v1/cell/recover": r.unlessServed(operation(r, r.recover)),
	} {
		mux.HandleFunc(pattern, link.Require(handler, link.Operator))
	}
	mux.HandleFunc("POST /v1/cell/add", r.onLeader(operation(r, r.add)))
	mux.HandleFunc("POST /v1/cell/remove", r.onLeader(operation(r, func(c Change) error { return r.core.Remove(c.Replica, c.Force) })))
}

// Members follows the cell's replicas, as this one knows them.
func (r *Replica) Members() link.Members {
	return r.cfg.Net.Members(func() []string { return r.Status().Replicas })
}

func (r *Replica) add(c Change) error {
	if !link.IsAddr(c.Replica) || len(c.Replica) > maxAddrBytes {
		return cell.Errorf(cell.Invalid, "replica %.80q is not host:port", c.Replica)
	}
	if c.Spare {
		return r.core.AddSpare(c.Replica)
	}
	return r.core.Add(c.Replica)
}

func (r *Replica) recover(in Recovery) error {
	if in.Published == event.Unset {
		return cell.Errorf(cell.Invalid, "a recovery needs the highest watermark that was published")
	}
	if in.Force {
		return r.core.ForceRecover(in.Published)
	}
	return r.core.Recover(in.Published)
}

// servingElsewhere asks the cell's addresses, and returns a replica that serves under another leader than this
// one's. Hellos cannot show that, if that replica cannot dial this one.
func (r *Replica) servingElsewhere(ctx context.Context, own cell.Status, counts func(cell.Status) bool) (addr string) {
	others := slices.DeleteFunc(slices.Clone(own.Replicas), func(addr string) bool { return addr == own.Replica })
	for i, s := range cellclient.Statuses(ctx, r.cfg.Net, own.CellID, others) {
		if s.Role.Serves() && s.Leader != own.Leader && counts(s) {
			return others[i]
		}
	}
	return ""
}

// unlessServed refuses a recovery while the cell serves without this replica.
func (r *Replica) unlessServed(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		own := r.Status()
		if own.Leader != "" || own.CellID == 0 { // the Core knows enough
			next(w, req)
			return
		}
		switch addr := r.servingElsewhere(req.Context(), own, func(cell.Status) bool { return true }); {
		case addr != "":
			httpapi.Fail(w, cell.Errorf(cell.Conflict, "%s is serving, so the cell needs no recovery: see `plimsoll status`", addr))
		case !slices.Equal(own.Replicas, r.Status().Replicas):
			httpapi.Fail(w, cell.Errorf(cell.Unavailable, "replica %s is starting", own.Replica))
		default:
			next(w, req)
		}
	}
}

// CheckNoRival refuses to confirm a recovery while an earlier life serves, as that life would then stop.
func (r *Replica) CheckNoRival(ctx context.Context) error {
	if addr := r.servingElsewhere(ctx, r.Status(), func(s cell.Status) bool { return !s.Unconfirmed }); addr != "" {
		return cell.Errorf(cell.Conflict, "the cell still serves at %s, as it did before this recovery. If no host has reached the recovered replicas, as in a drill, "+
			"stop those and empty their directories. Otherwise stop the earlier replicas and the billers, and give --watermark and --bills again", addr)
	}
	return nil
}

// Outlived is consensus.Core.Outlived. Call it only on the loop.
func (r *Replica) Outlived() consensus.Outlived { return r.core.Outlived() }

const maxAddrBytes = 300

// operation runs do on the loop with the request's body, and replies with a consensus.Member.
func operation[T any](r *Replica, do func(T) error) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		var in T
		var member consensus.Member
		var refusal error
		var began bool
		err := httpapi.Decode(w, req, &in)
		if err == nil {
			err = r.Call(req.Context(), func(clock.Now) {
				was := r.core.Restarting()
				refusal, member = do(in), r.core.Member()
				began = !was && r.core.Restarting()
			})
		}
		if err == nil {
			err = refusal
		}
		if err == nil && began {
			err = r.awaitRestart(req.Context())
		}
		if err != nil {
			httpapi.Fail(w, err)
			return
		}
		httpapi.Reply(w, member)
	}
}

// awaitRestart returns once a life that the Core has begun or joined is on the disk.
func (r *Replica) awaitRestart(ctx context.Context) error {
	const every = 5 * time.Millisecond
	for {
		var restarting bool
		if err := r.Call(ctx, func(clock.Now) { restarting = r.core.Restarting() }); err != nil {
			return err
		}
		if !restarting {
			return nil
		}
		time.Sleep(every)
	}
}

// onLeader passes an operator's request on, unless this replica leads or knows no leader.
func (r *Replica) onLeader(next http.HandlerFunc) http.HandlerFunc {
	return r.Members().Forwardable(func(w http.ResponseWriter, req *http.Request) {
		if s := r.Status(); s.Leader != "" && s.Leader != s.Replica {
			r.cfg.Net.Forward(w, req, s.Leader)
			return
		}
		next(w, req)
	}, link.Operator)
}
