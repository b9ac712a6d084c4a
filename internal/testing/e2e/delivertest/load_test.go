package delivertest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The load has the meter "tokens", the size "gpu", and the dimensions "gpu_type" and "project".
const tenants = 1500

var gpuTypes = []string{"a100", "h100"}

func tenantName(n int) string { return fmt.Sprint("tenant-", n) }

func usage(tenant string, tokens int64, dimensions ...event.Label) event.Event {
	return event.Event{Type: event.Usage, Tenant: tenant, Values: []event.Value{{Name: "tokens", Amount: tokens}}, Dimensions: dimensions}
}

// startLoad saves about 4,000 events a second. When stop returns, every sandbox has been reaped.
func (l *lab) startLoad(seed uint64, grants bool) (stop func()) {
	journal := l.openHost("busy", grants)
	l.Cleanup(func() { testkit.Check(l, journal.Close()) })
	random := rand.New(rand.NewPCG(seed, 1))
	return testkit.Background(l, func(ctx context.Context) error {
		var reaps []event.Event
		for round := 0; clock.Sleep(ctx, 50*time.Millisecond); round++ {
			events := reaps
			reaps = nil
			for i := range 50 {
				dimensions := []event.Label{{Name: "gpu_type", Text: gpuTypes[random.IntN(len(gpuTypes))]}}
				claim := event.Event{Type: event.Claim, Tenant: tenantName(random.IntN(tenants)), Sandbox: fmt.Sprint("sb-", round, "-", i),
					Values: []event.Value{{Name: "memory_mib", Amount: 4096}, {Name: "vcpu_milli", Amount: 2000}},
					Sizes:  []event.Value{{Name: "gpu", Amount: 1 + random.Int64N(8)}}, Dimensions: dimensions}
				events = append(events, claim, usage(claim.Tenant, random.Int64N(1e6)))
				reaps = append(reaps, event.Event{Type: event.Reap, Tenant: claim.Tenant, Sandbox: claim.Sandbox})
			}
			for project := 0; round%40 == 0 && project < 2100; project++ { // a row in several parts
				events = append(events, usage(reaps[0].Tenant, 1, event.Label{Name: "project", Text: fmt.Sprint(project)}))
			}
			if _, err := journal.Append(context.WithoutCancel(ctx), events); err != nil {
				return err
			}
		}
		_, err := journal.Append(context.WithoutCancel(ctx), reaps)
		return err
	})
}

// holdOneTenant has a host with a grant go away, so that windows close only tenant by tenant until back is called.
func (l *lab) holdOneTenant(host string) (back func()) {
	journal := l.openHost(host, true)
	step := event.Event{Type: event.Claim, Tenant: tenantName(0), Sandbox: "on-" + host}
	testkit.Must(journal.Append(l.Context(), []event.Event{step}))
	testkit.Check(l, journal.Close())
	return func() {
		journal = l.openHost(host, true)
		l.Cleanup(func() { testkit.Check(l, journal.Close()) })
		step.Type = event.Reap
		testkit.Must(journal.Append(l.Context(), []event.Event{step}))
	}
}
