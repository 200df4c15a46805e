package migrate

import (
	"maps"
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
)

// removedFields says why no information is lost with each field that release 0.3 stored and the current types lack.
var removedFields = map[string]string{
	"KnownBoot.Downlink":              "the upgrade restarts the spacecraft, which ends that session",
	"snapshot.Events":                 "frozen.RestoreMachine has moved the events of version 5 to History",
	"snapshot.PackedVersion":          "the version is the snapshot's first byte",
	"history.HasRevision3":            "an override that an earlier release did not record is applied once more, which is safe",
	"snapshot.DatagramSeal":           "its datagrams get an outcome_unknown event",
	"Stream.ConnectLock":              "a final lock becomes ShutdownProof, and the stream of any other fails in doubt",
	"Stream.LockExtension":            "part of a timed lock",
	"Stream.UnlockEpoch":              "part of a timed lock",
	"Stream.IsReleasedInEarlierEpoch": "part of a timed lock",
	"Stream.IsOpenedInEarlierEpoch":   "no decision compares OpenedAt with the start of a boot",
	"Stream.LastReleasedAt":           "replaced by ReleaseProcess",
	"Stream.TrustedLockBoot":          "becomes ReleaseBoot",
	"dialState.OtherReleaseBoot":      "voids the ShutdownProof",
	"KnownBoot.PreviousID":            "part of the datagram seals",
	"KnownBoot.UnlockCount":           "part of the datagram seals",
	"KnownBoot.UnconfirmedStepAt":     "part of a timed lock",
	"KnownBoot.CommittedID":           "an override now trusts no boot",
	"PassRecord.FormerEnds":           "it matched tallies, which the upgrade's restart of the spacecraft discards",
	"TallyBalance.ContactEnd":         "the same restart resets all balances",
	"history.ClockEpoch":              "cluster time no longer steps",
	"history.Correction":              "the ground's deadlines have already moved, and the spacecraft takes the earlier of two",
	"Stream.Correction":               "as history.Correction",
	"Stream.OffsetReduction":          "as history.Correction",
	"Stream.BackwardStepOffset":       "as history.Correction",
	"Inbound.ForwardStepOffset":       "as history.Correction",
	"Stream.IsOnlyOrdered":            "such a stream is unreleased, with an OrderSpanStart",
	"Stream.ConnectFallback":          "becomes ConnectExpiries",
	"queueSnapshot.FinishedCount":     "0 in version 6",
}

// addedFields says where each field that release 0.3 lacks gets its value from, or why zero is right.
var addedFields = map[string]string{
	"KnownBoot.DataSecret":              "zero derives the key from Secret, as before",
	"StreamPosition.Presumed":           "zero repeats nothing, as before",
	"QueueSnapshot.Spools":              "the first leader records its own",
	"QueueSnapshot.OneWayProgressUntil": "zero leaves the estimates to the pass records, as before",
	"Stream.IsOrderedByFirstUse":        "false keeps the order of opening",
	"Stream.HasEagerDependents":         "zero holds a dependent during a conditional cut, as before",
	"Stream.IsAnsweredByLeader":         "no agent sent a query",
	"Stream.FirstUseOffset":             "zero keeps the order of opening",
	"Record.LostAt":                     "no stored record has it",
	"SpoolInfo.End":                     "no stored record has a spool",

	"StreamInfo.ReadPaths":        "no account was restricted",
	"Stream.ReadPaths":            "no account was restricted",
	"Inbound.Carrier":             "zero means the queue's downlink source, as before",
	"KnownBoot.IsRescue":          "no spacecraft had a rescue mode",
	"KnownBoot.Interrupted":       "no spacecraft had a rescue mode",
	"KnownBoot.DataSalt":          "the next handshake chooses one",
	"history.RestartCount":        "zero until a single gateway restarts",
	"Event.Age":                   "zero means unknown",
	"Stream.ScheduleSequence":     "zero keeps the order of opening",
	"Inbound.OverdueAt":           "zero asks the edge for its progress at the next expiry",
	"KnownBoot.MinKeySerial":      "0 reports a revocation as unconfirmed until the next handshake",
	"Inbound.IsFINUnconfirmed":    "zero keeps the plain outcome of release 0.3",
	"Log.UTCOffset":               "zero until the first correction",
	"Stream.ShutdownProof":        "convertStream",
	"Stream.OrderSpanStart":       "convertStream; for a released stream, zero spans no other",
	"Stream.ConnectExpiries":      "convertStream",
	"Stream.DeliveredDependency":  "release 0.3 released no dependent before that delivery, so none can overtake another",
	"Stream.IsDependencyReleased": "zero keeps a dependent on the ground until the delivery is reported, as before",
	"dependencyOutcome.IsPending": "release 0.3 resolved only outcomes",
	"Stream.ReleaseProcess":       "zero asks for a new release, as any restart does",
	"Stream.ReplyPriority":        "zero keeps the priority of the release",
	"Record.Blobs":                "release 0.3 has no blob store",
	"Record.BlobsExpireAt":        "release 0.3 has no blob store",
	"Snapshot.Blobs":              "release 0.3 has no blob store",
	"Outbound.Source":             "release 0.3 has no blob store",
	"Record.IsOverridden":         "release 0.3 let its jobs continue after an override",
	"TallyBalance.ContactStart":   "the upgrade's restart of the spacecraft resets all balances",
	"Log.DownlinkSource":          "empty means the preferred route, as before",
}

