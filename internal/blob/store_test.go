package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

const testQuotaBytes = 4 << 20

type fixture struct {
	*Store
	*shardtest.Cluster
	t *testing.T
	// afterListing, unless nil, runs once between a collection's read of the records and its command.
	afterListing func()
	shard.BlobShards
}

func (f *fixture) ListRecordedBlobs(ctx context.Context, customer fleet.CustomerID) (map[fleet.Digest]bool, error) {
	isListed, err := f.BlobShards.ListRecordedBlobs(ctx, customer)
	if hook := f.afterListing; hook != nil {
		f.afterListing = nil
		hook()
	}
	return isListed, err
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	records := shardtest.NewRecords()
	records.Customers[0].Quota.BlobBytes = testQuotaBytes
	f := &fixture{Cluster: shardtest.Start(t, records), t: t}
	f.BlobShards = f.Ground.Node
	f.Store = Start(t.Context(), Config{Shards: f, GetRegistry: f.Registry.Load, Clock: f.Cluster, Logger: slog.Default()})
	return f
}

func requireResult[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func generateContent(byteCount int, seed byte) []byte {
	content := make([]byte, byteCount)
	requireResult(rand.NewChaCha8([32]byte{seed}).Read(content))
	return content
}

func (f *fixture) putContent(customer fleet.CustomerID, content []byte) fleet.Digest {
	digest, _, err := f.PutBlob(f.t.Context(), customer, bytes.NewReader(content), 0)
	requireSuccess(err)
	return digest
}

func (f *fixture) hasBlob(customer fleet.CustomerID, digest fleet.Digest) bool {
	_, err := f.GetBlobBytes(f.t.Context(), customer, digest)
	if !errors.Is(err, ErrNotFound) {
		requireSuccess(err)
	}
	return err == nil
}

func (f *fixture) collectAllUnused(customer fleet.CustomerID) {
	time.Sleep(2 * time.Millisecond)
	requireSuccess(f.CollectGarbage(f.t.Context(), customer, 0))
}

func (f *fixture) recordBlob(key string, digest fleet.Digest, expiresAt fleet.Time) {
	record := recordtable.Record{RecordScope: recordtable.RecordScope{Kind: "test", Customer: 1, Spacecraft: 1}, Key: key, Blobs: []fleet.Digest{digest}, BlobsExpireAt: expiresAt}
	requireSuccess(f.Ground.PutRecord(f.t.Context(), custody.PutRecord{Record: record, LimitBytes: 1 << 20}))
}

func TestUploadResumesAtAnyOffset(t *testing.T) {
	f, content := startFixture(t), generateContent(3*blobtable.MaxChunkBytes+5, 1)
	requireResult(f.StartUpload(t.Context(), 1, "test/1", 0))
	for _, end := range []int64{0, 1, blobtable.MaxChunkBytes + 7, int64(len(content))} {
		upload := requireResult(f.ResumeUpload(t.Context(), 1, "test/1"))
		requireResult(upload.Write(content[upload.GetSavedBytes():end]))
		if requireSuccess(upload.Flush()); upload.GetSavedBytes() != end {
			t.Fatalf("%d bytes are saved, expected %d", upload.GetSavedBytes(), end)
		}
	}
	upload := requireResult(f.ResumeUpload(t.Context(), 1, "test/1"))
	requireSuccess(errors.Join(upload.Commit(sha256.Sum256(content)), upload.Commit(sha256.Sum256(content))))
	if err := iotest.TestReader(requireResult(f.OpenBlob(t.Context(), 1, sha256.Sum256(content))), content); err != nil {
		t.Error(err)
	}
}

func TestTwoWritersCannotMixTheirContent(t *testing.T) {
	f, content, other := startFixture(t), generateContent(20, 1), generateContent(20, 2)
	first, second := requireResult(f.StartUpload(t.Context(), 1, "test/1", 0)), requireResult(f.ResumeUpload(t.Context(), 1, "test/1"))
	requireResult(first.Write(other[:10]))
	requireResult(second.Write(content[:10]))
	requireSuccess(errors.Join(first.Flush(), second.Flush()))
	requireResult(second.Write(content[10:]))
	if err := second.Commit(sha256.Sum256(content)); !errors.Is(err, ErrOffset) {
		t.Errorf("the second writer got %v, expected ErrOffset", err)
	}
	if err := first.Commit(sha256.Sum256(content)); !errors.Is(err, ErrDigestMismatch) || requireResult(f.CountBodies(t.Context())) != 0 {
		t.Errorf("the first writer got %v, expected ErrDigestMismatch and no stored chunk", err)
	}
}

func TestCustomersShareNothing(t *testing.T) {
	f, content := startFixture(t), generateContent(1000, 1)
	digest := f.putContent(1, content)
	requireSuccess(f.SetPin(t.Context(), Pin{Customer: 1, Name: "test/tag", Digests: []fleet.Digest{digest}}))
	requireResult(f.StartUpload(t.Context(), 1, "test/1", 0))
	_, uploadErr := f.ResumeUpload(t.Context(), 2, "test/1")
	_, pinErr := f.GetPin(t.Context(), 2, "test/tag")
	_, openErr := f.OpenBlob(t.Context(), 2, digest)
	for _, err := range []error{uploadErr, pinErr, openErr, f.TouchBlobs(t.Context(), 2, digest), f.SetPin(t.Context(), Pin{Customer: 2, Name: "test/own", Digests: []fleet.Digest{digest}})} {
		if !errors.Is(err, ErrNotFound) {
			t.Errorf("the other customer got %v, expected ErrNotFound", err)
		}
	}
	f.putContent(1, content)
	if f.putContent(2, content); requireResult(f.CountBodies(t.Context())) != 2 {
		t.Error("expected one copy for each customer")
	}
}

func TestCollectionRemovesOnlyUnpinnedBlobs(t *testing.T) {
	f, digests := startFixture(t), map[string]fleet.Digest{}
	for _, name := range []string{"tagged", "recorded", "recorded late", "expired", "weak", "untagged"} {
		digests[name] = f.putContent(1, []byte(name))
	}
	for _, name := range []string{"tagged", "weak", "untagged"} {
		requireSuccess(f.SetPin(t.Context(), Pin{Customer: 1, Name: "test/" + name, Digests: []fleet.Digest{digests[name]}, IsWeak: name == "weak"}))
	}
	requireSuccess(f.DeletePin(t.Context(), 1, "test/untagged"))
	f.recordBlob("recorded", digests["recorded"], 0)
	f.recordBlob("expired", digests["expired"], 1)
	f.afterListing = func() {
		f.recordBlob("recorded late", digests["recorded late"], 0)
		requireSuccess(f.TouchBlobs(t.Context(), 1, digests["recorded late"]))
	}
	f.collectAllUnused(1)
	for name, digest := range digests {
		if isExpected := slices.Contains([]string{"tagged", "recorded", "recorded late"}, name); f.hasBlob(1, digest) != isExpected {
			t.Errorf("the presence of blob %q is %t", name, !isExpected)
		}
	}
	if pins := requireResult(f.ListPins(t.Context(), 1, "test/", "", 10)); len(pins) != 1 || requireResult(f.CountBodies(t.Context())) != 3 {
		t.Errorf("the pins are %+v, expected only the tag, and 3 chunks", pins)
	}
}

func TestFullQuotaIsRefusedUntilGarbageIsOldEnough(t *testing.T) {
	f := startFixture(t)
	digest := f.putContent(1, generateContent(testQuotaBytes/2, 1))
	for _, expectedBytes := range []uint64{0, testQuotaBytes/2 + 1} {
		_, _, err := f.PutBlob(t.Context(), 1, bytes.NewReader(generateContent(testQuotaBytes/2+1, 2)), expectedBytes)
		if refusal, _ := errors.AsType[*shard.RefusalError](err); refusal == nil || refusal.Reason != ReasonQuota {
			t.Errorf("with expectedBytes %d, the error is %v, expected a refusal by the quota", expectedBytes, err)
		}
	}
	eager := Start(t.Context(), Config{Shards: f, GetRegistry: f.Registry.Load, Clock: f.Cluster, Timing: Timing{time.Hour, time.Nanosecond, time.Hour}})
	time.Sleep(2 * time.Millisecond)
	if _, err := eager.StartUpload(t.Context(), 1, "test/1", testQuotaBytes); err != nil || f.hasBlob(1, digest) {
		t.Errorf("the error is %v, expected a collection to make space", err)
	}
}

func TestUploadAboveTheQuotaHasNoRetryTime(t *testing.T) {
	f := startFixture(t)
	f.putContent(1, generateContent(100, 1))
	for _, expectedBytes := range []uint64{testQuotaBytes, testQuotaBytes + 1} {
		_, err := f.StartUpload(t.Context(), 1, "test/1", expectedBytes)
		if refusal, _ := errors.AsType[*shard.RefusalError](err); refusal == nil || (refusal.RetryAt == 0) != (expectedBytes > testQuotaBytes) {
			t.Errorf("with expectedBytes %d, the error is %v, expected a refusal with a retry time only within the quota", expectedBytes, err)
		}
	}
}

func TestDerivationRunsOnceUntilItsResultIsCollected(t *testing.T) {
	f := startFixture(t)
	var runCount atomic.Int32
	f.SetDeriver("upper", func(ctx context.Context, customer fleet.CustomerID, derivation Derivation) (derived Derived, err error) {
		runCount.Add(1)
		content := requireResult(io.ReadAll(requireResult(f.OpenBlob(ctx, customer, derivation.Inputs[0]))))
		derived.Digest, derived.Bytes, err = f.PutBlob(ctx, customer, bytes.NewReader(bytes.ToUpper(content)), 0)
		return derived, err
	})
	derivation := Derivation{Kind: "upper", Inputs: []fleet.Digest{f.putContent(1, []byte("input"))}}
	f.recordBlob("input", derivation.Inputs[0], 0)
	for expectedCount := range int32(2) {
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				if derived, err := f.Derive(t.Context(), 1, derivation); err != nil || derived.Digest != sha256.Sum256([]byte("INPUT")) || !f.hasBlob(1, derived.Digest) {
					t.Errorf("the result is %+v with error %v", derived, err)
				}
			})
		}
		if calls.Wait(); runCount.Load() != expectedCount+1 {
			t.Errorf("the deriver ran %d times, expected %d", runCount.Load(), expectedCount+1)
		}
		f.collectAllUnused(1)
	}
	if _, err := f.Derive(t.Context(), 2, derivation); !errors.Is(err, ErrNotFound) {
		t.Errorf("the other customer got %v, expected ErrNotFound", err)
	}
}

