package export

import (
	"io"
	"runtime"

	"github.com/larchpoint/plimsoll/event"
)

// With more encoders than this, a pipe or a disk is the limit.
const maxEncoders = 4

// lineEncoder encodes the events of a batch, one at a time.
type lineEncoder interface {
	Start(p event.Producer, first event.Seq, c *event.Columns)
	Append(dst []byte) []byte
	place() *cursor
}

// lines is a format with an event on each line. Its encoders take the parts in turn.
type lines struct {
	encoders []lineEncoder
	texts    [][]byte        // what each has encoded
	turns    []chan struct{} // whichever has the token owns the fields below

	relay Relay
	buf   []byte
	err   error
}

func newLines[E lineEncoder](out io.Writer, header string, newEncoder func() E) *lines {
	f := &lines{relay: Relay{out: out}, buf: []byte(header)}
	for range min(runtime.GOMAXPROCS(0), maxEncoders) {
		f.encoders, f.texts, f.turns = append(f.encoders, newEncoder()), append(f.texts, nil), append(f.turns, make(chan struct{}, 1))
	}
	return f
}

func (f *lines) write(parts []part) error {
	n := min(len(parts), len(f.encoders))
	f.turns[0] <- struct{}{}
	_ = together(n, func(me int) error {
		var started *Batch // its shapes stay rendered from one part to the next
		for i := me; i < len(parts); i += n {
			text := f.texts[me][:0]
			for _, s := range parts[i].stretches {
				if s.Batch != started {
					started = s.Batch
					f.encoders[me].Start(s.Producer, s.FirstSeq, s.Columns)
				}
				text = appendLines(text, f.encoders[me], &s)
			}
			<-f.turns[me]
			f.texts[me] = f.emit(text)
			f.turns[(me+1)%n] <- struct{}{}
		}
		return nil
	})
	<-f.turns[len(parts)%n]
	return f.err
}

func appendLines(dst []byte, encoder lineEncoder, s *stretch) []byte {
	at := encoder.place()
	*at = s.from
	for _, ok := range s.keep {
		if ok {
			dst = append(encoder.Append(dst), '\n')
		} else {
			at.skip()
		}
	}
	return dst
}

// emit adds text to the output, and returns a buffer that is free.
func (f *lines) emit(text []byte) []byte {
	if len(f.buf) == 0 {
		f.buf, text = text, f.buf
	} else {
		f.buf = append(f.buf, text...)
	}
	if len(f.buf) >= partBytes {
		f.buf, f.err = f.relay.Pass(f.buf)
	}
	return text
}

func (f *lines) flush() error {
	err := f.relay.Finish(f.buf)
	f.buf = f.buf[:0]
	return err
}

func (f *lines) close() error { return f.flush() }
