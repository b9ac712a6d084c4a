// Command interfaces times every way in and out of a live cell, on three kinds of data, at one size
// and at ten times that size. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
)

type options struct {
	Events     int      `default:"100000" help:"Events through each way in, at the smaller size."`
	Data       []string `default:"plain,ids,odd" enum:"plain,ids,odd" help:"The kinds of data."`
	Seed       uint64   `default:"1" help:"The seed of the events."`
	Dir        string   `default:"${tmp}" type:"existingdir" help:"Where the journals and replicas go. It must be a real disk."`
	Plimsoll   string   `type:"existingfile" help:"A plimsoll binary to run in place of building this checkout."`
	Remembered int      `help:"At the larger size, first append this many events, so that their ids are remembered, and time only the ways in. A day has 13000000."`
	Grants     bool     `help:"Run the hosts with grants."`
	Backlog    bool     `default:"true" negatable:"" help:"Also time readers on a mass return's large blocks."`
	archiveOptions
}

// checkout is the main module, as seen from where `go -C bench run` starts a command.
const checkout = ".."

// result is one cell of the table.
type result struct {
	name  string
	count int // of events, requests or rows; zero if only the time counts
	took  time.Duration
	mib   int // the peak resident size of the agent or the command; zero if it is not measured
}

func (r result) String() string {
	text := ""
	if r.count > 0 {
		text = fmt.Sprintf("%.3f M/s", float64(r.count)/r.took.Seconds()/1e6)
	} else if r.took > 0 {
		text = fmt.Sprintf("%d ms", r.took.Milliseconds())
	}
	if r.mib > 0 {
		text += fmt.Sprintf(" %4d MiB", r.mib)
	}
	return text
}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	kong.Parse(&o, kong.Name("interfaces"), kong.Vars{"tmp": os.TempDir()})
	if err := run(&o); err != nil {
		log.Fatal(err)
	}
}

func run(o *options) error {
	if o.Events <= 0 || o.Events%batchEvents != 0 {
		return fmt.Errorf("--events must be a multiple of %d", batchEvents)
	}
	root, err := os.MkdirTemp(o.Dir, "plimsoll-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	if err := os.Setenv("PLIMSOLL_GRANTS", fmt.Sprint(o.Grants)); err != nil { // for the agent that `up` starts
		return err
	}
	binary := o.Plimsoll
	if binary == "" {
		if binary, err = uptest.Build(checkout, root); err != nil {
			return err
		}
	}
	for _, k := range kinds {
		if !slices.Contains(o.Data, k.name) {
			continue
		}
		if o.Archive {
			fmt.Printf("%s, %d events\n", k.name, o.Events)
			t := archiveTrial{options: o, binary: binary, dir: root + "/run", kind: k}
			if err := errors.Join(t.run(context.Background()), os.RemoveAll(t.dir)); err != nil {
				return err
			}
			continue
		}
		var sizes [2][]result
		for i, events := range []int{o.Events, 10 * o.Events} {
			t := trial{remembered: i * o.Remembered, waysInOnly: o.Remembered > 0, grants: o.Grants, binary: binary, dir: root + "/run", kind: k, events: events, random: rand.New(rand.NewPCG(o.Seed, 0))}
			if err := errors.Join(t.run(), os.RemoveAll(t.dir)); err != nil {
				return fmt.Errorf("%s, %d events: %w", k.name, events, err)
			}
			sizes[i] = t.results
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
		fmt.Fprintf(table, "%s\t%d events\t%d events\n", k.name, o.Events, 10*o.Events)
		for i, small := range sizes[0] {
			fmt.Fprintf(table, "  %s\t%v\t%v\n", small.name, small, sizes[1][i])
		}
		if err := table.Flush(); err != nil {
			return err
		}
	}
	if !o.Backlog || o.Archive {
		return nil
	}
	readers := exec.Command("go", "test", "./reader", "-run", "^$", "-bench", ".")
	readers.Dir, readers.Stdout, readers.Stderr = checkout, os.Stdout, os.Stderr
	if err := readers.Run(); err != nil {
		return errors.Join(errors.New("the readers' benchmarks failed"), err)
	}
	return nil
}
