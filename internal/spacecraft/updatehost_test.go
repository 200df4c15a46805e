package spacecraft

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/update"
)

func TestStalledStartLeavesTimeForSwitchInShortestPass(t *testing.T) {
	const shortestPass = 5 * time.Minute
	if actual := (&updateHost{startDuration: time.Hour}).getSwitchTime(update.DefaultTrialTimeout); actual >= shortestPass {
		t.Errorf("a switch needs %s, expected under %s", actual, shortestPass)
	}
}
