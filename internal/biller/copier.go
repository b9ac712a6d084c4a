package biller

// copier copies folded batches to the transcript and the tails, while the next are being folded. With 100,000 hosts that
// takes half a core. Only the folding stage may use it.
type copier chan func()

func newCopier() copier { return make(copier, 4) }

// start has the copier work until stop is called, which waits for it.
func (c copier) start() (stop func()) {
	go func() {
		for work := range c {
			work()
		}
	}()
	return func() {
		c.wait()
		close(c)
	}
}

// then does some work after all that came before it.
func (c copier) then(work func()) { c <- work }

func (c copier) wait() {
	done := make(chan struct{})
	c.then(func() { close(done) })
	<-done
}
