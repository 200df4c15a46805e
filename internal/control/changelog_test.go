package control

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The test scales a replay of 200 sessions to two days of 2,000 each, by filling the rest of their bytes with other changes.
func TestRestoreReplaysTwoDaysOfSignIns(t *testing.T) {
	const sessionCount, representedCount = 200, 2 * 2000
	original := newLoggingState(t)
	addProviders(t, original)
	backup := original.ExportRegistry()
	for index := range sessionCount {
		signIn := buildSignIn("people", fmt.Sprintf("%036d", index%50), index, testNow.Add(time.Duration(2+index)*time.Hour))
		signIn.AccountName, signIn.Groups = fmt.Sprintf("first.last-%d@acme.example", index%50), fleet.NewGroupSet("flight-software", "payload-operations", "everyone")
		requireSignIn(t, original, signIn)
	}
	sessionBytes := countLogBytes(original.view.Registry.ChangeLog[len(backup.Records.ChangeLog):])
	t.Logf("a session takes %d bytes", sessionBytes/sessionCount)
	for filledBytes := sessionBytes; filledBytes < sessionBytes/sessionCount*representedCount; filledBytes += len(original.view.Registry.GetLastChange().Ciphertext) {
		fillLog(t, original, 0)
	}

	restored := restoreBackup(t, backup, 1)
	reportLog(t, restored, "gs-1", original.GetView())
	reportLog(t, restored, "gs-2", original.GetView())
	requireSuspension(t, restored, "")
	if actual, expected := restored.view.Registry.Devices, original.view.Registry.Devices; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the restored devices are %.1000s, expected %.1000s", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}
