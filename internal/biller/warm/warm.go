// Package warm brings memory into a core's cache ahead of its use. A processor fetches many lines at
// once for a short loop, where a loop with work in it would wait for each in turn.
//
// The functions only read. They are not inlined and return a sum, or the reads would be dropped.
package warm

import "unsafe"

const lineBytes = 64

// Together is how many scattered values are worth fetching at once.
const Together = 64

// Slice fetches all of a slice.
//
//go:noinline
func Slice[T any](values []T) (sum byte) {
	var value T
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(value)))
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	return sum
}

// Start fetches the first three lines of some bytes, or as many as they have.
//
//go:noinline
func Start(bytes []byte) byte {
	last := len(bytes) - 1
	if last < 0 {
		return 0
	}
	return bytes[0] + bytes[min(lineBytes, last)] + bytes[min(2*lineBytes, last)]
}

// Name fetches a short string.
//
//go:noinline
func Name(name string) byte {
	if name == "" {
		return 0
	}
	return name[0] + name[len(name)-1]
}
