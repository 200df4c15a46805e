package grant

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// An account has maxEventBurst events of denials, and then one more for each EventInterval. So it cannot use up its customer's event quota.
	maxEventBurst = 256
	// EventInterval is also the least time between two events for the same Access.
	EventInterval = 10 * time.Second
)

// EventLimiter selects the denials that get an event. The zero value is ready. It is not safe for concurrent use.
type EventLimiter struct {
	accounts map[fleet.EngineerID]*accountEvents
}

type accountEvents struct {
	limiter *rate.Limiter
	latest  map[eventKey]latestEvent
}

type eventKey struct {
	access     Access
	isDatagram bool
}

type latestEvent struct {
	time        time.Time
	repeatCount uint64
}

// CountDenial returns the number of denials that a new event stands for, or 0 if this one gets no event.
func (l *EventLimiter) CountDenial(id fleet.EngineerID, access Access, isDatagram bool, now time.Time) uint64 {
	if l.accounts == nil {
		l.accounts = map[fleet.EngineerID]*accountEvents{}
	}
	account := l.accounts[id]
	if account == nil {
		account = &accountEvents{rate.NewLimiter(rate.Every(EventInterval), maxEventBurst), map[eventKey]latestEvent{}}
		l.accounts[id] = account
	}
	key := eventKey{access, isDatagram}
	latest, isRepeat := account.latest[key]
	if latest.repeatCount++; isRepeat && now.Sub(latest.time).Abs() < EventInterval || !account.limiter.AllowN(now, 1) {
		if isRepeat {
			account.latest[key] = latest
		}
		return 0
	}
	if len(account.latest) > maxEventBurst {
		maps.DeleteFunc(account.latest, func(_ eventKey, other latestEvent) bool { return now.Sub(other.time).Abs() >= EventInterval })
	}
	account.latest[key] = latestEvent{time: now}
	return latest.repeatCount
}
