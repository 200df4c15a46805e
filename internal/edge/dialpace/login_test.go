package dialpace

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// OpenSSH drops new connections while maxStartups are unauthenticated.
const maxStartups = 10

// startLogin connects a session that has exchangeCount exchanges, unless the pacer allows none.
func startLogin(pacer *Pacer, exchangeCount uint64) (isStarted bool) {
	ticket := pacer.NewTicket(sshPort, func() {})
	if ticket.RecordSYN(); !ticket.AcquireSlot() || !ticket.StartCompletion() {
		ticket.Close()
		return false
	}
	ticket.FreeSlot()
	for index := range exchangeCount {
		ticket.RecordReply(index + 1)
	}
	return true
}

// startLogins repeats startLogin until the pacer allows no more.
func startLogins(pacer *Pacer, exchangeCount uint64) (count int) {
	for startLogin(pacer, exchangeCount) {
		count++
	}
	return count
}

func TestPasswordPromptsLockOutNoLaterLogin(t *testing.T) {
	for promptCount := range maxStartups {
		scheduler := loop.NewScheduler(1)
		pacer := Pacer{Loop: scheduler.NewLoop()}
		for range promptCount {
			startLogin(&pacer, minLoginExchangeCount)
			scheduler.RunFor(2 * loginTimeout)
		}
		if !startLogin(&pacer, loginExchangeCount) {
			t.Errorf("no login started beside %d password prompts", promptCount)
		}
		count := promptCount
		for range 5 {
			count += startLogins(&pacer, 1)
			scheduler.RunFor(2 * loginTimeout)
		}
		if count > maxStartups {
			t.Errorf("with %d password prompts, %d logins are open, expected at most %d", promptCount, count, maxStartups)
		}
	}
}

func TestStalledLoginsStayBelowMaxStartups(t *testing.T) {
	for _, exchangeCount := range []uint64{1, 5} {
		scheduler := loop.NewScheduler(1)
		pacer := Pacer{Loop: scheduler.NewLoop()}
		count := startLogins(&pacer, exchangeCount)
		for range 5 {
			scheduler.RunFor(2 * loginTimeout)
			count += startLogins(&pacer, 1)
		}
		if count >= maxStartups {
			t.Errorf("%d logins are open, expected fewer than %d", count, maxStartups)
		}
	}
}

func TestIdleSessionsDoNotBlockNewLogins(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	pacer := Pacer{Loop: scheduler.NewLoop()}
	for _, expectedCount := range []int{maxLoginCount, 1, 1, 1, 1} {
		if count := startLogins(&pacer, 5); count != expectedCount {
			t.Fatalf("%d logins started, expected %d", count, expectedCount)
		}
		scheduler.RunFor(2 * loginTimeout)
		for index := range 100 {
			if !startLogin(&pacer, loginExchangeCount) {
				t.Fatalf("login %d did not start, although the one before it had finished", index)
			}
		}
	}
}

func TestLoginsOfAnEarlierProcessAreCounted(t *testing.T) {
	for _, test := range []struct{ adoptedCount, byteCount, exchangeCount, expectedCount int }{
		{5, 1000, 1, 4}, {30, 1000, 1, 1}, {5, 40, 5, 4}, {30, 1000, 5, 1}, {30, 1 << 20, 1, maxLoginCount},
	} {
		scheduler := loop.NewScheduler(1)
		pacer := Pacer{Loop: scheduler.NewLoop()}
		for range test.adoptedCount {
			pacer.AdoptLogin(sshPort, uint64(test.byteCount), 1000)
		}
		if count := startLogins(&pacer, uint64(test.exchangeCount)); count != test.expectedCount {
			t.Errorf("%+v: %d logins started", test, count)
		}
	}
}

func TestResumedLoginsAreNotIdleSessions(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	pacer := Pacer{Loop: scheduler.NewLoop()}
	var tickets []*Ticket
	for range maxLoginCount {
		tickets = append(tickets, pacer.AdoptCountedLogin(sshPort, 1000, 1000, 1))
	}
	for _, ticket := range tickets {
		for index := range uint64(minLoginExchangeCount) {
			ticket.RecordReply(1001 + index)
		}
	}
	if count := startLogins(&pacer, 1); count != 0 {
		t.Errorf("%d logins started beside %d that are authenticating, expected 0", count, maxLoginCount)
	}
	scheduler.RunFor(2 * loginTimeout)
	if count := startLogins(&pacer, 5); count != 1 {
		t.Errorf("%d logins started beside sessions that may be at a password prompt, expected 1", count)
	}
}
