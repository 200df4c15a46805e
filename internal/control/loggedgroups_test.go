package control

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestChangeLogHasEachSetOfGroupsOnce(t *testing.T) {
	original := newLoggingState(t)
	addProviders(t, original)
	var names []string
	for index := range 150 {
		names = append(names, fmt.Sprintf("%036d", index))
	}
	groups := fleet.NewGroupSet(names...)
	signInWithGroups(t, original, "alice", 9, groups)
	backup := original.ExportRegistry()
	for index, subject := range []string{"alice", "alice", "bob"} {
		signIn := buildSignIn("people", subject, index, testNow)
		signIn.Groups = groups
		if _, err := proposeChange(original, "", RegistryChange{SignIn: signIn}, false); err != nil {
			t.Fatal(err)
		}
	}
	if byteCount := countLogBytes(original.view.Registry.ChangeLog) - countLogBytes(backup.Records.ChangeLog); byteCount > len(groups) {
		t.Errorf("three sign-ins take %d bytes of the log, expected no copy of the groups' %d", byteCount, len(groups))
	}
	restored := restoreBackup(t, backup, 1)
	reportLog(t, restored, "gs-1", original.GetView())
	for _, name := range []string{"alice", "bob"} {
		if account := restored.view.Registry.GetEngineerByName(name); account == nil || account.Groups != groups {
			t.Errorf("the restored account %s lacks its groups", name)
		}
	}
}

func buildGroupName(number int) string {
	return fmt.Sprintf("%.18x", sha256.Sum256(fmt.Append(nil, number)))
}

func drawGroups(random *rand.Rand, count, totalCount int) fleet.GroupSet {
	var names []string
	for range count {
		names = append(names, buildGroupName(random.IntN(totalCount)))
	}
	return fleet.NewGroupSet(names...)
}

func signInWithGroups(t *testing.T, state *State, subject string, tokenIndex int, groups fleet.GroupSet) {
	signIn := buildSignIn("people", subject, tokenIndex, testNow)
	signIn.Groups = groups
	if _, err := proposeChange(state, "", RegistryChange{SignIn: signIn}, false); err != nil {
		t.Fatal(err)
	}
}

// requireSameAccess replays the log of original onto backup, and returns the result.
func requireSameAccess(t *testing.T, original *State, backup Bootstrap, generation uint64) *State {
	t.Helper()
	restored := restoreBackup(t, backup, generation)
	reportLog(t, restored, "gs-1", original.GetView())
	reportLog(t, restored, "gs-2", original.GetView())
	requireSuspension(t, restored, "")
	listGrantIDs := func(state *State, account *fleet.Engineer) (ids []string) {
		for row := range state.view.Registry.IterateGrants(account) {
			ids = append(ids, row.ID)
		}
		return ids
	}
	for _, expected := range original.view.Registry.Engineers {
		actual := restored.view.Registry.GetEngineer(expected.ID)
		if actual == nil || actual.IsRestricted != expected.IsRestricted || !slices.Equal(listGrantIDs(restored, actual), listGrantIDs(original, &expected)) {
			t.Fatalf("the restored account is %+v, expected the mark and the grants of %+v", actual, expected)
		}
		isForeign := func(name string) bool { return !slices.Contains(expected.Groups.ListNames(), name) }
		if !expected.HasOmittedGroups && slices.ContainsFunc(actual.Groups.ListNames(), isForeign) {
			t.Fatalf("the restored groups are %q, expected a subset of %q", actual.Groups, expected.Groups)
		}
		if len(expected.Groups) <= maxLoggedGroupBytes && actual.Groups != expected.Groups {
			t.Fatalf("the restored groups are %q, expected %q", actual.Groups, expected.Groups)
		}
	}
	return restored
}

