package journal

// dropKept deletes the kept files, once their ids are safe in the store.
func (j *Journal) dropKept() error {
	if len(j.kept.Paths) == 0 || j.committing {
		return nil
	}
	if err := j.secureIDs(j.history.End()); err != nil {
		return err
	}
	return j.kept.Remove()
}
