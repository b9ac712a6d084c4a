package report

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

// Usage compares the running time that was billed with what is owed.
type Usage struct {
	OwedS   float64 `json:"owed_s"`
	BilledS float64 `json:"billed_s"`
	// ByRules is the share of OwedS where the events cannot tell what really ran.
	ByRules float64 `json:"by_rules"`
}

// checkUsage holds the sum of the bills to what the sandboxes did.
func (r *Report) checkUsage(v *check.Violations, w *workload.Workload, all *Record) {
	owed, billed := new(truth.Account), new(truth.Account)
	owed.Merge(all.Owed)
	shared := make([][]truth.Landed, w.Billers)
	for _, c := range all.Cells {
		owed.Merge(c.Owed)
		shared[c.Cell%w.Billers] = append(shared[c.Cell%w.Billers], c.Shared...)
	}
	for _, landed := range shared {
		chargeShared(v, w, owed, landed, w.AccountedUntil(all.Origin))
	}
	for _, b := range all.Billers {
		billed.Merge(b.Charged)
	}
	r.Usage = Usage{OwedS: owed.Running(), BilledS: billed.Running()}
	if r.Usage.OwedS > 0 {
		r.Usage.ByRules = float64(owed.ByRulesUS) / 1e6 / r.Usage.OwedS
	}
	for _, difference := range truth.Differences(owed, billed) {
		v.Addf("P9", "%s", difference)
	}
}

// chargeShared counts the events of one biller's cells: by the truth for stories, and by the rules
// for a trace.
func chargeShared(v *check.Violations, w *workload.Workload, owed *truth.Account, landed []truth.Landed, until event.Time) {
	histories := truth.BySandbox(landed, func(e *truth.Landed) *truth.Landed { return e })
	for _, story := range w.Stories() {
		name := [2]string{story.Tenant, story.Sandbox}
		if err := story.Charge(owed, histories[name], until, w.ClockSkew); err != nil {
			v.Addf("P9", "%v", err)
		}
		delete(histories, name)
	}
	for name, history := range histories {
		owed.ChargeByRules(name[0], truth.ByRules(history, until))
	}
}
