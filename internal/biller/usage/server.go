// Package usage serves GET /v1/usage: what a tenant has used, up to about the present.
//
// The open windows come from a preview in the biller's memory, which also says where the tenant's closed windows
// end. The closed windows come from the database, whose rows before that end never change. So the two parts meet
// exactly, whatever is committed between the two readings.
package usage

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

const (
	// MaxRequests is how many requests a Server has open at once. A further request gets 503.
	MaxRequests = 4096
	// patience is how long a request may take.
	patience = 20 * time.Second
	// So many requests read closed windows at once, and so many list sandboxes. Each has a connection that is added for it.
	closedReaders, sandboxReaders = 2, 1
	// A reply takes kilobytes for each line until it is encoded. So only largeViewers requests at once sum open windows of over fewLines.
	largeViewers, fewLines = 2, 32
	// maxUnsent is how many bytes of replies may wait for their clients before any of over fewBytes is refused.
	maxUnsent, fewBytes = 32 << 20, 16 << 10
)

var errLoading = cell.Errorf(cell.Unavailable, "the biller is loading its state; try again, or ask its standby")

// Server is safe for concurrent use.
type Server struct {
	fleet func(context.Context) *survey.Fleet
	db    atomic.Pointer[billdb.DB]
	desk  atomic.Pointer[desk] // nil while the biller has no state

	requests, closedTurns, sandboxTurns, viewTurns *semaphore.Weighted
	unsent                                         atomic.Int64
}

// NewServer returns a server with no biller yet. fleet gives what the cells have lately said of themselves.
func NewServer(fleet func(context.Context) *survey.Fleet) *Server {
	return &Server{
		fleet: fleet, requests: semaphore.NewWeighted(MaxRequests),
		closedTurns: semaphore.NewWeighted(closedReaders), sandboxTurns: semaphore.NewWeighted(sandboxReaders),
		viewTurns: semaphore.NewWeighted(largeViewers),
	}
}

// Opened takes the database, each time that the biller has opened it.
func (s *Server) Opened(db *billdb.DB) {
	db.AddConnections(closedReaders + sandboxReaders)
	s.db.Store(db)
}

// Run answers from a biller's state until ctx ends. It is biller.Config.Beside.
func (s *Server) Run(ctx context.Context, biller core.Previewer) {
	d := newDesk(biller, ctx.Done())
	s.desk.Store(d)
	defer s.desk.Store(nil)
	d.run(ctx)
}

// Mount adds the route.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/usage", link.Require(func(w http.ResponseWriter, r *http.Request) {
		if err := s.serve(w, r); err != nil {
			httpapi.Fail(w, err)
		}
	}, link.Reader, link.Operator))
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	if !s.requests.TryAcquire(1) {
		w.Header().Set("Connection", "close") // to leave the listener room for health checks
		return cell.Errorf(cell.Unavailable, "the biller already has %d requests for usage waiting", MaxRequests)
	}
	defer s.requests.Release(1)
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	body, err := s.answer(ctx, &q)
	switch {
	case err == nil:
		return s.send(w, body)
	case errors.Is(err, context.DeadlineExceeded):
		return cell.Errorf(cell.Unavailable, "the biller or its database was too busy to answer in %v", patience)
	case cell.CodeOf(err) == "":
		return cell.Errorf(cell.Unavailable, "%v", err)
	}
	return err
}

// send refuses a large reply while too many wait for slow clients.
func (s *Server) send(w http.ResponseWriter, body []byte) error {
	size := int64(len(body))
	defer s.unsent.Add(-size)
	if others := s.unsent.Add(size) - size; others > maxUnsent && size > fewBytes {
		return cell.Errorf(cell.Unavailable, "%d MiB of replies about usage are waiting for their clients to read them", others>>20)
	}
	httpapi.ReplyEncoded(w, body)
	return nil
}

// answer returns the encoded reply. It keeps each turn that it takes until then, which bounds the memory of all requests.
func (s *Server) answer(ctx context.Context, q *query) ([]byte, error) {
	d := s.desk.Load()
	if d == nil {
		return nil, errLoading
	}
	if err := q.checkEnds(d.biller.WindowLength()); err != nil {
		return nil, err
	}
	fleet := s.fleet(ctx)
	d.present.note(fleet, d.biller.Positions())
	open, err := d.viewOf(ctx, q.tenant)
	if err != nil {
		return nil, err
	}
	from := open.closedThrough
	if q.hasFrom {
		from = q.from
	}
	reply := &bills.Usage{Tenant: q.tenant, AsOf: open.asOf, ClosedThrough: open.closedThrough}
	reply.HeldBy, reply.SilentCells = holdersOf(fleet, q.tenant), silentCells(fleet)
	s.noteProof(ctx, d, reply)
	if err := s.noteLeftOut(ctx, d, reply, from); err != nil {
		return nil, err
	}
	if q.by == bills.BySandbox {
		if err := s.sandboxTurns.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.sandboxTurns.Release(1)
		if err := s.listSandboxes(ctx, reply, q, from); err != nil {
			return nil, err
		}
	}
	b := newBreakdown(q.by, d.biller.WindowLength())
	if to := min(q.to, open.closedThrough); from < to {
		if err := s.closedTurns.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.closedTurns.Release(1)
		if err := s.addClosed(ctx, reply, b, from, to); err != nil {
			return nil, err
		}
	} else if open.lines+len(open.rows) > fewLines {
		if err := s.viewTurns.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.viewTurns.Release(1)
	}
	noteOpenLosses(reply, fleet, d.biller.LostCells(), max(from, open.closedThrough), q.to)
	for _, row := range open.rows {
		if from <= row.start && row.start < q.to {
			b.into(&b.open, row.start).Add(row.Total)
		}
	}
	b.fill(reply)
	return httpapi.Encode(reply), nil
}

// addClosed adds a tenant's bills and their doubts, for the windows from one end to another, which the biller has seen closed.
func (s *Server) addClosed(ctx context.Context, reply *bills.Usage, b *breakdown, start, end event.Time) error {
	db, tenant := s.db.Load(), reply.Tenant
	before, err := db.LastCommit(ctx)
	if err == nil && before.ClosedThrough() < end {
		err = checkClosedEarly(ctx, db, tenant, end)
	}
	if err != nil {
		return err
	}
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	span := billdb.Span{From: start, To: end}
	if !b.byWindow {
		span.ByDayUntil = end
	}
	err = db.AddTenantRows(reading, tenant, span, func(_ string, window event.Time) *sums.Total {
		if len(b.windows) == mostWindows && b.windows[window] == nil {
			stop(cell.Errorf(cell.TooLarge, "the tenant has more than %d closed windows in the range; ask for those up to %v, and then for the rest", mostWindows, window))
			return nil
		}
		return b.into(&b.closed, window)
	})
	if err := cmp.Or(context.Cause(reading), err); err != nil {
		return err
	}
	if err := noteDoubts(ctx, db, reply, start, end); err != nil {
		return err
	}
	return before.Verify(ctx) // or else it may have gone back, and closed the windows again, between the readings
}

// checkClosedEarly refuses a database that has lost some of a tenant's closed windows, as in a failover.
func checkClosedEarly(ctx context.Context, db *billdb.DB, tenant string, through event.Time) error {
	closed, err := db.Closed(ctx)
	if err == nil && closed.Tenants.Of(tenant) < through {
		return cell.Errorf(cell.Unavailable, "the billing database has gone back, and the biller has yet to close the windows before %v again", through)
	}
	return err
}
