package fleetapi

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// refreshView makes the request's registry and plan include every change committed so far.
func refreshView(r *call.Request) error {
	view, err := r.Control.FetchCurrentView(r.Context)
	if err == nil {
		r.SetView(view)
	}
	return err
}

func reserveView(r *call.Request) error {
	view, err := r.Control.ReserveCurrentView(r.Context, r.Account.Name)
	if err == nil {
		r.SetView(view)
	}
	return err
}

// changeRegistry commits a change in the caller's name.
func changeRegistry(r *call.Request, requestID string, change control.RegistryChange) (control.Result, error) {
	change.Author, change.PrunesTokens = r.Account.Name, len(change.Add.Tokens) > 0
	change.Add.Tombstones = append(change.Add.Tombstones, change.Remove.BuildTombstones(r.Clock.Now())...)
	// The replay after an override or a restore adds the tombstone of a gateway without removing the gateway.
	change.Add.Tombstones = slices.DeleteFunc(change.Add.Tombstones, func(row fleet.Tombstone) bool {
		return row.Key.Gateway != "" && r.Registry.GetTombstone(row.Key).Key == row.Key
	})
	return r.Control.ChangeRegistry(r.Context, requestID, change)
}

// MakeRepeatable lets the repeat of a keyed removal return the first result, although remove no longer finds the record.
func MakeRepeatable(remove func(*call.Request) (any, error)) func(*call.Request) (any, error) {
	return func(r *call.Request) (any, error) {
		response, err := remove(r)
		if err == nil || r.BuildRequestID() == "" || r.ConvertError(err).Code != api.CodeNotFound {
			return response, err
		}
		// No registry has this version, so only a repeat succeeds.
		first, repeatErr := changeRegistry(r, r.BuildRequestID(), control.RegistryChange{ExpectedVersion: math.MaxUint64})
		if errors.Is(repeatErr, control.ErrVersionMismatch) {
			return nil, err
		}
		return describeRemoval(r, first.RegistryVersion, repeatErr)
	}
}

// updateRegistry commits the change that build derives from the current registry. If another change commits first, it repeats both while the leader holds the others.
func updateRegistry(r *call.Request, build func(*control.RegistryChange) error) (control.Result, error) {
	for readView := refreshView; ; readView = reserveView {
		if err := readView(r); err != nil {
			return control.Result{}, err
		}
		change := control.RegistryChange{ExpectedVersion: r.Registry.Version}
		if err := build(&change); err != nil {
			return control.Result{}, err
		}
		if result, err := changeRegistry(r, r.BuildRequestID(), change); !errors.Is(err, control.ErrVersionMismatch) {
			return result, err
		}
	}
}

// commitRevocation is updateRegistry without an expected version, so that a series of unrelated changes cannot delay a revocation.
// It repeats a refused change only if build then derives another, as after a sign-in has replaced the device.
func commitRevocation(r *call.Request, build func(*control.RegistryChange) error) (control.Result, error) {
	var refused control.RegistryChange
	var refusal error
	for {
		if err := refreshView(r); err != nil {
			return control.Result{}, err
		}
		var change control.RegistryChange
		if err := build(&change); err != nil {
			return control.Result{}, err
		} else if refusal != nil && reflect.DeepEqual(change, refused) {
			return control.Result{}, refusal
		}
		result, err := changeRegistry(r, r.BuildRequestID(), change)
		if !errors.Is(err, control.ErrNotFound) && !errors.Is(err, control.ErrConflict) {
			return result, err
		}
		refused, refusal = change, err
	}
}

func ListAuditEntries(r *call.Request) (any, error) {
	limit := r.ParseLimit()
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	entries, err := r.Control.ListAuditEntries(r.Context, r.Account.Customer, limit)
	return api.AuditLog{Entries: call.ConvertAll(entries, func(entry control.AuditEntry) api.AuditEntry {
		return api.AuditEntry{Time: entry.Time.ToTime(), Author: entry.Author, Customer: r.GetCustomerName(entry.Customer), Action: entry.Action, Subject: entry.Subject}
	})}, err
}

