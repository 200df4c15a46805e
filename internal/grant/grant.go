// Package grant decides what a restricted account may do within its customer.
//
// Check is the only decision, for the tunnel, the API, jobs and the OCI registry. It fails closed: an unknown
// account, payload or action is denied. It does not replace the isolation of customers, or the check of a
// credential. The package has no I/O.
package grant

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The ports of the agent. No grant opens them, because a client of theirs chooses its own paths.
const (
	AgentPort         = 7070
	AgentRegistryPort = 5000
)

// OutboxPath is what an account must read to receive from the inbox, and write to remove from it.
const OutboxPath = "outbox"

// RootPath is the agent's directory, as an Access's path and as a pattern.
const RootPath = "."

// RepositoryPrefix starts a pattern for repositories of the OCI registry.
const RepositoryPrefix = "registry://"

// ErrDenied matches each error of Check.
var ErrDenied = errors.New("no grant allows it")

type action uint8

const (
	actionView action = iota + 1
	actionConnect
	actionRead
	actionList
	actionWrite
	actionExec
	// The actions from here on have no payload.
	actionPullImage
	actionPushImage
	actionUpload
	actionUseForeign
	actionCall
)

// Access is one thing that an account asks to do. No grant allows the zero value.
type Access struct {
	action  action
	payload *fleet.Payload
	port    uint16
	path    string
}

// View is to ping a payload, resolve its name, and see its passes and queue. Any grant for the payload allows it.
func View(payload *fleet.Payload) Access { return Access{action: actionView, payload: payload} }

// Connect is to exchange TCP or UDP traffic with a payload. port is that of the server, at either end.
func Connect(payload *fleet.Payload, port uint16) Access {
	return Access{action: actionConnect, payload: payload, port: port}
}

// Read is to fetch remotePath and all below it. remotePath is RootPath or a result of protocol.CleanPath.
func Read(payload *fleet.Payload, remotePath string) Access {
	return Access{action: actionRead, payload: payload, path: remotePath}
}

// List is to see the name of remotePath, which is as for Read. A grant to read or write anything at, above or below it allows that.
func List(payload *fleet.Payload, remotePath string) Access {
	return Access{action: actionList, payload: payload, path: remotePath}
}

// Write is to replace or delete remotePath and all below it. remotePath is as for Read.
func Write(payload *fleet.Payload, remotePath string) Access {
	return Access{action: actionWrite, payload: payload, path: remotePath}
}

// Exec is to run a command on a payload.
func Exec(payload *fleet.Payload) Access { return Access{action: actionExec, payload: payload} }

// PullImage is to read a repository of the OCI registry.
func PullImage(repository string) Access { return Access{action: actionPullImage, path: repository} }

// PushImage is to change a repository of the OCI registry. It implies PullImage, as container tools expect.
func PushImage(repository string) Access { return Access{action: actionPushImage, path: repository} }

// Upload is to add to the customer's blob store. Any grant to write allows it.
func Upload() Access { return Access{action: actionUpload} }

// UseForeign is to see or change a job or stream of another account. No grant allows it.
func UseForeign() Access { return Access{action: actionUseForeign} }

// Call is to use an endpoint that is closed to restricted accounts. No grant allows it.
func Call(endpoint string) Access { return Access{action: actionCall, path: endpoint} }

// GetPayload returns nil for an access to the gateways' stores.
func (a Access) GetPayload() *fleet.Payload { return a.payload }

// GetPort returns 0 unless a is from Connect.
func (a Access) GetPort() uint16 { return a.port }

// String completes "may not".
func (a Access) String() string {
	target := "any payload"
	if a.payload != nil {
		target = a.payload.Name
	}
	switch a.action {
	case actionView:
		return "reach " + target
	case actionConnect:
		if a.port == 0 {
			return "use this protocol with " + target
		}
		return fmt.Sprintf("use port %d with %s", a.port, target)
	case actionRead:
		return fmt.Sprintf("read %q on %s", a.path, target)
	case actionList:
		return fmt.Sprintf("list %q on %s", a.path, target)
	case actionWrite:
		return fmt.Sprintf("write %q on %s", a.path, target)
	case actionExec:
		return "run commands on " + target
	case actionPullImage:
		return fmt.Sprintf("read %q", RepositoryPrefix+a.path)
	case actionPushImage:
		return fmt.Sprintf("write %q", RepositoryPrefix+a.path)
	case actionUpload:
		return "upload files"
	case actionCall:
		return "call " + a.path
	case actionUseForeign:
		return "use the jobs and streams of other accounts"
	default:
		return "make this request"
	}
}

// DenialError names the first access that Check has denied.
type DenialError struct {
	Engineer fleet.EngineerID
	// Account is the name of Engineer, or empty if that is unknown.
	Account string
	Access  Access
}

func (e *DenialError) Error() string {
	return fmt.Sprintf("account %q may not %s: %s", e.Account, e.Access, ErrDenied)
}

func (*DenialError) Unwrap() error { return ErrDenied }

