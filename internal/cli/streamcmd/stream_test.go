package streamcmd

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestOpenerOfAnInboxStreamHasNoReceiver(t *testing.T) {
	for expected, stream := range map[string]api.Stream{
		"ada": {Engineer: "ada"}, "the payload, to ada": {IsFromPayload: true, Engineer: "ada"}, "the payload": {IsFromPayload: true},
	} {
		if actual := formatOpener(stream); actual != expected {
			t.Errorf("the opener is %q, expected %q", actual, expected)
		}
	}
}
