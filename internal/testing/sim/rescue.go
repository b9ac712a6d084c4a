package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/rescue"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// rescueProgram prints the file that is named after the host, and nothing for any other host.
const rescueProgram = `#!/bin/sh
answer=${0%/*}/$2.answer
if [ -e "$answer" ]; then cat "$answer"; fi
`

// rescueCheckEvery spaces the questions about whether the dead hosts have left. They time nothing.
const rescueCheckEvery = 250 * time.Millisecond

// rescue runs the shipped rescuer until the fault's dead hosts on this machine have left. It runs in
// this process, for the sake of the run's clock.
func (s *strike) rescue(ctx context.Context, victims []*process) error {
	dir := filepath.Join(s.Dir, fmt.Sprint("rescue-", s.index))
	program, err := s.writeRescueProgram(dir, victims)
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(s.Dir, "logs", filepath.Base(dir)+".log"))
	if err != nil {
		return err
	}
	defer log.Close()

	var clocks fault.Clocks
	clocks.Set(*s.timeline.Load(), 0)
	config := rescue.Config{
		After: max(s.For, time.Millisecond), Program: program, Timeout: s.patience(),
		AtOnce: s.Count, MaxAway: s.Workload.Hosts, DeclareLost: s.Do == workload.Lose,
		Net: s.net, Clock: clocks.New(0), Log: slog.New(slog.NewTextHandler(log, nil)),
	}
	if b := s.Workload.Backlog; s.At < b.ReturnAt+b.ReturnOver {
		config.AtOnce += b.Hosts // the program is asked about those too
	}
	dead := map[int][]string{} // by cell
	for _, p := range victims {
		for _, h := range s.hostsHit(p) {
			if dead[h.Cell] == nil {
				config.Cells = append(config.Cells, actor.Target(s.layout.cells, h.Cell))
			}
			dead[h.Cell] = append(dead[h.Cell], h.Name)
		}
	}

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { rescue.New(config, prometheus.NewRegistry()).Run(ctx) })
	if err := fault.Sleep(ctx, s.For); err != nil {
		return err
	}
	for cell, hosts := range dead {
		if err := s.awaitLeft(ctx, cell, hosts); err != nil {
			return fmt.Errorf("%w; see %s", err, log.Name())
		}
	}
	s.narrate("rescued: %s", s.Fault)
	return nil
}

func (s *strike) writeRescueProgram(dir string, victims []*process) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	for _, p := range victims {
		for _, h := range s.hostsHit(p) {
			journal, err := filepath.Abs(actor.HostDir(p.spec.Dir, h.Name))
			if err != nil {
				return "", err
			}
			answer := map[string]any{"dir": journal, "stopped": true}
			if s.Do == workload.Lose {
				answer = map[string]any{"destroyed": s.String()}
			}
			text, _ := json.Marshal(answer) // of strings and a flag
			if err := os.WriteFile(filepath.Join(dir, h.Name+".answer"), text, 0o600); err != nil {
				return "", err
			}
		}
	}
	program := filepath.Join(dir, "program")
	return program, os.WriteFile(program, []byte(rescueProgram), 0o700)
}

// awaitLeft waits until no epoch of the hosts is in the minimum.
func (s *strike) awaitLeft(ctx context.Context, inCell int, hosts []string) error {
	return retry(ctx, s.patience(), "the rescue", func(ctx context.Context) error {
		epochs, err := s.clients[inCell].Hosts(ctx)
		for _, e := range epochs {
			if slices.Contains(hosts, e.Host) && (e.State == cell.StateLive || e.State == cell.StateFenced) {
				_ = fault.Sleep(ctx, rescueCheckEvery) // retry notices the end of ctx
				return fmt.Errorf("%v is still %s", e.Producer, e.State)
			}
		}
		return err
	})
}
