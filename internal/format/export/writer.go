package export

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/format/entry"
)

// Writer writes the events that pass a filter in one format.
type Writer struct {
	format format
	cutter cutter
	level  int
}

// format writes parts, of which there is at least one.
type format interface {
	write(parts []part) error
	flush() error
	close() error
}

const bufferBytes = 256 << 10

// NewWriter returns a writer of jsonl, csv, cloudevents or parquet. The cell's name goes into
// the source of CloudEvents.
func NewWriter(out io.Writer, name, cell string, filter entry.Wanted) (*Writer, error) {
	if file, ok := out.(*os.File); ok {
		widenPipe(file)
	}
	w := &Writer{cutter: cutter{filter: filter}}
	switch name {
	case "jsonl":
		w.format = newLines(out, "", func() *JSON { return new(JSON) })
	case "csv":
		w.format = newLines(out, csvHeader, newCSV)
	case "cloudevents":
		w.format = newLines(out, "", func() *cloudEvents { return newCloudEvents(cell, &w.level) })
	case "parquet":
		w.format = newParquet(out)
	default:
		return nil, fmt.Errorf("unknown format %q: use jsonl, csv, cloudevents or parquet", name)
	}
	return w, nil
}

// widenPipe lets a pipe hold a few buffers, so that its two ends need not take turns.
func widenPipe(file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, 4*bufferBytes) }) // it may be no pipe
	}
}

// SetLevel gives the cell's level at which the events of later writes landed. The ids of CloudEvents depend on it.
func (w *Writer) SetLevel(level int) { w.level = level }

// Write takes batches in order, which may be reused once it returns. Given many events at once,
// it uses several cores. A batch that has no shape of the wanted tenant and sandbox costs only a look
// at its shapes.
func (w *Writer) Write(batches ...Batch) error {
	if parts := w.cutter.cut(batches); len(parts) > 0 {
		return w.format.write(parts)
	}
	return nil
}

// Written counts the events so far.
func (w *Writer) Written() uint64 { return w.cutter.kept }

// Flush passes on what has been written. Parquet is of no use until Close.
func (w *Writer) Flush() error { return w.format.flush() }

// Close completes the output, and leaves the underlying writer open.
func (w *Writer) Close() error { return w.format.close() }
