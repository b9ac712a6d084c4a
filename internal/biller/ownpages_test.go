package biller

import (
	"os"
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

func TestBug5820AnAdoptionFreesTheStandbysScratchFile(t *testing.T) {
	w := &writer{biller: &biller{Config: Config{Memory: DefaultMemory}}, ctx: t.Context(), changed: make(chan struct{})}
	defer w.own.close()
	create := func() (billing.Scratch, error) { return os.CreateTemp(t.TempDir(), "") }
	if _, err := w.own.put(create, history.Page{File: 1, Last: 1, Data: make([]byte, 1000)}); err != nil {
		t.Fatal(err)
	}
	w.dropOwn()
	if size := w.own.size(); size > 0 {
		t.Errorf("%d bytes still count toward the standby's limit", size)
	}
	if _, found, _ := w.own.pages(1, []int64{0}, 1); found {
		t.Error("a preview would read the file from a place that later files take")
	}
}
