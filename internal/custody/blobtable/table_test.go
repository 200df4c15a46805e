package blobtable

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const testQuotaBytes = 12 * MinChargeBytes

// testLog applies commands to a table, and keeps the bodies that it has not freed.
type testLog struct {
	*Table
	bodies map[uint64][]byte
	now    fleet.Time
}

func newTestLog() *testLog {
	return &testLog{Table: Snapshot{}.BuildTable(), bodies: map[uint64][]byte{}}
}

func (l *testLog) applyCommand(t rapid.TB, command Command, body []byte) Result {
	l.now++
	if command.QuotaBytes = testQuotaBytes; len(body) > 0 {
		l.bodies[uint64(l.now)] = body
	}
	result, freed := l.Apply(&command, l.now, uint64(l.now), uint64(len(body)), nil)
	for _, reference := range freed {
		if l.bodies[reference] == nil {
			t.Fatalf("body %d was freed twice", reference)
		}
		delete(l.bodies, reference)
	}
	return result
}

func hashPrefix(content string) []byte {
	if content == "" {
		return nil
	}
	hash := sha256.New()
	hash.Write([]byte(content))
	state, _ := hash.(encoding.BinaryMarshaler).MarshalBinary()
	return state
}

func (l *testLog) appendRange(t rapid.TB, customer fleet.CustomerID, id, content string, start, end int) Result {
	command := &Append{UploadID: id, Offset: uint64(start), StartState: hashPrefix(content[:start]), EndState: hashPrefix(content[:end])}
	return l.applyCommand(t, Command{Customer: customer, Append: command}, []byte(content[start:end]))
}

func (l *testLog) putBlob(t rapid.TB, customer fleet.CustomerID, content string) fleet.Digest {
	l.appendRange(t, customer, "put", content, 0, len(content))
	l.applyCommand(t, Command{Customer: customer, Commit: &Commit{UploadID: "put", Digest: sha256.Sum256([]byte(content))}}, nil)
	return sha256.Sum256([]byte(content))
}

func TestRandomCommandsKeepTheInvariants(t *testing.T) {
	contents := []string{"", "a", "abc", "abd", "xbcdef"}
	rapid.Check(t, func(t *rapid.T) {
		log := newTestLog()
		for range rapid.IntRange(1, 120).Draw(t, "command_count") {
			customer, name := fleet.CustomerID(rapid.IntRange(1, 2).Draw(t, "customer")), rapid.SampledFrom([]string{"first", "second"}).Draw(t, "name")
			content := rapid.SampledFrom(contents).Draw(t, "content")
			digest, before := fleet.Digest(sha256.Sum256([]byte(content))), log.GetView().BuildSnapshot()
			idleSince := log.now - fleet.Time(rapid.IntRange(0, 5).Draw(t, "idle_time"))
			switch rapid.IntRange(0, 8).Draw(t, "operation") {
			case 0, 1, 2:
				start := rapid.IntRange(0, len(content)).Draw(t, "start")
				log.appendRange(t, customer, name, content, start, rapid.IntRange(start, len(content)).Draw(t, "end"))
			case 3:
				log.applyCommand(t, Command{Customer: customer, Commit: &Commit{UploadID: name, Digest: digest}}, nil)
			case 4:
				log.putBlob(t, customer, content)
			case 5:
				log.applyCommand(t, Command{Customer: customer, SetPin: &Pin{Name: name, Digests: []fleet.Digest{digest}, IsWeak: rapid.Bool().Draw(t, "is_weak")}}, nil)
			case 6:
				log.applyCommand(t, Command{Customer: customer, DeletePin: name}, nil)
			case 7:
				log.applyCommand(t, Command{Customer: customer, Collect: &Collect{idleSince, Garbage{[]fleet.Digest{digest}, []string{name}, []string{name}}}}, nil)
			default:
				var restored Snapshot
				if _, err := wire.DecodeStored(wire.Encode(before), &restored); err != nil {
					t.Fatal(err)
				}
				rebuilt := restored.BuildTable()
				if !maps.Equal(rebuilt.usedBytes, log.usedBytes) || !maps.Equal(rebuilt.pinCounts, log.pinCounts) {
					t.Fatalf("the restored usage is %v, expected %v", rebuilt.usedBytes, log.usedBytes)
				}
				log.Table = rebuilt
			}
			checkInvariants(t, log, before, customer, idleSince)
		}
	})
}

func checkInvariants(t *rapid.T, log *testLog, before Snapshot, changed fleet.CustomerID, idleSince fleet.Time) {
	for _, blob := range before.Blobs {
		isPinned := slices.ContainsFunc(before.Pins, func(pin Pin) bool {
			return pin.Customer == blob.Customer && !pin.IsWeak && slices.Contains(pin.Digests, blob.Digest)
		})
		if log.GetBlob(blob.Customer, blob.Digest) == nil && (isPinned || blob.TouchedAt >= idleSince || blob.Customer != changed) {
			t.Fatalf("blob %+v was removed", blob)
		}
	}
	for _, blob := range log.BuildSnapshot().Blobs {
		var content []byte
		for _, chunk := range blob.Chunks {
			content = append(content, log.bodies[chunk.Reference]...)
		}
		if sha256.Sum256(content) != blob.Digest || uint64(len(content)) != blob.Chunks.CountBytes() {
			t.Fatalf("blob %s has the content %q", blob.Digest, content)
		}
	}
	if actual, expected := slices.Sorted(log.IterateBodies), slices.Sorted(maps.Keys(log.bodies)); !slices.Equal(actual, expected) {
		t.Fatalf("the table has the bodies %v, and the log %v", actual, expected)
	}
	if usedBytes := log.usedBytes[changed]; usedBytes > testQuotaBytes {
		t.Fatalf("the usage is %d, expected at most %d", usedBytes, testQuotaBytes)
	}
}

func TestKnownLengthIsAdmittedWholeOrRefusedWhole(t *testing.T) {
	log := newTestLog()
	for _, step := range []struct {
		id            string
		expectedBytes uint64
		expected      Failure
	}{{"first", testQuotaBytes + 1, FailureQuota}, {"first", testQuotaBytes, FailureNone}, {"second", 1, FailureQuota}, {"first", testQuotaBytes, FailureNone}} {
		if result := log.applyCommand(t, Command{Customer: 1, Append: &Append{UploadID: step.id, ExpectedBytes: step.expectedBytes}}, nil); result.Failure != step.expected {
			t.Errorf("%+v gave failure %d", step, result.Failure)
		}
	}
	if result := log.appendRange(t, 1, "first", string(bytes.Repeat([]byte{1}, MaxChunkBytes)), 0, MaxChunkBytes); result.Failure != FailureNone {
		t.Errorf("reserved bytes gave failure %d", result.Failure)
	}
}

func TestCollectionThatPrecedesAnOverrideRemovesNothing(t *testing.T) {
	log := newTestLog()
	digest := log.putBlob(t, 1, "content")
	log.now += 100
	collect := Command{Customer: 1, Collect: &Collect{log.now, log.AnswerQuery(Query{Customer: 1, IdleSince: log.now}).Garbage}}
	if difference := cmp.Diff(Garbage{Digests: []fleet.Digest{digest}}, collect.Collect.Garbage); difference != "" {
		t.Fatal(difference)
	}
	log.MarkRewound(log.now + 1) // It has lost the touch of a new job.
	if log.applyCommand(t, collect, nil); log.GetBlob(1, digest) == nil {
		t.Error("the blob was removed")
	}
}
