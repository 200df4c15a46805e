package skiptest

import "testing"

// SkipKnownBug ends t as an expected failure, once t has shown a bug of docs/known-issues.md. test/knownbugs/gotest.py looks for the prefix "BUG: ".
func SkipKnownBug(t testing.TB, format string, arguments ...any) {
	t.Helper()
	t.Skipf("BUG: "+format, arguments...)
}
