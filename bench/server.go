package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/ports"
)

const startLimit = 2 * time.Minute

// A server is a peer's program and how to run it.
type server struct {
	program string
	oldest  []int // the oldest major and minor version that it is fair to measure
	// install puts the program in dir/bin.
	install         func(ctx context.Context, dir string) *exec.Cmd
	start           func(ctx context.Context, program, dir string, t tuning) (cluster, error)
	batched, single tuning
}

var versionText = regexp.MustCompile(`\d+\.\d+(\.\d+)?`)

// find returns the program on PATH if that is recent enough, or else one installed under tools.
func (s *server) find(ctx context.Context, tools string) (path, version string, err error) {
	dir := filepath.Join(tools, s.program)
	installed := filepath.Join(dir, "bin", s.program)
	for _, name := range []string{s.program, installed} {
		if path, version, err = s.probe(ctx, name); err == nil {
			return path, version, nil
		}
	}
	log.Printf("installing %s in %s", s.program, dir)
	if err := finish(s.install(ctx, dir)); err != nil {
		return "", "", fmt.Errorf("%s %d.%d or later is not on PATH, and installing it failed: %w", s.program, s.oldest[0], s.oldest[1], err)
	}
	return s.probe(ctx, installed)
}

func (s *server) probe(ctx context.Context, name string) (path, version string, err error) {
	if path, err = exec.LookPath(name); err != nil {
		return "", "", err
	}
	out, err := exec.CommandContext(ctx, path, "--version").Output()
	if err != nil {
		return "", "", err
	}
	var major, minor int
	version = versionText.FindString(string(out))
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err != nil || slices.Compare([]int{major, minor}, s.oldest) < 0 {
		return "", "", fmt.Errorf("%s is too old: %s", path, out)
	}
	path, err = filepath.EvalSymlinks(path) // its sibling programs are beside the real file
	return path, version, err
}

// finish runs a command to its end, and puts the end of its output in any error.
func finish(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", filepath.Base(cmd.Path), err, tail(out))
	}
	return nil
}

func tail(out []byte) string { return strings.TrimSpace(string(out[max(len(out)-2000, 0):])) }

// processes are one cluster's servers, and the connections to close before they are stopped.
type processes struct {
	quit    syscall.Signal
	cmds    []*exec.Cmd
	logs    []string
	closers []func()
}

func (p *processes) launch(cmd *exec.Cmd, logPath string) error {
	out, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer out.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Pdeathsig = out, out, p.quit
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmds, p.logs = append(p.cmds, cmd), append(p.logs, logPath)
	return nil
}

func (p *processes) stop() {
	for _, closer := range p.closers {
		closer()
	}
	for _, cmd := range p.cmds {
		// Neither error matters: the server may be gone already, and the signal makes it fail.
		_ = cmd.Process.Signal(p.quit)
		_ = cmd.Wait()
	}
}

// clockTick is the unit of the times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// cpu counts the servers and their children, both running and ended.
func (p *processes) cpu() (time.Duration, error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	servers := map[int]bool{}
	for _, cmd := range p.cmds {
		servers[cmd.Process.Pid] = true
	}
	var ticks int
	for _, proc := range all {
		stat, err := proc.Stat() // fails if the process has ended since it was listed
		if err == nil && (servers[stat.PID] || servers[stat.PPID]) {
			ticks += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(ticks) * clockTick, nil
}

// await retries ready until it succeeds. Its error has the ends of the servers' logs.
func (p *processes) await(ctx context.Context, ready func(context.Context) error) error {
	for deadline := time.Now().Add(startLimit); ; time.Sleep(50 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := ready(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			for _, path := range p.logs {
				out, _ := os.ReadFile(path)
				err = errors.Join(err, fmt.Errorf("%s: %s", filepath.Base(path), tail(out)))
			}
			return err
		}
	}
}

// tlsFiles are a CA, and one certificate that a peer's servers and clients share.
type tlsFiles struct{ ca, cert, key string }

const certificateLife = 24 * time.Hour

// issue makes a new CA in dir, and a certificate beside it.
func issue(dir string) (tlsFiles, error) {
	if err := certs.NewCA(dir, certificateLife); err != nil {
		return tlsFiles{}, err
	}
	return issueFrom(dir, dir)
}

func issueFrom(caDir, dir string) (tlsFiles, error) {
	err := certs.Issue(caDir, dir, certs.Request{Role: link.Replica, Name: "127.0.0.1", Valid: certificateLife})
	return tlsFiles{filepath.Join(dir, link.CAFile), filepath.Join(dir, link.CertFile), filepath.Join(dir, link.KeyFile)}, err
}

// freePorts returns n loopback ports that nothing else will take.
func freePorts(n int) ([]int, error) {
	first, err := ports.Reserve("127.0.0.1", n)
	all := make([]int, n)
	for i := range all {
		all[i] = first + i
	}
	return all, err
}