func (f *fixture) fillStream(source custody.Source) (fleet.StreamID, error) {
	attachment := requireResult(f.Ground.OpenStream(f.t.Context(), shard.OpenRequest{
		DeviceAddress: netip.MustParseAddrPort("10.144.0.1:0"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:7"),
	}))
	attachment.Close()
	id := attachment.GetInfo().ID
	return id, f.Ground.FillStream(f.t.Context(), id, custody.Fill{Source: source, Deadline: f.Now().Add(time.Hour)})
}

func TestStreamsReadTheirBlobWithoutACopy(t *testing.T) {
	f, content := startFixture(t), generateContent(2*blobtable.MaxChunkBytes+100, 1)
	upload := requireResult(f.StartUpload(t.Context(), 1, "test/1", 0))
	requireResult(upload.Write(content[:33])) // No later chunk is aligned.
	requireSuccess(upload.Flush())
	requireResult(upload.Write(content[33:]))
	requireSuccess(upload.Commit(sha256.Sum256(content)))
	for _, start := range []int{0, 7, blobtable.MaxChunkBytes, len(content)} {
		id := requireResult(f.fillStream(custody.Source{Header: []byte("header"), Digest: sha256.Sum256(content), BlobStart: uint64(start), BlobEnd: uint64(len(content))}))
		actual := []byte("hea")
		for data, err := []byte(nil), error(nil); err != io.EOF; data, err = f.Ground.ReadUndelivered(t.Context(), id, uint64(len(actual))) { //nolint:errorlint // The sentinel is not wrapped.
			actual = append(actual, requireResult(data, err)...)
		}
		if !bytes.Equal(actual, append([]byte("header"), content[start:]...)) {
			t.Errorf("from offset %d, the stream has %d bytes that differ from the blob", start, len(actual))
		}
		requireResult(f.Ground.CancelStream(t.Context(), id))
	}
	if count := requireResult(f.CountBodies(t.Context())); count != 4 {
		t.Errorf("the log has %d bodies, expected the 4 chunks", count)
	}
}

func TestRefusedFillStaysRefused(t *testing.T) {
	f := startFixture(t)
	id, err := f.fillStream(custody.Source{Header: []byte("header"), BlobEnd: 1 << 40})
	repeatErr := f.Ground.FillStream(t.Context(), id, custody.Fill{Source: custody.Source{Header: []byte("header")}, Deadline: f.Now().Add(time.Hour)})
	for _, err := range []error{err, repeatErr} {
		if refusal, _ := errors.AsType[*shard.RefusalError](err); refusal == nil || refusal.Reason != shard.ReasonQueueFull {
			t.Errorf("the error is %v, expected queue_full", err)
		}
	}
	if info := requireResult(f.Ground.GetStream(t.Context(), id)); info.State != custody.StateFailed || info.SavedBytes != 0 {
		t.Errorf("the stream is %+v, expected it to be failed and empty", info)
	}
}

func TestStreamFailsIfItsBlobIsLost(t *testing.T) {
	f := startFixture(t)
	id := requireResult(f.fillStream(custody.Source{Header: []byte("header"), Digest: fleet.Digest{1}, BlobEnd: 10}))
	f.SetContact(true)
	if info := requireResult(f.Ground.WaitForOutcome(t.Context(), id)); info.State != custody.StateFailed || info.Reason != "data_lost" {
		t.Errorf("the stream is %s (%s), expected it to fail with data_lost", info.State, info.Reason)
	}
}

func TestStoreThatIsOverHalfFullKeepsARecentBlob(t *testing.T) {
	f := startFixture(t)
	digest := f.putContent(1, generateContent(testQuotaBytes*3/4, 1))
	eager := Start(t.Context(), Config{Shards: f, GetRegistry: f.Registry.Load, Clock: f.Cluster, Timing: Timing{time.Hour, time.Nanosecond, time.Hour}})
	time.Sleep(2 * time.Millisecond)
	if err := eager.collectStore(t.Context(), 1); err != nil || !f.hasBlob(1, digest) {
		t.Errorf("the collection gave %v, expected it to keep the blob until space is needed", err)
	}
}

func TestLateCommitOfASharedUploadIsNoMismatch(t *testing.T) {
	f, content := startFixture(t), generateContent(20, 1)
	first, late := requireResult(f.StartUpload(t.Context(), 1, "test/1", 0)), requireResult(f.ResumeUpload(t.Context(), 1, "test/1"))
	requireResult(first.Write(content))
	requireResult(late.Write(content))
	requireSuccess(errors.Join(late.Flush(), first.Commit(sha256.Sum256(content))))
	requireResult(f.StartUpload(t.Context(), 1, "test/1", 0))
	if err := late.Commit(sha256.Sum256(content)); !errors.Is(err, ErrNotFound) {
		t.Errorf("the late commit got %v, expected ErrNotFound", err)
	}
}
