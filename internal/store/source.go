package store

import (
	"context"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// source is the replica as a feed.Source.
type source struct {
	*replica.Replica
	server *server
}

func (s source) Identity() (feed.Identity, error) {
	// In this order, so that the verdict is no older than the identity.
	id := s.server.identity()
	id.LogCurrent = s.Serving() == nil
	id.Confirmed = id.LogCurrent && id.Life != 0 && s.server.progress.Load().confirmedLife == id.Life
	return id, s.server.serving()
}

func (s *server) identity() feed.Identity {
	id, status := s.replica.Identity(), s.replica.Status()
	out := feed.Identity{Cell: id.Cell, Life: id.Life, Window: id.Window, Replicas: status.Replicas}
	out.BusyLeader = status.Role == cell.Leader && s.hostsConnected.Load() > flow.LargeCell
	if len(id.Earlier) > 0 {
		out.EarlierLives = map[uint64]uint64{}
		for _, life := range id.Earlier {
			out.EarlierLives[life.ID] = life.LastIndex
		}
	}
	return out
}

func (s source) Read(lo, hi uint64, maxBytes int, wanted entry.Wanted) ([]feed.Record, error) {
	entries, err := s.Sift(lo, hi, maxBytes, wanted)
	return feed.Records(entries), err
}

func (s source) History() feed.History {
	return feed.History{Log: s.Log(), Index: s.Index(), Definitions: &s.server.definitions}
}

func (s source) Registered(owned string) bool {
	registered, _ := onLoop(context.Background(), s.server, func(clock.Now) (bool, error) { // false once the replica has stopped
		l, _ := s.server.core.Ledger()
		name, owner := cell.SplitOwner(owned)
		if owner != "" {
			name = l.PositionName(name, owner)
		}
		return l.Reader(name) != nil, nil
	})
	return registered
}

func (s source) Unsealed(from, to event.Time, limit int) (feed.Unsealed, error) {
	return onLoop(context.Background(), s.server, func(clock.Now) (feed.Unsealed, error) {
		l, index := s.server.core.Ledger()
		windows, losses := l.Unsealed(from, to, limit)
		return feed.Unsealed{Index: index, Watermark: l.Watermark(), Windows: windows, Losses: losses}, nil
	})
}

func (s source) OpenWindow(start event.Time) (*wire.Window, []*wire.Loss, bool) {
	type answer struct {
		window *wire.Window
		losses []*wire.Loss
		open   bool
	}
	// This fails only once the replica has stopped. The feed then turns to the log, which says so.
	a, _ := onLoop(context.Background(), s.server, func(clock.Now) (a answer, _ error) {
		l, _ := s.server.core.Ledger()
		end := start.Add(s.server.core.Identity().Window)
		w, losses := l.Open(start, end)
		if w.Events > 0 {
			a.window = w.Wire()
		}
		a.losses, a.open = losses, l.Watermark() < end
		return a, nil
	})
	return a.window, a.losses, a.open
}

func (s source) Early(start event.Time) *wire.Early {
	early, err := onLoop(context.Background(), s.server, func(clock.Now) (func() *wire.Early, error) {
		l, index := s.server.core.Ledger()
		return l.Early(index, start, s.server.core.Identity().Window), nil
	})
	if err != nil {
		return nil // the replica has stopped
	}
	return early()
}
