package usage

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// GET /v1/usage/tenants goes through the database's tenants in the order of their numbers, and so of their sheets.
// Then it goes, by name, through those that the biller has met and that it has not yet been through.

// tenantsQuery is a request that has been checked.
type tenantsQuery struct {
	from   event.Time
	amount func(*bills.Amounts) *big.Int // nil stands for 0
	least  *big.Int
	at     tenantsPlace
}

// tenantsPlace is how far a listing has come.
type tenantsPlace struct {
	Query uint64 // a hash of from and min
	Next  int64  // the number of the database's first tenant that is still to come
	// After is set once the database had no more. It is the last name among the other tenants.
	After *string
}

func parseTenantsQuery(r *http.Request) (q tenantsQuery, err error) {
	values := r.URL.Query()
	from, badFrom := parseEnd("from", values.Get("from"), event.Unset)
	badParams := httpapi.CheckParams(values, "from", "min", "cursor")
	if err := cmp.Or(httpapi.CheckQuery(r), badParams, badFrom); err != nil {
		return q, err
	}
	limit := values.Get("min")
	colon := strings.LastIndexByte(limit, ':')
	q = tenantsQuery{from: from, amount: amountNamed(limit[:max(colon, 0)]), at: tenantsPlace{Query: xxh3.HashString(from.String() + limit)}}
	const longest = 60 // more digits than any sum has
	if digits := limit[colon+1:]; len(digits) <= longest {
		q.least, _ = new(big.Int).SetString(digits, 10)
	}
	switch {
	case values.Get("from") == "":
		return q, cell.Errorf(cell.Invalid, "give the parameter from, such as the start of the month")
	case q.amount == nil:
		return q, cell.Errorf(cell.Invalid, "min %.80q must be AMOUNT:N, where AMOUNT is running_us, vcpu_milli_us, memory_mib_us, values.NAME or sizes_us.NAME", limit)
	case q.least == nil:
		return q, cell.Errorf(cell.Invalid, "min %.80q must end with a whole number, in the amount's own unit", limit)
	case values.Get("cursor") == "":
		return q, nil
	}
	sealed, _ := base64.RawURLEncoding.DecodeString(values.Get("cursor"))
	data, intact := crc.Open(sealed)
	if asked := q.at.Query; !intact || json.Unmarshal(data, &q.at) != nil || q.at.Query != asked {
		return q, cell.Errorf(cell.BadCursor, "cursor must be the cursor of a page of tenants with the same from and min, unchanged, or be left out")
	}
	return q, nil
}

// amountNamed returns nil for a name that is no amount's.
func amountNamed(name string) func(*bills.Amounts) *big.Int {
	switch kind, own, _ := strings.Cut(name, "."); {
	case name == "running_us":
		return func(a *bills.Amounts) *big.Int { return a.RunningUS }
	case name == "vcpu_milli_us":
		return func(a *bills.Amounts) *big.Int { return a.VCPUMilliUS }
	case name == "memory_mib_us":
		return func(a *bills.Amounts) *big.Int { return a.MemoryMiBUS }
	case kind == "values" && own != "" && !event.IsSize(own):
		return func(a *bills.Amounts) *big.Int { return a.Values[own] }
	case kind == "sizes_us" && own != "" && !event.IsSize(own):
		return func(a *bills.Amounts) *big.Int { return a.SizesUS[own] }
	}
	return nil
}

func (s *Server) answerTenants(ctx context.Context, q *tenantsQuery) (*bills.TenantsUsage, error) {
	const longestPage, bytesPerSandbox = 500 * time.Millisecond, 100
	d := s.desk.Load()
	if d == nil {
		return nil, errLoading
	}
	if err := checkEnds(d.biller.WindowLength(), q.from); err != nil {
		return nil, err
	}
	if err := s.tenantTurns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.tenantTurns.Release(1)
	clock.Sleep(ctx, d.pauseForClose(int(d.biller.BookBytes()/bytesPerSandbox)))
	d.present.note(s.fleet(ctx), d.biller.Positions())
	l := tenantsListing{tenantsQuery: q, desk: d, db: s.db.Load(), page: &bills.TenantsUsage{Tenants: []bills.TenantUsage{}}}
	for began := time.Now(); ; {
		if more, err := l.addNext(ctx); err != nil {
			return nil, err
		} else if !more {
			break
		}
		if time.Since(began) > longestPage || len(l.page.Tenants) >= defaultLimit {
			data, _ := json.Marshal(q.at) // numbers and text always encode
			l.page.Cursor = base64.RawURLEncoding.EncodeToString(crc.Seal(data))
			break
		}
	}
	var err error
	l.page.LeftOutBefore, err = s.leftOutBefore(ctx, d, q.from, l.closedThrough)
	return l.page, err
}

