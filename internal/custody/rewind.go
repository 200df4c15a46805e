package custody

import "time"

// maxClockSkew exceeds the difference between the clocks of two successive leaders.
const maxClockSkew = time.Second

// observeTime forgets, on the ground, when streams were released if a correction has set cluster time back.
// Those times are compared with the start of later boots, and would prove that no earlier boot had a stream.
func (t *transaction) observeTime() {
	h := &t.history
	if t.isOnBoard || t.revision < 2 || t.now == 0 {
		return
	}
	if h.LatestTime.Sub(t.now) <= maxClockSkew {
		h.LatestTime = max(h.LatestTime, t.now)
		return
	}
	h.LatestTime = t.now
	for _, queue := range t.queues {
		for _, stream := range queue.streams {
			if stream.ReleasedAt != 0 {
				t.preserveStream(stream)
				stream.ReleasedAt, stream.LastReleasedAt = 0, 0
			}
		}
	}
}
