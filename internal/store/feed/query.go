package feed

import (
	"net/url"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// parseFilter refuses a filter that is empty, which would otherwise select more than was meant.
func parseFilter(query url.Values) (w entry.Wanted, err error) {
	for _, name := range []string{"host", "tenant", "sandbox", "from", "to"} {
		if query.Has(name) && query.Get(name) == "" {
			return w, cell.Errorf(cell.Invalid, "%s must have one value, or be left out", name)
		}
	}
	w = entry.Wanted{Host: query.Get("host"), Tenant: query.Get("tenant"), Sandbox: query.Get("sandbox")}
	if w.From, err = parseTime(query, "from"); err != nil {
		return w, err
	}
	if w.To, err = parseTime(query, "to"); err != nil {
		return w, err
	}
	if w.To != event.Unset && w.To < w.From {
		return w, cell.Errorf(cell.Invalid, "to is before from")
	}
	return w, nil
}

func parseTime(query url.Values, name string) (event.Time, error) {
	if !query.Has(name) {
		return event.Unset, nil
	}
	// In a query, the + of an offset that was not escaped reads as a space.
	text := query.Get(name)
	if at := len(text) - len("+00:00"); at > 0 && text[at] == ' ' {
		text = text[:at] + "+" + text[at+1:]
	}
	t, err := event.ParseTime(text)
	if err != nil {
		return t, cell.Errorf(cell.Invalid, "%s: %v", name, err)
	}
	return t, nil
}
