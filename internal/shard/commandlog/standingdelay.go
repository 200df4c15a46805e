package commandlog

import "time"

const (
	standingWindow = 250 * time.Millisecond
	// With fewer small entries in a window, it is not their number that delays the commits.
	minStandingEntryCount = 15
)

// standingDelay measures by how much all of many small entries are late, as CoDel does. A pause, a slow shard or a lost packet delays only some.
type standingDelay struct {
	// The current window ends at end. It has had entryCount entries, of which the least late one had current.
	end               time.Duration
	entryCount        int
	current, previous time.Duration
}

func (s *standingDelay) addEntry(now, delay time.Duration) {
	if now >= s.end {
		if s.previous = s.current; s.entryCount < minStandingEntryCount || now >= s.end+standingWindow {
			s.previous = 0
		}
		s.end, s.entryCount, s.current = now+standingWindow, 0, delay
	}
	s.entryCount, s.current = s.entryCount+1, min(s.current, delay)
}

// getDelay returns the least delay since the start of the previous window, or 0 if that had few entries.
func (s *standingDelay) getDelay() time.Duration { return min(s.previous, s.current) }
