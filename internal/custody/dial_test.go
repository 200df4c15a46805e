package custody

import "testing"

func TestHandshakeIsRetractedOnlyIfNoOtherEdgeCanHaveUsedIt(t *testing.T) {
	first, second := Attach{Connection: []byte{1}, IsEstablished: true}, Attach{Connection: []byte{2}, IsEstablished: true}
	retractFirst, retractSecond := Attach{Connection: first.Connection, IsRetracted: true}, Attach{Connection: second.Connection, IsRetracted: true}
	for name, test := range map[string]struct {
		commands      []Attach
		isEstablished bool
	}{
		"own handshake":          {[]Attach{first, retractFirst}, false},
		"successor has attached": {[]Attach{first, {}, retractFirst}, true},
		"replaced connection":    {[]Attach{first, second, retractSecond}, true},
		"delayed duplicate":      {[]Attach{first, retractFirst, second, retractFirst}, true},
	} {
		pair := newTestPair(t)
		number := pair.space.openStream(0)
		pair.space.release(number, 0)
		pair.exchangeReports(number)
		for _, command := range test.commands {
			pair.ground.apply(number, Command{Operation: &command}, 0)
		}
		if actual := pair.ground.getStream(number).IsEstablished; actual != test.isEstablished {
			t.Errorf("%s: IsEstablished is %t, expected %t", name, actual, test.isEstablished)
		}
	}
}
