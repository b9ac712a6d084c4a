package biller

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// withLongTranscript returns a writer that has been given a hundred batches of a transcript's file, and has no stream.
func withLongTranscript(t *testing.T, file int64) *writer {
	w := &writer{biller: &biller{Config: Config{Memory: 8 << 30}}, ctx: t.Context(), changed: make(chan struct{}), leads: true}
	data := make([]byte, leastBatch)
	for last := range int64(100) {
		w.addTranscript([]history.Page{{File: file, Last: last, Data: data}}, nil)
	}
	return w
}

func TestBug5102TheTranscriptLeavesAStreamForASave(t *testing.T) {
	const streams = 8
	w := withLongTranscript(t, 1)
	for busy := 0; busy < streams && w.dueQueue(streams) != nil; busy++ {
		w.transcript.take(leastBatch)
	}
	testkit.Check(t, w.forBook().Put([]history.Page{{File: 2, Data: []byte{1}}}))
	if w.transcript.streams == streams || w.dueQueue(streams) != &w.state {
		t.Errorf("the transcript has %d streams, and the save gets none", w.transcript.streams)
	}
}

func TestBug5102ASaveGetsItsTurnOnTheOnlyStream(t *testing.T) {
	for awaited, most := range map[bool]int{false: transcriptTurns, true: 0} {
		w := withLongTranscript(t, 1)
		testkit.Check(t, w.forBook().Put([]history.Page{{File: 2, Data: []byte{1}}}))
		w.stageCheckpoint(new(core.Checkpoint), awaited)
		before := 0
		for ; w.dueQueue(1) == &w.transcript; before++ {
			w.transcript.noteStored(w.takeBatch(&w.transcript, leastBatch))
		}
		if before != most {
			t.Errorf("%d batches go before the save; whether a window waits for it: %v", before, awaited)
		}
	}
}

func TestBug5102ATranscriptThatCannotBeUsedIsNotWritten(t *testing.T) {
	const useless, awaited, next = 1, 2, 3
	w := withLongTranscript(t, useless)
	w.recorder = transcript.NewRecorder(1, fold.NewGrid(time.Minute, 0, 0), minute(0), transcript.PageBytes, transcript.PageBytes)
	w.recorder.Supply(func() int64 { return next })
	w.endings = []*core.Ending{nil, {Transcript: core.Transcript{Finds: []transcript.File{{Number: awaited, Pages: 1}}}}}
	w.addTranscript([]history.Page{{File: awaited, Data: []byte{1}}, {File: next, Data: []byte{1}}}, nil)
	if w.trimTranscript(); len(w.transcript.waiting) != 2 || w.transcriptBacklog() != 2 || w.transcript.inMemory != 2 || w.transcript.hasAny([]int64{useless}) {
		t.Errorf("these files' pages wait: %v", w.transcript.files)
	}
}
