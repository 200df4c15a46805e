package fileservice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// testTransfer is what an agent keeps of a file with parts.
type testTransfer struct {
	testFile
	parts [][]byte
	keys  []protocol.StreamKey
}

func newTestTransfer(name string) *testTransfer {
	file := generateFile(name, 2*testPartBytes+100)
	return &testTransfer{file, file.encodeParts(), make([]protocol.StreamKey, 3)}
}

func (f *exportFixture) sendPart(transfer *testTransfer, index int, isOffered bool) *testStream {
	stream := f.addStream(transfer.parts[index], fleet.InboxPort{}, isOffered)
	transfer.keys[index] = protocol.StreamKey{Number: stream.info.ID.Number, Port: stream.info.Spec.PayloadAddress.Port()}
	return stream
}

func (f *exportFixture) queryTransfer(transfer *testTransfer) (state protocol.TransferState, renewedNumbers []uint64) {
	info := custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1}, Spec: f.streams[0].info.Spec, OpenedAt: f.Now()}
	f.service.answerQuery(f.t.Context(), shard.TransferQuery{
		Info: info, Transfers: []protocol.Transfer{{Streams: transfer.keys, Header: &transfer.Receipt}},
		Finish: func(states []protocol.TransferState, numbers []uint64) { state, renewedNumbers = states[0], numbers },
	})
	return state, renewedNumbers
}

func (f *exportFixture) requireState(transfer *testTransfer, isSaved bool, missingIndexes ...int) {
	f.t.Helper()
	if state, _ := f.queryTransfer(transfer); state.IsSaved != isSaved || !slices.Equal(state.MissingIndexes, missingIndexes) {
		f.t.Fatalf("the state is %+v, expected IsSaved %t and the missing parts %v", state, isSaved, missingIndexes)
	}
}

func (f *exportFixture) listParts() []string {
	recorder := httptest.NewRecorder()
	f.store.ServeHTTP(recorder, httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, "/imagery?list-type=2&prefix=raw/"+inbox.PartDirectory, nil))
	var keys []string
	for _, entry := range strings.Split(recorder.Body.String(), "<Key>")[1:] {
		key, _, _ := strings.Cut(entry, "</Key>")
		keys = append(keys, key)
	}
	return keys
}

func (f *exportFixture) removeObject(key string) {
	f.store.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(f.t.Context(), http.MethodDelete, "/imagery/"+key, nil))
}

func (f *exportFixture) countFailureEvents() (count int) {
	for _, event := range f.events {
		if event.Kind == custody.EventStoreFailed {
			count++
		}
	}
	return count
}

// failRequests gives faultEarlyError to the requests to the store for which isFailed is true.
func (f *exportFixture) failRequests(isFailed func(*http.Request) bool) {
	f.setFaults(func(request *http.Request) fault {
		if request != nil && isFailed(request) {
			return faultEarlyError
		}
		return faultNone
	})
}

func isListing(request *http.Request) bool { return request.URL.Query().Has("list-type") }

func TestFileIsSavedOnlyOnceNoPartInABucketIsItsOnlyCopy(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	for index := range 3 {
		f.sendPart(transfer, index, index < 2)
	}
	f.requireState(transfer, false)
	f.removeObject(f.listParts()[1])
	f.failRequests(isListing)
	f.requireState(transfer, false)
	f.exportAll()
	f.requireState(transfer, false, 1)
	f.sendPart(transfer, 1, true)
	f.exportAll()
	f.requireFiles(transfer.testFile)
	f.removeObject("raw/camera/scene")
	f.requireState(transfer, true)
}

