package biller

import (
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// advisedBytes returns the size of the mappings that are to get huge pages, and how much of those is resident.
func advisedBytes() (size, resident int) {
	mapping := regexp.MustCompile(`(?s)\nSize: +(\d+) kB.*?\nRss: +(\d+) kB.*?\nVmFlags:([^\n]*)`)
	for _, m := range mapping.FindAllStringSubmatch(string(testkit.Must(os.ReadFile("/proc/self/smaps"))), -1) {
		if regexp.MustCompile(` hg `).MatchString(m[3]) {
			size, resident = size+testkit.Must(strconv.Atoi(m[1]))<<10, resident+testkit.Must(strconv.Atoi(m[2]))<<10
		}
	}
	return size, resident
}

func TestAskingForHugePagesTakesNoMemory(t *testing.T) {
	if !hugePagesNeedAdvice() || raceScale() > 1 {
		t.Skip("the kernel takes no advice, or the race detector would touch the memory")
	}
	const size, childVariable = 2 << 30, "PLIMSOLL_TEST_HUGE_PAGES"
	if os.Getenv(childVariable) == "" { // the advice would outlast the test
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	limit := debug.SetMemoryLimit(-1)
	adviseHugePages(size)
	if advised, resident := advisedBytes(); advised < size || resident > size/16 || debug.SetMemoryLimit(-1) != limit {
		t.Errorf("%d bytes are advised and %d of those resident, and the limit is %d", advised, resident, debug.SetMemoryLimit(-1))
	}
}

func TestALargeHeapIsCollectedBeforeItsLimit(t *testing.T) {
	t.Parallel()
	const gib = 1 << 30
	for _, live := range []int64{gib, 5 * gib, 6 * gib, 7 * gib, 20 * gib} {
		ceiling := heapLimitAt(8*gib, live, 0)
		percent, limit := keepUnder(8*gib, ceiling, live)
		goal, fits := live+live/100*int64(percent), ceiling == HeapLimit(8*gib)
		if percent < 8 || goal > ceiling || limit > max(ceiling, 8*gib) || fits && goal > limit/100*95 {
			t.Errorf("%d bytes under %d may grow by %d%%, with a limit of %d", live, ceiling, percent, limit)
		}
	}
}
