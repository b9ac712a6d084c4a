package testkit

import (
	"os"
	"testing"
)

// Lacks ends a test that cannot run without something, such as a tool. It skips the test, except
// where the variable CI is set: there it fails, since a skip would pass unnoticed.
func Lacks(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal("this test needs", what)
	}
	t.Skip("this test needs", what)
}
