package store

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/stall"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/release"
)

func (s *server) mountAPI(mux *http.ServeMux) {
	route := func(pattern string, h handler, roles ...link.Role) {
		mux.HandleFunc(pattern, s.leaderRoute(h, roles...))
	}
	mux.HandleFunc("GET /v1/status", link.Require(s.status, link.Roles...))
	mux.HandleFunc("GET /v1/replicas", link.Require(s.replicas, link.Reader, link.Operator))
	route("GET /v1/watermark", s.watermark, link.Reader, link.Operator)
	route("GET /v1/holders", s.holders, link.Reader, link.Operator)
	route("GET /v1/hosts", s.hosts, link.Reader, link.Operator)
	route("GET /v1/readers", s.readers, link.Reader, link.Operator)
	route("GET /v1/backup/archived", s.archived, link.Reader, link.Operator)
	route("PUT /v1/backup/archived/{name}", s.noteArchived, link.Reader, link.Operator)
	route("GET "+link.TurnPath, s.turn, link.Reader, link.Operator, link.Replica)
	route("PUT /v1/readers/{name}", s.setReader, link.Reader, link.Operator)
	route("DELETE /v1/readers/{name}", s.deleteReader, link.Reader, link.Operator)
	route("PUT /v1/readers/{name}/progress", s.readerProgress, link.Reader, link.Operator)
	route("POST /v1/databases", s.witness, link.Biller, link.Operator)
	route("POST /v1/hosts/{host}/{epoch}/fence", s.fence, link.Operator)
	route("POST /v1/hosts/{host}/{epoch}/lost", s.declareLost, link.Operator)
	route("POST /v1/cell/upgrade", s.upgrade, link.Operator)
	route("POST /v1/cell/accept-clocks", s.acceptClocks, link.Operator)
	mux.HandleFunc("POST /v1/names", link.Require(s.names, link.Reader, link.Operator))
	route("POST /v1/cell/correct", s.correctRecovery, link.Operator)
	route("POST /v1/cell/expect-bills", s.expectBills, link.Operator)
	route("POST /v1/cell/bills", s.takeBills, link.Operator)
	route("POST /v1/cell/confirm", s.confirmRecovery, link.Operator)
	s.mountBackup(mux)
}

func (s *server) status(w http.ResponseWriter, _ *http.Request) {
	status, p := s.replica.Status(), s.progress.Load()
	status.Version, status.ShipVersion = release.Version(), wire.ShipVersion
	switch {
	case status.Detail != "":
	case p.serving != nil:
		status.Detail = p.serving.Error()
	case p.unconfirmed:
		status.Detail = "the cell was recovered, and its watermark stands still; " + stall.ConfirmAdvice(status.Replicas)
	}
	if fault := s.Net.TLSFault(); fault != nil {
		status.Detail = strings.TrimPrefix(status.Detail+"; "+fault.Error(), "; ")
	}
	status.Unconfirmed, status.DroppedBy = p.unconfirmed, p.droppedBy
	if load := s.load.Load(); load != nil {
		status.Room = load.Room
	}
	httpapi.Reply(w, status)
}

// replicas gives what each replica says of itself, for a browser, which cannot ask them.
func (s *server) replicas(w http.ResponseWriter, r *http.Request) {
	own := s.replica.Status()
	httpapi.Reply(w, map[string]any{"replicas": cellclient.Statuses(r.Context(), s.Net, own.CellID, own.Replicas)})
}

func (s *server) watermark(_ http.ResponseWriter, r *http.Request) (any, error) {
	watermark, query := s.core.Watermark, r.URL.Query()
	if err := httpapi.CheckParams(query, "tenant", httpapi.LevelParam); err != nil {
		return nil, err
	}
	if tenant := query.Get("tenant"); tenant != "" {
		watermark = func(now clock.Now) (cell.Watermark, error) { return s.core.TenantWatermark(tenant, now) }
	} else if query.Has("tenant") {
		return nil, cell.Errorf(cell.Invalid, `"tenant" is empty: leave it out for the cell's watermark`)
	}
	return onLoopRationed(r.Context(), s, func(now clock.Now) (cell.Watermark, error) {
		w, err := watermark(now)
		if err != nil {
			return w, err
		}
		if err = s.core.Serving(); err != nil && len(w.HeldBy) > 0 && w.HeldBy[0].Reason != cell.Healthy {
			first := w.HeldBy[0]
			err = cell.Errorf(cell.Unavailable, "%v; furthest behind is %v (%s): %s", err, first.Producer, first.Reason, first.Remedy)
		}
		return w, err
	})
}