func SetQuota(r *call.Request) (any, error) {
	var body api.Quota
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	return updateCustomer(r, func(customer *fleet.Customer) { customer.Quota = fleet.Quota(body) })
}

func updateCustomer(r *call.Request, modify func(*fleet.Customer)) (any, error) {
	var customer fleet.Customer
	_, err := updateRegistry(r, func(change *control.RegistryChange) error {
		current, err := r.ResolveCustomer(r.Incoming.PathValue("name"))
		if err == nil {
			customer = *current
			modify(&customer)
			change.Update.Customers = []fleet.Customer{customer}
		}
		return err
	})
	return convertCustomer(customer), err
}

// updateRecord passes modify a copy of the record that the path names, to change and to add to update. It returns that copy.
func updateRecord[Record any](
	r *call.Request, kind string, find func(*fleet.Registry, string) *Record, modify func(record *Record, update *fleet.Records),
) (record Record, err error) {
	name := r.Incoming.PathValue("name")
	_, err = updateRegistry(r, func(change *control.RegistryChange) error {
		current := find(r.Registry, name)
		if current == nil {
			return call.NewNotFoundError(kind, name)
		}
		record = *current
		modify(&record, &change.Update)
		return nil
	})
	return record, err
}

func SetAntennas(r *call.Request) (any, error) {
	var body api.Antennas
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	station, err := updateRecord(r, "station", (*fleet.Registry).GetStation, func(station *fleet.Station, update *fleet.Records) {
		station.AntennaCount = body.Count
		update.Stations = []fleet.Station{*station}
	})
	return convertStation(station), err
}

// maxTLEBytes fits an OMM in XML. Every station receives every spacecraft's record.
const maxTLEBytes = 4096

func SetTLE(r *call.Request) (any, error) {
	var body api.Orbit
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	if _, err := orbit.ParseTLE(body.TLE); err != nil {
		return nil, call.NewError(api.CodeInvalidRequest, "tle: %v", err)
	}
	if len(body.TLE) > maxTLEBytes {
		return nil, call.NewError(api.CodeInvalidRequest, "tle has %d bytes, expected at most %d", len(body.TLE), maxTLEBytes)
	}
	spacecraft, err := updateRecord(r, "spacecraft", (*fleet.Registry).GetSpacecraftByName, func(spacecraft *fleet.Spacecraft, update *fleet.Records) {
		spacecraft.TLE = body.TLE
		update.Spacecraft = []fleet.Spacecraft{*spacecraft}
	})
	return convertSpacecraft(spacecraft), err
}

// checkEnrollable fails while the registry cannot judge a request that has no token.
func checkEnrollable(r *call.Request, now fleet.Time) error {
	if now == 0 || !r.Control.IsCurrent() {
		return r.NewNotCurrentError()
	}
	if r.Registry.Recovery.IsSuspended() {
		return call.NewError(api.CodeUnavailable, "access is suspended (%s)", r.Registry.Recovery.Suspension)
	}
	return nil
}

var errAlreadyEnrolled = errors.New("the device is already enrolled")

