package dst

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The survivor keeps a damaged entry that its reader has passed. It once got no leader, and its log expires up to there.
// A change to the system can make the seed miss that, so package consensus has directed tests of both.
func TestTheSeedOfASurvivorThatKeepsItsDamage(t *testing.T) {
	testkit.Slow(t)
	r := RunWithDamagedSurvivor(920179, nil)
	if r.Failure != nil {
		t.Fatal(r.Failure)
	}
	t.Logf("%d queries met the expiry", r.Reached["window expired behind a survivor's damage"])
}

func TestTheCheckerLetsAWindowExpireOnlyBehindDamageThatNothingAwaited(t *testing.T) {
	const rotten = 2
	first := beginning.Window(window)
	second, third := first.Add(window), first.Add(2*window)
	readerAt := func(name string, index uint64) []byte {
		set := &wire.Control_SetReader{SetReader: &wire.ReaderPosition{Name: name, Index: index}}
		return testkit.Must(proto.Marshal(&wire.Entry{Controls: []*wire.Control{{Change: set}}}))
	}
	recovered := func() *history {
		return &history{earlier: new(history), shared: 4, entries: []committed{
			{},
			{watermark: second, data: readerAt("tally", 1)},
			{watermark: second, rows: []row{{place: place{time: second}}}},
			{watermark: third},
			{watermark: third, data: readerAt("tally", rotten+1)},
		}}
	}
	if h := recovered(); !h.sealedBehindRot(first, rotten) || h.sealedBehindRot(second, rotten) || h.sealedBehindRot(first, 0) {
		t.Error("only the window that was sealed before the damage may expire, and only if there is damage")
	}
	for name, change := range map[string]func(*history){
		"there was no recovery":           func(h *history) { h.earlier = nil },
		"the recovery cut the damage off": func(h *history) { h.shared = rotten - 1 },
		"the reader passed it only later": func(h *history) { h.shared = 3 },
		"the reader is at the damage":     func(h *history) { h.entries[4].data = readerAt("tally", rotten) },
		"another reader is behind":        func(h *history) { h.entries[3].data = readerAt("archive", 1) },
		"no reader is registered":         func(h *history) { h.entries[1].data, h.entries[4].data = nil, nil },
		"an open window awaits it":        func(h *history) { h.entries[rotten].rows[0].time = third },
	} {
		h := recovered()
		if change(h); h.sealedBehindRot(first, rotten) {
			t.Errorf("the window may expire though %s", name)
		}
	}
}
