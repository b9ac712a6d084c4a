package cli

import (
	"fmt"
	"io"
	"time"
)

// progressLine rewrites one line of a terminal, and writes nothing to anything else.
type progressLine struct {
	terminal io.Writer
	next     time.Time
	shown    bool
}

const progressPeriod = 250 * time.Millisecond

func newProgressLine(w io.Writer) *progressLine {
	if onTerminal(w) {
		return &progressLine{terminal: w, next: time.Now().Add(progressPeriod)}
	}
	return &progressLine{}
}

// show takes a total of 0 if it is not known.
func (p *progressLine) show(verb string, done int, unit string, total int) {
	if p.terminal == nil || time.Now().Before(p.next) {
		return
	}
	p.clear()
	p.next, p.shown = time.Now().Add(progressPeriod), true
	fmt.Fprintf(p.terminal, "%s %d %s", verb, done, unit)
	if total > 0 {
		fmt.Fprintf(p.terminal, " of %d (%d%%)", total, 100*done/total)
	}
}

func (p *progressLine) clear() {
	if p.shown {
		fmt.Fprint(p.terminal, "\r\x1b[K")
	}
}
