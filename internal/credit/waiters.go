package credit

import (
	"slices"
	"sync"
)

// waiterQueue has the windows that wait for a budget, and that no transfer of their own will wake. It is safe for concurrent use.
// Each reserves the bytes of its next transfer. The rest of the budget stays usable while its loop has yet to run.
type waiterQueue struct {
	mutex   sync.Mutex
	waiters []waiter
}

type waiter struct {
	window    *Window
	byteCount int64
	// isWoken says that the window's startTransfers is posted.
	isWoken bool
}

func (q *waiterQueue) findIndex(window *Window) int {
	return slices.IndexFunc(q.waiters, func(other waiter) bool { return other.window == window })
}

// addWindow keeps the position of a window that waits already.
func (q *waiterQueue) addWindow(window *Window, byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := q.findIndex(window); index >= 0 {
		q.waiters[index] = waiter{window: window, byteCount: byteCount}
	} else {
		q.waiters = append(q.waiters, waiter{window: window, byteCount: byteCount})
	}
}

func (q *waiterQueue) removeWindow(window *Window) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := q.findIndex(window); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
	}
}

// countBytesAhead returns what the windows that wait ahead of window have reserved.
func (q *waiterQueue) countBytesAhead(window *Window) (byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, other := range q.waiters {
		if other.window == window {
			break
		}
		byteCount += other.byteCount
	}
	return byteCount
}

// wakeWindows wakes the windows that have credit within freeBytes.
func (q *waiterQueue) wakeWindows(freeBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := 0; index < len(q.waiters) && computeCredit(freeBytes, 0) > 0; index++ {
		next := &q.waiters[index]
		if freeBytes -= next.byteCount; !next.isWoken {
			next.isWoken = true
			next.window.loop.Post(next.window.startTransfers)
		}
	}
}
