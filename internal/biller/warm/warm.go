// Package warm brings memory into a core's cache ahead of its use. A processor fetches many lines at
// once for a short loop, where a loop with work in it would wait for each in turn.
//
// The functions only read. runtime.KeepAlive stops the compiler from dropping the reads.
package warm

import (
	"runtime"
	"unsafe"
)

const lineBytes = 64

// Together is how many scattered values are worth fetching at once.
const Together = 64

// Slice fetches all of a slice.
func Slice[T any](values []T) {
	var value T
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(value)))
	var sum byte
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	runtime.KeepAlive(sum)
}

// Start fetches the first 112 of some bytes, which are a whole record as a rule.
func Start(bytes []byte) {
	const half = 56
	if last := len(bytes) - 1; last >= 0 {
		runtime.KeepAlive(bytes[0] + bytes[min(half, last)] + bytes[min(2*half-1, last)])
	}
}

// Name fetches a short string.
func Name(name string) {
	if name != "" {
		runtime.KeepAlive(name[0] + name[len(name)-1])
	}
}