// Check returns a *DenialError unless the account is unrestricted, or its grants allow each of accesses.
// A removed account has no credential, so only its saved traffic is checked. That keeps what the account had at its retirement.
func Check(registry *fleet.Registry, id fleet.EngineerID, accesses ...Access) error {
	account := registry.GetEngineer(id)
	if account != nil && !account.IsRestricted {
		return nil
	}
	var retained []fleet.Grant
	if account == nil {
		removed := registry.GetTombstone(fleet.TombstoneKey{Engineer: id})
		if id != 0 && removed.Key.Engineer == id && !removed.IsRestricted {
			return nil
		}
		account, retained = &fleet.Engineer{Name: removed.Name}, removed.ListRetainedGrants()
	}
	for _, access := range accesses {
		if !hasGrant(registry, account, retained, access) {
			return &DenialError{id, account.Name, access}
		}
	}
	return nil
}

// IsRestricted reports whether an account, which may have been removed, is known to be restricted.
// Traffic that is already saved continues unless it is.
func IsRestricted(registry *fleet.Registry, id fleet.EngineerID) bool {
	if account := registry.GetEngineer(id); account != nil {
		return account.IsRestricted
	}
	return id != 0 && registry.GetTombstone(fleet.TombstoneKey{Engineer: id}).IsRestricted
}

func hasGrant(registry *fleet.Registry, account *fleet.Engineer, retained []fleet.Grant, access Access) bool {
	spacecraftName, address := "", make([]byte, 0, len("255.255.255.255"))
	if payload := access.payload; payload != nil {
		if address = payload.Address.AppendTo(address); registry.GetSpacecraft(payload.Spacecraft) != nil {
			spacecraftName = registry.GetSpacecraft(payload.Spacecraft).Name
		}
	}
	allowsAccess := func(row *fleet.Grant) bool {
		return allowsAction(row, access) && (access.action >= actionPullImage || allowsPayload(row, access.payload, spacecraftName, address))
	}
	for row := range registry.IterateGrants(account) {
		if allowsAccess(row) {
			return true
		}
	}
	for index := range retained {
		if allowsAccess(&retained[index]) {
			return true
		}
	}
	return false
}

func allowsAction(row *fleet.Grant, access Access) bool {
	switch access.action {
	case actionView:
		return true
	case actionConnect:
		return access.port != 0 && !IsAgentPort(access.port) && slices.ContainsFunc(row.Ports, func(ports fleet.PortRange) bool { return ports.First <= access.port && access.port <= ports.Last })
	case actionRead:
		return coversPath(row.ReadPaths, false, access.path)
	case actionList:
		return overlapsPath(row.ReadPaths, access.path) || overlapsPath(row.WritePaths, access.path)
	case actionWrite:
		return coversPath(row.WritePaths, false, access.path)
	case actionExec:
		return row.AllowsExec
	case actionPullImage:
		return coversPath(row.ReadPaths, true, access.path) || coversPath(row.WritePaths, true, access.path)
	case actionPushImage:
		return coversPath(row.WritePaths, true, access.path)
	case actionUpload:
		return len(row.WritePaths) > 0
	default:
		return false
	}
}

// IsAgentPort reports whether port is closed to restricted accounts.
func IsAgentPort(port uint16) bool { return port == AgentPort || port == AgentRegistryPort }

func isFilePattern(pattern string) bool { return !strings.HasPrefix(pattern, RepositoryPrefix) }

func isSpecial(character byte) bool {
	return character == '*' || character == '?' || character == '[' || character == '\\'
}

func allowsPayload(row *fleet.Grant, payload *fleet.Payload, spacecraftName string, address []byte) bool {
	if payload == nil || payload.Customer != row.Customer {
		return false
	}
	return slices.ContainsFunc(row.Targets, func(pattern string) bool {
		return matchPattern(pattern, payload.Name) || matchPattern(pattern, spacecraftName) || pattern == string(address)
	})
}

// matchPattern compares the literal prefix itself, because path.Match is slow to report a mismatch, and each datagram may need many.
func matchPattern(pattern, name string) bool {
	for index := 0; index < len(pattern) && !isSpecial(pattern[index]); index++ {
		if index == len(name) || pattern[index] != name[index] {
			return false
		}
	}
	isMatch, _ := path.Match(pattern, name) // An invalid pattern matches nothing.
	return isMatch
}

// coversPath reports whether name, or a directory above it, matches one of the patterns for repositories or for files.
func coversPath(patterns []string, isRepository bool, name string) bool {
	return fs.ValidPath(name) && slices.ContainsFunc(patterns, func(pattern string) bool {
		pattern, hasPrefix := strings.CutPrefix(pattern, RepositoryPrefix)
		isOverlapping, isCovered := matchElements(pattern, name)
		return hasPrefix == isRepository && isOverlapping && isCovered
	})
}

func overlapsPath(patterns []string, name string) bool {
	return fs.ValidPath(name) && slices.ContainsFunc(patterns, func(pattern string) bool {
		isOverlapping, _ := matchElements(pattern, name)
		return isFilePattern(pattern) && isOverlapping
	})
}

// matchElements compares the elements that both have, one at a time, because a character class of path.Match can match a slash.
// isCovered says that name has at least as many as pattern.
func matchElements(pattern, name string) (isOverlapping, isCovered bool) {
	if pattern == RootPath || name == RootPath {
		return true, pattern == RootPath
	}
	for pattern != "" && name != "" {
		var patternElement, element string
		patternElement, pattern, _ = strings.Cut(pattern, "/")
		if element, name, _ = strings.Cut(name, "/"); !matchPattern(patternElement, element) {
			return false, false
		}
	}
	return true, pattern == ""
}