// holders leaves out the watermark, so it can answer while a recovered cell may not show that.
func (s *server) holders(_ http.ResponseWriter, r *http.Request) (any, error) {
	return onLoopRationed(r.Context(), s, func(now clock.Now) (cell.Holders, error) {
		w, err := s.core.Watermark(now)
		holders := cell.Holders{HeldBy: w.HeldBy, CellClock: w.CellClock}
		if err == nil {
			s.nameTenants(&holders)
		}
		return holders, err
	})
}

// HostPath is where to POST an action, "fence" or "lost", on a producer. The body is a HostChange.
func HostPath(p event.Producer, action string) string {
	return fmt.Sprintf("/v1/hosts/%s/%d/%s", p.Host, p.Epoch, action)
}

// HostChange says who fences a producer or declares it lost, and why.
type HostChange struct {
	By     string `json:"by,omitzero"` // counts only without TLS; with it, the certificate's name does
	Reason string `json:"reason,omitzero"`
	// IfIdle refuses a fence while the host, if it can be asked, has sandboxes running. Otherwise
	// the journal is sealed only once the host is idle.
	IfIdle bool `json:"if_idle,omitzero"`
}

func hostChange(w http.ResponseWriter, r *http.Request) (p event.Producer, change HostChange, err error) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 32)
	if err != nil {
		return p, change, cell.Errorf(cell.Invalid, "epoch %.40q is not a number", r.PathValue("epoch"))
	}
	if err := httpapi.Decode(w, r, &change); err != nil {
		return p, change, err
	}
	if peer := link.PeerOf(r); peer.Role != link.Anyone || change.By == "" {
		change.By = peer.Name
	}
	return event.Producer{Host: r.PathValue("host"), Epoch: event.Epoch(epoch)}, change, nil
}

func (s *server) fence(w http.ResponseWriter, r *http.Request) (any, error) {
	p, change, err := hostChange(w, r)
	if err != nil {
		return nil, err
	}
	fence := s.core.Fence
	if change.IfIdle {
		if err := s.checkIdle(r.Context(), p); err != nil {
			return nil, err
		}
		fence = s.core.FenceIfIdle
	}
	if change.Reason != "" {
		change.By += ": " + change.Reason
	}
	return nil, s.change(r, func(done func(error), now clock.Now) { fence(p, change.By, done, now) })
}

// checkIdle waits until the leader has asked a host what is running on it.
func (s *server) checkIdle(ctx context.Context, p event.Producer) error {
	const poll = 20 * time.Millisecond
	var since time.Duration // used only on the loop
	for {
		settled, err := onLoop(ctx, s, func(now clock.Now) (bool, error) {
			since = cmp.Or(since, now.Boot)
			return s.core.CheckIdle(p, since, now)
		})
		if settled || err != nil {
			return err
		}
		if !clock.Sleep(ctx, poll) {
			return cell.Errorf(cell.Unavailable, "%v has not yet said whether sandboxes are running on it", p)
		}
	}
}

func (s *server) declareLost(w http.ResponseWriter, r *http.Request) (any, error) {
	p, change, err := hostChange(w, r)
	if err != nil {
		return nil, err
	}
	if strings.TrimSpace(change.Reason) == "" || len(change.Reason) > intake.MaxTextBytes {
		return nil, cell.Errorf(cell.Invalid, "a loss needs a reason of 1 to %d bytes, which billing will see", intake.MaxTextBytes)
	}
	return nil, s.change(r, func(done func(error), now clock.Now) { s.core.DeclareLost(p, change.By, change.Reason, done, now) })
}

// change starts a change on the loop, and waits until it has been applied or refused.
func (s *server) change(r *http.Request, start func(done func(error), now clock.Now)) error {
	result := make(chan error, 1)
	if err := s.replica.Call(r.Context(), func(now clock.Now) { start(func(err error) { result <- err }, now) }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-r.Context().Done():
		return cell.Errorf(cell.Unavailable, "the change has not committed yet; it is safe to ask again")
	}
}
