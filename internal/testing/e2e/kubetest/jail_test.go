package kubetest

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// jailVariable has a jail, as JSON, when the test binary is started only to enter that jail.
const jailVariable = "KUBETEST_JAIL"

func TestMain(m *testing.M) {
	if text := os.Getenv(jailVariable); text != "" {
		var j jail
		testkit.OK(json.Unmarshal([]byte(text), &j))
		j.enter()
	}
	m.Run()
}

// jail is a process that sees only an image's files, read-only, and its own mounts.
type jail struct {
	Root        string
	Mounts      []mount
	User, Group int
	Groups      []int
	MayChown    bool // the one capability that root can keep
	Args, Env   []string
}

type mount struct {
	From, To string
	ReadOnly bool
}

func (j jail) command(ctx context.Context) *exec.Cmd {
	cmd := exec.CommandContext(ctx, testkit.Must(os.Executable()))
	cmd.Env = []string{jailVariable + "=" + string(testkit.Must(json.Marshal(j)))}
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	return cmd
}

// enter replaces this process, which has a mount namespace of its own, with the jail's.
func (j jail) enter() {
	runtime.LockOSThread() // capabilities belong to a thread
	makeReadOnly := func(path string) {
		testkit.OK(unix.Mount("", path, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	}
	testkit.OK(unix.Mount(j.Root, j.Root, "", unix.MS_BIND, ""))
	for _, m := range append(j.Mounts, mount{From: "/proc", To: "/proc"}) {
		target := filepath.Join(j.Root, m.To)
		if testkit.Must(os.Stat(m.From)).IsDir() {
			testkit.OK(os.MkdirAll(target, 0o755))
		} else {
			testkit.OK(os.WriteFile(target, nil, 0o644))
		}
		testkit.OK(unix.Mount(m.From, target, "", unix.MS_BIND|unix.MS_REC, ""))
		if m.ReadOnly {
			makeReadOnly(target)
		}
	}
	makeReadOnly(j.Root)
	testkit.OK(unix.Chroot(j.Root))
	testkit.OK(os.Chdir("/"))
	for capability := range uintptr(unix.CAP_LAST_CAP + 1) {
		if capability != unix.CAP_CHOWN || !j.MayChown {
			_ = unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) // an older kernel lacks the last few
		}
	}
	testkit.OK(syscall.Setgroups(j.Groups))
	testkit.OK(syscall.Setgid(j.Group))
	testkit.OK(syscall.Setuid(j.User))
	testkit.OK(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)) // a change of user clears it
	testkit.OK(syscall.Exec(j.Args[0], j.Args, j.Env))
}
