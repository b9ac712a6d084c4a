package biller

// copier copies folded batches to the transcript and the tails, while the next are being folded. With 100,000 hosts that
// takes half a core. Their pages keep their room in the feeds meanwhile, so it cannot fall far behind. Only the folding stage may use it.
type copier struct {
	done chan struct{} // closed by the latest work
}

// then does some work after all that came before it.
func (c *copier) then(work func()) {
	before, done := *c, make(chan struct{})
	c.done = done
	go func() {
		defer close(done)
		before.wait()
		work()
	}()
}

func (c *copier) wait() {
	if c.done != nil {
		<-c.done
	}
}