func TestPartsInTheInboxAreSavedAndRenewed(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.sendPart(transfer, 0, true)
	f.setBucket(fleet.Bucket{})
	f.sendPart(transfer, 1, false).markDelivered() // receive --remove has moved it.
	expired := f.sendPart(transfer, 2, false)
	expired.info.State = custody.StateExpired
	f.requireState(transfer, false, 0, 2)
	old, recent := f.sendPart(transfer, 0, false), f.sendPart(transfer, 2, false)
	old.info.Deadline, recent.info.Deadline = f.Now().Add(time.Hour), f.Now().Add(fleet.InboxRetention)
	if state, renewed := f.queryTransfer(transfer); !state.IsSaved || !slices.Equal(renewed, []uint64{old.info.ID.Number}) {
		t.Errorf("the state is %+v with the renewed streams %v, expected only %d", state, renewed, old.info.ID.Number)
	}
	transfer.keys[0].Port++
	transfer.keys[2].Number = 99
	f.requireState(transfer, false, 0, 2)
}

func TestFileIsTakenOnlyOnceNoPartIsInTheInbox(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.setBucket(fleet.Bucket{})
	streams := []*testStream{f.sendPart(transfer, 0, false), f.sendPart(transfer, 1, false), f.sendPart(transfer, 2, false)}
	for index, stream := range streams {
		stream.markDelivered()
		if state, _ := f.queryTransfer(transfer); !state.IsSaved || state.IsTaken != (index == 2) {
			t.Errorf("with %d of 3 parts taken, the state is %+v", index+1, state)
		}
	}
}

func TestPartThatAClientHasTakenIsMissingIfAnotherIsInTheBucket(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.sendPart(transfer, 0, true)
	taken := f.sendPart(transfer, 1, false)
	taken.info.OpenedAt = f.Now().Add(time.Minute)
	taken.markDelivered()
	f.sendPart(transfer, 2, false)
	f.requireState(transfer, false, 1)
	f.sendPart(transfer, 1, false)
	f.exportAll()
	f.requireFiles(transfer.testFile)
	f.requireState(transfer, true)
}

func TestPartWithoutAKeyIsMissing(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.setBucket(fleet.Bucket{})
	for index := range 3 {
		f.sendPart(transfer, index, false)
	}
	transfer.keys[1] = protocol.StreamKey{}
	f.requireState(transfer, false, 1)
}

func TestObjectWhosePartsHaveGoneGetsItsEventOnce(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		f, transfer := newExportFixture(t), newTestTransfer("scene")
		for index := range 3 {
			f.sendPart(transfer, index, true)
		}
		f.setFaults(func(request *http.Request) fault {
			if request == nil && len(f.created) > 0 && !isEvicted {
				return faultEarlyError
			}
			return faultNone
		})
		e := f.startExporter(inbox.LaneRoutine)
		for range 2 {
			_ = e.exportStreams(t.Context()) // The first call only lists the parts.
		}
		f.setFaults(nil)
		for _, key := range f.listParts() {
			f.removeObject(key)
		}
		for index := 0; isEvicted && index < 2*minEvictingTransferCount; index++ {
			id := fmt.Sprint(index)
			if err := errors.Join(e.recordTransfers(t.Context(), []inbox.StoredFile{{TransferIDs: []string{id}}}), e.putRecord(t.Context(), recordtable.Record{RecordScope: e.scope, Key: id})); err != nil {
				t.Fatal(err)
			}
		}
		if isStored, _ := e.isTransferStored(t.Context(), transfer.TransferID); isStored || len(f.created) != 1 {
			t.Fatalf("the store has created %v, expected an object without a record", f.created)
		}
		f.requireState(transfer, true)
		f.requireState(transfer, true)
		f.requireFiles(transfer.testFile)
	}
}

