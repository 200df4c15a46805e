package dialpace

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// startLogins connects sessions until the pacer allows no more, and lets each have exchangeCount exchanges.
func startLogins(pacer *Pacer, exchangeCount uint64) (count int) {
	for ; ; count++ {
		ticket := pacer.NewTicket(sshPort, func() {})
		if ticket.RecordSYN(); !ticket.AcquireSlot() || !ticket.StartCompletion() {
			ticket.Close()
			return count
		}
		ticket.FreeSlot()
		for index := range exchangeCount {
			ticket.RecordReply(index + 1)
		}
	}
}

func TestStalledLoginsStayBelowMaxStartups(t *testing.T) {
	const maxStartups = 10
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
	for range 5 {
		if count := startLogins(&pacer, 5); count != maxLoginCount {
			t.Fatalf("%d logins started, expected %d", count, maxLoginCount)
		}
		scheduler.RunFor(2 * loginTimeout)
	}
}

func TestLoginsOfAnEarlierProcessAreCounted(t *testing.T) {
	for _, test := range []struct{ adoptedCount, byteCount, exchangeCount, expectedCount int }{
		{5, 1000, 1, 4}, {30, 1000, 1, 1}, {5, 40, 5, 4}, {30, 1000, 5, maxLoginCount}, {30, 1 << 20, 1, maxLoginCount},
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
	if count := startLogins(&pacer, 5); count != maxLoginCount {
		t.Errorf("%d logins started beside idle sessions, expected %d", count, maxLoginCount)
	}
}
