// Package cli is the plimsoll command. commands.go lists the subcommands.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/join"
	"github.com/larchpoint/plimsoll/internal/sys/logqueue"
	"github.com/larchpoint/plimsoll/internal/sys/release"
)

// console is where a command reads, prints and logs.
type console struct {
	In  io.Reader
	Out io.Writer
	Err io.Writer
	Log *slog.Logger
}

// JSON prints v.
func (c *console) JSON(v any) error {
	encoder := json.NewEncoder(c.Out)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// patiently limits a wait for the addresses, and says whom it is for if it lasts. The console is
// not free until done has returned.
func (c *console) patiently(ctx context.Context, limit time.Duration, addrs ...string) (_ context.Context, done func()) {
	const quiet = 2 * time.Second // longer than an election
	ctx, cancel := context.WithTimeout(ctx, limit)
	told := make(chan struct{})
	go func() {
		defer close(told)
		if clock.Sleep(ctx, quiet) {
			fmt.Fprintf(c.Err, "Waiting up to %v for %s.\n", limit, strings.Join(addrs, ", "))
		}
	}()
	return ctx, func() { cancel(); <-told }
}

// usageError makes the exit status 2.
type usageError struct{ error }

// usage marks err, if there is one.
func usage(err error) error {
	if err == nil {
		return nil
	}
	return usageError{err}
}

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// globalFlags go with every command.
type globalFlags struct {
	Config    string           `help:"A YAML file of flags, such as 'store: a:7401,b:7401'." placeholder:"FILE"`
	Check     bool             `name:"check-config" help:"Check the flags, variables, config file and certificates, and do nothing."`
	LogFormat string           `help:"Log as text or json." enum:"text,json" default:"text"`
	LogLevel  slog.Level       `help:"Log from debug, info, warn or error up." default:"info"`
	Version   kong.VersionFlag `help:"Print the version." typed:""`
}

// Main runs one command and returns the exit status.
func Main(ctx context.Context, args []string, in io.Reader, out, errs io.Writer) int {
	return run(ctx, new(commands), args, in, out, errs)
}

// run is Main for any struct of commands.
func run(ctx context.Context, grammar any, args []string, in io.Reader, out, errs io.Writer) int {
	var global globalFlags
	var given settings
	finished := false // help or the version was printed
	parser := kong.Must(grammar,
		kong.Name("plimsoll"),
		kong.Description("Ships usage events from hosts to billing, exactly once and in order, and proves when an hour is complete."),
		kong.Embed(&global), kong.Resolvers(&given), kong.ValueFormatter(helpWithVariable),
		durationMapper, timeMapper,
		kong.Vars{"version": "plimsoll " + release.Version()}, kong.Writers(out, errs),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}), kong.Exit(func(int) { finished = true }),
	)
	if len(args) == 0 {
		parser.Stdout = errs
		_, _ = parser.Parse([]string{"--help"}) // fails, as there is no command
		return 2
	}
	parsed, err := parser.Parse(args)
	if finished {
		return 0
	}
	for _, note := range given.leftOut {
		fmt.Fprintln(errs, "plimsoll:", note)
	}
	badArg := checkArgs(args)
	if err = cmp.Or(badArg, given.err, err); err != nil {
		err = usageError{err}
	} else {
		err = checkFlags(parsed)
	}
	switch {
	case err != nil:
	case global.Check:
		if cmd, ok := parsed.Selected().Target.Addr().Interface().(interface{ checkConfig() error }); ok {
			err = cmd.checkConfig()
		}
		if err == nil {
			_, err = fmt.Fprintln(out, "The configuration is valid.")
		}
	default:
		parsed.BindTo(ctx, (*context.Context)(nil))
		c := &console{In: in, Out: out, Err: errs}
		ours := errs == os.Stderr // the process is this command's
		if ours && isService(parsed.Selected()) {
			queue := logqueue.New(global.logger(errs))
			defer queue.Flush()
			errs = queue.Writer(errs)
			// Otherwise the service would end with its log's reader. Ignoring it would pass to children.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		}
		c.Log = global.logger(errs)
		if ours { // what has no logger of its own gets the same
			slog.SetDefault(c.Log)
		}
		err = healthFlagsOf(parsed).whileProbed(c.Log, func() error { return parsed.Run(c) })
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(errs, "plimsoll:", join.Redact(err.Error()))
	if _, ok := errors.AsType[usageError](err); ok {
		return 2
	}
	return 1
}

// isService reports whether a command must go on working when nobody reads its log.
func isService(command *kong.Node) bool {
	return command.Group != nil && command.Group.Key == "Services"
}

// checkFlags makes every check that needs nothing but the flags. It comes before Run and before
// --check-config alike, so a Run method makes no such check itself.
func checkFlags(parsed *kong.Context) error {
	if err := checkPaths(parsed); err != nil {
		return err
	}
	if err := checkHostPort("--health-listen", healthFlagsOf(parsed).HealthListen); err != nil {
		return err
	}
	for _, flag := range parsed.Flags() {
		if d, ok := flag.Target.Interface().(time.Duration); ok && d < 0 {
			return usagef("--%s must not be negative", flag.Name)
		}
	}
	if cmd, ok := parsed.Selected().Target.Addr().Interface().(interface{ checkFlags() error }); ok {
		return cmd.checkFlags()
	}
	return nil
}

func (g *globalFlags) logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: g.LogLevel}
	if g.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
