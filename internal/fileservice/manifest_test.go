package fileservice

import (
	"bytes"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestListingReplacesOneFromBeforeAClockCorrection(t *testing.T) {
	now := fleet.Time(1000 * time.Hour)
	for storedAt, expected := range map[fleet.Time]int{now: 1, now.Add(time.Hour): 2} {
		shards := &recordingShards{}
		service := &Service{Config: Config{Shards: shards, Clock: fleet.ClockFunc(func() fleet.Time { return now })}}
		for _, listedAt := range []fleet.Time{storedAt, now.Add(-time.Second)} {
			if err := service.saveListing(t.Context(), &Transfer{}, listing{ListedAt: listedAt}); err != nil {
				t.Fatal(err)
			}
		}
		if len(shards.puts) != expected {
			t.Errorf("%d listings were stored with a first one of %s, expected %d", len(shards.puts), storedAt, expected)
		}
	}
}

func TestVersionsOrderAJobAndAListingAcrossAClockCorrection(t *testing.T) {
	// The times are in seconds. The correction is from about 4000 to 400, and it is now 500.
	for name, test := range map[string]struct {
		version, endedAt, listVersion, listedAt int64
		expected                                bool
	}{
		"slow earlier job":                 {100, 300, 200, 210, true},
		"fast later job":                   {205, 206, 200, 210, false},
		"running job":                      {300, 0, 200, 210, false},
		"correction after the job":         {3900, 3910, 3901, 410, false},
		"correction after the listing":     {3901, 410, 3900, 3910, true},
		"slow job since the correction":    {3900, 420, 3901, 410, true},
		"earlier job since the correction": {3900, 405, 3901, 410, false},
		"job between two corrections":      {7900, 3910, 7901, 410, false},
	} {
		job := &Transfer{Request: protocol.Request{Version: test.version * 1e6}, EndedAt: fleet.Time(test.endedAt * 1e9)}
		if actual := hasEndedAfterListing(job, fleet.Time(test.listedAt*1e9), fleet.Time(500*time.Second), test.listVersion*1e6); actual != test.expected {
			t.Errorf("%s: hasEndedAfterListing = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestManifestFollowsTheOrderAndTimeOnBoard(t *testing.T) {
	// The listing has index 5. It was requested at 100 s, answered at 200 s and reported at 900 s.
	const second = fleet.Time(time.Second)
	for name, test := range map[string]struct {
		sequence           protocol.Sequence
		createdAt, endedAt fleet.Time
		expectedFileCount  int
	}{
		"earlier deletion with a later receipt":  {protocol.Sequence{StateID: 1, Index: 4}, 50, 901, 1},
		"later deletion with an earlier receipt": {protocol.Sequence{StateID: 1, Index: 6}, 150, 899, 0},
		"the agent has lost its state":           {protocol.Sequence{StateID: 2, Index: 1}, 50, 901, 0},
		"the agent's disk was rolled back":       {protocol.Sequence{StateID: 1, Index: 1}, 950, 951, 0},
	} {
		shards, compressed := &recordingShards{}, &bytes.Buffer{}
		service := &Service{Config: Config{Shards: shards, Clock: fleet.ClockFunc(func() fleet.Time { return 1000 * second })}}
		file, payload := protocol.File{Path: "log"}, &fleet.Payload{}
		_ = protocol.WriteListing(compressed, func(addFile func(protocol.Receipt) error) error {
			return addFile(protocol.Receipt{Status: protocol.StatusOK, File: file})
		})
		deletion := NewTransfer("job", payload, Sender{}, protocol.Request{File: file, Operation: protocol.OperationDelete, Version: int64(test.createdAt) * 1e6})
		deletion.Outcome, deletion.EndedAt = deletion.interpretReceipt(protocol.Receipt{Status: protocol.StatusOK, Sequence: test.sequence}), test.endedAt*second
		header := protocol.Receipt{Sequence: protocol.Sequence{StateID: 1, Index: 5}, ModifiedAt: int64(200 * second)}
		_ = service.saveListing(t.Context(), deletion, buildListing(custody.StreamInfo{OpenedAt: 100 * second, EndedAt: 900 * second}, header, compressed.Bytes()))
		_ = service.saveTransfer(t.Context(), deletion)
		if manifest, err := service.GetManifest(t.Context(), payload, ""); len(manifest.Files) != test.expectedFileCount || manifest.AgeSeconds != 800 {
			t.Errorf("%s: got %d files, age %v s and error %v, expected %d files and 800 s", name, len(manifest.Files), manifest.AgeSeconds, err, test.expectedFileCount)
		}
	}
}

func TestLaterOfTwoListingsThatAreReportedTogetherIsKept(t *testing.T) {
	for index, expected := range map[uint64]int{4: 1, 5: 1, 6: 2} {
		shards := &recordingShards{}
		service := &Service{Config: Config{Shards: shards, Clock: shards}}
		for _, index := range []uint64{5, index} {
			_ = service.saveListing(t.Context(), &Transfer{}, listing{ListedAt: 1, Sequence: protocol.Sequence{StateID: 1, Index: index}})
		}
		if len(shards.puts) != expected {
			t.Errorf("%d listings were stored of the indexes 5 and %d, expected %d", len(shards.puts), index, expected)
		}
	}
}

func TestManifestIgnoresAJobThatPrecedesARestoreOfThePayload(t *testing.T) {
	const second = fleet.Time(time.Second)
	for endedAt, expectedFileCount := range map[fleet.Time]int{60: 0, 899: 1} { // The listing was requested at 100 s.
		shards, compressed, payload := &recordingShards{}, &bytes.Buffer{}, &fleet.Payload{}
		service := &Service{Config: Config{Shards: shards, Clock: fleet.ClockFunc(func() fleet.Time { return 1000 * second })}}
		_ = protocol.WriteListing(compressed, func(func(protocol.Receipt) error) error { return nil })
		push := NewTransfer("push", payload, Sender{}, protocol.Request{File: protocol.File{Path: "firmware"}, Operation: protocol.OperationPush, Version: 50e6})
		push.Outcome, push.EndedAt = push.interpretReceipt(protocol.Receipt{Status: protocol.StatusOK, Sequence: protocol.Sequence{StateID: 1, Run: 3}}), endedAt*second
		list := NewTransfer("list", payload, Sender{}, protocol.Request{Operation: protocol.OperationList, Version: 100e6})
		header := protocol.Receipt{Status: protocol.StatusOK, Sequence: protocol.Sequence{StateID: 1, Run: 2}}
		list.Outcome, list.EndedAt = list.interpretReceipt(header), 900*second
		_ = service.saveListing(t.Context(), list, buildListing(custody.StreamInfo{EndedAt: list.EndedAt}, header, compressed.Bytes()))
		_ = service.saveTransfer(t.Context(), push)
		_ = service.saveTransfer(t.Context(), list)
		if manifest, err := service.GetManifest(t.Context(), payload, ""); err != nil || len(manifest.Files) != expectedFileCount {
			t.Errorf("a push that ended at %d s gave %d files and error %v, expected %d files", endedAt, len(manifest.Files), err, expectedFileCount)
		}
	}
}

func TestManifestNamesAJobInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		operation                    protocol.Operation
		listedPath                   string
		installedVersion             int64
		isInDoubt, isMessageExpected bool
	}{
		"push":                 {protocol.OperationPush, "", 1, true, true},
		"deletion":             {protocol.OperationDelete, "", 1, true, true},
		"certain failure":      {protocol.OperationPush, "", 1, false, false},
		"another path":         {protocol.OperationPush, "logs", 1, true, false},
		"later installed push": {protocol.OperationPush, "", 3, true, false},
	} {
		shards, payload, file := &recordingShards{}, &fleet.Payload{}, protocol.File{Path: "table"}
		service := &Service{Config: Config{Shards: shards, Clock: shards}}
		installed := NewTransfer("installed", payload, Sender{}, protocol.Request{File: file, Operation: protocol.OperationPush, Version: test.installedVersion})
		installed.Outcome, installed.EndedAt = installed.interpretReceipt(protocol.Receipt{Status: protocol.StatusOK}), 1
		failed := NewTransfer("failed", payload, Sender{}, protocol.Request{File: file, Operation: test.operation, Version: 2})
		failed.Outcome, failed.EndedAt, failed.IsInDoubt = failed.interpretReceipt(protocol.Receipt{Status: protocol.StatusFailed}), 1, test.isInDoubt
		_, _ = service.saveTransfer(t.Context(), installed), service.saveTransfer(t.Context(), failed)
		if manifest, err := service.GetManifest(t.Context(), payload, test.listedPath); err != nil || (manifest.Message != "") != test.isMessageExpected {
			t.Errorf("%s: got the message %q and error %v, expected a message: %t", name, manifest.Message, err, test.isMessageExpected)
		}
	}
}

func TestStoredListingKeepsItsOrderOnBoardAfterTwoCorrections(t *testing.T) {
	const second = fleet.Time(time.Second)
	// Cluster time was set back from 500 s, and again after the push had ended at 300 s. The listing came down at 100 s.
	for pushVersion, expectedFileCount := range map[int64]int{500e6 + 1: 0, 500e6 + 3: 1} { // The higher one follows the listing and a restore.
		shards, compressed, payload := &recordingShards{}, &bytes.Buffer{}, &fleet.Payload{}
		service := &Service{Config: Config{Shards: shards, Clock: fleet.ClockFunc(func() fleet.Time { return 1000 * second })}}
		_ = protocol.WriteListing(compressed, func(func(protocol.Receipt) error) error { return nil })
		push := NewTransfer("push", payload, Sender{}, protocol.Request{File: protocol.File{Path: "firmware"}, Operation: protocol.OperationPush, Version: pushVersion})
		push.Outcome, push.EndedAt = push.interpretReceipt(protocol.Receipt{Status: protocol.StatusOK, Sequence: protocol.Sequence{StateID: 1, Run: 1}}), 300*second
		list := NewTransfer("list", payload, Sender{}, protocol.Request{Operation: protocol.OperationList, Version: 500e6 + 2})
		header := protocol.Receipt{Status: protocol.StatusOK, Sequence: protocol.Sequence{StateID: 1, Run: 2}}
		list.Outcome, list.EndedAt = list.interpretReceipt(header), 100*second
		_ = service.saveListing(t.Context(), list, buildListing(custody.StreamInfo{EndedAt: list.EndedAt}, header, compressed.Bytes()))
		_, _ = service.saveTransfer(t.Context(), push), service.saveTransfer(t.Context(), list)
		if manifest, err := service.GetManifest(t.Context(), payload, ""); err != nil || len(manifest.Files) != expectedFileCount {
			t.Errorf("a push with version %d gave %d files and error %v, expected %d files", pushVersion, len(manifest.Files), err, expectedFileCount)
		}
	}
}
