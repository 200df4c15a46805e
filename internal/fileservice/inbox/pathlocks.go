package inbox

import (
	"strings"
	"sync"
)

// PathLocks keeps a file from being created at the same time as one whose path runs through it, so that the second sees the first.
// Some stores accept both, and then lose one. The zero value is ready, and it is safe for concurrent use.
type PathLocks struct {
	mutex sync.Mutex
	// locations has each creation in progress, by a channel that its end closes.
	locations map[chan struct{}]string
}

func (l *PathLocks) lockPath(location string) (unlock func()) {
	released := make(chan struct{})
	for conflict := l.tryLockPath(location, released); conflict != nil; conflict = l.tryLockPath(location, released) {
		<-conflict
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.locations, released)
		close(released)
	}
}

// tryLockPath returns nil if it succeeds.
func (l *PathLocks) tryLockPath(location string, released chan struct{}) (conflict <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for otherReleased, other := range l.locations {
		if isAncestor(other, location) || isAncestor(location, other) {
			return otherReleased
		}
	}
	if l.locations == nil {
		l.locations = map[chan struct{}]string{}
	}
	l.locations[released] = location
	return nil
}

func isAncestor(ancestor, location string) bool {
	remainder, hasPrefix := strings.CutPrefix(location, ancestor)
	return hasPrefix && strings.HasPrefix(remainder, "/")
}
