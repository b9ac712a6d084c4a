package store

import (
	"maps"
	"net/http"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// names needs no leader, so that an election does not delay a bill.
func (s *server) names(w http.ResponseWriter, r *http.Request) {
	var request cell.NamesRequest
	var names cell.Names
	err := httpapi.Decode(w, r, &request)
	if err == nil {
		names, err = onLoop(r.Context(), s, func(clock.Now) (cell.Names, error) { return s.core.Names(request) })
	}
	if err != nil {
		httpapi.Fail(w, err)
		return
	}
	httpapi.Reply(w, names)
}

func (s *server) takeBills(w http.ResponseWriter, r *http.Request) (any, error) {
	// JSON can take six bytes for each of a tenant's name.
	const partBytes = httpapi.MaxControlBytes + 6*event.MaxBytes
	var part cell.Bills
	if err := httpapi.DecodeUpTo(w, r, partBytes, &part); err != nil {
		return nil, err
	}
	if word := part.Word; word != nil {
		return nil, s.change(r, func(done func(error), now clock.Now) { s.core.TakeWord(*word, done, now) })
	}
	if part.Level > cell.HighestLevel {
		return nil, cell.Errorf(cell.Level, "the bills are of level %d, and this replica understands level %d: upgrade the replicas", part.Level, cell.HighestLevel)
	} else if part.Level != 0 {
		return nil, s.change(r, func(done func(error), now clock.Now) { s.core.RegainLevel(part.Level, done, now) })
	}
	names, err := runs.Decode(part.Names)
	if err != nil {
		return nil, cell.Errorf(cell.Invalid, "%v", err)
	}
	bills := &wire.Bills{Names: names.Wire(), Before: int64(part.Before), LandedBefore: int64(part.LandedBefore), Earlier: part.Earlier, Except: part.Except}
	bills.IncompleteFrom, bills.LateThrough = int64(part.IncompleteFrom), int64(part.LateThrough)
	for _, r := range part.Runs {
		bills.Runs = append(bills.Runs, &wire.BilledRun{Run: r.Run, Host: r.Host, Epoch: uint32(r.Epoch), Since: int64(r.Since)})
	}
	for _, tenant := range slices.Sorted(maps.Keys(part.Held)) {
		bills.Held = append(bills.Held, &wire.HeldTenant{Tenant: tenant, Before: int64(part.Held[tenant])})
	}
	for _, start := range slices.Sorted(maps.Keys(part.Digests)) {
		bills.Windows = append(bills.Windows, &wire.BilledWindow{Start: int64(start), Digest: uint64(part.Digests[start])})
	}
	return nil, s.change(r, func(done func(error), now clock.Now) { s.core.TakeBills(bills, part.From, done, now) })
}
