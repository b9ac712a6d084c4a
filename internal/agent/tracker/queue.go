package tracker

// queue is first in, first out. The zero value is empty.
type queue[T any] struct {
	items  []T
	popped uint64 // how many items have ever left
}

func (q *queue[T]) len() int { return len(q.items) }

// pushed is how many items have ever been added.
func (q *queue[T]) pushed() uint64 { return q.popped + uint64(len(q.items)) }

func (q *queue[T]) push(item T) { q.items = append(q.items, item) }

func (q *queue[T]) pop() T {
	first := q.items[0]
	clear(q.items[:1])
	if q.items = q.items[1:]; len(q.items) == 0 {
		q.items = nil // frees the array
	}
	q.popped++
	return first
}
