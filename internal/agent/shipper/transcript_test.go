package shipper

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// TestTranscripts plays the scripts in testdata, which specify the ship protocol; testdata/README.md
// says how to read them. After a change, run it with -rewrite and read the difference.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		w := emptyWorld(t, 1)
		w.transcript = &transcript{world: w, images: map[string]*memdisk.FS{}}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			w.transcript.lines = nil
			for line := range strings.Lines(d.Input) {
				w.transcript.do(strings.Fields(line))
			}
			w.run(3 * time.Second)
			w.transcript.summarize()
			return strings.Join(w.transcript.lines, "\n")
		})
	})
}

// transcript prints what passes between the copies and the store, but for heartbeats. Its methods
// that print do nothing if it is nil.
type transcript struct {
	world    *world
	lines    []string
	runs     []runs.ID // in order of appearance
	images   map[string]*memdisk.FS
	survivor survivor
}

func (tr *transcript) do(words []string) {
	w := tr.world
	number := func() int { return testkit.Must(strconv.Atoi(words[len(words)-1])) }
	switch words[0] {
	case "wait":
		w.run(time.Duration(number()) * time.Second)
	case "retire":
		w.store.fence(event.Epoch(number()))
	case "declare-lost":
		w.store.lose(event.Epoch(number()))
	case "replica-falls-behind":
		tr.survivor = w.store.survivor()
	case "recover":
		w.store.recover(tr.survivor)
	case "recover-bills":
		w.store.giveBills()
	case "recover-billed":
		w.store.giveWord(1, event.Seq(number()))
	case "recover-confirm":
		w.store.confirm()
	default:
		tr.doOnMachine(words[0], words[1], words[2:], number)
	}
}

func (tr *transcript) doOnMachine(name, verb string, args []string, number func() int) {
	w := tr.world
	if verb == "starts" {
		fs := memdisk.New(1)
		if len(args) > 0 {
			fs = tr.images[args[len(args)-1]]
		}
		w.add(fs).name = name
		return
	}
	m := w.copies[slices.IndexFunc(w.copies, func(m *machine) bool { return m.name == name })]
	switch verb {
	case "saves":
		m.save(number())
	case "saves-damaged":
		_, flip := m.saveDamaged(number())
		tr.images["undamaged"] = m.fs.Clone()
		flip()
	case "leaves":
		m.goAway()
	case "returns":
		m.cut = false
	case "restarts":
		m.opt.Rejoin = slices.Contains(args, "--rejoin")
		m.reboot()
	case "snapshot":
		m.snapshot(1, number())[0].name = args[0]
	case "image":
		tr.images[args[0]] = m.fs.Clone()
	case "file-copy":
		tr.images[args[0]] = m.fs.Copy()
	default:
		w.t.Fatalf("unknown command %q", verb)
	}
}

// say leaves out a line that this step has already printed, as retries would repeat it.
func (tr *transcript) say(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	if !slices.Contains(tr.lines, line) {
		tr.lines = append(tr.lines, line)
	}
}

func (tr *transcript) run(id uint64) string {
	if !slices.Contains(tr.runs, runs.ID(id)) {
		tr.runs = append(tr.runs, runs.ID(id))
	}
	return fmt.Sprint("r", 1+slices.Index(tr.runs, runs.ID(id)))
}

func (tr *transcript) table(spans []*wire.Span) string {
	var parts []string
	for _, s := range spans {
		parts = append(parts, fmt.Sprintf("%d=%s.%d", s.After+1, tr.run(s.Run), s.Skip+1))
	}
	return "[" + strings.Join(parts, " ") + "]"
}

func seqs(ends []uint64) string {
	var parts []string
	for _, r := range runs.RangesOf(ends) {
		parts = append(parts, fmt.Sprintf("%d-%d", r.After+1, r.Through))
	}
	return strings.Join(parts, ",")
}

