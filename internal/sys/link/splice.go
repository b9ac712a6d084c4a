package link

import (
	"io"
	"sync"
	"time"
)

// Splice passes each stream's bytes to the other as they come, until either ends, and closes both.
func Splice(a, b *Conn) {
	pass := func(to, from *Conn) {
		if from.SetReadDeadline(time.Time{}) == nil && to.SetWriteDeadline(time.Time{}) == nil {
			_, _ = io.Copy(flushing{to}, from.in) // each end learns of a failure from the close
		}
		_ = a.Close()
		_ = b.Close()
	}
	var back sync.WaitGroup
	back.Go(func() { pass(a, b) })
	pass(b, a)
	back.Wait()
}

// flushing writes no faster than the peer reads, even to an adopted stream.
type flushing struct{ *Conn }

func (f flushing) Write(p []byte) (int, error) {
	defer f.Flush()
	return f.socket.Write(p)
}
