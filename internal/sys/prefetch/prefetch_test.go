package prefetch_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestPrefetchingNeitherReadsNorAllocates(t *testing.T) {
	unreadable := testkit.Must(unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE))
	defer func() { testkit.Check(t, unix.Munmap(unreadable)) }()
	allocations := testing.AllocsPerRun(10, func() {
		var local [100]int64
		prefetch.Value(&local)
		prefetch.Value((*[1000]byte)(nil))
		prefetch.Slice(local[100:])
		prefetch.Slice([]string(nil))
		prefetch.Slice(unreadable[1:])
		prefetch.Text("")
	})
	if allocations != 0 {
		t.Errorf("it allocated %v times", allocations)
	}
}
