package custody

import "testing"

func TestLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	pair := newTestPair(t)
	synchronizedAt := pair.now
	pair.now = 0
	number := pair.saveDownlink(10)
	for processID := range uint64(3) {
		pair.space.apply(0, Command{SaveUptime: &processID}, 0)
		pair.space.apply(0, Command{SaveUptime: &processID, Uptime: testLifetime / 8}, 0)
		pair.space.apply(0, Command{SaveUptime: &processID, Uptime: testLifetime / 4}, 0)
	}
	pair.now = synchronizedAt
	pair.space.apply(0, Command{Expire: true, Uptime: testLifetime / 4}, 0)
	if actual, expected := pair.space.getStream(number).Out.getDeadline(), synchronizedAt.Add(testLifetime/4); actual != expected {
		t.Fatalf("the deadline is %s, expected %s", actual, expected)
	}
}
