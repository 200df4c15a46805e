package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has what the leader decides before it logs a command. Apply cannot, because replicas of release 0.4 must get the same result.

// RequestContentSeparator precedes the optional digest of a request's content, which follows the key in a request ID, and precedes the scope.
const RequestContentSeparator = "#content="

// ErrKeyReused is the cause of a request whose key belongs to a completed request with other content.
var ErrKeyReused = errors.New("the idempotency key was used for other content")

// RemoveRequestContent returns requestID as a gateway of release 0.4 builds it.
func RemoveRequestContent(requestID string) string {
	id, _, _ := strings.Cut(requestID, RequestScopeSeparator)
	key, _, _ := strings.Cut(id, RequestContentSeparator)
	return key + requestID[len(id):]
}

// resolveRequestID returns the ID under which the result of requestID is, or will be, recorded. Release 0.4 sends and records only the key.
func (s *State) resolveRequestID(requestID string, isPlan bool) (string, error) {
	id, _, _ := strings.Cut(requestID, RequestScopeSeparator)
	key, _, hasContent := strings.Cut(id, RequestContentSeparator)
	if _, isRepeat := s.findResult(requestID, isPlan); requestID == "" || isRepeat {
		return requestID, nil
	}
	prefix := key + RequestContentSeparator
	for index := range s.requests {
		if request := &s.requests[index]; request.IsPlan == isPlan && request.ID == key {
			return key, nil
		} else if request.IsPlan == isPlan && strings.HasPrefix(request.ID, prefix) {
			if hasContent {
				return "", ErrKeyReused
			}
			return request.ID, nil
		}
	}
	return requestID, nil
}

// PrepareRegistryCommand returns command, which has a Registry, as the leader is to log it.
// hasEarlierRelease says that a gateway of release 0.4 would exit at a field that is new.
func (s *State) PrepareRegistryCommand(command Command, hasEarlierRelease bool) (_ Command, err error) {
	change := *command.Registry
	isForDevice := func(row fleet.Tombstone) bool { return row.Key.Device != 0 }
	if hasEarlierRelease && (change.RetainsGrants || slices.ContainsFunc(change.Add.Tombstones, isForDevice)) {
		return command, fmt.Errorf("%w: a gateway of release 0.4 cannot apply this change; upgrade all gateways first", ErrConflict)
	}
	if len(change.Remove.Engineers) > 0 && !change.CancelsStreams && !hasEarlierRelease { // An earlier entry may restrict the account.
		change.RetainsGrants = true
	}
	if change.SignIn != nil && change.SignIn.Groups != "" && !hasEarlierRelease {
		change.SignIn = new(*change.SignIn)
		change.SignIn.MayShareGroups = true
	}
	command.Registry = &change
	command.RequestID, err = s.resolveRequestID(command.RequestID, false)
	return command, err
}
