package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/kafka"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"
	"github.com/larchpoint/plimsoll/internal/deliver/webhook"
)

// receiverKind is what --to asks for.
type receiverKind struct {
	name         string // saved in the state, so that no other kind of receiver uses the same state
	keepsPlace   bool   // so --state may be left out
	needsMapping bool
	// open checks the secret and any files, and connects to nothing.
	open func(context.Context, deliver.Options) (deliver.Receiver, error)
}

// receiverKind checks --to. Its errors never quote --to, which may hold a secret.
func (cmd *deliverCmd) receiverKind() (receiverKind, error) {
	switch scheme, _, _ := strings.Cut(cmd.To, ":"); strings.ToLower(scheme) {
	case "http", "https":
		endpoint, err := webhook.ParseURL(cmd.To)
		open := func(_ context.Context, o deliver.Options) (deliver.Receiver, error) { return webhook.Open(endpoint, o) }
		return receiverKind{name: "a webhook", open: open}, err
	case "kafka":
		target, err := kafka.ParseURL(cmd.To, cmd.Insecure)
		open := func(_ context.Context, o deliver.Options) (deliver.Receiver, error) { return kafka.Open(target, o) }
		return receiverKind{name: "Kafka", keepsPlace: true, open: open}, err
	case "stripe":
		address, err := stripe.ParseURL(cmd.To)
		open := func(ctx context.Context, o deliver.Options) (deliver.Receiver, error) {
			return stripe.Open(ctx, stripe.Config{Address: address, MappingFile: cmd.Mapping, Witness: witness.Witness{DSN: cmd.DB}}, o)
		}
		return receiverKind{name: "Stripe", needsMapping: true, open: open}, err
	}
	return receiverKind{}, errors.New("give https://… for a webhook, kafka://BROKERS/TOPIC for Kafka, or stripe: for Stripe")
}
