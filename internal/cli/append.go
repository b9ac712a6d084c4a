package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// appendRequestBytes is about the size of each request, and so of what is saved all or none.
const appendRequestBytes = 1 << 20

type appendCmd struct {
	File  string `arg:"" optional:"" help:"One event, an array or JSON Lines (default: standard input)." placeholder:"FILE"`
	Agent string `default:"/var/lib/plimsoll/agent/agent.sock" help:"The agent's socket, directory or host:port." placeholder:"ADDR"`
	Input string `enum:"events,cloudevents" default:"events" help:"What the objects are: events or cloudevents."`
	// Stream saves input that never ends, and makes no temporary copy; the gain was not measured, and no journal entry
	// covers it. It is off because a mistake then leaves the input half saved. Turn it on for a pipe from a running
	// program.
	Stream    bool          `help:"Save events as they arrive, without checking the whole input first."`
	Wait      time.Duration `default:"10s" help:"How long to keep trying an agent that is busy or not yet enrolled."`
	Resume    *bool         `negatable:"" help:"Go on from an interrupted run whose input began the same, or save every event anew. By default, only a run of the same input goes on."`
	ResumeDir string        `help:"Where a run keeps its record until it has finished (default: under /var/tmp)." placeholder:"DIR"`
	netFlags
	reportFlags
}

func (a *appendCmd) checkFlags() error { return checkAgentAddr("--agent", a.Agent) }

func (a *appendCmd) checkConfig() error {
	if agent.IsPath(a.Agent) {
		return a.allow()
	}
	return a.allow(a.Agent)
}

func (a *appendCmd) Run(ctx context.Context, c *console) error {
	network, err := link.New(link.Options{TLSDir: a.TLSDir, Insecure: a.Insecure, ServerRole: link.Host})
	if err != nil {
		return err
	}
	in := c.In
	if a.File != "" && a.File != "-" {
		f, err := os.Open(a.File)
		if err != nil {
			return err
		}
		defer f.Close()
		in = f
	}
	load := &appendLoad{cmd: a, client: agent.NewClient(network, a.Agent), progress: newAppendProgress(c.Err)}
	load.notes = c.Err
	defer load.closeAttempts()
	err = load.run(ctx, in)
	load.progress.clear()
	if err != nil {
		return load.explain(err)
	}
	if err := a.print(c, load.report); err != nil {
		return err
	}
	return load.finish(ctx) // last, since a run that has not reported success may be repeated
}

func (a *appendCmd) print(c *console, r agent.Counts) error {
	if a.JSON {
		return c.JSON(r)
	}
	_, err := fmt.Fprintf(c.Out, "Events saved: %d (%d moved). Saved before: %d.\n", r.Saved, r.Moved, r.Duplicates)
	return err
}

// appendLoad is one run of append.
type appendLoad struct {
	cmd      *appendCmd
	client   *agent.Client
	progress *appendProgress
	total    int // events in the input, once it has been checked
	sentLine int // where the last event that the agent took ends
	report   agent.Counts
	notes    io.Writer
	resumption
}

// appendPart is events as JSON Lines.
type appendPart struct {
	Body   []byte
	Events []eventFacts
	// Timed says that the first event has a time or an id of its own.
	Timed bool
}

func (p *appendPart) add(e *event.Event, line int) {
	if len(p.Events) == 0 {
		p.Timed = e.Time != event.Unset || e.ID != ""
	}
	p.Body, p.Events = decode.AppendJSON(p.Body, e), append(p.Events, factsOf(e))
	p.last().Line = line
}

func (p *appendPart) last() *eventFacts { return &p.Events[len(p.Events)-1] }

// first returns the part's first n events.
func (p *appendPart) first(n int) appendPart {
	rest := bytes.SplitAfterN(p.Body, []byte("\n"), n+1)[n]
	return appendPart{Body: p.Body[:len(p.Body)-len(rest)], Events: p.Events[:n]}
}

// appendPiece is the events that one core has checked. Their lines count from the piece's beginning.
type appendPiece struct {
	appendPart
	lines int
}

// Add implements decode.Sink.
func (p *appendPiece) Add(e *event.Event) error {
	if err := e.Normalize(); err != nil {
		return err
	}
	p.add(e, 0)
	return nil
}

// NoteLines follows each Add.
func (p *appendPiece) NoteLines(since int) {
	p.lines += since
	p.last().Line = p.lines
}

func (l *appendLoad) run(ctx context.Context, in io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := l.checkThenSend
	if l.cmd.Stream {
		send = l.stream
	}
	return send(ctx, bufio.NewReaderSize(untilDone(ctx, in), 64<<10))
}

