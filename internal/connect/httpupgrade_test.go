package connect

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestHTTPProxyForwardsBytesAfterAnUpgradeRequestOnlyIfTheServerSwitches(t *testing.T) {
	const (
		header   = "PUT http://sat-001/ HTTP/1.1\r\nConnection: Upgrade\r\nContent-Length: 4\r\nUpgrade: h2c\r\n\r\n"
		rest     = "bodyPUT http://sat-002/ HTTP/1.1\r\n\r\n"
		declined = "HTTP/1.1 204 No Content\r\n\r\n"
	)
	f := startFixture(t)
	for name, test := range map[string]struct {
		response, expected string
		isEarly            bool
	}{
		"declined before the body":        {declined, "", true},
		"declined after the next request": {"HTTP/1.1 103 Early Hints\r\n\r\n" + declined, "", false},
		"accepted":                        {"HTTP/1.1 101 Switching Protocols\r\n\r\n", strings.TrimPrefix(rest, "body"), false},
	} {
		local := f.dialListener(f.session.GetListeners().HTTPAddress)
		requireValue(io.WriteString(local, header))
		remote := requireValue(f.listener.Accept())
		_ = remote.SetDeadline(time.Now().Add(testTimeout))
		expectText(t, remote, "PUT / HTTP/1.1\r\nHost: sat-001\r\n"+strings.SplitN(header, "\r\n", 2)[1])
		if test.isEarly {
			transferText(t, remote, local, test.response)
		}
		requireValue(io.WriteString(local, rest))
		_ = local.CloseWrite()
		if expectText(t, remote, "body"); !test.isEarly {
			requireValue(io.WriteString(remote, test.response))
		}
		if actual, err := io.ReadAll(remote); string(actual) != test.expected || err != nil {
			t.Errorf("%s: after the body the server read %q with error %v, expected %q", name, actual, err, test.expected)
		}
	}
}
