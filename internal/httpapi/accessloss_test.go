package httpapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// accessFixture has the account "ci", with one session that has saved each kind of traffic in a gap.
type accessFixture struct {
	caller
	device                      fleet.Device
	grantPath                   string
	request                     shard.OpenRequest
	saved                       fleet.StreamID
	fromPayload                 []fleet.StreamID
	connection, staleConnection shard.Attachment
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startAccessFixture(t *testing.T, isRestricted bool) *accessFixture {
	f := &accessFixture{caller: newCaller(t).withToken(apitest.Administrator)}
	registry, ground := f.cluster.Registry.Load(), f.cluster.Ground
	customer := *registry.GetCustomer(1)
	customer.IdentityProviders = []fleet.IdentityProvider{{ID: "ci", Claims: []string{"sub=job"}, CIAccount: "ci", SessionLifetime: time.Hour}}
	f.device = f.commitChange(control.RegistryChange{Update: fleet.Records{Customers: []fleet.Customer{customer}}, Add: fleet.Records{
		Engineers: []fleet.Engineer{{Name: "ci", Customer: 1, Role: fleet.AccessEngineer, Identity: fleet.CIIdentity}},
		Devices:   []fleet.Device{{Name: "job", PublicKey: fleet.Key{9}, Session: fleet.Session{Expiry: 1 << 62, ReusableAt: 1}}},
	}}).Added.Devices[0]
	if isRestricted {
		f.grantPath = "/v1/fleet/grants/" + fetchJSON[api.Grant](f.caller, 200, "POST /v1/fleet/grants", `{"account": "ci", "targets": ["*"], "ports": ["7"], "write_paths": ["firmware"]}`).ID
	}
	f.request = shard.OpenRequest{DeviceAddress: netip.AddrPortFrom(f.device.Address, 7), PayloadAddress: netip.AddrPortFrom(registry.GetPayloadByName("demo-payload").Address, apitest.EchoPort)}

	f.cluster.SetContact(true)
	dialed := f.request
	dialed.Connection = []byte{1}
	for _, end := range []custody.End{custody.EndNone, custody.EndReset} {
		attachment := requireValue(f.cluster.Space[1].OpenStream(t.Context(), dialed))
		id := attachment.GetInfo().ID
		if f.saveByte(attachment); end == custody.EndReset {
			requireValue(0, attachment.Detach(t.Context(), shard.Detachment{Stop: custody.StopReset}))
		}
		f.waitForInfo(id, "the payload's stream is collected", func(info custody.StreamInfo) bool { return info.ReplyEnd == end })
		f.fromPayload = append(f.fromPayload, id)
	}
	f.cluster.SetContact(false)

	saved := requireValue(ground.OpenStream(t.Context(), f.request))
	f.saved = saved.GetInfo().ID
	f.saveByte(saved)
	saved.CloseWrite(1)
	f.waitForInfo(f.saved, "the FIN is saved", func(info custody.StreamInfo) bool { return info.End == custody.EndFIN })

	connected := f.request
	connected.Connection, connected.OwnerEpoch = []byte{1}, 5
	f.connection, f.staleConnection = requireValue(ground.OpenStream(t.Context(), connected)), requireValue(ground.OpenStream(t.Context(), f.request))
	f.saveByte(f.connection)
	f.saveByte(f.staleConnection)

	packet := slices.Concat([]byte{0x45, 3: 28, 9: 17, 11: 0}, f.device.Address.AsSlice(), f.request.PayloadAddress.Addr().AsSlice(), []byte{0, 7, 0, 7, 0, 8, 0, 0})
	result := make(chan error, 1)
	ground.SendDatagram(shard.Datagram{DeviceAddress: f.request.DeviceAddress, PayloadAddress: f.request.PayloadAddress, Packet: packet}, func(err error) { result <- err })
	requireValue(0, <-result)
	return f
}

func (f *accessFixture) saveByte(attachment shard.Attachment) {
	attachment.Write(0, []byte{1})
	f.waitForInfo(attachment.GetInfo().ID, "a byte is saved", func(info custody.StreamInfo) bool { return info.SavedBytes+info.ReplySavedBytes > 0 })
}

func (f *accessFixture) waitForInfo(id fleet.StreamID, description string, isReached func(custody.StreamInfo) bool) {
	f.t.Helper()
	waitForCondition(f.t, description, func() bool {
		info, _ := f.cluster.Ground.GetStream(f.t.Context(), id)
		return isReached(info)
	})
}

func (f *accessFixture) takeStep(step string) {
	devicePath := fmt.Sprint("/v1/fleet/devices/", f.device.ID)
	switch step {
	case "expire":
		f.commitChange(control.RegistryChange{Remove: fleet.Records{Devices: control.ListExpiredSessions(f.cluster.Registry.Load(), f.device.Session.Expiry)}})
	case "sign in":
		f.commitChange(control.RegistryChange{SignIn: &control.SignIn{Customer: 1, ProviderID: "ci", Subject: "job", TokenDigest: fleet.Key{1}, TokenExpiry: 1 << 62, PublicKey: fleet.Key{10}, TokenHash: api.HashToken("next")}})
	default:
		fetchJSON[api.Removal](f.caller, 200, "DELETE "+map[string]string{
			"revoke": devicePath, "retire": devicePath + "?retire=true", "revoke next": fmt.Sprint("/v1/fleet/devices/", f.device.ID+1),
			"remove account": "/v1/fleet/engineers/ci", "retire account": "/v1/fleet/engineers/ci?retire=true", "remove grant": f.grantPath,
		}[step], "")
	}
}

// checkLiveTraffic expects the end of everything that needs the device.
func (f *accessFixture) checkLiveTraffic() {
	f.staleConnection.Write(1, []byte{2}) // Only the leader checks a write, as it must for a gateway that has missed the change.
	waitForCondition(f.t, "the later write is rejected", func() bool {
		status, _ := f.staleConnection.GetStatus()
		if status.Saved > 1 {
			f.t.Fatal("a write was saved after the end of access")
		}
		return status.Err != nil || status.IsWriteCut
	})
	f.waitForInfo(f.connection.GetInfo().ID, "the connection has ended", func(info custody.StreamInfo) bool { return info.IsDetached || info.State.IsOutcome() })
	for _, id := range f.fromPayload {
		f.waitForInfo(id, "the payload's stream has failed", func(info custody.StreamInfo) bool { return info.State == custody.StateFailed })
		if data, err := f.cluster.Ground.ReadReply(f.t.Context(), id, 0); len(data) != 1 {
			f.t.Errorf("the payload's stream gave %v and %v, expected its byte", data, err)
		}
	}
}

func (f *accessFixture) checkSavedTraffic(isKept bool) {
	attempt := f.request
	attempt.Key, attempt.Device = custody.JobKeyPrefix+"later-stage", f.device.ID
	_, openErr := f.cluster.Ground.OpenStream(f.t.Context(), attempt)
	registry := f.cluster.Registry.Load()
	if err := errors.Join(openErr, grant.Check(registry, f.device.Engineer, grant.Write(registry.GetPayloadByName("demo-payload"), "firmware"))); (err == nil) != isKept {
		f.t.Errorf("a job's next attempt has the error %v, expected success: %t", err, isKept)
	}
	f.cluster.SetContact(true)
	if info := requireValue(f.cluster.Ground.WaitForOutcome(f.t.Context(), f.saved)); (info.State == custody.StateDelivered) != isKept {
		f.t.Errorf("the saved stream is %s (%s), expected delivery: %t", info.State, info.Reason, isKept)
	}
	waitForCondition(f.t, "the datagram has left the queue", func() bool {
		return !strings.Contains(f.sendRequest("GET /v1/queues", "").body, `"datagram_count":1`)
	})
	hasExpired := func() bool {
		return strings.Contains(f.sendRequest("GET /v1/events?all=true", "").body, "datagram_expired")
	}
	if !isKept {
		waitForCondition(f.t, "the datagram has expired", hasExpired)
	} else if hasExpired() {
		f.t.Error("the saved datagram has expired")
	}
}

// The rows are those of the table in docs/internals/authorization.md.
func TestEachLossOfAccessAgainstEachKindOfTraffic(t *testing.T) {
	for steps, keepsSavedTraffic := range map[string]bool{
		"retire": true, "expire": true, "expire, sign in": true, "retire account": true,
		"expire, sign in, revoke next": true, "expire, sign in, retire account": true,
		"revoke": false, "remove account": false, "remove grant": false, "retire, revoke": false, "retire account, revoke": false,
		"expire, sign in, revoke": false, "expire, sign in, remove account": false, "expire, sign in, retire account, revoke": false,
		"expire, sign in, revoke next, retire account": true,
	} {
		for _, isRestricted := range []bool{false, true} {
			if steps == "remove grant" && !isRestricted {
				continue
			}
			t.Run(fmt.Sprintf("%s; restricted %t", steps, isRestricted), func(t *testing.T) {
				t.Parallel()
				f := startAccessFixture(t, isRestricted)
				for step := range strings.SplitSeq(steps, ", ") {
					f.takeStep(step)
				}
				f.checkLiveTraffic()
				f.checkSavedTraffic(keepsSavedTraffic)
			})
		}
	}
}

// A client without access cannot abort its upload, so the leader must, unless the account can still resume it.
func TestEndOfAccessResetsAnUploadThatNobodyCanResume(t *testing.T) {
	for _, step := range []string{"retire", "expire", "retire account"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			f := startAccessFixture(t, false)
			otherDevice := f.commitChange(control.RegistryChange{Add: fleet.Records{Devices: []fleet.Device{{Name: "other", Engineer: f.device.Engineer, PublicKey: fleet.Key{12}}}}}).Added.Devices[0]
			openUpload := func(key string, writer fleet.DeviceID) fleet.StreamID {
				request := f.request
				request.DeviceAddress, request.Key = netip.AddrPortFrom(f.device.Address, 0), key
				attachment := requireValue(f.cluster.Ground.OpenStream(t.Context(), request))
				defer attachment.Close()
				attachment.SetWriter(t.Context(), writer)
				f.saveByte(attachment)
				return attachment.GetInfo().ID
			}
			keyed, resumed, unkeyed := openUpload("api:key", f.device.ID), openUpload("", otherDevice.ID), openUpload("", f.device.ID)
			f.takeStep(step)
			f.cluster.SetContact(true)
			f.waitForInfo(unkeyed, "the upload ends after its saved byte", func(info custody.StreamInfo) bool {
				return info.State == custody.StateTruncated && info.DeliveredBytes == 1
			})
			for _, id := range []fleet.StreamID{keyed, resumed} {
				if step == "retire account" {
					f.waitForInfo(id, "the removed account's upload ends", func(info custody.StreamInfo) bool { return info.State == custody.StateTruncated })
				} else if info := requireValue(f.cluster.Ground.GetStream(t.Context(), id)); info.End != custody.EndNone {
					t.Errorf("stream %s has the end %v, expected an upload that can be resumed", id, info.End)
				}
			}
		})
	}
}

