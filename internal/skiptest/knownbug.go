package skiptest

import "testing"

// ExpectFailure runs the test of an open bug, which the README's known issues list as bugID. checkPromise returns how the promise is broken,
// and uses t only for failures of its set-up. t fails if the promise holds, so that a fix also removes the known issue.
func ExpectFailure(t testing.TB, bugID string, checkPromise func() error) {
	t.Helper()
	if err := checkPromise(); err != nil {
		t.Logf("expected failure of %s: %v", bugID, err)
	} else {
		t.Errorf("%s no longer shows; make this an ordinary test, and remove its known issue", bugID)
	}
}
