package control

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// addProviders gives customer 1 the providers "people" and "ci", whose IDs are their names.
func addProviders(t *testing.T, state *State) {
	customer := state.view.Registry.Customers[0]
	customer.IdentityProviders = []fleet.IdentityProvider{
		{ID: "people", Issuer: "https://id.example", Claims: []string{"sub=*"}, SessionLifetime: time.Hour},
		{ID: "ci", Issuer: "https://ci.example", Claims: []string{"repository=a"}, CIAccount: "ci", SessionLifetime: time.Hour},
	}
	changeRegistry(t, state, RegistryChange{
		Update: fleet.Records{Customers: []fleet.Customer{customer}},
		Add:    fleet.Records{Engineers: []fleet.Engineer{{Name: "ci", Customer: 1, IsRestricted: true, Identity: fleet.CIIdentity}}},
	})
}

// buildSignIn derives the token and the credentials from tokenIndex.
func buildSignIn(providerID, subject string, tokenIndex int, now fleet.Time) *SignIn {
	digest := sha256.Sum256(fmt.Append(nil, tokenIndex))
	return &SignIn{
		Customer: 1, ProviderID: providerID, Subject: subject, AccountName: subject, IssuedAt: now, TokenExpiry: now.Add(5 * time.Minute),
		TokenDigest: digest, PublicKey: digest, TokenHash: fmt.Sprintf("%x", digest),
	}
}

// applySignIn first retires the expired sessions, as the leader does.
func applySignIn(state *State, signIn *SignIn, now fleet.Time) (fleet.Device, error) {
	if expired := ListExpiredSessions(state.view.Registry, now); len(expired) > 0 {
		if _, err := state.Apply(Command{Time: now, Registry: &RegistryChange{Remove: fleet.Records{Devices: expired}}}); err != nil {
			return fleet.Device{}, err
		}
	}
	result, err := state.Apply(Command{Time: now, Registry: &RegistryChange{SignIn: signIn}})
	if err != nil {
		return fleet.Device{}, err
	}
	return result.Added.Devices[0], nil
}

func requireSignIn(t *testing.T, state *State, signIn *SignIn) fleet.Device {
	t.Helper()
	device, err := applySignIn(state, signIn, signIn.IssuedAt)
	if err != nil {
		t.Fatal(err)
	}
	return device
}

func requireSignInError(t *testing.T, state *State, signIn *SignIn, now fleet.Time, expected string) {
	t.Helper()
	if _, err := applySignIn(state, signIn, now); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the sign-in's error is %v, expected %q", err, expected)
	}
}

func TestCISignInsUseABoundedNumberOfRecords(t *testing.T) {
	state := newSeededState(t)
	addProviders(t, state)
	state.auditLog = append(state.auditLog, slices.Repeat([]AuditEntry{{Customer: 1, Action: signInAction}}, maxAuditEntryCount/2)...)
	for index := range 10_000 {
		requireSignIn(t, state, buildSignIn("ci", fmt.Sprint("branch-", index), index, testNow.Add(time.Duration(index)*2*time.Minute)))
	}
	registry := state.view.Registry
	// 30 sessions start in a lifetime, and one more in addressReuseDelay. The seed has one of each record.
	if len(registry.Devices) != 32 || len(registry.Tokens) != 31 || len(registry.Engineers) != 2 || registry.Customers[0].RevokedDeviceCount != 0 {
		t.Errorf("the registry has %d devices, %d tokens, %d accounts and %d used-up addresses, expected 32, 31, 2 and 0",
			len(registry.Devices), len(registry.Tokens), len(registry.Engineers), registry.Customers[0].RevokedDeviceCount)
	}
	if last := registry.Devices[31].ID; !registry.IsDeviceReplaced(2) || registry.IsDeviceReplaced(1) || registry.IsDeviceReplaced(last+1) {
		t.Errorf("expected device 2 to be replaced, and neither device 1 nor %d", last+1)
	}
	if entries := state.ListAuditEntries(1, 2*maxAuditEntryCount); len(entries) > maxAuditEntryCount || entries[0].Action != "add engineer" || !strings.Contains(entries[len(entries)-1].Subject, "branch-9999 of https://ci.example") {
		t.Errorf("the audit log has %d entries from %+v to %+v, expected the first change and the last sign-in", len(entries), entries[0], entries[len(entries)-1])
	}
}

func TestAddressIsReusedOnlyByItsAccountAfterItsTokenHasExpired(t *testing.T) {
	state := newSeededState(t)
	addProviders(t, state)
	var devices []fleet.Device
	for index := range maxPersonSessionCount {
		signIn := buildSignIn("people", "alice", index, testNow)
		signIn.Lifetime = time.Second
		devices = append(devices, requireSignIn(t, state, signIn))
	}
	soon, later := testNow.Add(time.Minute), testNow.Add(time.Hour)
	requireSignInError(t, state, buildSignIn("people", "alice", 100, soon), soon, "which is the limit")
	requireSignInError(t, state, buildSignIn("people", "alice", 0, testNow), soon, "already been exchanged")
	changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Devices: devices[:1]}, CancelsStreams: true})
	if other := requireSignIn(t, state, buildSignIn("people", "bob", 101, later)); other.Address != devices[len(devices)-1].Address.Next() {
		t.Errorf("another account has the address %s, expected a new one", other.Address)
	}
	if next := requireSignIn(t, state, buildSignIn("people", "alice", 102, later)); next.Address != devices[1].Address || next.ID == devices[1].ID {
		t.Errorf("the next device is %+v, expected a new ID at %s, because the first device is compromised", next, devices[1].Address)
	}
	requireSignInError(t, state, buildSignIn("people", "alice", 1, testNow), later, "has expired")
	changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Engineers: []fleet.Engineer{{ID: devices[0].Engineer}}}})
	if count := state.view.Registry.Customers[0].RevokedDeviceCount; count != maxPersonSessionCount {
		t.Errorf("%d addresses are used up after the account's removal, expected %d", count, maxPersonSessionCount)
	}
}

