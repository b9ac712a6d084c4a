package delivertest

import (
	"math/big"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAVoidAndACreditReachEachReceiverOnce(t *testing.T) {
	t.Parallel()
	l := newLab(t)
	l.startCell()
	l.startBiller()
	journal, a := l.openHost("here", false), &absence{lab: l, tenant: tenantName(0)}
	t.Cleanup(func() { testkit.Check(t, journal.Close()) })
	deliveries, couriers := map[string]*delivery{}, map[string]*process{}
	for name := range receivers {
		deliveries[name] = l.startReceiver(name)
		couriers[name] = l.start(l.binary, deliveries[name].command()...)
	}
	run := func(sandbox string) (from, to event.Time) {
		from = l.save(journal, gpuEvent(event.Claim, a.tenant, sandbox))
		return from, l.save(journal, gpuEvent(event.Reap, a.tenant, sandbox))
	}
	keptFrom, keptTo := run("kept")
	from, to := run("voided")
	metered := l.save(journal, []event.Event{usage(a.tenant, 7000, event.Label{Name: "model", Text: "away"})})
	billed := l.readBills(soon())
	for _, d := range deliveries {
		l.awaitDelivered(d, billed)
	}

	adjust := []string{"adjust", "--store", "test=" + l.store, "--db", l.db, "--tenant", a.tenant, "--reason", "a test"}
	for range 2 {
		l.run(append(adjust, "--id", "void", "--void", "--sandbox", "voided", "--from", from.String(), "--to", to.String())...)
		l.run(append(adjust, "--id", "credit", "--credit", "values.tokens=2000", "--dimension", "model=away", "--for", metered.Window(time.Second).String())...)
		billed = l.readBills(soon())
		for _, courier := range couriers { // about when it is sending the adjustments
			courier.kill()
			courier.start()
		}
	}
	if gpuUS, tokens := a.used(billed); gpuUS.Cmp(big.NewInt(int64(keptTo-keptFrom)*absentGPUs)) != 0 || tokens.Int64() != 5000 {
		t.Fatalf("the bills have %v GPU-µs and %v tokens", gpuUS, tokens)
	}
	for _, d := range deliveries {
		l.awaitDelivered(d, billed)
	}
}
