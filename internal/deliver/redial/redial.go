// Package redial has an HTTP transport that leaves its connections after a failure. A connection that is reused
// may be dead, or lead to an old address or a broken server, while a new one would work.
package redial

import (
	"net/http"
	"sync/atomic"
	"time"
)

// leastAge is how long connections are used whatever they answer, so that a run of refusals does not cost a handshake each.
const leastAge = 2 * time.Second

// Transport is an http.RoundTripper.
type Transport struct {
	settings *http.Transport
	present  atomic.Pointer[pool]
}

type pool struct {
	*http.Transport
	made time.Time
}

// New returns a Transport that uses clones of another.
func New(settings *http.Transport) *Transport {
	t := &Transport{settings: settings}
	t.present.Store(t.newPool())
	return t
}

func (t *Transport) newPool() *pool { return &pool{t.settings.Clone(), time.Now()} }

// RoundTrip implements http.RoundTripper. Requests that are under way finish on their old connections.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	used := t.present.Load()
	reply, err := used.RoundTrip(request)
	failed := err != nil || reply.StatusCode/100 != 2
	if failed && time.Since(used.made) >= leastAge && t.present.CompareAndSwap(used, t.newPool()) {
		used.CloseIdleConnections()
	}
	return reply, err
}

// CloseIdleConnections is called by the method of that name of http.Client.
func (t *Transport) CloseIdleConnections() { t.present.Load().CloseIdleConnections() }
