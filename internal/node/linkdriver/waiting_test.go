package linkdriver

import "testing"

func TestPassBehindReceiveOnlyContactsIsStaged(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 10, 16, 0, 2e6, 10, 0}, pass{"gs-2", 17, 22, 0, 2e6, 10, 0}, buildPass("gs-1", 24, 34))
	f.runUntil(3)
	f.addBacklog(f.groundStore, 1, 1e6)
	f.runUntil(8)
	f.cutBackhaul("gs-1")
	f.runUntil(35)
	f.assertRange("bytes on board", float64(f.spaceStore.ReceivedBytes), 1e6, 1e6)
}
