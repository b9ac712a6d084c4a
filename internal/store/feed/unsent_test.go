package feed

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func TestUnreadFramesStopEveryReaderButBillersAndHosts(t *testing.T) {
	s := new(server)
	paused, brisk := &backlog{all: &s.unsent}, &backlog{all: &s.unsent}
	paused.add(scarceUnsent + 1)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	w := &walk{ahead: make([]Record, 1)}
	if err := paused.awaitRoom(ctx, w); !errors.Is(err, context.DeadlineExceeded) || w.ahead != nil {
		t.Errorf("a stream with an unread frame got %v, and keeps %d entries", err, len(w.ahead))
	}
	if err := errors.Join(brisk.awaitRoom(ctx, w), s.checkRoom(w), paused.awaitRoom(ctx, &walk{biller: true})); err != nil {
		t.Errorf("a biller or a reader that keeps up got %v", err)
	}
	paused.add(maxUnsent)
	if err := s.checkRoom(w); cell.CodeOf(err) != cell.Unavailable {
		t.Errorf("past the limit, a reader got %v", err)
	}
	if err := errors.Join(s.checkRoom(&walk{biller: true}), s.checkRoom(&walk{wanted: entry.Wanted{Host: "h"}})); err != nil {
		t.Errorf("past the limit, a biller or a host got %v", err)
	}
}

type allRegistered struct{ Source }

func (allRegistered) Registered(string) bool { return true }

func TestOnlyABillersOwnCertificateGetsItsStanding(t *testing.T) {
	s, request := &server{src: allRegistered{}}, &wire.ReadRequest{Biller: cell.OwnedName("tally", "db")}
	for _, c := range []struct {
		peer link.Peer
		want bool
	}{
		{link.Peer{Role: link.Reader, Name: "tally"}, true},
		{link.Peer{Role: link.Operator, Name: "operator"}, true},
		{link.Peer{Role: link.Reader, Name: "reports"}, false},
		{link.Peer{Role: link.Host, Name: "tally"}, false},
	} {
		if got := s.standingOf(request, c.peer).isBiller(); got != c.want {
			t.Errorf("%v counts as the biller: %v", c.peer, got)
		}
	}
}