// explain adds to a failure what has been saved, and what to do.
func (l *appendLoad) explain(err error) error {
	if sent := l.report.Saved + l.report.Duplicates; sent > 0 {
		err = fmt.Errorf("%w; the first %d events, through line %d, were saved before this", err, sent, l.sentLine)
	}
	if l.attempt != nil && l.attempt.Stored() {
		input := "the same input"
		if _, mistake := errors.AsType[*refusedEvent](err); mistake {
			input = "the corrected input"
		}
		err = fmt.Errorf("%w; run it again on %s to save each event once", err, input)
	}
	return err
}

// checkThenSend keeps the requests in a file until the input has ended, so that a mistake on its
// last line saves nothing.
func (l *appendLoad) checkThenSend(ctx context.Context, in io.Reader) error {
	if err := l.check(ctx, in); err != nil {
		return fmt.Errorf("%w; nothing was saved", err)
	}
	if err := l.checkNotCutShort(); err != nil {
		return err
	}
	return l.sendHeld(ctx, true)
}

// check turns all of the input into requests, and holds them.
func (l *appendLoad) check(ctx context.Context, in io.Reader) error {
	var part appendPart
	added := func(events int) (err error) {
		if l.total += events; len(part.Body) >= appendRequestBytes {
			err = l.hold(ctx, part)
			part.Body, part.Events = part.Body[:0], part.Events[:0]
			l.progress.show("Checked", l.total, 0)
		}
		return err
	}
	var rest decode.Decoder
	err := decode.Split(new(decode.Splitter), &rest, in, l.form(), func(piece *appendPiece, line int) error {
		for i := range piece.Events {
			piece.Events[i].Line += line - piece.lines
		}
		part.Body, part.Events = append(part.Body, piece.Body...), append(part.Events, piece.Events...)
		return added(len(piece.Events))
	})
	if err == nil {
		err = eachEvent(&rest, func(e *event.Event, line int) error {
			part.add(e, line)
			return added(1)
		})
	}
	if err == nil && len(part.Body) > 0 {
		err = l.hold(ctx, part)
	}
	return err
}

// stream sends whatever has been read while the last request was being saved, so an event never
// waits for more input. Those before a mistake are saved.
func (l *appendLoad) stream(ctx context.Context, in io.Reader) error {
	// Whoever takes the part from this channel owns it. The reader puts it back with one more event.
	waiting, room := make(chan appendPart, 1), make(chan struct{})
	var readErr error
	go func() {
		defer close(waiting)
		var decoder decode.Decoder
		decoder.Reset(in, l.form())
		readErr = eachEvent(&decoder, func(e *event.Event, line int) error {
			var part appendPart
			select {
			case part = <-waiting:
			default:
			}
			part.add(e, line)
			if waiting <- part; len(part.Body) >= appendRequestBytes {
				select {
				case <-room:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	}()
	next := func(timeout <-chan time.Time) (part appendPart, ok bool) {
		select {
		case part, ok = <-waiting:
		case <-timeout:
			return part, true
		}
		if len(part.Body) >= appendRequestBytes {
			select {
			case room <- struct{}{}:
			case <-ctx.Done():
			}
		}
		return part, ok
	}
	ended, err := l.holdPossibleRepeat(ctx, next)
	if err != nil {
		return err
	}
	if ctx.Err() != nil { // an interrupt has cut the input short, which says nothing of whether it is a repeat
		return errInterrupted
	}
	if ended {
		if err := l.checkNotCutShort(); err != nil {
			return errors.Join(readErr, err)
		}
	}
	if err := l.sendHeld(ctx, false); err != nil {
		return err
	}
	for part, ok := next(nil); ok; part, ok = next(nil) {
		if err := l.post(ctx, part); err != nil {
			return err
		}
	}
	if ctx.Err() != nil { // Ctrl-C also ends the program that writes the input, which then seems complete
		return errInterrupted
	}
	return readErr
}

func (l *appendLoad) form() decode.Form {
	if l.cmd.Input == "cloudevents" {
		return decode.CloudEvents
	}
	return decode.Native
}

func eachEvent(decoder *decode.Decoder, visit func(e *event.Event, line int) error) error {
	for e := new(event.Event); ; {
		if err := decoder.Next(e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(e, decoder.Line()); err != nil {
			return err
		}
	}
}

var errInterrupted = errors.New("interrupted")

// untilDone lets an interrupt end a read that is waiting on a terminal or a pipe.
func untilDone(ctx context.Context, in io.Reader) io.Reader {
	r, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(errInterrupted) })
	go func() {
		_, err := io.Copy(w, in)
		w.CloseWithError(err)
		stop()
	}()
	return r
}
