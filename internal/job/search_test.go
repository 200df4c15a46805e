package job

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (f *payloadFixture) newQuery(limit int, terms ...string) Query {
	registry := f.GetRegistry()
	return Query{
		Customer: 1, Limit: limit, Terms: terms, Registry: registry,
		GetEngineerName: func(id fleet.EngineerID) string { return registry.GetEngineer(id).Name },
		GetPayloadName:  func(address netip.Addr) string { return registry.GetPayloadByAddress(address).Name },
	}
}

// storeRandomJobs returns the transfers of each job, newest first.
func (f *payloadFixture) storeRandomJobs(random *rand.Rand, jobCount int) (jobs [][]*Transfer) {
	for index := range jobCount {
		request := protocol.Request{Operation: protocol.OperationPush, Version: int64(index + 1), File: protocol.File{Path: []string{"Main", "logs/Äpfel", "table"}[random.IntN(3)]}}
		if random.IntN(4) == 0 {
			request.Operation, request.After.Path = protocol.OperationDelete, "table"
		}
		sender := []Sender{testSender, restrictedSender}[random.IntN(2)]
		var transfers []*Transfer
		for _, payload := range f.payloads[random.IntN(len(f.payloads)):] {
			transfer := NewTransfer(fmt.Sprintf("job-%03d", index), payload, sender, request)
			transfer.IsAutomatic, transfer.State = true, []api.JobState{api.JobInstalled, api.JobInstalled, api.JobFailed, ""}[random.IntN(4)]
			if random.IntN(4) == 0 {
				transfer.setSender(testSender)
			}
			requireSuccess(f.saveTransfer(f.t.Context(), transfer))
			transfers = append(transfers, transfer)
		}
		jobs = slices.Insert(jobs, 0, transfers)
	}
	return jobs
}

func listKeys(transfers []*Transfer) (keys []string) {
	for _, transfer := range transfers {
		keys = append(keys, transfer.getKey())
	}
	return slices.Sorted(slices.Values(keys))
}

func TestListingEqualsAFilterOfAllJobs(t *testing.T) {
	f, random := startPayloadFixture(t), rand.New(rand.NewPCG(1, 1))
	jobs := f.storeRandomJobs(random, 200)
	terms := []string{"main", "äpfel", "push", "delete", "pipeline", "payload-b", "demo-pay", "failed", "queued", "job-00", "job-150", "request", "a", "absent"}
	for range 200 {
		query := f.newQuery([]int{1, 3, 20, 1000}[random.IntN(4)])
		for range random.IntN(3) {
			query.Terms = append(query.Terms, terms[random.IntN(len(terms))])
		}
		switch random.IntN(8) {
		case 0:
			query.Owner = testSender.Engineer
		case 1:
			query.Path = new("table")
		case 2:
			query.IsInstalled = true
		case 3:
			query.Spacecraft, query.Payload = 1, f.payloads[0].Address
		}
		var expected []*Transfer
		for index, jobCount := 0, 0; index < len(jobs) && jobCount < query.Limit; index++ {
			selected, text := slices.DeleteFunc(slices.Clone(jobs[index]), func(transfer *Transfer) bool { return !query.selectsTransfer(transfer) }), ""
			for _, transfer := range selected {
				text += strings.ToLower(fmt.Sprintln(transfer.JobID, transfer.Request.Operation.GetName(), transfer.Request.Path,
					query.GetEngineerName(transfer.GetOwner()), query.GetPayloadName(transfer.PayloadAddress), cmp.Or(transfer.State, api.JobQueued)))
			}
			if len(selected) > 0 && !slices.ContainsFunc(query.Terms, func(term string) bool { return !strings.Contains(text, term) }) {
				expected, jobCount = append(expected, selected...), jobCount+1
			}
		}
		if actual := listKeys(requireResult(f.ListJobs(t.Context(), query))); !slices.Equal(actual, listKeys(expected)) {
			t.Fatalf("the query %+v gave %v, expected %v", query, actual, listKeys(expected))
		}
	}
}

func TestListingReadsOnlyTheRecordsOfItsAnswer(t *testing.T) {
	f := startPayloadFixture(t)
	f.storeRandomJobs(rand.New(rand.NewPCG(1, 1)), 200)
	shards, restricted := &countingShards{Shards: f.Shards}, f.newQuery(1)
	f.Shards, restricted.Owner = shards, restrictedSender.Engineer
	for _, query := range []Query{f.newQuery(20, "job-007"), f.newQuery(20, "absent"), f.newQuery(1, "push"), restricted} {
		shards.readCount.Store(0)
		if requireResult(f.ListJobs(t.Context(), query)); shards.readCount.Load() > 10*int64(len(f.payloads)) {
			t.Errorf("the query %+v read %d records, expected about those of one job", query, shards.readCount.Load())
		}
	}
}
