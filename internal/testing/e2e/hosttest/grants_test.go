package hosttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	embedded "github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func (h *host) grants() (all bool, tenants []string) {
	h.Helper()
	var list embedded.Grants
	h.check(h.call("GET", "/v1/grants", "", &list))
	for _, g := range list.Grants {
		tenants = append(tenants, g.Tenant)
	}
	return list.All, tenants
}

func (h *host) wantGrants(want ...string) {
	h.Helper()
	h.eventually(fmt.Sprint("the grants ", want), func() bool {
		all, tenants := h.grants()
		return !all && slices.Equal(tenants, want)
	})
}

// post appends one event for the tenant, in a sandbox that the history expects.
func (h *host) post(query, kind, tenant, more string) (embedded.Saved, error) {
	var reply struct{ Saved []embedded.Saved }
	sandbox := h.sandbox()
	body := fmt.Sprintf(`{"id":"%d","type":%q,"tenant":%q,"sandbox":"%[1]d"%[4]s}`, sandbox, kind, tenant, more)
	if err := h.call("POST", "/v1/events"+query, body, &reply); err != nil {
		return embedded.Saved{}, err
	}
	return reply.Saved[0], nil
}

func (l *lab) tenantWatermark(tenant string) (w cell.Watermark) {
	l.Helper()
	l.eventually("the watermark of "+tenant, func() bool {
		resp, err := http.Get("http://" + l.addrs[0] + "/v1/watermark?tenant=" + url.QueryEscape(tenant))
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&w) == nil
	})
	return w
}

// landedOf reads all that a host has landed, by tenant.
func (l *lab) landedOf(name string) map[string]event.Event {
	landed := map[string]event.Event{}
	stream := l.client.Stream(l.ctx, reader.StreamOptions{Host: name})
	defer stream.Close()
	l.check(stream.Each(l.ctx, func(page *reader.Page) error {
		for _, batch := range page.Batches {
			for _, e := range batch.All() {
				landed[e.Tenant] = *e
			}
		}
		return nil
	}))
	return landed
}

// withOwnTenants starts an agent whose events the lab's history does not follow.
func (l *lab) withOwnTenants(flags ...string) *host {
	l.history.unfollow()
	h := l.hostAt("h").runAgent(l.store, "/v1/grants", flags...)
	h.wantGrants()
	return h
}

func TestP10AnAbsentHostHoldsOnlyItsOwnTenants(t *testing.T) {
	l := newLab(t)
	h := l.withOwnTenants("--grants")
	const own = "ünï & co"
	testkit.Must(h.post("", "claim", own, ""))
	l.check(h.call("POST", "/v1/grants", `{"tenant":"ahead"}`, new(embedded.Grant)))
	h.end(syscall.SIGKILL)
	h.runAgent(l.nowhere, "/v1/grants", "--grants").wantGrants("ahead", own)

	kept := testkit.Must(h.post("", "claim", "ahead", ""))
	renew := testkit.Must(h.post("", "renew", "renewed", ""))
	forced := testkit.Must(h.post("?ungranted=save", "claim", "forced", ""))
	began := time.Now()
	_, err := h.post("", "wake", "refused", "")
	refusal, _ := errors.AsType[*cell.Error](err)
	if cell.CodeOf(err) != cell.NoGrant || !slices.Equal(refusal.Events, []int{1}) || !slices.Equal(refusal.Tenants, []string{"refused"}) || time.Since(began) < 2*time.Second {
		t.Fatalf("a wake with no grant got %+v after %v", refusal, time.Since(began))
	}

	goal := event.TimeOf(time.Now().Add(time.Second))
	l.eventually("a stranger's windows become final", func() bool { return l.tenantWatermark("t").Watermark > goal })
	held, whole := l.tenantWatermark(own), testkit.Must(l.client.Watermark(l.ctx))
	if held.Watermark != whole.Watermark || held.Watermark > kept.Time || len(held.HeldBy) != 1 || held.HeldBy[0].Host != "h" {
		t.Fatalf("the host's own tenant has %+v, and the cell %v", held, whole.Watermark)
	}
	if slices.ContainsFunc(l.tenantWatermark("t").HeldBy, func(by cell.Holder) bool { return by.Host == "h" }) {
		t.Fatal("the absent host is said to hold a stranger")
	}

	h.end(syscall.SIGKILL)
	l.run("host", "adopt", "--from", h.dir, "--store", l.store)
	landed := l.landedOf("h")
	if got := landed["ahead"].Time; got != kept.Time || len(landed) != 4 {
		t.Errorf("an event that was saved under a grant at %v lands at %v, among %v", kept.Time, got, landed)
	}
	for tenant, saved := range map[string]embedded.Saved{"renewed": renew, "forced": forced} {
		if e := landed[tenant]; e.Time <= goal || e.ReportedTime > saved.Time || !e.Moved() || e.ClockFault {
			t.Errorf("an event with no grant, saved at %v, lands as %+v, and its tenant was final up to %v", saved.Time, e, goal)
		}
	}
}

func TestAGrantLastsWhileItIsNeeded(t *testing.T) {
	l := newLab(t)
	h := l.withOwnTenants("--grants", "--grant-idle", "200ms")
	var hold embedded.Hold
	l.check(h.call("POST", "/v1/holds", `{"tenant":"holding","ttl":"5m"}`, &hold))
	testkit.Must(h.post("", "claim", "running", `,"values":{"lease_ms":600000}`))
	testkit.Must(h.post("", "claim", "lapsed", `,"values":{"lease_ms":1}`))
	h.wantGrants("holding", "running")
	if saved := testkit.Must(h.post("", "reap", "holding", fmt.Sprintf(`,"hold":%q`, hold.Token))); saved.Time != hold.Time {
		t.Errorf("the hold was taken at %v, and its event is saved at %v", hold.Time, saved.Time)
	}
	h.wantGrants("running")

	h.end(syscall.SIGTERM)
	h.runAgent(l.store, "/v1/grants")
	l.eventually("the grant for all tenants alone", func() bool {
		all, tenants := h.grants()
		return all && len(tenants) == 0
	})
	h.end(syscall.SIGTERM)
	h.runAgent(l.store, "/v1/grants", "--grants").wantGrants("running")

	for path, body := range map[string]string{"/v1/grants": `{}`, "/v1/events?ungranted=yes": `{"type":"claim","tenant":"a","sandbox":"b"}`} {
		if err := h.call("POST", path, body, new(any)); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("%s with %s got %v", path, body, err)
		}
	}
}

// TestWhatAGrantCostsAClaim prints the times of claims that have their grant and that need one, in turn.
func TestWhatAGrantCostsAClaim(t *testing.T) {
	if *measure == 0 {
		t.Skip("give -measure a duration")
	}
	h := newLab(t).withOwnTenants("--grants")
	testkit.Must(h.post("", "claim", "usual", ""))
	took := map[string][]time.Duration{}
	for i, end := 0, time.Now().Add(*measure); time.Now().Before(end); i++ {
		for kind, tenant := range map[string]string{"granted": "usual", "new": fmt.Sprint("new-", i)} {
			time.Sleep(7 * time.Millisecond)
			began := time.Now()
			testkit.Must(h.post("", "claim", tenant, ""))
			took[kind] = append(took[kind], time.Since(began))
		}
	}
	for kind, times := range took {
		slices.Sort(times)
		t.Logf("%d %s: median %v, 99th percentile %v", len(times), kind, times[len(times)/2], times[len(times)*99/100])
	}
}
