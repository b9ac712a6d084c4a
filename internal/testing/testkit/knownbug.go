package testkit

import "testing"

// KnownBug marks a test as expected to fail. wrong is what the test found wrong, or nil if it found the right result.
// The test passes while the bug shows and fails once it is gone, so that docs/known-issues.md stays true.
func KnownBug(t testing.TB, number int, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("bug %d no longer shows: make this an ordinary test, and delete its line from docs/known-issues.md", number)
	}
	t.Logf("expected failure, bug %d: %v", number, wrong)
}
