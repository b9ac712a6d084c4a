package cli

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestJournalCommands(t *testing.T) {
	testkit.Slow(t)
	dir, copied, now := t.TempDir(), t.TempDir(), clock.System{}.Now()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(status int, text string, args ...string) {
		t.Helper()
		var out bytes.Buffer
		if got := Main(t.Context(), args, nil, &out, &out); got != status || !strings.Contains(out.String(), text) {
			t.Fatalf("%v exited %d with %q, want %d and %q", args, got, out.String(), status, text)
		}
	}
	expect(1, "there is no journal", "journal", "verify", "--dir", dir)

	j, err := journal.Open(journal.Options{FS: disk.OS{}, Dir: dir, Host: "h", Rand: rand.Reader}, now)
	check(err)
	check(j.Begin(1, 1, now.Wall, now))
	for _, sandbox := range []string{"first", "second"} {
		_, err := j.Append([]event.Event{{Type: event.Claim, Tenant: "t", Sandbox: sandbox}}, make([]journal.Saved, 1), now)
		check(err)
		j.Flush()
	}
	expect(1, "in use", "journal", "seal", "--dir", dir)
	check(errors.Join(j.Close(), os.CopyFS(copied, os.DirFS(dir))))
	expect(1, "unsealed copy", "journal", "seal", "--dir", copied)
	expect(1, "unsealed copy", "host", "adopt", "--from", copied, "--store", "127.0.0.1:1")
	expect(0, "h/1 is sealed after event 2", "journal", "seal", "--dir", dir)
	expect(0, "sealed: 2 intact events", "journal", "verify", "--dir", dir)
	expect(0, `"sandbox":"first"`, "journal", "dump", "--dir", dir)

	segments, _ := filepath.Glob(filepath.Join(dir, "*.seg"))
	data, err := os.ReadFile(segments[0])
	check(err)
	data[20] ^= 1
	check(os.WriteFile(segments[0], data, 0o600))
	expect(1, "events 1 to 1 are damaged", "journal", "verify", "--dir", dir)
	expect(1, `"sandbox":"second"`, "journal", "dump", "--dir", dir)
}
