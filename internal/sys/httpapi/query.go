package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
)

// CheckQuery refuses a query that does not parse. URL.Query would leave out the faulty parameter,
// and so drop a filter or a cursor.
func CheckQuery(r *http.Request) error {
	if _, err := url.ParseQuery(r.URL.RawQuery); err != nil {
		return cell.Errorf(cell.Invalid, "the query does not parse: %v; separate parameters with &, and write ; as %%3B and %% as %%25", err)
	}
	return nil
}

// CheckParams refuses a parameter that is not known, or is repeated.
func CheckParams(query url.Values, known ...string) error {
	for name, values := range query {
		switch {
		case !slices.Contains(known, name):
			return cell.Errorf(cell.Invalid, "unknown parameter %.80q: this request takes %s", name, strings.Join(known, ", "))
		case len(values) > 1:
			return cell.Errorf(cell.Invalid, "%s must have one value, or be left out", name)
		}
	}
	return nil
}

// Limit returns the parameter limit, or usual if the query has none.
func Limit(query url.Values, usual int) (int, error) {
	text := query.Get("limit")
	if text == "" {
		return usual, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 {
		return 0, cell.Errorf(cell.Invalid, "limit %.80q must be a whole number from 1", text)
	}
	return limit, nil
}

// Wait returns the parameter wait, which is cut to five minutes, or 0 if the query has none.
func Wait(query url.Values) (time.Duration, error) {
	const longest = 5 * time.Minute
	text := query.Get("wait")
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, cell.Errorf(cell.Invalid, "wait %.80q must be a duration such as 30s", text)
	}
	return min(wait, longest), nil
}
