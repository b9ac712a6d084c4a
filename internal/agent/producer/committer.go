package producer

import "sync/atomic"

// committer is the goroutine that stays after writing a commit, to write the next. A commit needs a deep stack, which a
// new goroutine would have to grow each time.
type committer struct {
	next    chan *sharedCommit // unbuffered, so a commit is handed over only while the goroutine waits for one
	started atomic.Bool
}

// writeInBackground has a commit written by another goroutine, so that the caller can give up waiting.
func (p *Producer) writeInBackground(s *sharedCommit) {
	select {
	case p.committer.next <- s:
	default:
		if p.committer.started.Swap(true) { // the committer is busy, or the producer has been closed
			go p.write(s)
		} else {
			go p.commitUntilClosed(s)
		}
	}
}

func (p *Producer) commitUntilClosed(s *sharedCommit) {
	for {
		p.write(s)
		select {
		case s = <-p.committer.next:
		case <-p.ctx.Done():
			return
		}
	}
}
