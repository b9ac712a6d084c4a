package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// process is a plimsoll command that can be killed and started again. One goroutine uses it at a time.
type process struct {
	lab    *lab
	name   string
	host   string // of an agent
	args   []string
	cmd    *exec.Cmd
	exited chan struct{}

	mayFail  atomic.Bool // the docs say that it exits with 1
	upgraded bool
	localIDs bool
}

func (p *process) dir() string { return p.lab.path(p.name) }

func (p *process) binary() string {
	if p.lab.upgrades() && !p.upgraded {
		return p.lab.Released
	}
	return p.lab.Plimsoll
}

func (p *process) start(extra ...string) {
	l := p.lab
	l.note("start", p.name)
	if p.localIDs = !p.localIDs; p.localIDs && l.LocalIDs && p.host != "" {
		extra = append(slices.Clip(extra), "--local-ids")
	}
	log, err := os.OpenFile(l.path(p.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	cmd, exited := exec.CommandContext(l.ctx, p.binary(), slices.Concat(p.args, extra)...), make(chan struct{})
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	p.cmd, p.exited = cmd, exited
	l.net.setPID(p.name, cmd.Process.Pid)
	l.running.Go(func() {
		defer close(exited)
		_ = cmd.Wait() // the status is in ProcessState
		l.net.setPID(p.name, 0)
		if status := cmd.ProcessState.ExitCode(); status > 0 && (status > 1 || !p.mayFail.Load()) && l.ctx.Err() == nil {
			l.broken("%s exited with %d; see its log", p.name, status)
		}
	})
}

// signal does nothing to a process that has exited.
func (p *process) signal(s syscall.Signal) {
	p.lab.note(s.String(), p.name)
	_ = p.cmd.Process.Signal(s)
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
	if p.host != "" {
		p.lab.note(faultCrashed, p.host)
	}
}

// stop asks the process to end, which it must do with status 0.
func (p *process) stop() {
	p.signal(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(patience):
		must(fmt.Errorf("%s did not stop", p.name))
	}
}

func (p *process) pause(seconds float64) {
	p.signal(syscall.SIGSTOP)
	p.lab.sleep(seconds)
	p.signal(syscall.SIGCONT)
}

func (p *process) cut(on bool) {
	p.lab.note(map[bool]string{true: "cut", false: "heal"}[on], p.name)
	p.lab.net.setCut(p.name, on)
}

// mirror makes dst equal to src. Files that dst has are rewritten in place, and so keep their identity,
// as they would when a disk's snapshot is restored.
func mirror(dst, src string) {
	must(filepath.WalkDir(src, func(path string, entry fs.DirEntry, err error) error {
		to := dst + path[len(src):]
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(to, 0o700)
		} else if !entry.Type().IsRegular() {
			return nil
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(to, content, 0o600)
	}))
	must(filepath.WalkDir(dst, func(path string, entry fs.DirEntry, err error) error {
		if _, missing := os.Lstat(src + path[len(dst):]); err == nil && missing != nil && !entry.IsDir() {
			return os.Remove(path)
		}
		return err
	}))
}

// corrupt flips a bit of the largest file that matches pattern, that share of the way through its data.
func corrupt(pattern string, share float64) {
	flip(pattern, func(used int) int { return int(float64(used) * share) })
}

func flip(pattern string, place func(used int) int) {
	paths, err := filepath.Glob(pattern)
	must(err)
	var path string
	var content []byte
	for _, candidate := range paths {
		data, err := os.ReadFile(candidate)
		must(err)
		if len(data) > len(content) {
			path, content = candidate, data
		}
	}
	used := len(bytes.TrimRight(content, "\x00"))
	if used == 0 {
		must(fmt.Errorf("nothing to corrupt in %s", pattern))
	}
	at := place(used)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(err)
	_, err = file.WriteAt([]byte{content[at] ^ 1<<(at%8)}, int64(at))
	must(errors.Join(err, file.Close()))
}
