package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestEveryLineIsWrittenInOrderOrCounted(t *testing.T) {
	const lines = 5 * maxLines
	r, w := io.Pipe()
	q, before := New(slog.New(slog.NewTextHandler(w, nil))), Dropped()
	log := q.Logger().With("part", "test")
	for i := range lines { // nothing reads yet
		log.Info("line", "number", i)
	}
	dropped := int(Dropped() - before)
	if dropped < lines-2*maxLines {
		t.Fatalf("only %d lines were dropped", dropped)
	}
	written, told, last := 0, 0, -1
	for scanner := bufio.NewScanner(r); (written < lines-dropped || told < dropped) && scanner.Scan(); {
		text := scanner.Text()
		var n int
		_, _ = fmt.Sscan(text[strings.LastIndex(text, "=")+1:], &n)
		switch {
		case strings.Contains(text, "were dropped"):
			told += n
		case n > last && strings.Contains(text, "part=test"):
			written, last = written+1, n
		default:
			t.Fatalf("after line %d came %s", last, text)
		}
	}
	if q.Flush(); told != dropped {
		t.Errorf("%d lines were dropped, and the log says %d", dropped, told)
	}
}