func TestIdentityNeverTakesOverAnAccount(t *testing.T) {
	state := newSeededState(t)
	addProviders(t, state)
	accountBySubject := map[string]fleet.EngineerID{"the seed": 1, "the CI provider": 2}
	for index, step := range [][2]string{{"a", "engineer-1"}, {"b", "ci"}, {"c", "carol"}, {"d", "carol"}, {"c", "engineer-1"}} {
		signIn := buildSignIn("people", step[0], index, testNow)
		signIn.AccountName = step[1]
		id := requireSignIn(t, state, signIn).Engineer
		for subject, other := range accountBySubject {
			if (other == id) != (subject == step[0]) || !state.view.Registry.GetEngineer(id).IsRestricted {
				t.Fatalf("subject %s has account %d, and %s has %d", step[0], id, subject, other)
			}
		}
		accountBySubject[step[0]] = id
	}
	changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Engineers: []fleet.Engineer{{ID: 2}}}})
	changeRegistry(t, state, RegistryChange{Add: newAccount("ci", 9)})
	requireSignInError(t, state, buildSignIn("ci", "job", 10, testNow), testNow, "has been removed")
}

func TestRestoreReplaysSignInsAndBlocks(t *testing.T) {
	original := newLoggingState(t)
	addProviders(t, original)
	backup, later := original.ExportRegistry(), testNow.Add(2*time.Hour)
	person := requireSignIn(t, original, buildSignIn("people", "alice", 0, testNow))
	requireSignIn(t, original, buildSignIn("ci", "job", 1, testNow))
	requireSignIn(t, original, buildSignIn("ci", "job", 2, later))
	removed := fleet.Records{Engineers: []fleet.Engineer{*original.view.Registry.GetEngineer(person.Engineer)}}
	changeRegistry(t, original, RegistryChange{Remove: removed, Add: fleet.Records{Tombstones: removed.BuildTombstones(later)}})

	restored := restoreBackup(t, backup, 1)
	restored.view.Registry.Recovery.RestoredAt = later.Add(time.Second)
	requireSignInError(t, restored, buildSignIn("ci", "job", 3, later), later, "a restore is replaying")
	reportLog(t, restored, "gs-1", original.GetView())
	reportLog(t, restored, "gs-2", original.GetView())
	requireSuspension(t, restored, "")
	restored = restoreSnapshot(t, restored)
	if actual, expected := restored.view.Registry, original.view.Registry; !reflect.DeepEqual(actual.Devices, expected.Devices) || !reflect.DeepEqual(actual.Tokens, expected.Tokens) {
		t.Errorf("the restored devices are %+v, expected %+v", actual.Devices, expected.Devices)
	}
	if entries := slices.DeleteFunc(restored.ListAuditEntries(1, 100), func(entry AuditEntry) bool { return entry.Action != signInAction }); len(entries) != 3 {
		t.Errorf("the restored sign-ins are %+v, expected 3", entries)
	}
	requireSignInError(t, restored, buildSignIn("ci", "job", 2, later), later, "already been exchanged")
	requireSignInError(t, restored, buildSignIn("people", "alice", 4, later), later, "has been removed")
	if err := CheckSignIn(restored.view.Registry, buildSignIn("ci", "job", 5, later), later); !errors.Is(err, ErrSignInRefused) {
		t.Errorf("a token from before the restore gets the error %v, expected a refusal", err)
	}
}

func TestOverrideRefusesATokenWhoseExchangeItMayHaveLost(t *testing.T) {
	survivor := newLoggingState(t)
	addProviders(t, survivor)
	exchanged := buildSignIn("ci", "job", 1, testNow.Add(-time.Minute))
	requireSignIn(t, restoreSnapshot(t, survivor), exchanged)
	for _, clusterTime := range []fleet.Time{testNow, 0} {
		state := restoreSnapshot(t, survivor)
		applyCommand(t, state, Command{Time: clusterTime, OverrideEpoch: fleet.ComputeOverrideEpoch(testNow.ToTime(), 0)})
		reportGateways(t, state, 0)
		reportLog(t, state, "gs-1", survivor.GetView())
		reportLog(t, state, "gs-2", survivor.GetView())
		requireSuspension(t, state, "")
		later := testNow.Add(time.Minute)
		if err := CheckSignIn(state.view.Registry, exchanged, later); !errors.Is(err, ErrSignInRefused) {
			t.Errorf("the second exchange gets the error %v, expected a refusal", err)
		}
		if err := CheckSignIn(state.view.Registry, buildSignIn("ci", "job", 2, later), later); err != nil {
			t.Errorf("a token from after the override gets the error %v", err)
		}
	}
}
