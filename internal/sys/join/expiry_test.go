package join

import (
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheMetricOfExpiryFollowsTheTokensFile(t *testing.T) {
	r, registry := newRig(t), prometheus.NewPedanticRegistry()
	registry.MustRegister(TokenExpiry{r.path("token")})
	next := r.newToken("db", 5*time.Hour)
	r.write("token", next.Secret())
	sample := testkit.Must(registry.Gather())[0].GetMetric()[0]
	if sample.GetGauge().GetValue() != float64(next.Expires.Unix()) || sample.GetLabel()[0].GetValue() != "db" {
		t.Errorf("got %v for %+v", sample, next.Claims)
	}
	testkit.Check(t, os.Remove(r.path("token")))
	if families := testkit.Must(registry.Gather()); len(families) > 0 {
		t.Errorf("got %v with no token", families)
	}
}
