package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestHandshakeIsRetractedOnlyIfNoOtherEdgeCanHaveUsedIt(t *testing.T) {
	first, second := custody.Attach{Connection: []byte{1}, IsEstablished: true}, custody.Attach{Connection: []byte{2}, IsEstablished: true}
	retractFirst, retractSecond := custody.Attach{Connection: first.Connection, IsRetracted: true}, custody.Attach{Connection: second.Connection, IsRetracted: true}
	for name, test := range map[string]struct {
		commands      []custody.Attach
		isEstablished bool
	}{
		"own handshake":          {[]custody.Attach{first, retractFirst}, false},
		"successor has attached": {[]custody.Attach{first, {}, retractFirst}, true},
		"replaced connection":    {[]custody.Attach{first, second, retractSecond}, true},
		"delayed duplicate":      {[]custody.Attach{first, retractFirst, second, retractFirst}, true},
	} {
		pair := newTestPair(t)
		number := pair.space.openStream(0)
		pair.space.release(number, 0)
		pair.exchangeReports(number)
		for _, command := range test.commands {
			pair.ground.apply(number, custody.Command{Operation: &command}, 0)
		}
		if actual := pair.ground.getStream(number).IsEstablished; actual != test.isEstablished {
			t.Errorf("%s: IsEstablished is %t, expected %t", name, actual, test.isEstablished)
		}
	}
}
