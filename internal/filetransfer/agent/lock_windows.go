package agent

import "os"

// lockPartialDirectory only calls cleanUp: LockFileEx does not lock a directory.
func lockPartialDirectory(_ *os.Root, cleanUp func()) (unlock func()) {
	cleanUp()
	return func() {}
}
