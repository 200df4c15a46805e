// Package control is the replicated state of the control group: the contact
// plan with its recent versions, and the registry with shard placement.
//
// It has no I/O and reads no clock. Apply is deterministic and atomic: a
// rejected command changes nothing. A State is used by one goroutine; the Views
// and histories that it returns are immutable and safe for concurrent use.
package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// The causes of a rejected change, for errors.Is.
var (
	ErrInvalid         = errors.New("invalid change")
	ErrNotFound        = errors.New("not found")
	ErrConflict        = errors.New("conflict")
	ErrVersionMismatch = errors.New("version mismatch")
	ErrForceRequired   = errors.New("force required")
)

const maxRequestCount = 1024

// RequestScopeSeparator precedes the optional scope at the end of a request ID. A request evicts only results of its scope.
const RequestScopeSeparator = "#scope="

// View is the registry and the plan at one point of the control group's log.
type View struct {
	Registry *fleet.Registry
	// Plan is in UTC.
	Plan *plan.Plan
}

// NewView returns the empty view, whose revision is 0.
func NewView() View { return View{Registry: fleet.NewRegistry(fleet.Records{}), Plan: &plan.Plan{}} }

// GetRevision returns a number that rises with every change of the registry or the plan.
func (v View) GetRevision() uint64 { return v.Registry.Version + v.Plan.GetVersion() }

// Command is one log entry. At most one of Seed, Plan and Registry is set;
// with none it is a barrier, which only reports the current versions.
type Command struct {
	// RequestID, if not empty, makes a repeat of a successful command return the first result.
	RequestID string
	// PlanRequestID makes a barrier return the result of that plan request, if it has completed.
	PlanRequestID string `cbor:",omitempty"`
	// Time is the proposer's cluster time.
	Time     fleet.Time
	Seed     *Seed           `cbor:",omitempty"`
	Plan     *PlanCommand    `cbor:",omitempty"`
	Registry *RegistryChange `cbor:",omitempty"`
	// OverrideEpoch, if not 0, is the fence epoch of a leader that follows a recovery override. It excludes the other changes.
	OverrideEpoch uint64 `cbor:",omitempty"`
	// Membership accompanies OverrideEpoch if the leader has seen a later registry than that of its log.
	Membership *Membership `cbor:",omitempty"`
	// MembershipVersion accompanies OverrideEpoch. It is the version of Membership, or else of the log's registry.
	MembershipVersion uint64 `cbor:",omitempty"`
	// SpacecraftShards accompanies Membership if the leader has a registry with all its groups. The key is the spacecraft's name.
	SpacecraftShards map[string]fleet.GroupID `cbor:",omitempty"`
	// SupersededRevision, if not 0, is the revision of a gateway's view that an override has lost. It also excludes the other changes.
	SupersededRevision uint64 `cbor:",omitempty"`
	// Join also excludes the other changes.
	Join *Join `cbor:",omitempty"`
	// TrafficMark also excludes the other changes. A sole voter commits it after traffic, and it changes no revision.
	TrafficMark fleet.Time `cbor:",omitempty"`
	// TrafficRun accompanies TrafficMark, as TrafficMark.Run.
	TrafficRun uint64 `cbor:",omitempty"`
	// SoleCommits has the changes of the shards that the proposer leads. It excludes every change but TrafficMark.
	SoleCommits SoleCommits `cbor:",omitempty"`
	// LaterStations also excludes the other changes. They have proved that this log is an old copy.
	LaterStations []string `cbor:",omitempty"`
	// TracksJoins says that the replicas of the shards that the command adds commit a Join before they vote.
	TracksJoins bool `cbor:",omitempty"`
}

// Result is the effect of a command.
type Result struct {
	PlanVersion, RegistryVersion uint64
	// IsPlanChanged says that the command created PlanVersion.
	IsPlanChanged bool `cbor:",omitempty"`
	// Added holds the records of RegistryChange.Add with their allocated IDs and addresses.
	Added fleet.Records
	// Unjoined describes the groups of Command.Join before that command.
	Unjoined UnjoinedReplicas `cbor:",omitempty"`
}