func TestArchivedPartIsReplaced(t *testing.T) {
	for _, mayRemove := range []bool{true, false} {
		f, transfer := newExportFixture(t), newTestTransfer("scene")
		e := f.startExporter(inbox.LaneRoutine)
		for index := range 3 {
			f.sendPart(transfer, index, true)
		}
		archived := f.listParts()[0]
		f.setFaults(func(request *http.Request) fault {
			switch {
			case request == nil:
			case request.Method == http.MethodDelete && !mayRemove:
				return faultEarlyError
			case request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, archived), strings.Contains(request.Header.Get("X-Amz-Copy-Source"), strings.Split(archived, "@")[0]):
				return faultArchived
			}
			return faultNone
		})
		if e.exportStreams(t.Context()) == nil || e.forwarder.parts.IsCopyRefused() {
			t.Fatal("an archived part was joined, or has turned copying off")
		}
		f.requireState(transfer, false, 0)
		f.sendPart(transfer, 0, false)
		_ = e.exportStreams(t.Context()) // The first may still read the removed part.
		_ = e.exportStreams(t.Context())
		f.requireFiles(transfer.testFile)
		f.requireState(transfer, true)
	}
}

func TestFailedListingKeepsPartsInTheInboxAndIsReported(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.sendPart(transfer, 0, true)
	f.failRequests(isListing)
	f.restartService()
	if f.sendPart(transfer, 1, true); len(f.listParts()) != 1 {
		t.Errorf("the bucket has the parts %v, expected only the first", f.listParts())
	}
	if err := f.startExporter(inbox.LaneRoutine).exportStreams(t.Context()); !strings.Contains(fmt.Sprint(err), "cannot be joined") {
		t.Errorf("the export gave %v, expected the failure of the listing", err)
	}
}

func TestLossOfAPartIsReported(t *testing.T) {
	f := newExportFixture(t)
	e := f.startExporter(inbox.LaneRoutine)
	f.sendPart(newTestTransfer("scene"), 0, true)
	for _, expectedCount := range []int{0, 1} {
		e.listedAt = time.Time{}
		if err := e.exportStreams(t.Context()); err != nil || f.countFailureEvents() != expectedCount {
			t.Fatalf("got the events %+v and error %v, expected %d store_failed", f.events, err, expectedCount)
		}
		for _, key := range f.listParts() {
			f.removeObject(key)
		}
	}
}

func TestObjectGetsItsEventAlthoughAPartIsGone(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	for index := range 3 {
		f.sendPart(transfer, index, true)
	}
	f.setFaults(func(request *http.Request) fault {
		if request == nil && len(f.created) > 0 {
			return faultEarlyError
		}
		return faultNone
	})
	_ = f.startExporter(inbox.LaneRoutine).exportStreams(t.Context())
	f.removeObject(f.listParts()[0])
	f.exportAll()
	f.requireFiles(transfer.testFile)
}

func TestLeftoverPartsCreateNoSecondObject(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f, transfer := newExportFixture(t), newTestTransfer("scene")
		e := f.startExporter(inbox.LaneRoutine)
		for index := range 3 {
			f.sendPart(transfer, index, true)
		}
		f.failRequests(func(request *http.Request) bool { return request.Method == http.MethodDelete })
		_ = e.exportStreams(t.Context())
		f.removeObject("raw/camera/scene")
		if f.setFaults(nil); isRestarted {
			f.exportAll()
		} else if e.listedAt = (time.Time{}); e.exportStreams(t.Context()) != nil {
			t.Fatal("the export has failed")
		}
		if f.requireFiles(transfer.testFile); len(f.listParts()) > 0 {
			t.Errorf("the parts %v remain", f.listParts())
		}
	}
}

func TestPartsOfARemovedPayloadKeepItsName(t *testing.T) {
	for _, isTombstoneUsed := range []bool{true, false} { // Release 0.4 did not use it.
		f, transfer := newExportFixture(t), newTestTransfer("scene")
		f.sendPart(transfer, 0, true)
		records := fleet.Records{Customers: f.registry.Customers}
		f.registry = fleet.NewRegistry(records)
		records.Tombstones = []fleet.Tombstone{{Key: fleet.TombstoneKey{Spacecraft: 1, PayloadAddress: testPayloadAddress}, Name: "camera", Customer: 1}}
		if !isTombstoneUsed {
			f.sendPart(transfer, 1, true)
		}
		f.registry = fleet.NewRegistry(records)
		if isTombstoneUsed {
			f.sendPart(transfer, 1, false)
		}
		f.sendPart(transfer, 2, false)
		small := generateFile("small", 1)
		f.addStream(encodeBatch(small), fleet.InboxPort{}, false)
		f.exportAll()
		f.requireFiles(transfer.testFile, small)
		for _, event := range f.events {
			if !strings.HasPrefix(event.Path, "s3://imagery/raw/camera/") {
				t.Errorf("a file is stored as %s", event.Path)
			}
		}
	}
}

