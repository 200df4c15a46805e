package job

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file lists jobs. The shards discard most records by their encoded bytes, and return the rest in pages, newest first, until the listing is full.

// minPageJobCount is the least number of jobs that each page after the first has on one spacecraft.
const minPageJobCount = 64

var searchedStates = []api.JobState{
	api.JobWaiting, api.JobSaving, api.JobQueued, api.JobActive, api.JobUnconfirmed, api.JobDelivered, api.JobInstalled, api.JobCompleted, api.JobCommandFailed,
	api.JobSuperseded, api.JobInterrupted, api.JobFailed, api.JobExpired, api.JobCancelled, api.JobHalted, api.JobRolledBack,
}

// Query selects jobs and their transfers. A zero field matches everything.
type Query struct {
	Customer   fleet.CustomerID
	Spacecraft fleet.SpacecraftID
	Payload    netip.Addr
	Owner      fleet.EngineerID
	Path       *string
	// IsInstalled selects the pushes that the agent has confirmed.
	IsInstalled bool
	// Terms are in lower case. A job has each in its ID, operation, path or owner, or in the name or state of a selected transfer.
	Terms []string
	// Limit is the number of jobs, and Registry has the names. Both are required.
	Limit    int
	Registry *fleet.Registry
	// GetEngineerName and GetPayloadName return what a listing shows.
	GetEngineerName func(fleet.EngineerID) string
	GetPayloadName  func(netip.Addr) string
}

func (q *Query) selectsTransfer(t *Transfer) bool {
	return t.scope.Spacecraft == cmp.Or(q.Spacecraft, t.scope.Spacecraft) && t.PayloadAddress == cmp.Or(q.Payload, t.PayloadAddress) && t.GetOwner() == cmp.Or(q.Owner, t.GetOwner()) &&
		(q.Path == nil || t.Request.Path == *q.Path) && (!q.IsInstalled || t.State.IsInstalled() && t.Request.Operation.IsPush())
}

// encodeField returns the bytes that the value of a record has if a struct in it has the field.
func encodeField(name string, value any) []byte {
	const versionAndMapHeaderBytes = 2
	return wire.Encode(map[string]any{name: value})[versionAndMapHeaderBytes:]
}

func encodeOwnerFields(owner fleet.EngineerID) [][]byte {
	return [][]byte{encodeField("Engineer", owner), encodeField("Owner", owner)}
}

func getKeySuffix(payload netip.Addr) string { return "/" + payload.String() + "/" }

// buildTermCondition holds for each transfer that has term. With isOfTarget, the other transfers of its job may lack the term.
func (q *Query) buildTermCondition(term string) (condition recordtable.Condition, isOfTarget bool) {
	if condition.LowerSubstrings = [][]byte{[]byte(term)}; utf8.RuneCountInString(term) < len(term) {
		condition.LowerSubstrings = [][]byte{{}} // The shards convert only ASCII.
	}
	for operation := range protocol.Operation(math.MaxUint8) {
		if strings.Contains(operation.GetName(), term) {
			condition.Substrings = append(condition.Substrings, encodeField("Operation", operation))
		}
	}
	for _, engineer := range q.Registry.Engineers {
		if engineer.Customer == cmp.Or(q.Customer, engineer.Customer) && strings.Contains(strings.ToLower(engineer.Name), term) {
			condition.Substrings = append(condition.Substrings, encodeOwnerFields(engineer.ID)...)
		}
	}
	for _, removed := range q.Registry.Tombstones {
		if removed.Key.Engineer != 0 && removed.Customer == cmp.Or(q.Customer, removed.Customer) && strings.Contains(strings.ToLower(removed.Name), term) {
			condition.Substrings = append(condition.Substrings, encodeOwnerFields(removed.Key.Engineer)...)
		}
	}
	addPayload := func(address netip.Addr) {
		if strings.Contains(strings.ToLower(q.GetPayloadName(address)), term) {
			condition.KeySuffixes = append(condition.KeySuffixes, getKeySuffix(address))
		}
	}
	for _, payload := range q.Registry.Payloads {
		if payload.Customer == cmp.Or(q.Customer, payload.Customer) {
			addPayload(payload.Address)
		}
	}
	for index := 0; q.Customer == 0 && index < len(q.Registry.Spacecraft); index++ {
		addPayload(fleet.GetUpdateAddress(q.Registry.Spacecraft[index].Prefix))
	}
	condition.IsPending = isInStateName(term)
	return condition, condition.IsPending || condition.KeySuffixes != nil
}

// buildFilter selects at least one transfer of each matching job, and all that q selects unless isPartial.
func (q *Query) buildFilter() (filter recordtable.RecordFilter, isPartial bool) {
	filter.RecordScope, filter.IsCountingGroups = recordtable.RecordScope{Kind: kindTransfer, Customer: q.Customer, Spacecraft: q.Spacecraft}, true
	addSubstrings := func(substrings ...[]byte) {
		filter.Conditions = append(filter.Conditions, recordtable.Condition{Substrings: substrings})
	}
	if q.Payload.IsValid() {
		filter.Conditions = append(filter.Conditions, recordtable.Condition{KeySuffixes: []string{getKeySuffix(q.Payload)}})
	}
	if q.Owner != 0 {
		addSubstrings(encodeOwnerFields(q.Owner)...)
	}
	if q.Path != nil {
		addSubstrings(encodeField("Path", *q.Path))
	}
	if q.IsInstalled {
		addSubstrings(encodeField("State", api.JobInstalled), encodeField("State", api.JobCommandFailed))
	}
	var targetCondition *recordtable.Condition // Only one can apply, because each may hold for another target. A state is usually the rarest.
	for _, term := range q.Terms {
		if condition, isOfTarget := q.buildTermCondition(term); !isOfTarget {
			filter.Conditions = append(filter.Conditions, condition)
		} else if targetCondition == nil || condition.IsPending {
			targetCondition = &condition
		}
	}
	if targetCondition != nil {
		filter.Conditions = append(filter.Conditions, *targetCondition)
	}
	return filter, targetCondition != nil
}

