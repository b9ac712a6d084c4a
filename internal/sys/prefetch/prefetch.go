// Package prefetch asks the processor to bring memory into the core's cache, and does not wait for it. A read of memory
// that no cache has takes as long as a thousand instructions, but dozens can be under way at once.
//
// The memory is not read, so another goroutine may be changing it, and a pointer may be nil.
package prefetch

import "unsafe"

// Value fetches all of a value.
func Value[T any](value *T) { lines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Slice fetches all of a slice.
func Slice[T any](values []T) {
	lines(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

// Text fetches all of a string.
func Text(text string) { lines(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }
