// Package skiptest marks the tests that cannot pass: one that the machine cannot run, except in CI, and one of an open bug.
package skiptest

import (
	"os"
	"testing"
)

// SkipOutsideCI ends t with the formatted reason: as failed if the variable CI is true, and otherwise as skipped.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI=true, and "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}