func TestExpeditedPartThatRelease04ForwardedIsJoined(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	for index, part := range transfer.parts {
		f.addStream(part, fleet.InboxPort{Priority: fleet.PriorityExpedited}, index == 0)
	}
	f.exportAll()
	f.requireFiles(transfer.testFile)
}

func TestNoPartGoesToABucketAfterItsChangeIsAccepted(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	next := f.key.Bucket
	next.URL = "s3://imagery/next"
	checkChange := func() error {
		return f.service.CheckBucketChange(t.Context(), f.registry, f.registry.GetCustomer(1), next)
	}
	if err := checkChange(); err != nil || f.sendPart(transfer, 0, true).info.State == custody.StateDelivered {
		t.Fatalf("the check gave %v, expected it to pass and to keep the next part in the inbox", err)
	}
	if checkChange() == nil || f.sendPart(transfer, 1, true).info.State != custody.StateDelivered {
		t.Error("expected the part's copy to refuse the change, and the next part to be forwarded")
	}
}

func TestAgentThatFollowsTheAnswersLosesNoFile(t *testing.T) {
	transfers := []*testTransfer{newTestTransfer("first"), newTestTransfer("second")}
	small, medium := generateFile("small", 100), generateFile("medium", 2*protocol.MaxSmallFileBytes)
	batch := encodeBatch(medium, small)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random, faultRandom := newExportFixture(t), rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			f.setFaults(func(request *http.Request) fault {
				// A refusal of the probe is no fault: it says that the key may not delete.
				if faultRandom.IntN(12) > 0 || request != nil && strings.HasSuffix(request.URL.Path, "/probe") {
					return faultNone
				}
				return faultEarlyError + fault(faultRandom.IntN(int(faultCount-faultEarlyError)))
			})
			var onBoard []*testTransfer
			for _, transfer := range transfers {
				onBoard = append(onBoard, &testTransfer{transfer.testFile, transfer.parts, make([]protocol.StreamKey, len(transfer.parts))})
			}
			f.addStream(batch, fleet.InboxPort{}, true)
			runAgent := func() {
				index := random.IntN(len(onBoard))
				if partIndex := slices.Index(onBoard[index].keys, protocol.StreamKey{}); partIndex >= 0 {
					f.sendPart(onBoard[index], partIndex, random.IntN(4) > 0)
					return
				}
				state, _ := f.queryTransfer(onBoard[index])
				for _, partIndex := range state.MissingIndexes {
					onBoard[index].keys[partIndex] = protocol.StreamKey{}
				}
				if state.IsSaved {
					onBoard = slices.Delete(onBoard, index, index+1)
				}
			}
			for step, e := 0, f.startExporter(inbox.LaneRoutine); step < 40; step++ {
				switch action, parts := random.IntN(10), f.listParts(); {
				case action < 5 && len(onBoard) > 0:
					runAgent()
				case action == 5:
					f.restartService()
					e = f.startExporter(inbox.LaneRoutine)
				case action == 6 && len(parts) > 0: // A lifecycle rule.
					f.removeObject(parts[random.IntN(len(parts))])
				default:
					_ = e.exportStreams(t.Context()) // A failure is repeated.
				}
			}
			for step := 0; step == 0 || len(onBoard) > 0; step++ {
				if f.exportAll(); step == 40 {
					t.Fatalf("%s stays on board after the last fault", onBoard[0].Path)
				} else if len(onBoard) > 0 {
					runAgent()
				}
			}
			f.exportAll()
			f.requireFiles(transfers[0].testFile, transfers[1].testFile, small, medium)
		})
	}
}

