package hosted

import (
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host/memjournal"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func newService(t *testing.T, admit func() error) *Service {
	files, quiet := memdisk.New(1), slog.New(slog.DiscardHandler)
	testkit.Check(t, files.MkdirAll("/j"))
	list := testkit.Must(tokens.Open(files, "/j", quiet))
	s := New(Options{Journal: memjournal.New(), Admit: admit, Tokens: list, MaxBytes: tracker.AgentBytes, Log: quiet})
	t.Cleanup(s.Close)
	return s
}

func request(token, body string) Request {
	return Request{Token: token, Body: io.NewSectionReader(strings.NewReader(body), 0, int64(len(body)))}
}

func TestTheRequestOfADaemonThatHasDiedFencesNobody(t *testing.T) {
	s := newService(t, func() error { return nil })
	testkit.Must(s.Start(t.Context(), request("live", `{}`)))
	gone := make(chan struct{})
	close(gone)
	for range 20 { // a select would choose at random
		dead := request("dead", `{}`)
		dead.Gone = gone
		if _, err := s.Start(t.Context(), dead); cell.CodeOf(err) != cell.Unavailable {
			t.Fatalf("the error is %v", err)
		}
	}
	testkit.Check(t, s.Check("live", false))
}

func TestAtLevel1NoRequestKeepsItsToken(t *testing.T) {
	refusal := cell.Errorf(cell.Level, "too low")
	s := newService(t, func() error { return refusal })
	_, startErr := s.Start(t.Context(), request("first", `{}`))
	_, changesErr := s.Changes(t.Context(), request("first", `{"seq":1}`))
	if cell.CodeOf(startErr) != cell.Level || cell.CodeOf(changesErr) != cell.Level || s.Tokens.Of("first") != tokens.Unknown {
		t.Errorf("the errors are %v and %v", startErr, changesErr)
	}
	refusal = nil
	testkit.Must(s.Start(t.Context(), request("first", `{}`)))
}
