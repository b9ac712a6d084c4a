package rescue

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/intake"
)

const (
	maxOutputBytes = 16 << 10
	// A program may leave a process behind that holds its output open, as a FUSE mount does.
	outputDelay = time.Second
)

// answer is what the program printed. It is zero if that was nothing.
type answer struct {
	Dir       string `json:"dir"`
	Stopped   bool   `json:"stopped"`
	OutOfUse  bool   `json:"out_of_use"`
	Destroyed string `json:"destroyed"`
}

// output keeps the end of what is written to it.
type output struct {
	end     []byte
	clipped bool
}

func (o *output) Write(p []byte) (int, error) {
	o.end = append(o.end, p...)
	if excess := len(o.end) - maxOutputBytes; excess > 0 {
		o.end, o.clipped = o.end[excess:], true
	}
	return len(p), nil
}

// runProgram returns what the program printed, and the end of its standard error. When the time is
// up, the program is killed with all that it has started.
func runProgram(ctx context.Context, program string, timeout time.Duration, hostUp bool, args ...string) (printed *output, said string, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var stdout, stderr output
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(cmd.Environ(), fmt.Sprintf("RESCUE_HOST_UP=%t", hostUp))
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = outputDelay

	err = cmd.Run()
	switch {
	case errors.Is(err, exec.ErrWaitDelay):
		err = nil
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		err = fmt.Errorf("it was killed after --timeout (%v): %w", timeout, context.DeadlineExceeded)
	}
	return &stdout, strings.TrimSpace(string(stderr.end)), err
}

// parseAnswer takes nothing but what is documented, since a guess could give up a disk.
func parseAnswer(printed *output) (answer, error) {
	if printed.clipped {
		return answer{}, fmt.Errorf("it printed over %d bytes", maxOutputBytes)
	}
	text := bytes.TrimSpace(printed.end)
	if len(text) == 0 {
		return answer{}, nil
	}
	a, err := decodeAnswer(text)
	if err != nil {
		return answer{}, fmt.Errorf("it printed %.200q: %w", text, err)
	}
	return a, nil
}

func decodeAnswer(text []byte) (a answer, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&a); err != nil {
		return a, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return a, errors.New("there is more after the first value")
	}
	a.Destroyed = strings.TrimSpace(a.Destroyed)
	switch {
	case (a.Dir == "") == (a.Destroyed == ""):
		return a, errors.New(`an answer has either "dir" or "destroyed"`)
	case len(a.Destroyed) > intake.MaxTextBytes:
		return a, fmt.Errorf("the reason is over %d bytes", intake.MaxTextBytes)
	case a.Dir != "" && !filepath.IsAbs(a.Dir):
		return a, errors.New(`"dir" must be an absolute path`)
	case a.Dir != "" && !a.Stopped:
		return a, errors.New(`"stopped": true is required: it says that the machine is off, and that this is its own disk and no snapshot`)
	}
	return a, nil
}
