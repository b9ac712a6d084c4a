// Flink compares the biller's CPU with that of Apache Flink, on the same events and with equal bills.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

//go:embed Job.java
var job []byte

type options struct {
	Workload string   `arg:"" type:"existingfile" help:"A workload with plain traffic, and no faults or holds."`
	Sim      []string `arg:"" optional:"" help:"Flags such as --host-dir for the simulator, after --."`
	Plimsoll string   `required:"" type:"existingfile" help:"The plimsoll binary."`
	Jars     string   `required:"" type:"existingdir" help:"The lib directory of Flink 2.2."`
	Dir      string   `required:"" type:"existingdir" help:"Where the run's data goes."`
	Slots    int      `default:"8" help:"Flink's parallelism, and the cores that it may use."`
	HeapGiB  int      `default:"16" name:"heap-gib" help:"Flink's heap."`
}

func main() {
	var o options
	k := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	k.FatalIfErrorf(o.compare(ctx))
}

func (o *options) compare(ctx context.Context) error {
	w, err := workload.Load(o.Workload)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.Dir, "flink-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	copied, biller, err := o.simulate(ctx, w, dir)
	if err != nil {
		return err
	}
	source := filepath.Join(dir, "Job.java")
	if err := os.WriteFile(source, job, 0o644); err != nil {
		return err
	}
	jars := filepath.Join(o.Jars, "*")
	if err := command(ctx, "javac", "-proc:none", "-cp", jars, source).Run(); err != nil {
		return err
	}
	flink := command(ctx, "java", fmt.Sprintf("-Xmx%dg", o.HeapGiB), "-XX:+UseParallelGC", fmt.Sprint("-XX:ActiveProcessorCount=", o.Slots),
		"-cp", dir+":"+jars, "Job", dir, strconv.Itoa(o.Slots), fmt.Sprint(w.Window.Microseconds()), fmt.Sprint(int64(copied.through)), strconv.Itoa(len(copied.names)))
	if err := flink.Run(); err != nil {
		return err
	}
	ours, err := o.billed(ctx, dir, copied.through)
	if err != nil {
		return err
	}
	theirs, err := readLines(filepath.Join(dir, "lines"), copied.names)
	if err != nil {
		return err
	}
	if len(ours) == 0 || !maps.Equal(ours, theirs) {
		return fmt.Errorf("the bills differ:\nplimsoll %v\nflink    %v", ours, theirs)
	}
	cpu := flink.ProcessState.UserTime() + flink.ProcessState.SystemTime()
	cost := cpu.Seconds() * 1e6 / float64(copied.events)
	fmt.Printf("%d events, equal bills. CPU-s a million: plimsoll %.2f, flink %.2f, which is %.2f times\n", copied.events, biller, cost, cost/biller)
	return nil
}

// simulate runs the workload while it copies the cells' events. It also returns the biller's CPU-s for a million.
func (o *options) simulate(ctx context.Context, w *workload.Workload, dir string) (*copier, float64, error) {
	record := filepath.Join(dir, "0.record")
	sim := command(ctx, o.Plimsoll, append([]string{"sim", o.Workload, "--machines", "127.0.0.1", "--insecure",
		"--port", strconv.Itoa(firstPort), "--dir", filepath.Join(dir, "sim"), "--record", record}, o.Sim...)...)
	sim.Cancel = func() error { return sim.Process.Signal(os.Interrupt) }
	copied := &copier{dir: filepath.Join(dir, "events"), files: max(1, o.Slots/w.Cells)}
	if err := copied.during(ctx, w, sim.Run); err != nil {
		return nil, 0, err
	}
	text, err := exec.CommandContext(ctx, o.Plimsoll, "sim-merge", record, "--json").Output()
	if err != nil {
		return nil, 0, fmt.Errorf("sim-merge: %w\n%s", err, text)
	}
	var report struct {
		CPU float64 `json:"biller_cpu_s_per_million"`
	}
	err = json.Unmarshal(text, &report)
	return copied, report.CPU, err
}

// command prints to standard error, which leaves standard output to the result.
func command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd
}
