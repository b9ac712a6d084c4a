package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Service is a command line that runs as one release, and later as another. All its runs write to one log.
type Service struct {
	lab  *Lab
	args []string
	log  string
	cmd  *exec.Cmd
	wait func() error
}

// command adds the cell's name to --store.
func (l *Lab) command(binary string, args []string) *exec.Cmd {
	if at := slices.Index(args, "--store"); at >= 0 && (binary == l.New || !l.isFifth) {
		args = slices.Clone(args)
		args[at+1] = cellName + "=" + args[at+1]
	}
	cmd := uptest.Command(l.Ctx, binary, args...)
	cmd.Env = append(cmd.Env, "PLIMSOLL_ALLOW_VOLATILE=true") // these tests cut no power
	return cmd
}

// Start runs a command line in the background, until the test ends.
func (l *Lab) Start(binary string, args ...string) *Service {
	log := testkit.Must(os.CreateTemp(l.Dir, "log"))
	testkit.Check(l, log.Close())
	s := &Service{lab: l, args: args, log: log.Name()}
	s.Start(binary)
	l.Cleanup(func() {
		s.Kill()
		if text := s.Output(); l.Failed() && text != "" {
			l.Logf("%v:\n%s", args, text[max(len(text)-1500, 0):])
		}
	})
	return s
}

// Start runs a service that has stopped.
func (s *Service) Start(binary string) {
	log := testkit.Must(os.OpenFile(s.log, os.O_WRONLY|os.O_APPEND, 0))
	defer log.Close()
	s.cmd = s.lab.command(binary, s.args)
	s.cmd.Stdout, s.cmd.Stderr, s.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testkit.OK(s.cmd.Start())
	s.wait = sync.OnceValue(s.cmd.Wait)
}

// Stop ends the service as systemd would. An unclean exit fails the test.
func (s *Service) Stop() {
	if err := s.end(syscall.SIGTERM); err != nil {
		s.lab.Errorf("%v did not stop cleanly: %v", s.args, err)
	}
}

// Kill ends the service at once.
func (s *Service) Kill() { _ = s.end(syscall.SIGKILL) }

func (s *Service) end(signal syscall.Signal) error {
	_ = s.cmd.Process.Signal(signal) // it may have ended
	return s.wait()
}

// Restart stops the service, and starts it as a release.
func (s *Service) Restart(binary string) {
	s.Stop()
	s.Start(binary)
}

// Output is all that the service has printed.
func (s *Service) Output() string { return string(testkit.Must(os.ReadFile(s.log))) }

// Await waits until the service has printed some words.
func (s *Service) Await(words string) {
	s.lab.Helper()
	testkit.Eventually(s.lab, "the words "+words, func() bool { return strings.Contains(s.Output(), words) })
}

// Try runs a command to its end, and returns its standard output. The error has what it printed.
func (l *Lab) Try(binary string, args ...string) (string, error) {
	var out, errs strings.Builder
	cmd := l.command(binary, args)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); err != nil {
		return out.String(), fmt.Errorf("%v: %w: %s%.2000s", args, err, errs.String(), out.String())
	}
	return out.String(), nil
}

// Run is Try for a command that must succeed.
func (l *Lab) Run(binary string, args ...string) string {
	l.Helper()
	out, err := l.Try(binary, args...)
	testkit.Check(l, err)
	return out
}