func TestRetirementKeepsARestrictionThatWasCommittedJustBefore(t *testing.T) {
	f := startAccessFixture(t, false)
	f.cluster.InterceptChange(func() {
		f.commitChange(control.RegistryChange{Add: fleet.Records{Grants: []fleet.Grant{requireValue(grant.Normalize(fleet.Grant{
			Customer: 1, Engineer: f.device.Engineer, Targets: []string{"*"}, WritePaths: []string{"firmware"},
		}))}}})
	})
	f.takeStep("retire account")
	registry := f.cluster.Registry.Load()
	for path, isExpected := range map[string]bool{"firmware": true, "other": false} {
		if err := grant.Check(registry, f.device.Engineer, grant.Write(registry.GetPayloadByName("demo-payload"), path)); (err == nil) != isExpected {
			t.Errorf("a saved push to %s has the error %v, expected success: %t", path, err, isExpected)
		}
	}
}

// The replay may yet add a token or remove a restriction.
func TestSuspendedRegistryGivesNoFinalRefusal(t *testing.T) {
	c := newCaller(t)
	fetchJSON[api.Grant](c.withToken(apitest.Administrator), 200, "POST /v1/fleet/grants", `{"account": "demo-engineer", "targets": ["*"]}`)
	records := c.cluster.Registry.Load().Records
	records.Recovery.Suspension = fleet.SuspensionReplaying
	c.cluster.SetRecords(records)
	c.withToken("later than the backup").expectError(503, "GET /v1/streams", "")
	c.withToken("later than the backup").expectError(503, "GET /v1/status", "")
	c.expectError(503, "GET /v1/usage", "")
}

