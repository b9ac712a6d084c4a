package decode

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/cpu"

	"github.com/larchpoint/plimsoll/event"
)

// A long input is read a window at a time, and each window is cut into pieces that are decoded at
// once. A cut is a guess, and could fall in a string. But a piece that starts between two events and
// is valid by itself must end between two. From the first piece that is not valid, one Decoder reads
// the input as if it had never been cut, so it alone reports mistakes.
const (
	windowBytes = 512 << 10
	pieces      = 4
	// The last cut is sought this far before the end of a window that the input goes beyond.
	lastCutBytes = 16 << 10
)

var betweenObjects = regexp.MustCompile(`\}[ \t\r\n]*(,?)[ \t\r\n]*\{`)

// Splitter is the memory for decoding an input on several cores. The zero value is ready.
type Splitter struct {
	window   []byte
	decoders [pieces]struct {
		Decoder
		_ cpu.CacheLinePad
	}
}

// Sink is a pointer to something that checks events with Normalize and copies them.
type Sink[S any] interface {
	*S
	Add(*event.Event) error
}

// lineSink is a Sink that is told, after each Add, how many lines later than the event before that event ends.
type lineSink interface{ NoteLines(since int) }

// piece is the text of some events, and whether it starts and ends inside an array.
type piece struct {
	text          []byte
	opens, closes bool
	gap           int // bytes between it and the next
	events        int
	valid         bool
}

// Split decodes as much of r as it can into sinks, and resets d to the rest. take gets each sink in
// order, and the line on which its last event ends.
func Split[S any, P Sink[S]](s *Splitter, d *Decoder, r io.Reader, form Form, take func(sink P, line int) error) error {
	if s.window == nil {
		s.window = make([]byte, windowBytes)
	}
	var rest []byte
	var newlines, events int
	inArray, ended := false, false
	for stuck := false; !stuck && !ended; {
		n := copy(s.window, rest)
		more, err := io.ReadFull(r, s.window[n:])
		// ReadFull's own errors are these very values.
		if ended = err == io.EOF || err == io.ErrUnexpectedEOF; err != nil && !ended { //nolint:errorlint
			return err
		}
		rest = s.window[:n+more]
		cuts := cut(rest, inArray, ended)
		var sinks [pieces]P
		var decoding sync.WaitGroup
		for i := range cuts {
			decoding.Go(func() {
				sinks[i] = new(S) // here, so that it shares no cache line with another
				lines, _ := any(sinks[i]).(lineSink)
				cuts[i].decode(&s.decoders[i].Decoder, form, sinks[i].Add, lines)
			})
		}
		decoding.Wait()
		stuck = len(cuts) == 0
		for i, p := range cuts {
			if stuck = !p.valid; stuck {
				break
			}
			last := bytes.LastIndexByte(p.text, '}') + 1
			newlines += bytes.Count(p.text[:last], newline)
			if err := take(sinks[i], 1+newlines); err != nil {
				return err
			}
			newlines += bytes.Count(rest[last:len(p.text)+p.gap], newline)
			rest, events, inArray = rest[len(p.text)+p.gap:], events+p.events, p.closes
		}
	}
	unread := []io.Reader{bracket("[", inArray), bytes.NewReader(rest)}
	if !ended {
		unread = append(unread, r)
	}
	d.Reset(io.MultiReader(unread...), form)
	d.count, d.in.newlines = events, newlines
	return nil
}

// cut returns the pieces at the start of a window, which reach its end if the input has ended.
func cut(window []byte, inArray, ended bool) (cuts []piece) {
	size := len(window) / pieces
	if !ended {
		size -= lastCutBytes / pieces
	}
	for start := 0; len(cuts) < pieces; {
		from := max(start, size*(len(cuts)+1))
		found := betweenObjects.FindSubmatchIndex(window[from:])
		if ended && (found == nil || len(cuts) == pieces-1) {
			return append(cuts, piece{text: window[start:], opens: inArray})
		} else if found == nil {
			break
		}
		end, next := from+found[0]+1, from+found[1]-1
		p := piece{text: window[start:end], opens: inArray, closes: found[3] > found[2], gap: next - end}
		cuts, start, inArray = append(cuts, p), next, p.closes
	}
	return cuts
}

func bracket(text string, wanted bool) io.Reader {
	if !wanted {
		text = ""
	}
	return strings.NewReader(text)
}

// decode counts a piece with no event as not valid, so that an empty input is left to be refused.
func (p *piece) decode(d *Decoder, form Form, add func(*event.Event) error, lines lineSink) {
	d.Reset(io.MultiReader(bracket("[", p.opens), bytes.NewReader(p.text), bracket("]", p.closes)), form)
	counted, added := 0, 0 // the text whose lines have been told, and the bytes that the decoder has before the text
	if p.opens {
		added = len("[")
	}
	for e, events := new(event.Event), 0; ; events++ {
		if err := d.next(e); err != nil || add(e) != nil {
			p.events, p.valid = events, errors.Is(err, io.EOF) && events > 0
			return
		}
		if lines != nil {
			end := int(d.Offset()) - added
			lines.NoteLines(bytes.Count(p.text[counted:end], newline))
			counted = end
		}
	}
}
