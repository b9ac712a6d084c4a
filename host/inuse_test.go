package host_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnUpgradeWaitsForTheOldProcessToLetGo(t *testing.T) {
	o := host.Options{AllowVolatile: true, Host: "h", Dir: t.TempDir(), WitnessDir: t.TempDir(), Cell: "test", Replicas: []string{testkit.FreeAddr("127.0.0.1")}}
	old := testkit.Must(host.Open(o))
	if _, err := host.Open(o); !errors.Is(err, host.ErrInUse) {
		t.Fatalf("a second Open gave %v", err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := host.OpenWhenFree(brief, o); !errors.Is(err, host.ErrInUse) || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a wait that ran out gave %v", err)
	}
	time.AfterFunc(100*time.Millisecond, func() { testkit.OK(old.Close()) })
	testkit.Check(t, testkit.Must(host.OpenWhenFree(testkit.Context(t), o)).Close())
}
