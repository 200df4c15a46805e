package job

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

const testPayloadCount = 20

var testSender = Sender{Engineer: 1, Device: 1, DeviceAddress: netip.MustParseAddr("10.144.0.1")}

// gapFixture has real shards out of contact, and a service whose leader takes no step by itself.
type gapFixture struct {
	*Service
	cluster       *shardtest.Cluster
	t             testing.TB
	payloads      []*fleet.Payload
	encodingCount atomic.Int64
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

func startGapFixture(t *testing.T) *gapFixture {
	t.Parallel()
	records := shardtest.NewRecords()
	for index := byte(1); index < testPayloadCount; index++ {
		records.Payloads = append(records.Payloads, fleet.Payload{Name: fmt.Sprint("payload-", index), Spacecraft: 1, Customer: 1, Address: netip.AddrFrom4([4]byte{10, 128, 1, 10 + index})})
	}
	return startFixtureWithRecords(t, records)
}

func startFixtureWithRecords(t testing.TB, records fleet.Records) *gapFixture {
	cluster, logger := shardtest.Start(t, records), slog.New(slog.DiscardHandler)
	f := &gapFixture{cluster: cluster, t: t, payloads: cluster.Registry.Load().ListCustomerPayloads(1)}
	blobs := blob.Start(t.Context(), blob.Config{Shards: cluster.Ground.Node, GetRegistry: cluster.Registry.Load, Clock: cluster, Logger: logger})
	bodies := requireResult(encoder.Start(encoder.Config{
		Store: blobs, Directory: t.TempDir(), GetFreeBytes: func() uint64 { return 1 << 40 }, Logger: logger,
		RunWorker: func(_ context.Context, directory string) error {
			f.encodingCount.Add(1)
			return encoder.RunTask(directory)
		},
	}))
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	f.Service = &Service{Config: Config{cluster.Ground, blobs, bodies, cluster.Registry.Load, cluster, logger, nil}, tasks: leadertask.NewRunner(stopped, logger)}
	f.grants.startWatching(stopped, f.GetRegistry)
	return f
}

func generateContent(byteCount int, seed byte) []byte {
	content := make([]byte, byteCount)
	requireResult(rand.NewChaCha8([32]byte{seed}).Read(content))
	return content
}

// newPush returns a transfer of content to each of payloads.
func (f *gapFixture) newPush(jobID string, content []byte, payloads ...*fleet.Payload) (transfers []*Transfer) {
	var compressed bytes.Buffer
	requireSuccess(protocol.Compress(&compressed, zstd.SpeedFastest, func(output *zstd.Encoder) error {
		return protocol.CopyFrom(bytes.NewReader(content))(output)
	}, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<16)))
	stored := encoder.Content{Digest: sha256.Sum256(content), Bytes: int64(len(content)), IsCompressed: true}
	var err error
	stored.Blob, stored.BlobBytes, err = f.Blobs.PutBlob(f.t.Context(), 1, &compressed, 0)
	requireSuccess(err)
	for _, payload := range payloads {
		transfer := NewTransfer(jobID, payload, testSender, protocol.Request{Operation: protocol.OperationPush, File: protocol.File{Path: "main", Bytes: stored.Bytes, Digest: stored.Digest}})
		transfer.Content, transfers = stored, append(transfers, transfer)
	}
	return transfers
}

// takeSteps returns the stored transfer once it is queued or has ended.
func (f *gapFixture) takeSteps(transfer *Transfer) *Transfer {
	for {
		transfer = requireResult(f.loadTransfer(f.t.Context(), transfer))
		if !transfer.buildRecord().IsPending || requireResult(f.queueTransfer(f.t.Context(), transfer)) {
			return transfer
		}
	}
}

func (f *gapFixture) readStream(transfer *Transfer) []byte {
	return requireResult(io.ReadAll(shard.NewStreamReader(f.t.Context(), f.Shards.ReadUndelivered, transfer.GetStreamID(transfer.Stream), 0)))
}

func (f *gapFixture) collectAllUnused() {
	time.Sleep(2 * time.Millisecond)
	requireSuccess(f.Blobs.CollectGarbage(f.t.Context(), 1, 0))
}

