package job

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// failingShards stores records with compare-and-swap, and fails every write after remainingPutCount.
type failingShards struct {
	recordingShards
	mutex             sync.Mutex
	records           []recordtable.Record
	lastVersion       uint64
	remainingPutCount int
}

func (s *failingShards) PutRecord(_ context.Context, put custody.PutRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingPutCount--; s.remainingPutCount < 0 {
		return shard.ErrUnavailable
	}
	record := put.Record
	index := slices.IndexFunc(s.records, func(stored recordtable.Record) bool {
		return stored.RecordScope == record.RecordScope && stored.Key == record.Key
	})
	if index < 0 {
		index, s.records = len(s.records), append(s.records, recordtable.Record{CreatedAt: fleet.Time(s.lastVersion + 1)})
	}
	if s.records[index].Version != record.Version {
		return shard.ErrConflict
	}
	s.lastVersion++
	record.Version, record.CreatedAt = s.lastVersion, s.records[index].CreatedAt
	s.records[index] = record
	return nil
}

func (s *failingShards) ListRecords(_ context.Context, filter recordtable.RecordFilter) ([]recordtable.Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.records), func(record recordtable.Record) bool {
		return record.Kind != filter.Kind || !strings.HasPrefix(record.Key, filter.KeyPrefix)
	}), nil
}

const fleetTargetCount = 20

func newFleetJob(t *testing.T, putCount int) (*Service, *failingShards, []*Transfer) {
	shards := &failingShards{remainingPutCount: putCount}
	service := &Service{Config: Config{Shards: shards, GetRegistry: func() *fleet.Registry { return nil }, Clock: shards, Logger: slog.New(slog.DiscardHandler)}, tasks: leadertask.NewRunner(t.Context(), slog.Default())}
	var transfers []*Transfer
	for index := range byte(fleetTargetCount) {
		payload := &fleet.Payload{Spacecraft: fleet.SpacecraftID(index + 1), Address: netip.AddrFrom4([4]byte{10, 128, index, 2})}
		transfers = append(transfers, NewTransfer("job", payload, Sender{}, protocol.Request{Operation: protocol.OperationPush}))
		transfers[index].IsAutomatic = true
	}
	return service, shards, transfers
}

// runLeaderTasks restores the writes, runs the task of each pending job record as a leader does, and returns their records.
func runLeaderTasks(t *testing.T, service *Service, shards *failingShards) []recordtable.Record {
	listPending := func() []recordtable.Record {
		records, _ := shards.ListRecords(t.Context(), recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: kindJob}})
		return slices.DeleteFunc(records, func(record recordtable.Record) bool { return !record.IsPending })
	}
	shards.remainingPutCount = 1000
	records := listPending()
	for _, record := range records {
		service.tasks.StartTask(service.buildTask(record))
	}
	for deadline := time.Now().Add(time.Minute); len(listPending()) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout waiting for the leader to settle the job records")
		}
	}
	return records
}

func countTransfers(t *testing.T, service *Service, state api.JobState) int {
	transfers, err := service.ListTransfers(t.Context(), 0, 0, "job")
	if err != nil {
		t.Fatal(err)
	}
	return len(slices.DeleteFunc(transfers, func(transfer *Transfer) bool { return transfer.State != state }))
}

func TestInterruptedCreationHasAllTargetsOrNone(t *testing.T) {
	for putCount := range fleetTargetCount + 2 {
		for _, isRead := range []bool{false, true} {
			service, shards, transfers := newFleetJob(t, putCount)
			if err := service.StoreTransfers(t.Context(), transfers); !errors.Is(err, shard.ErrUnavailable) {
				t.Fatalf("the creation gave %v after %d writes, expected ErrUnavailable", err, putCount)
			}
			expected := min(putCount, 1) * fleetTargetCount
			if shards.remainingPutCount = 1000; !isRead {
				runLeaderTasks(t, service, shards)
			} else if loaded, err := service.LoadJob(t.Context(), 0, "job"); err != nil || len(loaded) != expected {
				t.Errorf("after %d writes, LoadJob gave %d targets and error %v, expected %d", putCount, len(loaded), err, expected)
			}
			if actual := countTransfers(t, service, ""); actual != expected {
				t.Errorf("after %d writes, the job has %d targets, expected %d", putCount, actual, expected)
			}
		}
	}
}

func TestInterruptedCancellationReachesAllTargetsOnce(t *testing.T) {
	service, shards, transfers := newFleetJob(t, 1000)
	if err := service.StoreTransfers(t.Context(), transfers); err != nil {
		t.Fatal(err)
	}
	shards.remainingPutCount = 5
	if err := service.CancelJob(t.Context(), transfers[0], false); !errors.Is(err, shard.ErrUnavailable) {
		t.Fatalf("the cancellation gave %v, expected ErrUnavailable", err)
	}
	records := runLeaderTasks(t, service, shards)
	if actual := countTransfers(t, service, api.JobCancelled); actual != fleetTargetCount {
		t.Fatalf("%d targets are cancelled, expected %d", actual, fleetTargetCount)
	}
	retried, err := service.loadTransfer(t.Context(), transfers[3])
	if err != nil {
		t.Fatal(err)
	}
	retried.Outcome = Outcome{}
	// A former leader repeats the cancellation after that retry.
	if err := errors.Join(service.saveTransfer(t.Context(), retried), shard.IgnoreConflict(service.advanceRecord(t.Context(), records[0]))); err != nil || countTransfers(t, service, "") != 1 {
		t.Errorf("%d targets run with error %v, expected the retried one", countTransfers(t, service, ""), err)
	}
}

func TestOverrideFailsEveryTargetOfAPendingJobWithoutOpeningAStream(t *testing.T) {
	service, shards, transfers := newFleetJob(t, 1)
	if err := service.StoreTransfers(t.Context(), transfers); !errors.Is(err, shard.ErrUnavailable) {
		t.Fatalf("the creation gave %v, expected ErrUnavailable", err)
	}
	shards.remainingPutCount = 1
	if err := service.saveTransfer(t.Context(), transfers[0]); err != nil {
		t.Fatal(err)
	}
	shards.records[0].IsOverridden, shards.records[1].IsOverridden = true, true
	runLeaderTasks(t, service, shards)
	between, err := decodeTransfer(shards.records[1])
	if err == nil {
		err = service.advanceTransfer(t.Context(), between)
	}
	if count := countTransfers(t, service, api.JobFailed); err != nil || count != fleetTargetCount {
		t.Errorf("%d targets have failed, with error %v; expected %d", count, err, fleetTargetCount)
	}
}
