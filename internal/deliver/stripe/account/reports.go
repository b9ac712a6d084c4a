package account

import (
	"context"
	"encoding/json"
	"time"

	"github.com/stripe/stripe-go/v85"
)

const maxReports = 1000

// Report counts the events that Stripe accepted and then dropped, for one reason and in a short time.
type Report struct {
	MeterID string // empty if the events named no meter
	Code    string
	Count   int64
	Samples []Sample
}

// Sample is one of a Report's events.
type Sample struct {
	Request string // begins with the event's identifier
	Message string
}

// Reports returns the latest error reports since a time, newest first.
func (a *Account) Reports(ctx context.Context, since time.Time) (reports []Report, err error) {
	params := &stripe.V2CoreEventListParams{
		Types: stripe.StringSlice([]string{"v1.billing.meter.error_report_triggered", "v1.billing.meter.no_meter_found"}),
		Limit: new(pageSize),
	}
	for notice, err := range a.client.V2CoreEvents.List(ctx, params).All(ctx) {
		if err != nil {
			return nil, a.explain("listing error reports", err)
		}
		// The SDK has separate types for the two kinds of report, which have the same fields.
		var report stripe.V1BillingMeterErrorReportTriggeredEvent
		text, err := json.Marshal(notice)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, &report); err != nil {
			return nil, err
		}
		if report.Created.Before(since) || len(reports) >= maxReports {
			break
		}
		reports = append(reports, byReason(&report)...)
	}
	return reports, nil
}

func byReason(notice *stripe.V1BillingMeterErrorReportTriggeredEvent) (reports []Report) {
	if notice.Data.Reason == nil {
		return nil
	}
	for _, reason := range notice.Data.Reason.ErrorTypes {
		report := Report{MeterID: notice.RelatedObject.ID, Code: string(reason.Code), Count: reason.ErrorCount}
		for _, sample := range reason.SampleErrors {
			if sample.Request != nil {
				report.Samples = append(report.Samples, Sample{sample.Request.Identifier, sample.ErrorMessage})
			}
		}
		reports = append(reports, report)
	}
	return reports
}