func TestFleetPushStoresOneCopyAndOneDeltaForEachPair(t *testing.T) {
	f, content := startGapFixture(t), generateContent(600_000, 1)
	for index, group := range [][]*fleet.Payload{f.payloads[:5], f.payloads[5:15]} {
		for _, installed := range f.newPush("old", append(content[:len(content):len(content)], byte(index)), group...) {
			installed.Request.Version = 1
			requireSuccess(f.recordVersions(t.Context(), installed))
		}
	}
	f.collectAllUnused()
	requireSuccess(f.CreateJob(t.Context(), f.newPush("new", content, f.payloads...)))
	f.collectAllUnused()
	deltaCount := 0
	for _, transfer := range requireResult(f.LoadJob(t.Context(), 1, "new")) {
		if progress := requireResult(f.GetProgress(t.Context(), transfer)); progress.State != api.JobQueued || int64(len(f.readStream(transfer))) != transfer.Request.CountStreamBytes() {
			t.Errorf("%s is %+v, expected all of its stream to be queued", transfer.PayloadAddress, progress)
		}
		if transfer.Request.BodyBytes < 1000 {
			deltaCount++
		}
	}
	const expectedBodyCount = 3*3 + 2 // Each of the three versions has three chunks.
	if bodyCount := requireResult(f.cluster.CountBodies(t.Context())); deltaCount != 15 || f.encodingCount.Load() != 2 || bodyCount > expectedBodyCount {
		t.Errorf("%d targets have one of %d deltas, and the log has %d bodies; expected 15, 2 and at most %d", deltaCount, f.encodingCount.Load(), bodyCount, expectedBodyCount)
	}
}

func TestTargetIsSavingUntilItsStreamIsFilled(t *testing.T) {
	f := startGapFixture(t)
	transfer := f.newPush("job", generateContent(1000, 1), f.payloads[0])[0]
	requireSuccess(errors.Join(f.startLifetime(transfer), f.StoreTransfers(t.Context(), []*Transfer{transfer})))
	for _, expected := range []api.JobState{api.JobSaving, api.JobSaving, api.JobQueued} {
		transfer = requireResult(f.loadTransfer(t.Context(), transfer))
		if progress := requireResult(f.GetProgress(t.Context(), transfer)); progress.State != expected || expected == api.JobSaving && progress.EstimatedDelivery != 0 {
			t.Fatalf("the progress is %+v, expected %s, and no estimate before the admission", progress, expected)
		}
		requireResult(f.queueTransfer(t.Context(), transfer))
	}
}

func TestCancellationBeforeAnyStepSavesNoByte(t *testing.T) {
	for stepCount := range 2 {
		t.Run(fmt.Sprint(stepCount), func(t *testing.T) {
			f := startGapFixture(t)
			transfer := f.newPush("job", generateContent(1000, 1), f.payloads[0])[0]
			requireSuccess(errors.Join(f.startLifetime(transfer), f.StoreTransfers(t.Context(), []*Transfer{transfer})))
			for range stepCount {
				requireResult(f.queueTransfer(t.Context(), requireResult(f.loadTransfer(t.Context(), transfer))))
			}
			stale := requireResult(f.loadTransfer(t.Context(), transfer))
			requireSuccess(f.CancelJob(t.Context(), transfer, false))
			_, err := f.queueTransfer(t.Context(), stale) // Another gateway has not seen the cancellation.
			requireSuccess(shard.IgnoreConflict(err))
			for _, info := range requireResult(f.Shards.ListStreams(t.Context(), shard.StreamFilter{Customer: 1})) {
				if info.SavedBytes > 0 || info.State != custody.StateCancelled {
					t.Errorf("the stream is %+v, expected it to be cancelled and empty", info)
				}
			}
		})
	}
}

func TestTransferWithoutItsContentIsInterrupted(t *testing.T) {
	f := startGapFixture(t)
	transfer := f.newPush("job", generateContent(1000, 1), f.payloads[0])[0]
	f.collectAllUnused()
	requireSuccess(f.CreateJob(t.Context(), []*Transfer{transfer}))
	if transfer = f.takeSteps(transfer); transfer.State != api.JobInterrupted {
		t.Errorf("the transfer is %+v, expected it to be interrupted", transfer.Outcome)
	}
	if err := f.RetryJob(t.Context(), []*Transfer{transfer}, Retry{Sender: testSender}); !errors.Is(err, ErrContentMissing) {
		t.Errorf("the retry gave %v, expected ErrContentMissing", err)
	}
}

