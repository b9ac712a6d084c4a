package history

import "github.com/larchpoint/plimsoll/internal/biller/spread"

// EachPage visits the content of every page of a file, several at once and in no order. It fetches the next pages
// while it visits, and checks that none is missing.
func EachPage(store Store, file int64, pool spread.Pool, visit func(content []byte) error) error {
	const together = 16
	return eachPage(store, file, together, pool, visit)
}

// eachPage is EachPage, given how many pages to ask for at once.
func eachPage(store Store, file int64, together int, pool spread.Pool, visit func(content []byte) error) error {
	var pages []Page
	for from := int64(0); ; {
		var next []Page
		end := from - 1
		if len(pages) > 0 {
			end = pages[len(pages)-1].Last
		}
		err := pool.All(1+len(pages), func(_, task int) (err error) {
			switch {
			case task == 1:
				return visitPage(pages[0], from, visit)
			case task > 1:
				return visitPage(pages[task-1], pages[task-2].Last+1, visit)
			case end != End:
				next, err = store.Scan(file, end+1, together)
			}
			return err
		})
		if err != nil || end == End {
			return err
		}
		if from, pages = end+1, next; len(pages) == 0 {
			return missing(file, from)
		}
	}
}

// SomePages visits, in order, the content of those pages of a file that have the numbers from first to last.
func SomePages(store Store, file, first, last int64, visit func(content []byte) error) error {
	for s := (Scanner{Store: store, File: file, From: first, Ahead: 1}); !s.done && s.From <= last; {
		content, _, err := s.Next()
		if err != nil {
			return err
		}
		if err := visit(content); err != nil {
			return err
		}
	}
	return nil
}

func visitPage(page Page, from int64, visit func(content []byte) error) error {
	first, content, err := page.Open()
	if err != nil {
		return err
	}
	if first > from {
		return missing(page.File, from)
	}
	return visit(content)
}
