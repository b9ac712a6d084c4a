// Package usage serves GET /v1/usage and /v1/usage/tenants: what tenants have used, up to about the present.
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
	"sync"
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
	"github.com/larchpoint/plimsoll/reader"
)

const (
	// MaxRequests is how many requests a Server has open at once. A further request gets 503.
	MaxRequests = 4096
	// patience is how long a request may take.
	patience = 20 * time.Second
	// So many requests read closed windows at once, so many list sandboxes, and so many tenants. Each has a connection that is added for it.
	closedReaders, sandboxReaders, tenantReaders = 2, 1, 1
)

var errLoading = cell.Errorf(cell.Unavailable, "the biller is loading its state; try again, or ask its standby")

// Server is safe for concurrent use.
type Server struct {
	// Cells are those that the biller reads, which have the meters of sandboxes. Set it before Mount.
	Cells []*reader.Client

	fleet func(context.Context) *survey.Fleet
	db    atomic.Pointer[billdb.DB]
	desk  atomic.Pointer[desk] // nil while the biller has no state

	requests, closedTurns, sandboxTurns, tenantTurns *semaphore.Weighted

	metered *metered // sandboxTurns covers it
}

// NewServer returns a server with no biller yet. fleet gives what the cells have lately said of themselves.
func NewServer(fleet func(context.Context) *survey.Fleet) *Server {
	return &Server{
		fleet: fleet, requests: semaphore.NewWeighted(MaxRequests),
		closedTurns: semaphore.NewWeighted(closedReaders), sandboxTurns: semaphore.NewWeighted(sandboxReaders), tenantTurns: semaphore.NewWeighted(tenantReaders),
	}
}

// Opened takes the database, each time that the biller has opened it.
func (s *Server) Opened(db *billdb.DB) {
	db.AddConnections(closedReaders + sandboxReaders + tenantReaders)
	s.db.Store(db)
}

// Run answers from a biller's state until ctx ends. It is biller.Config.Beside.
func (s *Server) Run(ctx context.Context, biller core.Previewer) {
	d := newDesk(biller, ctx.Done())
	s.desk.Store(d)
	defer s.desk.Store(nil)
	d.run(ctx)
}

// Mount adds the routes.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/usage", route(s, parseQuery, s.answer))
	mux.HandleFunc("GET /v1/usage/tenants", route(s, parseTenantsQuery, s.answerTenants))
}

func route[Query, Reply any](s *Server, parse func(*http.Request) (Query, error), answer func(context.Context, *Query) (Reply, error)) http.HandlerFunc {
	return link.Require(func(w http.ResponseWriter, r *http.Request) {
		q, err := parse(r)
		if err == nil {
			err = s.serve(w, r, func(ctx context.Context) (any, error) { return answer(ctx, &q) })
		}
		if err != nil {
			httpapi.Fail(w, err)
		}
	}, link.Reader, link.Operator)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request, answer func(context.Context) (any, error)) error {
	if !s.requests.TryAcquire(1) {
		w.Header().Set("Connection", "close") // to leave the listener room for health checks
		return cell.Errorf(cell.Unavailable, "the biller already has %d requests for usage waiting", MaxRequests)
	}
	defer s.requests.Release(1)
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	reply, err := answer(ctx)
	switch {
	case err == nil:
		httpapi.Reply(w, reply)
	case errors.Is(err, context.DeadlineExceeded):
		return cell.Errorf(cell.Unavailable, "the biller or its database was too busy to answer in %v", patience)
	case cell.CodeOf(err) == "":
		return cell.Errorf(cell.Unavailable, "%v", err)
	}
	return err
}

func (s *Server) answer(ctx context.Context, q *query) (*bills.Usage, error) {
	d := s.desk.Load()
	if d == nil {
		return nil, errLoading
	}
	if err := checkEnds(d.biller.WindowLength(), q.from, q.to); err != nil {
		return nil, err
	}
	fleet := s.fleet(ctx)
	d.present.note(fleet, d.biller.Positions())
	open, err := d.viewOf(ctx, q.tenant)
	if err != nil {
		return nil, err
	}
	if !q.hasFrom {
		q.from = open.closedThrough
	}
	b := newBreakdown(q, d.biller.WindowLength())
	if q.by == bills.ByDay { // so that a zone is refused even for a tenant with no rows
		if _, _, err := b.dayAt(min(q.to, open.asOf)); err != nil {
			return nil, err
		}
	}
	reply := &bills.Usage{Tenant: q.tenant, AsOf: open.asOf, ClosedThrough: open.closedThrough}
	reply.HeldBy, reply.SilentCells = holdersOf(fleet, q.tenant), silentCells(fleet)
	s.noteProof(ctx, d, reply)
	if to := min(q.to, open.closedThrough); q.from < to {
		if err := s.addClosed(ctx, reply, b, to); err != nil {
			return nil, err
		}
	}
	noteOpenLosses(reply, fleet, d.biller.LostCells(), max(q.from, open.closedThrough), q.to)
	if reply.LeftOutBefore, err = s.leftOutBefore(ctx, d, q.from, open.closedThrough); err != nil {
		return nil, err
	}
	for _, row := range open.rows {
		if q.from <= row.start && row.start < q.to {
			b.into(&b.open, row.start).Add(row.Total)
		}
	}
	if b.err != nil {
		return nil, b.err
	}
	if b.fill(reply); q.by == bills.BySandbox {
		err = s.listSandboxes(ctx, reply, q)
	}
	return reply, err
}

// addClosed adds a tenant's bills and their doubts, for the windows before an end that the biller has seen closed.
func (s *Server) addClosed(ctx context.Context, reply *bills.Usage, b *breakdown, end event.Time) error {
	if err := s.closedTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.closedTurns.Release(1)
	db := s.db.Load()
	return readClosed(ctx, db, []string{b.tenant}, func(int) event.Time { return end }, func() error {
		reading, cancel := context.WithCancel(ctx)
		defer cancel()
		span := billdb.Span{From: b.from, To: end}
		if !b.hasParts() || b.by == bills.ByDay && b.zone == time.UTC {
			span.ByDayUntil = end
		}
		err := db.AddTenantRows(reading, b.tenant, span, func(_ string, start event.Time) *sums.Total {
			if b.err != nil {
				cancel()
			}
			return b.into(&b.closed, start)
		})
		if err = cmp.Or(b.err, err); err != nil {
			return err
		}
		return noteDoubts(ctx, db, reply, b.from, end)
	})
}

// readClosed runs a reading of windows that the biller has seen closed, up to a time for each of some tenants.
// It refuses a database that has lost any of those, as in a failover.
func readClosed(ctx context.Context, db *billdb.DB, tenants []string, through func(tenant int) event.Time, read func() error) error {
	before, err := db.LastCommit(ctx)
	if err != nil {
		return err
	}
	closed := sync.OnceValues(func() (billdb.Closed, error) { return db.Closed(ctx) })
	for i, tenant := range tenants {
		if before.ClosedThrough() >= through(i) {
			continue
		}
		if early, err := closed(); err != nil {
			return err
		} else if early.Tenants.Of(tenant) < through(i) {
			return cell.Errorf(cell.Unavailable, "the billing database has gone back, and the biller has yet to close the windows before %v again", through(i))
		}
	}
	if err := read(); err != nil {
		return err
	}
	return before.Verify(ctx) // or else it may have gone back, and closed the windows again, between the readings
}
