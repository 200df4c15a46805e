package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Past this many entries, the customer that has the most loses its oldest. Its sign-ins count separately, so that they evict none of its other entries.
const maxAuditEntryCount = 16384

// AuditEntry records one change that an account made. It is committed with the change.
type AuditEntry struct {
	Time   fleet.Time
	Author string
	// Customer owns the changed record. It is 0 for the operator's records.
	Customer        fleet.CustomerID
	Action, Subject string
}

type auditClass struct {
	customer fleet.CustomerID
	isSignIn bool
}

func (e AuditEntry) getClass() auditClass { return auditClass{e.Customer, e.Action == signInAction} }

// ListAuditEntries returns a customer's latest entries, oldest first. Customer 0 selects all entries.
func (s *State) ListAuditEntries(customer fleet.CustomerID, limit int) (entries []AuditEntry) {
	for _, entry := range slices.Backward(s.auditLog) {
		if len(entries) < limit && (customer == 0 || entry.Customer == customer) {
			entries = append(entries, entry)
		}
	}
	slices.Reverse(entries)
	return entries
}

// addAuditEntry converts entry.Time from cluster time to UTC.
func (s *State) addAuditEntry(entry AuditEntry) {
	entry.Time = s.view.Registry.ConvertToUTC(entry.Time)
	if s.auditLog = append(s.auditLog, entry); len(s.auditLog) <= maxAuditEntryCount {
		return
	}
	counts, largest := map[auditClass]int{}, auditClass{}
	for _, retained := range s.auditLog {
		class := retained.getClass()
		if counts[class]++; counts[class] > counts[largest] {
			largest = class
		}
	}
	excessCount := 1 + counts[largest]/8
	s.auditLog = slices.DeleteFunc(slices.Clone(s.auditLog), func(retained AuditEntry) bool {
		if retained.getClass() != largest {
			return false
		}
		excessCount--
		return excessCount >= 0
	})
}

func (s *State) auditRegistryChange(previous, next *fleet.Registry, change *RegistryChange, now fleet.Time) {
	if change.SignIn != nil {
		s.auditSignIn(previous, next, change, now)
		return
	}
	auditRecords := func(verb string, registry *fleet.Registry, records *fleet.Records) {
		describeRecords(registry, records, func(kind string, customer fleet.CustomerID, subject string) {
			s.addAuditEntry(AuditEntry{now, change.Author, customer, verb + " " + kind, subject})
		})
	}
	auditRecords("add", next, &change.Add)
	auditRecords("update", previous, &change.Update)
	auditRecords("remove", previous, &change.Remove)
	for _, row := range change.Add.Tombstones {
		if row.Key.Device == 0 {
			continue
		}
		subject := fmt.Sprintf("%d of an ended session, revoked", row.Key.Device)
		if device := previous.GetDevice(row.Key.Device); device != nil {
			subject = fmt.Sprintf("%d (%s) of %s, revoked", device.ID, device.Name, previous.GetTombstone(fleet.TombstoneKey{Engineer: device.Engineer}).Name)
		}
		s.addAuditEntry(AuditEntry{now, change.Author, row.Key.DeviceCustomer, "update device", subject})
	}
	for _, row := range change.Update.Tombstones {
		s.addAuditEntry(AuditEntry{now, change.Author, row.Customer, "readmit engineer", row.Name})
	}
}

func describeRecords(registry *fleet.Registry, records *fleet.Records, report func(kind string, customer fleet.CustomerID, subject string)) {
	addFlag := func(subject string, isSet bool, flag string) string {
		if isSet {
			return subject + ", " + flag
		}
		return subject
	}
	getAccount := func(id fleet.EngineerID) fleet.Engineer {
		if account := registry.GetEngineer(id); account != nil {
			return *account
		}
		return fleet.Engineer{}
	}
	for _, row := range records.Gateways {
		report("gateway", 0, addFlag(row.Name, row.IsDraining, "draining"))
	}
	for _, row := range records.Stations {
		report("station", 0, addFlag(row.Name, row.IsDraining, "draining"))
	}
	for _, row := range records.Recorders {
		report("recorder", 0, addFlag(row.Name, len(row.Stations) > 0, "for "+strings.Join(row.Stations, " and ")))
	}
	for _, row := range records.Spacecraft {
		report("spacecraft", 0, row.Name)
	}
	for _, row := range records.Payloads {
		report("payload", row.Customer, fmt.Sprintf("%s at %s", row.Name, row.Address))
	}
	for _, row := range records.Customers {
		quota := row.Quota.ApplyDefaults()
		report("customer", row.ID, addFlag(fmt.Sprintf("%s with %d port rules and a quota of %d accounts, %d devices, %d tokens, queue_bytes %d, event_count %d, blob_bytes %d",
			row.Name, len(row.PortRules), quota.AccountCount, quota.DeviceCount, quota.TokenCount, quota.QueueBytes, quota.EventCount, quota.BlobBytes),
			row.Bucket.URL != "", "bucket "+row.Bucket.URL+" at "+row.Bucket.Endpoint)+describeProviders(row.IdentityProviders))
	}
	for _, row := range records.Engineers {
		subject := addFlag(row.Name, row.Groups != "", fmt.Sprintf("in groups %.1000s", fmt.Sprintf("%q", row.Groups.ListNames())))
		report(string(row.Role), row.Customer, addFlag(addFlag(subject, row.IsRestricted, "restricted"), !row.IsRestricted && getAccount(row.ID).IsRestricted, "no longer restricted"))
	}
	for _, row := range records.Grants {
		report("grant", row.Customer, describeGrant(registry, &row))
	}
	for _, row := range records.Devices {
		account := getAccount(row.Engineer)
		subject := addFlag(fmt.Sprintf("%d (%s) of %s", row.ID, row.Name, account.Name), row.IsRevoked, "revoked")
		report("device", account.Customer, addFlag(subject, row.IsRevoked && !row.IsCompromised, "streams kept"))
	}
	for _, row := range records.Tokens {
		account := getAccount(row.Engineer)
		report("token", account.Customer, addFlag(fmt.Sprintf("%.16s (%s) of %s", row.Hash, row.Name, account.Name), row.IsInvitation, "invitation"))
	}
}
