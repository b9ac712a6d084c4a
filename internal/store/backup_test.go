package store

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// untakenReply is a client that takes nothing until its deadline is cut short by ended.
type untakenReply struct {
	*httptest.ResponseRecorder
	deadline time.Time
	writing  *sync.WaitGroup
	ended    chan struct{}
}

func (r *untakenReply) SetWriteDeadline(t time.Time) error {
	r.deadline = t
	return nil
}

func (r *untakenReply) Write(data []byte) (int, error) {
	r.writing.Done()
	<-r.ended
	return len(data), nil
}

func TestUntakenPartsOfABackupAreFewAndHaveADeadline(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	handler := sendPart(make(chan struct{}, maxBackupReplies), func(*http.Request) ([]byte, error) { return []byte("part"), nil })
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	var writing, serving sync.WaitGroup
	ended := make(chan struct{})
	for range maxBackupReplies {
		reply := &untakenReply{ResponseRecorder: httptest.NewRecorder(), writing: &writing, ended: ended}
		writing.Add(1)
		serving.Go(func() { handler(reply, request) })
		if writing.Wait(); reply.deadline.IsZero() || time.Until(reply.deadline) > 30*time.Second {
			t.Errorf("a reply has the deadline %v", reply.deadline)
		}
	}
	refused, served := httptest.NewRecorder(), httptest.NewRecorder()
	handler(refused, request)
	close(ended)
	serving.Wait()
	if handler(served, request); refused.Code != http.StatusServiceUnavailable || served.Body.String() != "part" {
		t.Fatalf("one more got %d, and the next %q", refused.Code, served.Body)
	}
}
