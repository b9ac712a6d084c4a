package cli

import (
	"bufio"
	"context"
	"encoding/gob"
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
	File  string `arg:"" optional:"" help:"One event, an array or JSON Lines (default: standard input)."`
	Agent string `default:"/var/lib/plimsoll/agent/agent.sock" help:"The agent's socket, directory or host:port." placeholder:"ADDR"`
	Input string `enum:"events,cloudevents" default:"events" help:"What the objects are: events or cloudevents."`
	// Stream saves input that never ends, and makes no temporary copy; the gain was not measured, and no journal entry
	// covers it. It is off because a mistake then leaves the input half saved. Turn it on for a pipe from a running
	// program.
	Stream bool          `help:"Save events as they arrive, without checking the whole input first."`
	Wait   time.Duration `default:"10s" help:"How long to keep trying an agent that is busy or not yet enrolled."`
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
	err = load.run(ctx, in)
	load.progress.clear()
	switch r := load.report; {
	case err != nil:
		return err
	case a.JSON:
		return c.JSON(r)
	default:
		_, err = fmt.Fprintf(c.Out, "Events saved: %d (%d moved). Saved before: %d.\n", r.Saved, r.Moved, r.Duplicates)
		return err
	}
}

// appendLoad is one run of append.
type appendLoad struct {
	cmd      *appendCmd
	client   *agent.Client
	progress *appendProgress
	total    int // events in the input, once it has been checked
	sentLine int // where the last event that the agent took ends
	report   agent.Counts
}

// appendPart is events as JSON Lines, and the line of the input on which the last one ends.
type appendPart struct {
	Body []byte
	Line int
}

// appendPiece is the events that one core has checked.
type appendPiece struct {
	body   []byte
	events int
}

// Add implements decode.Sink.
func (p *appendPiece) Add(e *event.Event) error {
	if err := e.Normalize(); err != nil {
		return err
	}
	p.body, p.events = decode.AppendJSON(p.body, e), p.events+1
	return nil
}

func (l *appendLoad) run(ctx context.Context, in io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := l.checkThenSend
	if l.cmd.Stream {
		send = l.stream
	}
	err := send(ctx, bufio.NewReaderSize(untilDone(ctx, in), 64<<10))
	if sent := l.report.Saved + l.report.Duplicates; err != nil && sent > 0 {
		return fmt.Errorf("%w; the first %d events, through line %d, were saved before this", err, sent, l.sentLine)
	}
	return err
}

// checkThenSend keeps the requests in a file until the input has ended, so that a mistake on its
// last line saves nothing.
func (l *appendLoad) checkThenSend(ctx context.Context, in io.Reader) error {
	spool, err := os.CreateTemp("", "plimsoll-append-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	err = l.check(in, gob.NewEncoder(spool))
	if err == nil {
		_, err = spool.Seek(0, io.SeekStart)
	}
	if err != nil {
		return fmt.Errorf("%w; nothing was saved", err)
	}
	var part appendPart
	for requests := gob.NewDecoder(spool); ; {
		if err := requests.Decode(&part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := l.post(ctx, part); err != nil {
			return err
		}
	}
}

// check turns all of the input into requests.
func (l *appendLoad) check(in io.Reader, requests *gob.Encoder) error {
	var part appendPart
	added := func(events, line int) (err error) {
		if l.total, part.Line = l.total+events, line; len(part.Body) >= appendRequestBytes {
			err, part.Body = requests.Encode(&part), part.Body[:0]
			l.progress.show("Checked", l.total, 0)
		}
		return err
	}
	var rest decode.Decoder
	err := decode.Split(new(decode.Splitter), &rest, in, l.form(), func(piece *appendPiece, line int) error {
		part.Body = append(part.Body, piece.body...)
		return added(piece.events, line)
	})
	if err == nil {
		err = eachEvent(&rest, func(e *event.Event, line int) error {
			part.Body = decode.AppendJSON(part.Body, e)
			return added(1, line)
		})
	}
	if err == nil && len(part.Body) > 0 {
		err = requests.Encode(&part)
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
			part.Body, part.Line = decode.AppendJSON(part.Body, e), line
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
	for part := range waiting {
		if len(part.Body) >= appendRequestBytes {
			select {
			case room <- struct{}{}:
			case <-ctx.Done():
			}
		}
		if err := l.post(ctx, part); err != nil {
			return err
		}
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

func (l *appendLoad) post(ctx context.Context, part appendPart) error {
	counts, err := l.client.Load(ctx, part.Body, l.cmd.Wait)
	if err != nil {
		return err
	}
	l.report.Saved += counts.Saved
	l.report.Moved += counts.Moved
	l.report.Duplicates += counts.Duplicates
	l.sentLine = part.Line
	l.progress.show("Saved", l.report.Saved+l.report.Duplicates, l.total)
	return nil
}

// untilDone lets an interrupt end a read that is waiting on a terminal or a pipe.
func untilDone(ctx context.Context, in io.Reader) io.Reader {
	r, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(errors.New("interrupted")) })
	go func() {
		_, err := io.Copy(w, in)
		w.CloseWithError(err)
		stop()
	}()
	return r
}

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
