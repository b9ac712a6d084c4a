package account

import (
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// pacer delays each request until Stripe's rate limits should allow it. While Stripe answers that
// a limit is exceeded all the same, the pacer repeats the request for a few seconds.
type pacer struct {
	all, reads *rate.Limiter
	next       http.RoundTripper
}

func (p pacer) RoundTrip(request *http.Request) (*http.Response, error) {
	for pause := 100 * time.Millisecond; ; pause *= 2 {
		response, err := p.sendInTurn(request)
		if err != nil || response.StatusCode != http.StatusTooManyRequests || pause > 2*time.Second {
			return response, err
		}
		response.Body.Close()
		clock.Sleep(request.Context(), pause+rand.N(pause))
		if request.GetBody == nil {
			continue
		}
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

func (p pacer) sendInTurn(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		if err := p.reads.Wait(request.Context()); err != nil {
			return nil, err
		}
	}
	if err := p.all.Wait(request.Context()); err != nil {
		return nil, err
	}
	// The transport must not repeat a call unseen. Stripe's answer, that it has the event, would then look like a lost state.
	once := *request
	once.GetBody = nil
	return p.next.RoundTrip(&once)
}

// limitTo keeps a limiter's burst and rate together within perSecond.
func limitTo(limiter *rate.Limiter, perSecond int) {
	burst := max(1, perSecond/100)
	limiter.SetBurst(burst)
	limiter.SetLimit(rate.Limit(max(1, perSecond-burst)))
}