// uploadAsRelease03 returns a retained stream with content.
func (f *gapFixture) uploadAsRelease03(content []byte, isComplete bool) uint64 {
	attachment := requireResult(f.Shards.OpenStream(f.t.Context(), shard.OpenRequest{
		DeviceAddress: netip.AddrPortFrom(testSender.DeviceAddress, 0), PayloadAddress: netip.AddrPortFrom(f.payloads[0].Address, protocol.Port), IsRetained: true,
	}))
	defer attachment.Close()
	if attachment.Write(0, content); isComplete {
		attachment.CloseWrite(uint64(len(content)))
	}
	for {
		status, changed := attachment.GetStatus()
		if status.Saved == uint64(len(content)) && status.IsFINSaved == isComplete {
			return attachment.GetInfo().ID.Number
		}
		<-changed
	}
}

func TestJobsOfRelease03ContinueFromTheirRetainedStreams(t *testing.T) {
	f, body := startGapFixture(t), generateContent(3000, 1)
	for _, test := range []struct {
		name                                     string
		isUploaded, isResuming, hasPartialStream bool
		offset                                   int64
		expected                                 api.JobState
	}{
		{"between-attempts", true, true, false, 2000, ""},
		{"while-copying", true, true, true, 2000, ""},
		{"before-its-upload", true, true, false, 500, api.JobInterrupted},
		{"cut-upload", false, true, false, 2000, api.JobInterrupted},
		{"running-upload", false, false, false, 1000, api.JobInterrupted},
	} {
		transfer := NewTransfer(test.name, f.payloads[0], testSender, protocol.Request{Operation: protocol.OperationPush, BodyBytes: 3000, Offset: test.offset})
		transfer.Body = bodyLocation{Stream: f.uploadAsRelease03(append([]byte("request"), body[1000:]...), test.isUploaded), BodyOffset: 1000, StreamOffset: 7}
		if transfer.IsAutomatic, transfer.Deadline = test.isResuming, f.Clock.Now().Add(time.Hour); !test.isResuming {
			transfer.Stream = transfer.Body.Stream
		} else if test.hasPartialStream {
			transfer.Stream = f.uploadAsRelease03([]byte("req"), false)
		}
		requireSuccess(f.saveTransfer(t.Context(), transfer))
		upload := transfer.GetStreamID(transfer.Body.Stream)
		if transfer = f.takeSteps(transfer); transfer.State != test.expected || requireResult(f.Shards.GetStream(t.Context(), upload)).State != custody.StateCancelled {
			t.Errorf("%s: the transfer is %+v, expected state %q and no retained stream", test.name, transfer.Outcome, test.expected)
		} else if test.expected == "" && !bytes.Equal(f.readStream(transfer), append(protocol.EncodeMessage(transfer.Request), body[test.offset:]...)) {
			t.Errorf("%s: the stream lacks the rest of the body", test.name)
		}
	}
}

func TestJobIDWithOtherTargetsIsRejected(t *testing.T) {
	f, content := startGapFixture(t), generateContent(1000, 1)
	requireSuccess(f.CreateJob(t.Context(), f.newPush("job", content, f.payloads[:2]...)))
	for _, payloads := range [][]*fleet.Payload{f.payloads[:1], f.payloads[2:3], f.payloads[1:3], f.payloads[:3]} {
		if err := f.CreateJob(t.Context(), f.newPush("job", content, payloads...)); !errors.Is(err, ErrJobIDInUse) {
			t.Errorf("%d targets from %s on gave %v, expected ErrJobIDInUse", len(payloads), payloads[0].Address, err)
		}
	}
	requireSuccess(f.CreateJob(t.Context(), f.newPush("job", content, f.payloads[:2]...)))
	if transfers := requireResult(f.LoadJob(t.Context(), 1, "job")); len(transfers) != 2 {
		t.Errorf("the job has %d targets, expected 2", len(transfers))
	}
}

// meetingShards blocks a request before its first write, until two have found their job ID unused.
type meetingShards struct {
	Shards
	readCount atomic.Int64
}

func (s *meetingShards) ListRecords(ctx context.Context, filter recordtable.RecordFilter) ([]recordtable.Record, error) {
	records, err := s.Shards.ListRecords(ctx, filter)
	if filter.Kind == kindTransfer && filter.LatestCount > 0 {
		for s.readCount.Add(1); s.readCount.Load() < 2; {
			time.Sleep(time.Millisecond)
		}
	}
	return records, err
}

