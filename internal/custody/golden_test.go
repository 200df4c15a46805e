package custody

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire/wiretest"
)

func TestGoldenEncodings(t *testing.T) {
	wiretest.RequireGoldenEncoding(t, "command", &Command{})
	wiretest.RequireGoldenEncoding(t, "snapshot", &Snapshot{})
	wiretest.RequireGoldenEncoding(t, "stream", &Stream{})
	wiretest.RequireGoldenEncoding(t, "constants", &map[string]any{
		"EndFIN": EndFIN, "EndReset": EndReset,
		"StopComplete": StopComplete, "StopCut": StopCut, "StopRefused": StopRefused, "StopReset": StopReset,
		"StopUnreachable": StopUnreachable, "StopStateLost": StopStateLost, "StopForbidden": StopForbidden,
		"PriorityExpedited": fleet.PriorityExpedited, "PriorityNormal": fleet.PriorityNormal, "PriorityBulk": fleet.PriorityBulk,
	})
}
