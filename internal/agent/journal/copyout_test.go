package journal

import (
	"slices"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ACopyThatLacksWhatCanNowBeReadIsFollowedByAnother(t *testing.T) {
	r, to := newRig(t, 1), memdisk.New(2)
	r.save(renews(3)...)
	first := r.log.Path(r.log.Active())
	r.must(r.CloseSegment())
	r.save(renews(2)...)
	r.must(r.Close())
	wantEvents := func(want ...uint64) {
		t.Helper()
		var got []uint64
		for _, dir := range testkit.Must(CopyOut(r.options, to, "/copies", r.now)) {
			got = append(got, testkit.Must(testkit.Must(Inspect(to, dir)).Verify()).Events)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the copies have %v events, want %v", got, want)
		}
	}
	r.refuse(memdisk.OpRead, first, syscall.EIO)
	if _, err := CopyOut(r.options, to, "/copies", r.now); !badsector.IsRefusal(err) {
		t.Fatalf("the first try gives %v", err)
	}
	r.elapse(badsector.Wait)
	wantEvents(2)
	wantEvents(2)
	r.disk.SetHook(nil)
	wantEvents(2, 5)
	wantEvents(2, 5)
}

func TestP1ASideFileThatCannotBeReadIsNotCopiedAsZerosAtOnce(t *testing.T) {
	r, to := newRig(t, 1), memdisk.New(2)
	r.save(renews(3)...)
	r.must(r.Close())
	r.refuse(memdisk.OpRead, markFile, syscall.EIO)
	if _, err := CopyOut(r.options, to, "/copies", r.now); !badsector.IsRefusal(err) {
		t.Fatalf("the first try gives %v", err)
	}
	r.elapse(badsector.Wait)
	testkit.Must(CopyOut(r.options, to, "/copies", r.now))
}