func TestConcurrentRequestsWithOneJobIDStoreOneJob(t *testing.T) {
	for _, targetCount := range []int{1, 2} {
		t.Run(fmt.Sprint(targetCount), func(t *testing.T) {
			f, content := startGapFixture(t), generateContent(1000, 1)
			f.Shards = &meetingShards{Shards: f.Shards}
			groups, errs := [][]*fleet.Payload{f.payloads[:targetCount], f.payloads[2:3]}, make([]error, 2)
			var requests sync.WaitGroup
			for index, payloads := range groups {
				requests.Go(func() { errs[index] = f.CreateJob(t.Context(), f.newPush("job", content, payloads...)) })
			}
			requests.Wait()
			winner, stored := slices.Index(errs, nil), requireResult(f.LoadJob(t.Context(), 1, "job"))
			if winner < 0 || !errors.Is(errs[1-winner], ErrJobIDInUse) || len(stored) != len(groups[winner]) {
				t.Errorf("the requests gave %v and stored %d targets, expected one success with only its targets, and ErrJobIDInUse", errs, len(stored))
			}
		})
	}
}

func TestCancelledRetryOfARestoredJobStaysInDoubt(t *testing.T) {
	f := startGapFixture(t)
	requireSuccess(f.CreateJob(t.Context(), f.newPush("job", generateContent(1000, 1), f.payloads[0])))
	restored := requireResult(decodeTransfer(requireResult(f.ExportJobs(t.Context(), 0))[0].Job.Record))
	restored.JobID = "restored"
	requireSuccess(f.saveTransfer(t.Context(), restored))
	requireSuccess(f.RetryJob(t.Context(), requireResult(f.LoadJob(t.Context(), 1, restored.JobID)), Retry{Sender: testSender}))
	requireSuccess(f.CancelJob(t.Context(), restored, false))
	if progress := requireResult(f.GetProgress(t.Context(), requireResult(f.loadTransfer(t.Context(), restored)))); progress.State != api.JobFailed {
		t.Errorf("the job is %+v, expected it to fail, because it may have been installed since the backup", progress)
	}
}

func TestFallbackKeepsTheDeadlineThatOnlyARetryRenews(t *testing.T) {
	f := startGapFixture(t)
	transfer := f.newPush("job", generateContent(1000, 1), f.payloads[0])[0]
	transfer.Request.Command = protocol.Command{Port: 7, Text: "run"}
	requireSuccess(f.CreateJob(t.Context(), []*Transfer{transfer}))
	getSentDeadline := func() fleet.Time {
		transfer = f.takeSteps(transfer)
		return requireResult(protocol.ReadMessage[protocol.Request](bytes.NewReader(f.readStream(transfer)))).Deadline
	}
	first := getSentDeadline()
	time.Sleep(2 * time.Millisecond)
	requireSuccess(f.replaceBody(t.Context(), transfer, protocol.Receipt{Status: protocol.StatusBaseMissing}))
	if actual := getSentDeadline(); first == 0 || actual != first || transfer.Deadline != first || transfer.Attempt != 1 {
		t.Errorf("attempt %d has the deadline %s, and sends %s; expected attempt 1 with %s", transfer.Attempt, transfer.Deadline, actual, first)
	}
	requireSuccess(f.CancelJob(t.Context(), transfer, false))
	requireSuccess(f.RetryJob(t.Context(), requireResult(f.LoadJob(t.Context(), 1, "job")), Retry{Sender: testSender}))
	if actual := getSentDeadline(); actual <= first {
		t.Errorf("the retry sends the deadline %s, expected one after %s", actual, first)
	}
}

func TestColleagueCannotTakeOverARunningPush(t *testing.T) {
	f := startGapFixture(t)
	requireSuccess(f.CreateJob(t.Context(), f.newPush("job", generateContent(1000, 1), f.payloads[0])))
	before := requireResult(f.LoadJob(t.Context(), 1, "job"))[0]
	retry := Retry{Sender: Sender{Engineer: 2}, Content: f.newPush("other", generateContent(1000, 2), f.payloads[0])[0].Content}
	requireSuccess(f.RetryJob(t.Context(), requireResult(f.LoadJob(t.Context(), 1, "job")), retry))
	if after := requireResult(f.loadTransfer(t.Context(), before)); after.version != before.version {
		t.Errorf("the retry changed the transfer to %+v, expected %+v", after, before)
	}
}

type estimatingShards struct{ Shards }

func (estimatingShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: custody.StateQueued, End: custody.EndFIN, EstimatedDelivery: 7}, nil
}

func TestQueuedTargetHasTheEstimateOfItsStream(t *testing.T) {
	service := &Service{Config: Config{Shards: estimatingShards{}}}
	if progress := requireResult(service.GetProgress(t.Context(), &Transfer{Stream: 1})); progress.EstimatedDelivery != 7 {
		t.Errorf("the progress is %+v, expected the estimate 7", progress)
	}
}
