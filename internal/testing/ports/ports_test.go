package ports_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The processes take a sixth of the ports, so chance alone would give two of them the same.
func TestBug2112NoOtherProcessGetsAPortOnWhichNothingListens(t *testing.T) {
	const processes, pairs, asChild = 30, 60, "PORTS_TEST_CHILD"
	if os.Getenv(asChild) != "" {
		for range pairs {
			fmt.Println(testkit.FreePorts("127.0.0.1", 2))
		}
		testkit.Must(io.ReadAll(os.Stdin))
		return
	}
	owners := map[int]int{}
	for process := range processes {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), asChild+"=1")
		in, out := testkit.Must(child.StdinPipe()), testkit.Must(child.StdoutPipe())
		testkit.Check(t, child.Start())
		t.Cleanup(func() { _, _ = in.Close(), child.Wait() })
		for range pairs {
			var first int
			testkit.Must(fmt.Fscanln(out, &first))
			for _, port := range []int{first, first + 1} {
				if owner, given := owners[port]; given {
					t.Fatalf("processes %d and %d both got port %d", owner, process, port)
				}
				owners[port] = process
			}
		}
	}
}