func TestAnotherCustomerCannotRevokeAReplacedSession(t *testing.T) {
	f := startAccessFixture(t, false)
	f.takeStep("expire")
	f.takeStep("sign in")
	f.commitChange(control.RegistryChange{Add: fleet.Records{
		Engineers: []fleet.Engineer{{Name: "stranger", Customer: 2, Role: fleet.AccessAdministrator}},
		Devices:   []fleet.Device{{Name: "laptop", PublicKey: fleet.Key{11}, Session: fleet.Session{Expiry: 1 << 62}}},
		Tokens:    []fleet.Token{{Hash: api.HashToken("stranger"), Name: "stranger", Expiry: 1 << 62}},
	}})
	f.withToken("stranger").sendRequest(fmt.Sprint("DELETE /v1/fleet/devices/", f.device.ID), "")
	f.checkSavedTraffic(true)
}

func TestRevocationOfARemovedAccountsDeviceIsInItsCustomersAuditLog(t *testing.T) {
	c := newCaller(t).withToken(apitest.Administrator)
	for _, path := range []string{"engineers/" + apitest.Engineer + "?retire=true", "devices/1", "devices/1"} {
		fetchJSON[api.Removal](c, 200, "DELETE /v1/fleet/"+path, "")
	}
	entries := fetchJSON[api.AuditLog](c, 200, "GET /v1/audit", "").Entries
	if last := entries[len(entries)-1]; last.Subject != "1 (demo-laptop) of demo-engineer, revoked" || last.Customer != "demo" {
		t.Errorf("the last entry is %+v, expected the revocation", last)
	}
}

