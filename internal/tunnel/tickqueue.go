package tunnel

import (
	"container/heap"
	"sync"
	"time"
)

// tickQueue calls peer.runTick for all peers from one runtime timer. The runtime scans all of a processor's timers
// whenever one of them is moved forward, as a loop's is all the time. Its zero value is empty. It is safe for concurrent use.
type tickQueue struct {
	mutex sync.Mutex
	peers tickHeap
	// timer fires at wakeAt, unless that is zero.
	timer  *time.Timer
	wakeAt time.Time
}

// queuedTick is a peer's position in a tickQueue.
type queuedTick struct {
	index    int
	isQueued bool
}

// scheduleTick replaces the deadline of target.
func (q *tickQueue) scheduleTick(target *peer, deadline time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if target.tick.isQueued {
		q.peers[target.tick.index].deadline = deadline
		heap.Fix(&q.peers, target.tick.index)
	} else {
		heap.Push(&q.peers, tickEntry{deadline, target})
	}
	q.armTimer(deadline)
}

func (q *tickQueue) armTimer(deadline time.Time) {
	if !q.wakeAt.IsZero() && !deadline.Before(q.wakeAt) {
		return
	}
	if q.wakeAt = deadline; q.timer == nil {
		q.timer = time.AfterFunc(time.Until(deadline), q.runDueTicks)
	} else {
		q.timer.Reset(time.Until(deadline))
	}
}

func (q *tickQueue) cancelTick(target *peer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if target.tick.isQueued {
		heap.Remove(&q.peers, target.tick.index)
	}
}

func (q *tickQueue) runDueTicks() {
	q.mutex.Lock()
	var due []*peer
	for now := time.Now(); len(q.peers) > 0 && !q.peers[0].deadline.After(now); {
		due = append(due, heap.Pop(&q.peers).(*peer))
	}
	if q.wakeAt = (time.Time{}); len(q.peers) > 0 {
		q.armTimer(q.peers[0].deadline)
	}
	q.mutex.Unlock()
	for _, next := range due {
		next.runTick()
	}
}

// tickHeap implements heap.Interface.
type tickHeap []tickEntry

// tickEntry has the deadline, so that a comparison loads no peer.
type tickEntry struct {
	deadline time.Time
	*peer
}

func (h *tickHeap) Len() int           { return len(*h) }
func (h *tickHeap) Less(i, j int) bool { return (*h)[i].deadline.Before((*h)[j].deadline) }

func (h *tickHeap) Swap(i, j int) {
	peers := *h
	peers[i], peers[j] = peers[j], peers[i]
	peers[i].tick.index, peers[j].tick.index = i, j
}

func (h *tickHeap) Push(value any) {
	added := value.(tickEntry)
	added.tick.index, added.tick.isQueued = len(*h), true
	*h = append(*h, added)
}

func (h *tickHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last].peer
	(*h)[last], *h, removed.tick.isQueued = tickEntry{}, (*h)[:last], false
	return removed
}
