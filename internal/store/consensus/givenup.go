package consensus

// A recovery that ends the log before damage gives up committed entries that can still be read. Hosts send
// their events again, but only if the new life waits for them. So the App first says what it must not forget.
// That is saved before anything is cut, and stays, since the App can tell what it already has.

const givenUpName = "given-up"

// noteGivenUp returns the contents of that file for a recovery that keeps the entries up to shared, or nil
// if it gives up none that were committed.
func (c *Core) noteGivenUp(shared uint64) []byte {
	known, _ := c.knownCommitted()
	applied := max(c.given().Index, c.restored.Index)
	if known = max(known, applied); shared >= known || !c.holds(c.restored) {
		return nil
	}
	note := c.app.GiveUp(c.givenUp, func(yield func(uint64, []byte) bool) {
		for index := max(applied, shared) + 1; index <= known; index++ {
			entries, err := c.files.log.Read(index, index+1, maxMessageBytes)
			if err == nil && len(entries) > 0 && isApps(entries[0]) && !yield(entries[0].Term, entries[0].Data) {
				return
			}
		}
	})
	return encodeJSON(kindGivenUp, struct{}{}, note)
}

func (c *Core) loadGivenUp() (err error) {
	_, c.givenUp, err = load[struct{}](c.files, givenUpName, kindGivenUp)
	return err
}
