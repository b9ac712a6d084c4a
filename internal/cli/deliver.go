package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/service"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// secretVariable holds the receiver's secret. No flag does, since every user can read a command line.
const secretVariable = "PLIMSOLL_SECRET"

type deliverCommands struct {
	Run    deliverCmd       `cmd:"" default:"withargs" help:"Send each closed window's bills to a webhook, Kafka or Stripe. The word 'run' may be left out."`
	List   deliverListCmd   `cmd:"" group:"Operations" help:"Print the rows that a receiver has refused, and other problems of a delivery."`
	Settle deliverSettleCmd `cmd:"" group:"Operations" help:"Drop entries that --start-over or a restore has listed, once you have dealt with them."`
}

type deliverCmd struct {
	dbFlags
	To         string `required:"" help:"The receiver: https://… for a webhook, kafka://BROKERS/TOPIC, or stripe:." placeholder:"RECEIVER"`
	State      string `help:"A file, or a directory for one, that keeps the place and any refused rows. Kafka can do without." placeholder:"FILE"`
	SecretFile string `help:"A file with the webhook's signing secrets, Kafka's password or Stripe's key. Otherwise the variable PLIMSOLL_SECRET has them." placeholder:"FILE"`
	Mapping    string `help:"For stripe:, a YAML file that maps tenants to customers, and amounts to meters. It is read again when it changes." placeholder:"FILE"`
	IDPrefix   string `name:"id-prefix" help:"Begins each event's id. Billing databases that share a webhook or a topic each need their own." placeholder:"TEXT"`
	// DryRun shows what a receiver would get, and has no gain to measure. It is off because it delivers nothing.
	// Turn it on to try a new receiver or mapping. See journal/470-delivering-bills.md.
	DryRun    bool `help:"Print what would be sent, change nothing, and exit."`
	StartOver bool `help:"Forget the saved place, and send every row again under the same id." typed:""`
	// Insecure reaches a database or brokers that have no certificate; no gain in speed was measured. It is off because
	// passwords and bills could go to an impostor. Turn it on only on a private network. See journal/470-delivering-bills.md.
	Insecure bool   `help:"Allow PostgreSQL, Kafka and --metrics-listen other than on loopback without TLS."`
	TLSDir   string `name:"tls-dir" help:"A directory with ca.pem, cert.pem and key.pem, for mutual TLS on --metrics-listen." placeholder:"DIR"`
	metricsFlags
	volatileFlags
}

func (cmd *deliverCmd) security() netFlags {
	return netFlags{TLSDir: cmd.TLSDir, Insecure: cmd.Insecure}
}

func (cmd *deliverCmd) checkFlags() error {
	kind, err := cmd.receiverKind()
	if err != nil {
		return usagef("--to: %w", err)
	}
	if cmd.State == "" && !kind.keepsPlace && !cmd.DryRun {
		return usagef("give --state, a file in which to keep what %s has been sent", kind.name)
	}
	if kind.needsMapping && cmd.Mapping == "" {
		return usagef("give --mapping, a YAML file with Stripe's customers and meters")
	}
	if kind.needsMapping && cmd.IDPrefix != "" {
		return usagef("for Stripe, put `prefix` in the mapping in place of --id-prefix")
	}
	if !regexp.MustCompile(`^[\w.:-]{0,32}$`).MatchString(cmd.IDPrefix) {
		return usagef("--id-prefix takes up to 32 letters, digits, dots, colons, hyphens or underscores")
	}
	if err := cmd.metricsFlags.checkFlags(); err != nil {
		return err
	}
	return cmd.checkDB(cmd.Insecure)
}

// checkConfig opens the receiver with a temporary state. Opening a receiver connects to nothing.
func (cmd *deliverCmd) checkConfig() error {
	if err := cmd.checkMetrics(cmd.security()); err != nil {
		return err
	}
	trial := *cmd
	trial.State = ""
	options := deliver.Options{Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	return trial.withCourier(context.Background(), options, func(*deliver.Courier) error { return nil })
}

func (cmd *deliverCmd) Run(ctx context.Context, c *console) error {
	if err := cmd.checkMetrics(cmd.security()); err != nil {
		return err
	}
	if cmd.StartOver && cmd.State == "" {
		c.Log.Warn("with no --state, rows that have changed cannot be listed: compare the receiver's totals with `plimsoll bills`")
	}
	registry := prometheus.NewRegistry()
	options := deliver.Options{Log: c.Log, Metrics: registry}
	if cmd.DryRun {
		options.DryRun = c.Out
	}
	return cmd.withCourier(ctx, options, func(courier *deliver.Courier) error {
		delivery := service.New(courier, c.Log, registry)
		if cmd.DryRun {
			return delivery.RunOnce(ctx)
		}
		return cmd.serveBeside(ctx, cmd.security(), registry, delivery.Ready, func(ctx context.Context) error {
			err := delivery.Run(ctx)
			if err != nil && cmd.MetricsListen != "" { // a process that exited could not raise the alert
				c.Log.Error("delivery has stopped until a person acts", "error", err)
				<-ctx.Done()
			}
			return err
		})
	})
}

// withCourier opens the state and the receiver for as long as use runs.
func (cmd *deliverCmd) withCourier(ctx context.Context, options deliver.Options, use func(*deliver.Courier) error) (err error) {
	kind, err := cmd.receiverKind()
	if err != nil {
		return err
	}
	if options.Secret, err = cmd.secret(); err != nil {
		return err
	}
	if options.State, err = cmd.openState(ctx, kind.name); err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	defer func() { err = errors.Join(err, options.State.Close()) }()
	receiver, err := kind.open(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, receiver.Close()) }()
	source := service.NewDatabase(cmd.DB)
	source.Adjustments = kind.needsMapping // whose entries have dates
	defer source.Close()
	return use(&deliver.Courier{
		Source: source, Receiver: receiver, State: options.State, Volatile: cmd.State == "" && !cmd.DryRun,
		StartOver: cmd.StartOver, IDPrefix: cmd.IDPrefix, StartedAt: event.TimeOf(time.Now()),
	})
}

func (cmd *deliverCmd) openState(ctx context.Context, receiver string) (*state.Store, error) {
	switch {
	case cmd.DryRun:
		return state.OpenCopy(ctx, cmd.State, receiver)
	case cmd.State == "":
		return state.InMemory(ctx, receiver)
	}
	if err := cmd.checkDurable(cmd.State); err != nil {
		return nil, err
	}
	return state.Open(ctx, cmd.State, receiver)
}

func (cmd *deliverCmd) secret() (string, error) {
	if cmd.SecretFile == "" {
		return strings.TrimSpace(os.Getenv(secretVariable)), nil
	}
	text, err := os.ReadFile(cmd.SecretFile)
	if failure, ok := errors.AsType[*os.PathError](err); ok { // the path is left out, in case it is the secret itself
		return "", fmt.Errorf("--secret-file cannot be read: %w", failure.Err)
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if secret == "" {
		return "", errors.New("--secret-file is empty")
	}
	return secret, nil
}
