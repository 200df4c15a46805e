package agent

import "os"

// tryLock always succeeds: LockFileEx does not lock a directory.
func tryLock(*os.File) (isLocked bool) { return true }

func releaseLock(*os.File) {}
