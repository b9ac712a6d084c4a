package usage

import (
	"cmp"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// The limits of a page of sandboxes.
const defaultLimit, maxLimit = 1000, 10_000

// query is a request that has been checked.
type query struct {
	tenant   string
	from, to event.Time // to is MaxTime if the request has none
	hasFrom  bool
	by       bills.Breakdown
	limit    int
	after    *place // nil for the first page of sandboxes
}

func parseQuery(r *http.Request) (q query, err error) {
	values := r.URL.Query()
	limit, badLimit := httpapi.Limit(values, defaultLimit)
	from, badFrom := parseEnd("from", values.Get("from"), event.Unset)
	to, badTo := parseEnd("to", values.Get("to"), event.MaxTime)
	badParams := httpapi.CheckParams(values, "tenant", "from", "to", "by", "cursor", "limit")
	if err := cmp.Or(httpapi.CheckQuery(r), badParams, badLimit, badFrom, badTo); err != nil {
		return q, err
	}
	q = query{
		tenant: values.Get("tenant"), from: from, to: to, hasFrom: values.Get("from") != "",
		by: bills.Breakdown(values.Get("by")), limit: min(limit, maxLimit),
	}
	switch cursor := values.Get("cursor"); {
	case q.tenant == "":
		return q, cell.Errorf(cell.Invalid, "give the parameter tenant")
	case from > to:
		return q, cell.Errorf(cell.Invalid, "from must not be after to")
	case q.by != "" && q.by != bills.ByWindow && q.by != bills.BySandbox:
		return q, cell.Errorf(cell.Invalid, "by %.80q must be window or sandbox, or be left out", q.by)
	case q.by != bills.BySandbox && cursor+values.Get("limit") != "":
		return q, cell.Errorf(cell.Invalid, "cursor and limit go only with by=sandbox")
	case cursor != "":
		q.after, err = parsePlace(cursor, q.tenant)
	}
	return q, err
}

func parseEnd(name, text string, absent event.Time) (t event.Time, err error) {
	if text == "" {
		return absent, nil
	}
	if err := t.UnmarshalText([]byte(text)); err != nil {
		return t, cell.Errorf(cell.Invalid, "%s: %.300v", name, err)
	}
	return t, nil
}

// checkEnds refuses a range that would divide a window.
func (q *query) checkEnds(window time.Duration) error {
	for _, t := range []event.Time{q.from, q.to} {
		if before := t.Window(window); before != t && t != event.MaxTime {
			return cell.Errorf(cell.Invalid, "from and to must be ends of windows, and %v is not: give %v or %v", t, before, before.Add(window))
		}
	}
	return nil
}