func TestKeyOfAnotherGrantOrRemovalGivesAConflict(t *testing.T) {
	c := newCaller(t).withToken(apitest.Administrator)
	for _, test := range []struct {
		line, body     string
		expectedStatus int
	}{
		{"POST /v1/fleet/grants", `{"account": "demo-engineer", "targets": ["*"]}`, 200},
		{"POST /v1/fleet/grants", `{"account": "demo-colleague", "targets": ["*"]}`, 409},
		{"DELETE /v1/fleet/devices/1?retire=true", "", 200},
		{"DELETE /v1/fleet/devices/1?retire=true", "", 200},
		{"DELETE /v1/fleet/devices/1", "", 409},
	} {
		method, path, _ := strings.Cut(test.line, " ")
		gateway := c.cluster.Gateways[0]
		request := requireValue(http.NewRequestWithContext(t.Context(), method, gateway.URL+path, strings.NewReader(test.body)))
		request.Header = http.Header{"Authorization": {"Bearer " + c.token}, api.IdempotencyKeyHeader: {"build-1"}}
		received, err := gateway.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if _ = received.Body.Close(); received.StatusCode != test.expectedStatus {
			t.Errorf("%+v has status %d", test, received.StatusCode)
		}
	}
}

func TestGrantRejectsATargetThatNoNameCanMatch(t *testing.T) {
	c := newCaller(t).withToken(apitest.Administrator)
	for _, target := range []string{" sat-002", "sat-001,sat-002", "sat-001:22", "10.128.1.0/24"} {
		c.expectError(400, "POST /v1/fleet/grants", fmt.Sprintf(`{"account": "demo-engineer", "targets": [%q]}`, target))
	}
}

func TestBackupHasJobsOnlySealed(t *testing.T) {
	c := newCaller(t)
	fetchJSON[api.Job](c, 200, "POST /v1/jobs", buildPushBody("sealed-job", c.uploadContent("content"), "file", ""))
	backup := fetchJSON[struct {
		Content struct {
			Keys [][]byte `json:"idempotency_keys"`
		}
	}](c.withToken(apitest.Operator), 200, "GET /v1/cluster/backup", "")
	if keys := slices.Concat(backup.Content.Keys...); len(keys) == 0 || strings.Contains(string(keys), `"stream"`) {
		t.Errorf("the backup's jobs are %q, expected ciphertext", keys)
	}
}
