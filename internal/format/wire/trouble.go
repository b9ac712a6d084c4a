package wire

// Strands reports whether the host's next events may never land under its present epoch.
func (t Trouble) Strands() bool {
	return t == Trouble_TROUBLE_FORKED || t == Trouble_TROUBLE_ASKS || t == Trouble_TROUBLE_DAMAGED
}