func TestThrottledCopiesCompleteTheirUpload(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	for index := range 3 {
		f.sendPart(transfer, index, true)
	}
	counts := map[string]int{}
	f.setFaults(func(request *http.Request) fault {
		if request == nil || request.Header.Get("X-Amz-Copy-Source") == "" {
			return faultNone
		} else if counts[request.URL.RawQuery]++; counts[request.URL.RawQuery] <= 3 {
			return faultThrottled
		}
		return faultNone
	})
	if err := f.startExporter(inbox.LaneRoutine).exportStreams(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.requireFiles(transfer.testFile)
}

func TestRemovedFileGetsOneEventIfTheGroundLacksIt(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.setBucket(fleet.Bucket{})
	stream := f.sendPart(transfer, 0, false)
	query := shard.TransferQuery{
		Info:      custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1}, Spec: stream.info.Spec},
		Transfers: []protocol.Transfer{{Streams: transfer.keys[:1], RemovedFiles: []protocol.RemovedFile{{Path: "day/scene", Bytes: 7}, {Path: "../other"}}}},
		Finish:    func([]protocol.TransferState, []uint64) {},
	}
	if f.service.answerQuery(t.Context(), query); len(f.events) != 0 {
		t.Fatalf("a file in the inbox has the events %+v, expected none", f.events)
	}
	stream.info.State = custody.StateExpired
	for range 2 {
		if f.service.answerQuery(t.Context(), query); len(f.events) != 1 || f.events[0].Kind != custody.EventFileLost || f.events[0].Path != "day/scene" || f.events[0].SavedBytes != 7 {
			t.Fatalf("the events are %+v, expected one file_lost for day/scene", f.events)
		}
	}
}

// An exporter can move the inbox's parts to the bucket, where the client that has the others cannot get them.
func TestFileThatAClientAndTheInboxShareIsNotSavedBesideABucket(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	streams := []*testStream{f.sendPart(transfer, 0, false), f.sendPart(transfer, 1, false), f.sendPart(transfer, 2, false)}
	f.requireState(transfer, true)
	for index, stream := range streams {
		stream.markDelivered()
		f.requireState(transfer, index == 2)
	}
}

func TestPartThatAClientHasTakenIsNotRequestedWhileTheStoreRefusesWrites(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.sendPart(transfer, 0, true)
	f.sendPart(transfer, 2, true)
	f.failRequests(func(request *http.Request) bool { return request.Method == http.MethodPut })
	skiptest.ExpectFailure(t, "files5-2", func() error {
		const maxSendCount = 4
		for range maxSendCount {
			taken := f.sendPart(transfer, 1, false)
			taken.info.OpenedAt = f.Now().Add(time.Minute)
			taken.markDelivered()
			if state, _ := f.queryTransfer(transfer); state.MissingIndexes == nil {
				return nil
			}
		}
		return fmt.Errorf("the part is requested again after %d sends, none of which the store can take", maxSendCount)
	})
}

func TestFileThatAClientAndTheInboxShareIsNotSavedBeforeABucketIsSet(t *testing.T) {
	f, transfer := newExportFixture(t), newTestTransfer("scene")
	f.setBucket(fleet.Bucket{})
	f.sendPart(transfer, 0, false).markDelivered()
	f.sendPart(transfer, 1, false)
	f.sendPart(transfer, 2, false)
	skiptest.ExpectFailure(t, "files5-1", func() error {
		if state, _ := f.queryTransfer(transfer); state.IsSaved {
			return errors.New("the agent may delete the file, although a later bucket can take the inbox's parts")
		}
		return nil
	})
}
