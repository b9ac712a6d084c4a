package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

const (
	maxHostListBytes = 4 << 20
	hostsAtOnce      = 32 // requests, each of which waits for a commit
)

// hostSet names the hosts of one cell that a command changes.
type hostSet struct {
	Hosts []string    `arg:"" optional:"" name:"host" help:"A host's name, or HOST/EPOCH for one of its journals."`
	From  string      `help:"Read the hosts from this file, one on a line, or from standard input if it is -." placeholder:"FILE"`
	Epoch event.Epoch `help:"With one host, which of its journals." placeholder:"N"`
	storeFlags
	reportFlags

	judgesDisks bool // the command says whether a disk can be wiped, and so needs each target's newest
}

// many reports whether the command shows what it will do, and needs --yes.
func (s *hostSet) many() bool { return len(s.Hosts) > 1 || s.From != "" }

func (s *hostSet) checkFlags() error {
	switch {
	case (len(s.Hosts) == 0) == (s.From == ""):
		return usagef("name the hosts either as arguments or with --from")
	case s.Epoch != 0 && (s.many() || strings.Contains(s.Hosts[0], "/")):
		return usagef("--epoch goes with one host's name; otherwise give each as HOST/EPOCH")
	}
	_, err := s.parse(s.Hosts)
	return usage(err)
}

// parse reads each name once. An epoch that is not given is zero.
func (s *hostSet) parse(names []string) ([]event.Producer, error) {
	var named []event.Producer
	for _, name := range names {
		host, number, hasEpoch := strings.Cut(name, "/")
		if err := event.CheckHost(host); err != nil {
			return nil, err
		}
		p := event.Producer{Host: host, Epoch: s.Epoch}
		if hasEpoch {
			epoch, err := strconv.ParseUint(number, 10, 32)
			if err != nil || epoch == 0 {
				return nil, fmt.Errorf("%.300q is not HOST/EPOCH, with an epoch that counts from 1", name)
			}
			p.Epoch = event.Epoch(epoch)
		}
		named = append(named, p)
	}
	slices.SortFunc(named, event.Producer.Compare)
	return slices.Compact(named), nil
}

func (s *hostSet) named(c *console) ([]event.Producer, error) {
	if s.From == "" {
		return s.parse(s.Hosts)
	}
	in := c.In
	if s.From != "-" {
		file, err := os.Open(s.From)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	text, err := io.ReadAll(io.LimitReader(in, maxHostListBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxHostListBytes {
		return nil, fmt.Errorf("--from %s is over the limit of %d MiB", s.From, maxHostListBytes>>20)
	}
	var names []string
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\uFEFF")) {
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("--from %s names no host", s.From)
	}
	return s.parse(names)
}

// target is an epoch that a command changes, and how that has gone.
type target struct {
	cell.Host
	admin hostAdmin
	whole bool        // it was named with no epoch
	left  event.Epoch // the one that was named, if its journal has since gone on to this one
	// newest is the result of newestBeside, from before the command changed anything.
	newest event.Epoch
	err    error
}

// chooser picks the wanted one of a host's epochs.
type chooser func(epochs []cell.Host, want event.Producer) (cell.Host, error)

// targets finds every named epoch, or fails before anything has changed.
func (s *hostSet) targets(ctx context.Context, c *console, choose chooser) ([]*target, error) {
	named, err := s.named(c)
	if err != nil {
		return nil, err
	}
	epochs, err := s.watchEpochs(ctx, c, named)
	if err != nil {
		return nil, err
	}
	var targets []*target
	var failures []error
	seen := map[event.Producer]bool{}
	for _, p := range named {
		h, err := choose(epochs[p.Host], p)
		if err == nil && p.Epoch == 0 {
			err = checkNoneNewer(epochs[p.Host], h)
		}
		if err != nil {
			failures = append(failures, err)
		} else if !seen[h.Producer] {
			seen[h.Producer] = true
			targets = append(targets, &target{Host: h, admin: hostAdmin{&s.storeFlags, c, p.Host}, whole: p.Epoch == 0, newest: newestBeside(h, epochs[p.Host])})
		}
	}
	return targets, errors.Join(failures...)
}

// newestBeside returns the host's last epoch if h's journal is still running under h, which shows that no epoch up to
// there has taken its place on the disk. Otherwise it returns h's own.
func newestBeside(h cell.Host, epochs []cell.Host) event.Epoch {
	if h.State == cell.StateLive && h.Connected && !h.Closed && h.Reason != cell.Forked { // an adopted epoch is fenced
		return epochs[len(epochs)-1].Epoch
	}
	return h.Epoch
}

func sharedPrefix(a, b string) string {
	for !strings.HasPrefix(b, a) {
		a = a[:len(a)-1]
	}
	return a
}

// showPlan prints what a command would change, and fails unless it is to go ahead.
func showPlan(c *console, targets []*target, yes bool, effect string) error {
	var hosts []cell.Host
	for _, t := range targets {
		hosts = append(hosts, t.Host)
	}
	if err := printHosts(c.Err, hosts); err != nil {
		return err
	}
	fmt.Fprintf(c.Err, "\nFor each of these %d epochs, %s.\n", len(targets), effect)
	if !yes {
		return usagef("nothing has changed: add --yes to go ahead")
	}
	return nil
}

// forEach takes a step for the targets, and keeps what it returns as their errors.
func forEach(targets []*target, step func(*target) error) {
	var group errgroup.Group
	group.SetLimit(hostsAtOnce)
	for _, t := range targets {
		group.Go(func() error {
			t.err = step(t)
			return nil
		})
	}
	_ = group.Wait() // no step returns an error to it
}

// report prints the targets that were changed, and returns the errors of the others.
func (s *hostSet) report(c *console, targets []*target, describe func(cell.Host) string) error {
	done := []cell.Host{}
	var failures []error
	for _, t := range targets {
		if t.err != nil {
			failures = append(failures, t.err)
		} else {
			done = append(done, t.Host)
		}
	}
	failure := errors.Join(failures...)
	if failure != nil && s.many() {
		failure = fmt.Errorf("%d of the %d epochs are not done:\n%w", len(failures), len(targets), failure)
	}
	switch {
	case s.JSON && s.many():
		return errors.Join(failure, c.JSON(done))
	case s.JSON && failure == nil:
		return c.JSON(done[0])
	}
	for _, h := range done {
		if _, err := fmt.Fprintln(c.Out, describe(h)); err != nil {
			return err
		}
	}
	return failure
}