type jobKey struct {
	customer fleet.CustomerID
	id       string
}

// ListJobs returns the transfers of the latest jobs that query selects, newest first.
func (s *Service) ListJobs(ctx context.Context, query Query) (selected []*Transfer, _ error) {
	filter, isPartial := query.buildFilter()
	candidates, isMatch := map[jobKey]map[netip.Addr]*Transfer{}, map[jobKey]bool{}
	addCandidate := func(t *Transfer) {
		key := jobKey{t.scope.Customer, t.JobID}
		if candidates[key] == nil {
			candidates[key] = map[netip.Addr]*Transfer{}
		}
		candidates[key][t.PayloadAddress] = t
	}
	for matchCount, pageJobCount := 0, query.Limit; ; pageJobCount = max(query.Limit, minPageJobCount) {
		filter.LatestCount = pageJobCount
		page, err := s.listTransfers(ctx, filter)
		if err != nil {
			return nil, err
		}
		completeFrom := findCompleteTime(page, &filter)
		var due []jobKey
		for _, t := range page {
			key := jobKey{t.scope.Customer, t.JobID}
			if hasTerms, isChecked := isMatch[key]; query.selectsTransfer(t) && (hasTerms || !isChecked) {
				addCandidate(t)
				if t.createdAt >= completeFrom {
					due = append(due, key)
				}
			}
		}
		for _, key := range due {
			if _, isChecked := isMatch[key]; isChecked || matchCount == query.Limit {
				continue
			}
			if isPartial {
				transfers, err := s.ListTransfers(ctx, key.customer, query.Spacecraft, key.id)
				if err != nil {
					return nil, err
				}
				for _, t := range slices.DeleteFunc(transfers, func(t *Transfer) bool { return !query.selectsTransfer(t) }) {
					addCandidate(t)
				}
			}
			if isMatch[key], err = s.hasTerms(ctx, &query, slices.Collect(maps.Values(candidates[key]))); err != nil {
				return nil, err
			} else if isMatch[key] {
				matchCount++
			} else {
				delete(candidates, key)
			}
		}
		if filter.MaxCreatedAt = completeFrom - 1; matchCount == query.Limit || completeFrom <= 1 {
			break
		}
	}
	for key, transfers := range candidates {
		if isMatch[key] {
			selected = slices.AppendSeq(selected, maps.Values(transfers))
		}
	}
	slices.SortFunc(selected, func(a, b *Transfer) int {
		return cmp.Or(cmp.Compare(b.Request.Version, a.Request.Version), cmp.Compare(a.JobID, b.JobID), a.PayloadAddress.Compare(b.PayloadAddress))
	})
	return selected, nil
}

// findCompleteTime returns the creation time from which page has all that filter matches, or 0 if no spacecraft has more.
func findCompleteTime(page []*Transfer, filter *recordtable.RecordFilter) (completeFrom fleet.Time) {
	latestByJob := map[recordtable.RecordScope]map[string]fleet.Time{}
	for _, t := range page {
		if latestByJob[t.scope] == nil {
			latestByJob[t.scope] = map[string]fleet.Time{}
		}
		if t.createdAt <= cmp.Or(filter.MaxCreatedAt, math.MaxInt64) { // A leader of release 0.4 ignores that field.
			latestByJob[t.scope][t.JobID] = max(latestByJob[t.scope][t.JobID], t.createdAt)
		}
	}
	for _, times := range latestByJob {
		if len(times) >= filter.LatestCount {
			completeFrom = max(completeFrom, slices.Min(slices.Collect(maps.Values(times))))
		}
	}
	return completeFrom
}

// hasTerms reports whether transfers, which belong to one job, have each term of query. It reads streams only for a term that nothing else has.
func (s *Service) hasTerms(ctx context.Context, query *Query, transfers []*Transfer) (bool, error) {
	var mutex sync.Mutex
	missingTerms := slices.Clone(query.Terms)
	removeTerms := func(fields ...any) {
		text := strings.ToLower(fmt.Sprintln(fields...))
		mutex.Lock()
		defer mutex.Unlock()
		missingTerms = slices.DeleteFunc(missingTerms, func(term string) bool { return strings.Contains(text, term) })
	}
	for index := 0; index < len(transfers) && len(missingTerms) > 0; index++ {
		t := transfers[index]
		removeTerms(t.JobID, t.Request.Operation.GetName(), t.Request.Path, query.GetEngineerName(t.GetOwner()), query.GetPayloadName(t.PayloadAddress), t.State)
	}
	if len(missingTerms) == 0 || slices.ContainsFunc(missingTerms, func(term string) bool { return !isInStateName(term) }) {
		return len(transfers) > 0 && len(missingTerms) == 0, nil
	}
	err := VisitTransfers(transfers, func(t *Transfer) error {
		progress, err := s.GetProgress(ctx, t)
		removeTerms(progress.State)
		return err
	})
	return len(missingTerms) == 0, err
}

func isInStateName(term string) bool {
	return slices.ContainsFunc(searchedStates, func(state api.JobState) bool { return strings.Contains(string(state), term) })
}
