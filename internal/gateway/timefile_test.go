package gateway

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestTimeFileResumesOnlyInTheSameBoot(t *testing.T) {
	directory, err := vfs.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	file, savedAt := newTimeFile(directory), fleet.Time(3)
	if file.bootID = "first"; file.readResumedTime() != 0 {
		t.Errorf("the time is %s without a file, expected 0", file.readResumedTime())
	}
	if err := file.saveOffset(time.Hour, savedAt); err != nil {
		t.Fatal(err)
	}
	earliest := fleet.Time(loop.ReadBootTime() + time.Hour)
	if resumed := file.readResumedTime(); resumed < earliest || resumed > earliest.Add(time.Minute) {
		t.Errorf("the time is %s, expected %s", resumed, earliest)
	}
	if file.bootID = "second"; file.readResumedTime() != 0 {
		t.Errorf("the time is %s in another boot, expected 0", file.readResumedTime())
	}
	if actual := file.loadStoredTime().Time; actual != savedAt {
		t.Errorf("the stored time is %s in another boot, expected %s", actual, savedAt)
	}
}
