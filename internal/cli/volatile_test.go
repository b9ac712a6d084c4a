package cli

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestDataInMemoryIsRefusedUnlessAllowed(t *testing.T) {
	testkit.Slow(t)
	var stat unix.Statfs_t
	if unix.Statfs("/dev/shm", &stat) != nil || stat.Type != unix.TMPFS_MAGIC {
		t.Skip("/dev/shm is no tmpfs")
	}
	memory := testkit.Must(os.MkdirTemp("/dev/shm", "plimsoll-test-"))
	defer os.RemoveAll(memory)
	t.Chdir(t.TempDir())
	testkit.Check(t, os.Symlink(memory, "link"))
	testkit.Check(t, os.Symlink(memory+"/absent", "dangling"))
	testkit.Check(t, os.MkdirAll("a/b", 0o700))
	testkit.Check(t, os.Symlink("a/b", "short"))
	testkit.Check(t, os.Symlink("../../link/absent", "a/b/relative"))
	t.Setenv("PLIMSOLL_STORE", "x=127.0.0.1:1")
	expect(t, 1, "is on tmpfs", "archive --check-config --to file://"+memory+"/archive")
	expect(t, 0, "valid", "archive --check-config --allow-volatile --to file://"+memory+"/archive")
	for _, path := range []string{memory + "/new/deep", "link/new", "dangling", "link/../new", "short/relative"} {
		for _, line := range []string{"agent --host h --dir ", "store --listen 127.0.0.1:1 --dir ", "tally --db ", "up --dir "} {
			expect(t, 1, "is on tmpfs", line+path)
			expect(t, 1, "--allow-volatile", line+path+" --check-config")
			expect(t, 0, "valid", line+path+" --check-config --allow-volatile")
		}
	}
	if left, _ := os.ReadDir(memory); len(left) > 0 {
		t.Errorf("the refused commands left %v", left)
	}
	expect(t, 0, "valid", "agent --host h --dir disk --check-config --witness-dir "+memory)

	options := host.Options{Host: "h", Dir: memory, Cell: "test", Replicas: []string{"127.0.0.1:1"}, WitnessDir: t.TempDir()}
	if _, err := host.Open(options); err == nil || !strings.Contains(err.Error(), "AllowVolatile") {
		t.Fatalf("a journal in memory: %v", err)
	}
	options.AllowVolatile = true
	testkit.Check(t, testkit.Must(host.Open(options)).Close())
}
