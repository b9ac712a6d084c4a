// Package lint has only tests. They hold the repository to its own rules: cores stay free of
// goroutines, clocks and sockets, the three programs stay apart, and the docs name only what exists.
package lint