// GetRevision returns the revision of the first View that includes the command.
func (r Result) GetRevision() uint64 { return r.PlanVersion + r.RegistryVersion }

type completedRequest struct {
	ID     string
	IsPlan bool
	Result Result
	Scope  string `cbor:",omitempty"`
}

// State is one replica's state.
type State struct {
	view          View
	history       History
	lastIDs       IDCounters
	requests      []completedRequest
	auditLog      []AuditEntry
	overrideEpoch uint64
	unjoined      UnjoinedReplicas
	trafficMark   fleet.Time
	marks         markHistory
	// replayShards has the merged Command.SpacecraftShards, for the spacecraft that a replay adds. It is immutable.
	replayShards map[string]fleet.GroupID
	// encodeHistory caches its result, because a loaded gateway takes a snapshot every few seconds.
	encodeHistory func() []byte
}

// NewState returns the state before the seed.
func NewState() *State { return &State{view: NewView(), encodeHistory: History{}.encodePlans} }

// Clone returns a state that changes independently of s. It only reads s.
func (s *State) Clone() *State {
	clone := *s
	clone.requests, clone.auditLog = slices.Clip(s.requests), slices.Clip(s.auditLog)
	return &clone
}

// GetView returns the current registry and plan.
func (s *State) GetView() View { return s.view }

// GetHistory returns the retained plan versions.
func (s *State) GetHistory() History { return s.history }

// IsSeeded reports whether a Seed has been applied.
func (s *State) IsSeeded() bool { return s.view.Registry.Version > 0 }

// Apply executes a command.
func (s *State) Apply(command Command) (Result, error) {
	requestID, isPlan := cmp.Or(command.PlanRequestID, command.RequestID), command.Plan != nil || command.PlanRequestID != ""
	if result, isRepeat := s.findResult(requestID, isPlan); isRepeat {
		return result, nil
	}
	var result Result
	var err error
	shardCount := s.view.Registry.CountShards()
	switch {
	case command.Seed != nil:
		err = s.applySeed(*command.Seed, command.Time)
	case !s.IsSeeded():
		err = fmt.Errorf("%w: the control group has not been seeded from a bootstrap file", ErrConflict)
	case command.OverrideEpoch != 0:
		s.recordOverride(command)
	case command.SupersededRevision != 0:
		s.skipSupersededRevision(command.SupersededRevision)
	case command.TrafficMark != 0 || command.SoleCommits != nil:
		s.recordSoleCommits(command.SoleCommits)
		s.recordMark(TrafficMark{Run: command.TrafficRun, Time: command.TrafficMark})
	case command.LaterStations != nil:
		s.recordLaterStations(command.LaterStations)
	case command.Join != nil:
		result.Unjoined = s.applyJoin(*command.Join)
	case command.Plan != nil:
		err = s.applyPlanCommand(*command.Plan, command.Time)
		result.IsPlanChanged = s.view.Plan.GetVersion() != command.Plan.Diff.BaseVersion
	case command.Registry != nil:
		result.Added, err = s.executeRegistryChange(*command.Registry, command.Time)
	}
	if err != nil {
		return Result{}, err
	}
	if command.TracksJoins {
		s.trackJoins(shardCount + 1)
	}
	result.PlanVersion, result.RegistryVersion = s.view.Plan.GetVersion(), s.view.Registry.Version
	if command.RequestID != "" {
		s.recordRequest(requestID, isPlan, result)
	}
	return result, nil
}

func (s *State) findResult(requestID string, isPlan bool) (result Result, isFound bool) {
	requestID, _, _ = strings.Cut(requestID, RequestScopeSeparator)
	for index := range s.requests {
		if request := &s.requests[index]; request.ID == requestID && request.IsPlan == isPlan {
			return request.Result, true
		}
	}
	return result, false
}