// listFields returns the encoded fields of a struct by name, each as "DeclaringType.Name" and its type.
func listFields(parent reflect.Type) map[string]reflect.StructField {
	fields := map[string]reflect.StructField{}
	for field := range parent.Fields() {
		if field.Anonymous && field.Type.Kind() == reflect.Struct {
			maps.Copy(fields, listFields(field.Type))
		} else if field.IsExported() && field.Tag.Get("cbor") != "-" {
			fields[field.Name] = reflect.StructField{Name: parent.Name() + "." + field.Name, Type: field.Type}
		}
	}
	return fields
}

func TestEveryChangedFieldIsAccountedFor(t *testing.T) {
	removed, added := map[string]bool{}, map[string]bool{}
	var compareTypes func(path string, old, current reflect.Type)
	compareTypes = func(path string, old, current reflect.Type) {
		switch kind := old.Kind(); {
		case kind != current.Kind():
			t.Errorf("%s has changed from %v to %v: give it another name, and convert it", path, old, current)
		case kind == reflect.Map:
			compareTypes(path, old.Key(), current.Key())
			fallthrough
		case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
			compareTypes(path, old.Elem(), current.Elem())
		case kind == reflect.Struct:
			currentFields := listFields(current)
			for name, field := range listFields(old) {
				if counterpart, isKept := currentFields[name]; isKept {
					compareTypes(field.Name, field.Type, counterpart.Type)
				} else {
					removed[field.Name] = true
				}
				delete(currentFields, name)
			}
			for _, field := range currentFields {
				added[field.Name] = true
			}
		}
	}
	compareTypes("snapshot", reflect.TypeFor[frozen.Snapshot](), reflect.TypeFor[statemachine.Snapshot]())
	compareTypes("history", reflect.TypeFor[frozen.HistoryRecord](), reflect.TypeFor[HistoryRecord]())
	// A backup is JSON, whose decoder also skips a field that has lost its name.
	compareTypes("backup", reflect.TypeFor[frozen.KeyRecord](), reflect.TypeFor[custody.KeyRecord]())
	requireExplanations(t, "removedFields", removed, removedFields)
	requireExplanations(t, "addedFields", added, addedFields)
}

func requireExplanations(t *testing.T, tableName string, actual map[string]bool, explanations map[string]string) {
	t.Helper()
	for name := range actual {
		if explanations[name] == "" {
			t.Errorf("convert %q in convert.go if necessary, and add it to %s", name, tableName)
		}
	}
	for name := range explanations {
		if !actual[name] {
			t.Errorf("%s has %q, expected only fields that differ", tableName, name)
		}
	}
}
