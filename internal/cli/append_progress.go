package cli

import (
	"fmt"
	"io"
	"time"
)

// appendProgress rewrites one line of a terminal, and writes nothing to anything else.
type appendProgress struct {
	terminal io.Writer
	next     time.Time
	shown    bool
}

const appendProgressPeriod = 250 * time.Millisecond

func newAppendProgress(w io.Writer) *appendProgress {
	if onTerminal(w) {
		return &appendProgress{terminal: w, next: time.Now().Add(appendProgressPeriod)}
	}
	return &appendProgress{}
}

// show takes a total of 0 if it is not known.
func (p *appendProgress) show(verb string, events, total int) {
	if p.terminal == nil || time.Now().Before(p.next) {
		return
	}
	p.clear()
	p.next, p.shown = time.Now().Add(appendProgressPeriod), true
	fmt.Fprintf(p.terminal, "%s %d events", verb, events)
	if total > 0 {
		fmt.Fprintf(p.terminal, " of %d (%d%%)", total, 100*events/total)
	}
}

func (p *appendProgress) clear() {
	if p.shown {
		fmt.Fprint(p.terminal, "\r\x1b[K")
	}
}
