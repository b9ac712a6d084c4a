package feed

// Glossaries counts those that are kept.
func (d *Definitions) Glossaries() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.glossaries)
}

// Bytes is what the glossaries hold.
func (d *Definitions) Bytes() (n int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.glossaries {
		n += g.bytes
	}
	return n
}
