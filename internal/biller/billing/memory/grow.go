package memory

// RoomForOne returns a slice that one value can be appended to. A large one grows by an eighth, where append would leave more unused.
func RoomForOne[T any](values []T) []T {
	const large = 1024
	if n := len(values); n == cap(values) && n >= large {
		return append(make([]T, 0, n+n/8), values...)
	}
	return values
}
