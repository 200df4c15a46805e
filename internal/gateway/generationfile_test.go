package gateway

import (
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

type memoryFile struct {
	content []byte
	saveErr error
}

func (f *memoryFile) Load() ([]byte, error) { return f.content, nil }

func (f *memoryFile) Save(content []byte) error {
	if f.saveErr == nil {
		f.content = content
	}
	return f.saveErr
}

func TestGenerationFileMayLackTheMembership(t *testing.T) {
	if record, isFound, err := loadGenerationFile(&memoryFile{content: []byte("7\n")}); record.generation != 7 || !isFound || err != nil {
		t.Fatalf("loadGenerationFile = %+v, %t, %v; expected generation 7", record, isFound, err)
	}
}

func TestSoleReplicaGainsNoVoterBeforeTheMembershipIsSaved(t *testing.T) {
	scheduler, file := loop.NewScheduler(1), &memoryFile{saveErr: errors.New("read-only file system")}
	recorder := newMembershipRecorder(&CoreConfig{
		Name: "a", Loop: scheduler.NewLoop(), Logger: slog.New(slog.DiscardHandler), GenerationFile: file,
		Seed: &control.Seed{Records: fleet.Records{Version: 1, Groups: control.BuildPlacement([]string{"a"}, 1)}},
	}, func() {})
	grown := control.Membership{Version: 5, Groups: control.BuildPlacement([]string{"a", "b", "c"}, 1)}
	for range 2 {
		if recorder.recordMembership(grown, true) {
			t.Fatal("groups may move before the membership is saved")
		}
		scheduler.RunFor(generationFileRetryDelay + time.Second)
		file.saveErr = nil
	}
	record, _, err := loadGenerationFile(file)
	if mayMove := recorder.recordMembership(grown, true); !mayMove || err != nil || !reflect.DeepEqual(record.membership, grown) {
		t.Fatalf("mayMove is %t, and the file has %+v with error %v; expected true and %+v", mayMove, record.membership, err, grown)
	}
}

func TestLastChangeVersionIsSavedAndOutlivesARestore(t *testing.T) {
	scheduler, file := loop.NewScheduler(1), &memoryFile{}
	config := &CoreConfig{Name: "a", Loop: scheduler.NewLoop(), GenerationFile: file, Seed: &control.Seed{}}
	recorder := newMembershipRecorder(config, func() {})
	requireSavedVersion := func(latest control.Membership, expected uint64) {
		t.Helper()
		recorder.recordMembership(latest, true)
		scheduler.RunFor(time.Second)
		record, _, err := loadGenerationFile(file)
		if config.Membership = record.membership; err != nil || record.membership.LastChangeVersion != expected {
			t.Fatalf("the file has %+v and the error %v, expected LastChangeVersion %d", record, err, expected)
		}
	}
	requireSavedVersion(control.Membership{Version: 5, LastChangeVersion: 4}, 4)
	requireSavedVersion(control.Membership{Version: 6, LastChangeVersion: 6}, 6)
	config.Seed.Records.Version = fleet.GetBaseVersion(1) + 1
	recorder = newMembershipRecorder(config, func() {})
	requireSavedVersion(control.Membership{Version: config.Seed.Records.Version}, 6)
}
