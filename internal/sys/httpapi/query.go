package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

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
