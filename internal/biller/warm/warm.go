// Package warm has the biller's common uses of package prefetch.
package warm

import "github.com/larchpoint/plimsoll/internal/sys/prefetch"

// Together is how many scattered values are worth fetching at once.
const Together = 64

// Slice fetches all of a slice.
func Slice[T any](values []T) { prefetch.Slice(values) }

// Start fetches the first 112 of some bytes, which are a whole record as a rule.
func Start(bytes []byte) { prefetch.Slice(bytes[:min(len(bytes), 112)]) }

// Name fetches a short string.
func Name(name string) { prefetch.Text(name) }
