package store

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/stall"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

const maxHostsPerPage = 10_000

var (
	hostStates   = []cell.State{cell.StateLive, cell.StateFenced, cell.StateRetired, cell.StateLost, cell.StateDropped}
	pagingParams = []string{"limit", "after", "state", "prefix"}
)

func (s *server) hosts(_ http.ResponseWriter, r *http.Request) (any, error) {
	params := r.URL.Query()
	query, err := parseHostQuery(params)
	if err != nil {
		return nil, err
	}
	list, err := onLoop(r.Context(), s, func(now clock.Now) (*stall.HostList, error) { return s.core.ListHosts(query, now) })
	if err != nil {
		return nil, err
	}
	page := list.Page()
	if !slices.ContainsFunc(pagingParams, params.Has) {
		page.Counts = nil
	}
	return page, nil
}

func parseHostQuery(params url.Values) (stall.HostQuery, error) {
	q := stall.HostQuery{Host: params.Get("host"), Prefix: params.Get("prefix")}
	single := maps.Clone(params)
	single.Del("state") // which may be repeated
	if err := httpapi.CheckParams(single, "host", "prefix", "state", "limit", "after", httpapi.LevelParam); err != nil {
		return q, err
	}
	if params.Has("host") && q.Host == "" {
		return q, cell.Errorf(cell.Invalid, `"host" is empty: leave it out for every host`)
	}
	if text := params.Get("limit"); text != "" {
		limit, err := strconv.Atoi(text)
		if err != nil || limit < 1 || limit > maxHostsPerPage {
			return q, cell.Errorf(cell.Invalid, "limit must be a number from 1 to %d, not %.40q", maxHostsPerPage, text)
		}
		q.Limit = limit
	}
	if text := params.Get("after"); text != "" {
		host, number, _ := strings.Cut(text, "/")
		epoch, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return q, cell.Errorf(cell.Invalid, "after must be host/epoch, as a reply's next is, not %.300q", text)
		}
		q.After = event.Producer{Host: host, Epoch: event.Epoch(epoch)}
	}
	for _, word := range strings.Fields(strings.ReplaceAll(strings.Join(params["state"], " "), ",", " ")) {
		if !slices.Contains(hostStates, cell.State(word)) {
			return q, cell.Errorf(cell.Invalid, "state must be one or more of %v, not %.40q", hostStates, word)
		}
		q.States = append(q.States, cell.State(word))
	}
	return q, nil
}