// tenantsListing makes one page.
type tenantsListing struct {
	*tenantsQuery
	desk          *desk
	db            *billdb.DB
	page          *bills.TenantsUsage
	others        []string   // nil until they are needed; those that are still to come, in order
	closedThrough event.Time // the latest of any tenant so far
}

// addNext goes through some more tenants, and reports whether others may follow.
func (l *tenantsListing) addNext(ctx context.Context) (more bool, err error) {
	if l.at.After == nil {
		names, sheets, err := l.db.TenantsFrom(ctx, l.at.Next, billdb.TenantsPerRead)
		if err != nil {
			return false, err
		}
		if len(names) > 0 {
			l.at.Next += int64(len(names))
			return true, l.add(ctx, names, func(span billdb.Span, into billdb.Into) error { return l.db.AddRows(ctx, sheets, span, into) })
		}
		l.at.After = new("")
	}
	if l.others == nil {
		if l.others, err = l.findOthers(ctx); err != nil {
			return false, err
		}
	}
	names := l.others[:min(len(l.others), billdb.TenantsPerRead)]
	if len(names) == 0 {
		return false, nil
	}
	l.others, l.at.After = l.others[len(names):], &names[len(names)-1]
	return len(l.others) > 0, l.add(ctx, names, func(span billdb.Span, into billdb.Into) (err error) {
		for i := 0; i < len(names) && err == nil; i++ { // a first window of theirs may have closed meanwhile
			err = l.db.AddTenantRows(ctx, names[i], span, into)
		}
		return err
	})
}

func (l *tenantsListing) findOthers(ctx context.Context) ([]string, error) {
	const atOnce = 1 << 16
	others := map[string]bool{}
	for _, name := range l.desk.biller.Tenants() {
		if name > *l.at.After {
			others[name] = true
		}
	}
	for first := int64(0); first < l.at.Next; first += atOnce {
		listed, _, err := l.db.TenantsFrom(ctx, first, min(atOnce, l.at.Next-first))
		if err != nil {
			return nil, err
		}
		for _, name := range listed {
			delete(others, name)
		}
	}
	return slices.Sorted(maps.Keys(others)), nil
}

// add lists those of some tenants that have used enough. read adds their closed rows.
func (l *tenantsListing) add(ctx context.Context, names []string, read func(span billdb.Span, into billdb.Into) error) error {
	views, err := l.desk.viewsOf(ctx, names)
	if err != nil {
		return err
	}
	type tenant struct {
		closedThrough event.Time
		sums.Total
	}
	var tenants sums.Table[string, tenant]
	span := billdb.Span{From: l.from, ByDayUntil: event.MaxTime}
	for i, name := range names {
		_, t := tenants.At(name)
		t.closedThrough = views[i].closedThrough
		span.To, span.ByDayUntil = max(span.To, t.closedThrough), min(span.ByDayUntil, t.closedThrough)
	}
	l.closedThrough = max(l.closedThrough, span.To)
	err = readClosed(ctx, l.db, names, func(i int) event.Time { return views[i].closedThrough }, func() error {
		return read(span, func(name string, start event.Time) *sums.Total {
			if _, t := tenants.At(name); start < t.closedThrough {
				return &t.Total
			}
			return nil
		})
	})
	for i, name := range names {
		_, t := tenants.At(name)
		for _, row := range views[i].rows {
			if row.start >= l.from {
				t.Add(row.Total)
			}
		}
		if amounts := amountsOf(t.Whole()); cmp.Or(l.amount(&amounts), new(big.Int)).Cmp(l.least) >= 0 {
			l.page.Tenants = append(l.page.Tenants, bills.TenantUsage{Tenant: name, AsOf: views[i].asOf, Amounts: amounts})
		}
	}
	return err
}