func when(condition bool, text string) string {
	if !condition {
		return ""
	}
	return text
}

func (tr *transcript) hello(m *machine, h *wire.Hello) {
	if tr == nil {
		return
	}
	var parts []string
	for _, e := range h.Epochs {
		name := when(e.Epoch == 0, "new epoch") + when(e.Epoch != 0, fmt.Sprint("epoch ", e.Epoch))
		parts = append(parts, fmt.Sprintf("%s %s saved %d%s", name, tr.table(e.Runs), e.Saved, when(e.Copy, " copy")))
	}
	tr.say("%s > hello: %s", m.name, strings.Join(parts, "; "))
}

func (tr *transcript) down(m *machine, d *wire.Down) {
	if tr == nil {
		return
	}
	if r := d.Refusal; r != nil {
		tr.say("%s < refused: %s", m.name, r.Message)
	}
	if w := d.Welcome; w != nil {
		role, f := strings.ToLower(strings.TrimPrefix(w.Role.String(), "ROLE_")), w.Findings
		tr.say("%s < welcome: %s of epoch %d, %s at %d%s%s%s", m.name, role, w.Epoch, stateName(d.Standing), d.Standing.Seq,
			when(w.Reach > d.Standing.Seq && w.Reach < uint64(runs.End), fmt.Sprint("; may send to ", w.Reach)),
			when(len(f.Landed) > 0, "; landed "+seqs(f.Landed)), when(len(f.Billed) > 0, "; billed "+seqs(f.Billed)))
	}
}

func (tr *transcript) up(m *machine, up *wire.Up) {
	if tr == nil {
		return
	}
	b := up.Batch
	if b.GetCount() > 0 {
		tr.say("%s > events %d-%d of epoch %d", m.name, b.FirstSeq, b.FirstSeq+uint64(b.Count)-1, m.epoch)
	}
	if b.GetSeal() {
		tr.say("%s > seal of epoch %d", m.name, m.epoch)
	}
	if up.Report.GetTrouble() != wire.Trouble_TROUBLE_NONE {
		tr.say("%s > stalled: %s", m.name, up.Report.Detail)
	}
}

func (tr *transcript) ended(m *machine, err error) {
	if tr != nil && errors.Is(err, ErrReconnect) && (strings.Contains(err.Error(), "new epoch") || strings.Contains(err.Error(), " names")) {
		tr.say("%s : %s", m.name, strings.TrimSuffix(err.Error(), ": "+ErrReconnect.Error()))
	}
}

func (tr *transcript) entry(e *wire.Entry) {
	if tr == nil {
		return
	}
	for _, n := range e.Namings {
		tr.say("    log: epoch %d %s", n.Epoch, tr.naming(n))
	}
	for _, n := range e.Notices {
		kind := strings.ToLower(strings.TrimPrefix(n.Kind.String(), "NOTICE_"))
		if n.Naming != nil {
			kind += " and " + tr.naming(n.Naming)
		}
		tr.say("    log: epoch %d is %s", n.Epoch, kind)
	}
}

func (tr *transcript) naming(n *wire.Naming) string {
	if !n.Closed {
		return "goes on as " + tr.table(n.Runs)
	}
	var owed []string
	for _, r := range n.Owes {
		owed = append(owed, tr.run(r.Run)+"."+seqs(r.Ends))
	}
	return "is closed, owing " + when(len(owed) == 0, "nothing") + strings.Join(owed, " ")
}

func (tr *transcript) summarize() {
	store, moved := tr.world.store, 0
	for _, at := range store.landed {
		if at.Moved() {
			moved++
		}
	}
	tr.say("= %d of %d events have landed, %d moved; epochs: %s", len(store.landed), len(tr.world.saved), moved, store.states())
	for _, h := range store.holders() {
		if store.now().Sub(h.Bound) > 2*time.Second {
			tr.say("= epoch %d holds the watermark: %s", h.Epoch, h.Reason)
		}
	}
}