// Each sign-in has its own 150 groups.
func TestChangeLogHoldsSignInsWithDistinctGroups(t *testing.T) {
	const signInCount, promisedCount = 60, 5000
	for _, size := range []struct{ groupCount, grantCount int }{{1000, 10}, {10_000, 100}, {1 << 30, 0}, {2000, 2000}} {
		state, random := newLoggingState(t), rand.New(rand.NewPCG(1, 1))
		addProviders(t, state)
		var granted fleet.Records
		for number := range size.grantCount {
			granted.Grants = append(granted.Grants, buildGrantRecords(t, 0, buildGroupName(number), "camera").Grants...)
		}
		changeRegistry(t, state, RegistryChange{Add: granted})
		backup := state.ExportRegistry()
		for index := range signInCount {
			signInWithGroups(t, state, fmt.Sprint("person-", index), index, drawGroups(random, 150, size.groupCount))
		}
		byteCount := countLogBytes(state.view.Registry.ChangeLog) - countLogBytes(backup.Records.ChangeLog)
		if capacity := maxSessionLogBytes * signInCount / byteCount; capacity < promisedCount {
			t.Errorf("with %+v, the change log holds %d sign-ins, expected %d", size, capacity, promisedCount)
		}
		requireSameAccess(t, state, backup, 1)
	}
}

// The first restore leaves carol only her granted group, and the backup of the second has all of hers.
func TestSecondRestoreGivesNoAccountAGroupThatItsTokenLacked(t *testing.T) {
	// The long list has enough granted groups to exceed maxLoggedGroupBytes.
	for _, grantCount := range []int{1, 5} {
		state := newLoggingState(t)
		addProviders(t, state)
		var names []string
		for number := range 10 {
			if names = append(names, buildGroupName(number)); number < grantCount {
				changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 0, names[number], "camera")})
			}
		}
		olderBackup := state.ExportRegistry()
		signInWithGroups(t, state, "carol", 0, fleet.NewGroupSet(names...))
		signInWithGroups(t, state, "dave", 1, fleet.NewGroupSet(names...))
		newerBackup := state.ExportRegistry()
		state = requireSameAccess(t, state, olderBackup, 1)
		for index, subject := range []string{"bob", "carol", "dave"} {
			signInWithGroups(t, state, subject, 2+index, fleet.NewGroupSet(names[:grantCount]...))
		}
		changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 0, names[9], "camera")})
		requireSameAccess(t, state, newerBackup, 2)
	}
}

func TestReplayGivesEachAccountTheGrantsOfItsGroups(t *testing.T) {
	const groupCount = 30
	for seed := range uint64(10) {
		state, random := newLoggingState(t), rand.New(rand.NewPCG(seed, 1))
		addProviders(t, state)
		backups, groups := []Bootstrap{state.ExportRegistry()}, drawGroups(random, 10, groupCount)
		for step := range 120 {
			switch registry, action := state.view.Registry, random.IntN(10); {
			case step%40 == 39: // The next steps continue the restored cluster.
				latest := state.ExportRegistry()
				state, backups = requireSameAccess(t, state, backups[random.IntN(len(backups))], uint64(step)), append(backups, latest)
			case action < 5:
				if action > 0 {
					groups = drawGroups(random, []int{2, 10}[random.IntN(2)], groupCount)
				}
				signInWithGroups(t, state, fmt.Sprint("person-", random.IntN(8)), step, groups)
			case action < 8: // The leader may not know each gateway's release.
				change := RegistryChange{Add: buildGrantRecords(t, 0, buildGroupName(random.IntN(groupCount)), fmt.Sprint("camera-", step))}
				if _, err := proposeChange(state, "", change, action == 5); err != nil {
					t.Fatal(err)
				}
			case action == 8 && len(registry.Grants) > 0:
				changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Grants: []fleet.Grant{registry.Grants[random.IntN(len(registry.Grants))]}}})
			default:
				if account := registry.Engineers[random.IntN(len(registry.Engineers))]; account.Groups != "" {
					updateAccount(t, state, account.ID, func(account *fleet.Engineer) { account.IsRestricted = false })
				}
			}
		}
	}
}
