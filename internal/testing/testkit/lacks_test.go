package testkit_test

import (
	"runtime"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// ending notes how a test was ended.
type ending struct {
	testing.TB
	how string
}

func (e *ending) Fatal(...any) { e.how = "failed"; runtime.Goexit() }
func (e *ending) Skip(...any)  { e.how = "skipped"; runtime.Goexit() }

func TestBug2118AMissingToolFailsATestOnlyInCI(t *testing.T) {
	for ci, want := range map[string]string{"": "skipped", "true": "failed"} {
		t.Setenv("CI", ci)
		test := &ending{TB: t}
		var running sync.WaitGroup
		running.Go(func() { testkit.Lacks(test, "a tool") })
		if running.Wait(); test.how != want {
			t.Errorf("with CI=%q the test was %q, not %q", ci, test.how, want)
		}
	}
}