// EnrollDevice is authenticated by the invitation in its body, which it consumes.
func EnrollDevice(r *call.Request) (any, error) {
	var body api.Enrollment
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	key, err := call.ParseKey("public_key", body.PublicKey)
	if err != nil {
		return nil, err
	}
	buildChange := func(change *control.RegistryChange) error {
		device, token, now := r.Registry.GetDeviceByKey(key), r.Registry.GetToken(body.TokenHash), r.Clock.Now()
		r.Token, r.Account = call.FindCredential(r.Registry, api.HashToken(body.Invitation), now)
		switch err := checkEnrollable(r, now); {
		case err != nil:
			return err
		case device != nil && token != nil && token.Device == device.ID:
			return errAlreadyEnrolled
		case r.Token == nil || !r.Token.IsInvitation || r.Token.Hash == body.TokenHash:
			return call.NewError(api.CodeUnauthenticated, "the invitation is unknown, expired or already used")
		}
		change.Remove.Tokens = []fleet.Token{*r.Token}
		change.Add.Devices = []fleet.Device{{Name: r.Token.Name, Engineer: r.Account.ID, PublicKey: key}}
		change.Add.Tokens = []fleet.Token{{Hash: body.TokenHash, Name: r.Token.Name, Engineer: r.Account.ID}}
		change.Add.Tokens[0].Renew(now)
		return nil
	}
	// The first check shares its barrier, which bounds the commits that unauthenticated calls cause.
	if err := cmp.Or(checkEnrollable(r, r.Clock.Now()), r.UpdateView(0)); err != nil {
		return nil, err
	}
	if err = buildChange(&control.RegistryChange{}); err == nil {
		var result control.Result
		if result, err = updateRegistry(r, buildChange); err == nil {
			return convertDevice(r, result.Added.Devices[0]), nil
		}
	}
	if errors.Is(err, errAlreadyEnrolled) {
		return convertDevice(r, *r.Registry.GetDeviceByKey(key)), nil
	}
	return nil, err
}

// RemoveSpacecraft is one change of the registry. The shard then gives each remaining stream and datagram an outcome.
func RemoveSpacecraft(r *call.Request) (any, error) {
	isForced := r.ParseBool("force", false)
	if err := cmp.Or(r.ParameterErr, refreshView(r)); err != nil {
		return nil, err
	}
	spacecraft := r.Registry.GetSpacecraftByName(r.Incoming.PathValue("name"))
	if spacecraft == nil {
		return nil, call.NewNotFoundError("spacecraft", r.Incoming.PathValue("name"))
	}
	if contacts := r.Plan.ListSpacecraftContacts(spacecraft.Name, r.Clock.Now(), plan.MaxTime); len(contacts) > 0 {
		return nil, call.NewError(api.CodeConflict, "spacecraft %q has %d planned contacts; remove them from the plan first", spacecraft.Name, len(contacts))
	}
	if err := checkCustody(r, spacecraft, isForced); err != nil {
		return nil, err
	}
	payloads := call.ConvertAll(r.Registry.ListSpacecraftPayloads(spacecraft.ID), func(payload *fleet.Payload) fleet.Payload { return *payload })
	return removeRecords(r, fleet.Records{Spacecraft: []fleet.Spacecraft{*spacecraft}, Payloads: payloads})
}

// checkCustody fails if removing the spacecraft would discard traffic that isForced does not cover.
func checkCustody(r *call.Request, spacecraft *fleet.Spacecraft, isForced bool) error {
	queues, queueErr := r.Shards.ListQueues(r.Context, 0)
	pending, streamErr := r.Shards.ListStreams(r.Context, shard.StreamFilter{Spacecraft: spacecraft.ID, IsPending: true})
	if err := cmp.Or(queueErr, streamErr); err != nil {
		return err
	}
	heldBytes, datagramCount := uint64(0), 0
	for _, queue := range slices.DeleteFunc(queues, func(queue shard.QueueInfo) bool { return queue.Spacecraft != spacecraft.ID }) {
		for _, usage := range queue.Customers {
			heldBytes, datagramCount = heldBytes+usage.UplinkBytes+usage.DownlinkBytes, datagramCount+usage.DatagramCount
		}
	}
	switch {
	case datagramCount > 0:
		return call.NewError(api.CodeConflict, "spacecraft %q has %d queued datagrams; remove its payloads, and wait until they expire", spacecraft.Name, datagramCount)
	case !isForced && (heldBytes > 0 || len(pending) > 0):
		return call.NewError(api.CodeForceRequired, "spacecraft %q has %d pending streams and %d undelivered or unread bytes; read or cancel them, or use force to fail the streams and discard the bytes",
			spacecraft.Name, len(pending), heldBytes)
	}
	return nil
}
