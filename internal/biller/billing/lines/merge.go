package lines

import "container/heap"

// source gives entries in order, each once, and then reports false. An entry's strings stay valid.
type source func(*entry) (ok bool, err error)

// each visits the rest of a source's entries.
func (next source) each(visit func(*entry) error) error {
	var e entry
	for {
		if ok, err := next(&e); !ok {
			return err
		}
		if err := visit(&e); err != nil {
			return err
		}
	}
}

// head is a source and its next entry.
type head struct {
	entry
	next source
}

// heads is a heap, with the least entry first.
type heads []*head

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return h[i].compare(&h[j].entry) < 0 }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(*head)) }

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// merge returns a source of the entries of several, in which those of one account and dimensions are added up.
func merge(sources []source) (source, error) {
	if len(sources) == 1 {
		return sources[0], nil
	}
	var h heads
	for _, next := range sources {
		first := &head{next: next}
		ok, err := next(&first.entry)
		if err != nil {
			return nil, err
		}
		if ok {
			heap.Push(&h, first)
		}
	}
	return h.take, nil
}

func (h *heads) take(e *entry) (bool, error) {
	if len(*h) == 0 {
		return false, nil
	}
	e.Account = (*h)[0].Account
	e.reset((*h)[0].Dimensions)
	for len(*h) > 0 && (*h)[0].compare(e) == 0 {
		least := (*h)[0]
		e.add(&least.Line)
		switch ok, err := least.next(&least.entry); {
		case err != nil:
			return false, err
		case ok:
			heap.Fix(h, 0)
		default:
			heap.Pop(h)
		}
	}
	e.join()
	return true, nil
}
