package biller

import (
	"fmt"
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug5820AnAdoptionFreesTheStandbysScratchFile(t *testing.T) {
	w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{})}
	defer w.own.close()
	create := func() (billing.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }
	if _, err := w.own.put(create, history.Page{File: 1, Last: 1, Data: make([]byte, 1000)}); err != nil {
		t.Fatal(err)
	}
	w.dropOwn()
	var wrong error
	if size := w.own.size(); size > 0 {
		wrong = fmt.Errorf("%d bytes still count toward the standby's limit", size)
	}
	testkit.KnownBug(t, 5820, wrong)
}
