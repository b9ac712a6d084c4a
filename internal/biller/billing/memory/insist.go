package memory

// Insisting returns a maker of scratch files that billing cannot do without. When a write to one fails, giveWay frees some
// of the disk that has a lesser use, and the write is tried again, until giveWay has no more to free. Either function may be nil.
func Insisting(scratch func() (Scratch, error), giveWay func() (freed bool)) func() (Scratch, error) {
	if scratch == nil || giveWay == nil {
		return scratch
	}
	return func() (Scratch, error) {
		file, err := scratch()
		if err != nil {
			return nil, err
		}
		return essential{file, giveWay}, nil
	}
}

type essential struct {
	Scratch
	giveWay func() bool
}

func (f essential) WriteAt(data []byte, at int64) (int, error) {
	for mayFit := true; ; mayFit = f.giveWay() {
		// It tries once more after nothing was freed, since another writer may just have freed it all.
		if n, err := f.Scratch.WriteAt(data, at); err == nil || !mayFit {
			return n, err
		}
	}
}
