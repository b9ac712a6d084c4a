//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each line of the cache that has one of so many bytes, unless from is nil.
//
//go:noescape
func lines(from unsafe.Pointer, bytes uintptr)
