package account

import (
	"context"
	"time"

	"github.com/stripe/stripe-go/v85"
)

// Line is a line of an invoice that charges for a meter's usage.
type Line struct {
	Invoice  string // the id
	Draft    bool
	Period   Period
	Quantity float64
	// Step is 0 if Quantity is exact. Otherwise Quantity may be a rounded count of so many of the meter's units.
	Step float64
}

// Lines returns a meter's lines on the invoices that were made for a customer since a time, other than void ones.
func (a *Account) Lines(ctx context.Context, customer, meterID string, since time.Time) (lines []Line, err error) {
	params := &stripe.InvoiceListParams{Customer: &customer, CreatedRange: &stripe.RangeQueryParams{GreaterThanOrEqual: since.Unix()}}
	params.Limit = new(pageSize)
	for invoice, err := range a.client.V1Invoices.List(ctx, params).All(ctx) {
		if err == nil && invoice.Status != stripe.InvoiceStatusVoid && invoice.Lines != nil {
			lines, err = a.appendLines(ctx, lines, invoice, meterID)
		}
		if err != nil {
			return nil, a.explain("reading invoices and their prices", err)
		}
	}
	return lines, nil
}

func (a *Account) appendLines(ctx context.Context, lines []Line, invoice *stripe.Invoice, meterID string) ([]Line, error) {
	all := invoice.Lines.Data
	if invoice.Lines.HasMore {
		params := &stripe.InvoiceListLinesParams{Invoice: &invoice.ID}
		params.Limit, all = new(pageSize), nil
		for line, err := range a.client.V1Invoices.ListLines(ctx, params).All(ctx) {
			if err != nil {
				return nil, err
			}
			all = append(all, line)
		}
	}
	for _, line := range all {
		if line.Period == nil || line.Pricing == nil || line.Pricing.PriceDetails == nil || line.Pricing.PriceDetails.Price == nil {
			continue
		}
		price, err := a.price(ctx, line.Pricing.PriceDetails.Price.ID)
		if err != nil {
			return nil, err
		}
		if price.Recurring == nil || price.Recurring.Meter != meterID {
			continue
		}
		found := Line{invoice.ID, invoice.Status == stripe.InvoiceStatusDraft, Period{utc(line.Period.Start), utc(line.Period.End)}, line.QuantityDecimal, 0}
		if found.Quantity == 0 && line.Quantity != 0 {
			found.Quantity, found.Step = float64(line.Quantity), 1
		}
		if price.TransformQuantity != nil {
			found.Step = float64(price.TransformQuantity.DivideBy)
		}
		lines = append(lines, found)
	}
	return lines, nil
}

// price reads a price only if no subscription has shown it. What delivery needs of a price never changes.
func (a *Account) price(ctx context.Context, id string) (*stripe.Price, error) {
	if known, ok := a.prices.Load(id); ok {
		return known.(*stripe.Price), nil
	}
	price, err := a.client.V1Prices.Retrieve(ctx, id, nil)
	if err == nil {
		a.prices.Store(id, price)
	}
	return price, err
}

// DraftPeriod returns the period whose usage an invoice still takes. It is empty if the
// invoice is final, or was not made at a period's regular end.
func (a *Account) DraftPeriod(ctx context.Context, invoiceID string) (Period, error) {
	if invoiceID == "" {
		return Period{}, nil
	}
	invoice, err := a.client.V1Invoices.Retrieve(ctx, invoiceID, nil)
	if err != nil {
		return Period{}, a.explain("reading an invoice", err)
	}
	if invoice.Status != stripe.InvoiceStatusDraft || invoice.BillingReason != stripe.InvoiceBillingReasonSubscriptionCycle {
		return Period{}, nil
	}
	return Period{utc(invoice.PeriodStart), utc(invoice.PeriodEnd)}, nil
}

// TryInvoices reads one invoice, to show whether the key may.
func (a *Account) TryInvoices(ctx context.Context) error {
	params := &stripe.InvoiceListParams{}
	params.Limit = new(int64(1))
	if err := a.client.V1Invoices.List(ctx, params).Err(); err != nil {
		return a.explain("listing invoices", err)
	}
	return nil
}
