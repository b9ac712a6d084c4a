package testkit

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// The commits of release 0.6.0, the only earlier one that must run beside this checkout, and of release 0.5.0.
const lastRelease, fifthRelease = "3b923f02", "949c857f"

// Binary returns the path of this checkout's plimsoll command. It skips a short test.
func Binary(t testing.TB) string {
	t.Helper()
	return Program(t, "cmd/plimsoll")
}

// Program returns the path of a command of this checkout, such as "examples/daemon". It skips a short test.
func Program(t testing.TB, pkg string) string {
	t.Helper()
	return build(t, checkout(), pkg)
}

// Release returns the path of the last release's plimsoll command. It needs the repository's history, and skips a short test.
func Release(t testing.TB) string {
	t.Helper()
	return build(t, ReleaseSource(t), "cmd/plimsoll")
}

// FifthRelease is Release for 0.5.0. It is only for making journals whose ids have that release's forms.
func FifthRelease(t testing.TB) string {
	t.Helper()
	return build(t, sourceAt(t, fifthRelease), "cmd/plimsoll")
}

// ReleaseSource returns a directory with the last release's source. All tests share it, so none may change it.
func ReleaseSource(t testing.TB) string {
	t.Helper()
	return sourceAt(t, lastRelease)
}

func sourceAt(t testing.TB, commit string) string {
	t.Helper()
	Slow(t)
	if command(checkout(), "git", "cat-file", "-e", commit+"^{commit}") != nil {
		Lacks(t, "the repository's history, for commit "+commit)
	}
	return cached(t, commit, func(dir string) error {
		const unpack = `[ -d "$1" ] || { mkdir -p "$1.part" && git archive -o "$1.tar" "$2" && tar -xf "$1.tar" -C "$1.part" && rm "$1.tar" && mv "$1.part" "$1"; }`
		return command(checkout(), "sh", "-c", unpack, "sh", dir, commit)
	})
}

// checkout is the directory of the module under test.
var checkout = sync.OnceValue(func() string {
	return filepath.Dir(strings.TrimSpace(string(Must(exec.Command("go", "env", "GOMOD").Output()))))
})

// build relies on the go command to leave alone a program that is up to date.
func build(t testing.TB, module, pkg string) string {
	t.Helper()
	Slow(t)
	name := fmt.Sprintf("%.6x/%s", sha256.Sum256([]byte(module)), pkg)
	return cached(t, name, func(path string) error { return command(module, "go", "build", "-o", path, "./"+pkg) })
}

// updates holds a func() error for each path that this process has asked for.
var updates sync.Map

// cached returns a path in the user's cache, which update has brought up to date. Each process calls update once, in turn.
func cached(t testing.TB, name string, update func(path string) error) string {
	t.Helper()
	cache, err := os.UserCacheDir()
	Check(t, err)
	path := filepath.Join(cache, "plimsoll-tests", name)
	once, _ := updates.LoadOrStore(path, sync.OnceValue(func() error {
		OK(os.MkdirAll(filepath.Dir(path), 0o755))
		lock := Must(os.Create(path + ".lock"))
		defer lock.Close()
		OK(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
		return update(path)
	}))
	Check(t, once.(func() error)())
	return path
}

func command(dir string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, out)
	}
	return nil
}
