package linkdriver

import "testing"

func TestIdleUplinkOnlyPassIsContact(t *testing.T) {
	f := newFixture(t, 1, buildPass("gs-1", 1, 10), pass{"gs-1", 30, 60, uplinkBPS, 0, 10, 0})
	for _, test := range []struct {
		seconds    float64
		hasContact bool
	}{{5, true}, {25, false}, {35, true}, {55, true}, {75, false}} {
		if f.runUntil(test.seconds); f.space.HasContact() != test.hasContact {
			t.Errorf("HasContact is %t after %.0f s, expected %t", !test.hasContact, test.seconds, test.hasContact)
		}
	}
}
