package httpapi

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// refreshView makes the request's registry and plan include every change committed so far.
func (r *request) refreshView() error {
	view, err := r.Control.FetchCurrentView(r.ctx)
	if err == nil {
		r.setView(view)
	}
	return err
}

// changeRegistry commits a change in the caller's name.
func (r *request) changeRegistry(requestID string, change control.RegistryChange) (control.Result, error) {
	change.Author, change.Add.Tombstones, change.PrunesTokens = r.account.Name, change.Remove.BuildTombstones(r.Clock.Now()), len(change.Add.Tokens) > 0
	// The replay after an override or a restore adds the tombstone of a gateway without removing the gateway.
	change.Add.Tombstones = slices.DeleteFunc(change.Add.Tombstones, func(row fleet.Tombstone) bool {
		return row.Key.Gateway != "" && r.registry.GetTombstone(row.Key).Key == row.Key
	})
	return r.Control.ChangeRegistry(r.ctx, requestID, change)
}

// makeRepeatable lets the repeat of a keyed removal return the first result, although remove no longer finds the record.
func makeRepeatable(remove func(*request) (any, error)) func(*request) (any, error) {
	return func(r *request) (any, error) {
		response, err := remove(r)
		if err == nil || r.buildRequestID() == "" || r.convertError(err).Code != api.CodeNotFound {
			return response, err
		}
		// No registry has this version, so only a repeat succeeds.
		first, repeatErr := r.changeRegistry(r.buildRequestID(), control.RegistryChange{ExpectedVersion: math.MaxUint64})
		if errors.Is(repeatErr, control.ErrVersionMismatch) {
			return nil, err
		}
		return r.describeRemoval(first.RegistryVersion, repeatErr)
	}
}

// updateRegistry commits the change that build derives from the current registry. It repeats both if another change commits first.
func (r *request) updateRegistry(build func(*control.RegistryChange) error) (control.Result, error) {
	for {
		if err := r.refreshView(); err != nil {
			return control.Result{}, err
		}
		change := control.RegistryChange{ExpectedVersion: r.registry.Version}
		if err := build(&change); err != nil {
			return control.Result{}, err
		}
		if result, err := r.changeRegistry(r.buildRequestID(), change); !errors.Is(err, control.ErrVersionMismatch) {
			return result, err
		}
	}
}

func (r *request) listAuditEntries() (any, error) {
	limit := r.parseLimit()
	if r.parameterErr != nil {
		return nil, r.parameterErr
	}
	entries, err := r.Control.ListAuditEntries(r.ctx, r.account.Customer, limit)
	return api.AuditLog{Entries: convertAll(entries, func(entry control.AuditEntry) api.AuditEntry {
		return api.AuditEntry{Time: entry.Time.ToTime(), Author: entry.Author, Customer: r.getCustomerName(entry.Customer), Action: entry.Action, Subject: entry.Subject}
	})}, err
}

func (r *request) setQuota() (any, error) {
	var body api.Quota
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	return r.updateCustomer(func(customer *fleet.Customer) { customer.Quota = fleet.Quota(body) })
}

func (r *request) updateCustomer(modify func(*fleet.Customer)) (any, error) {
	var customer fleet.Customer
	_, err := r.updateRegistry(func(change *control.RegistryChange) error {
		current, err := r.resolveCustomer(r.incoming.PathValue("name"))
		if err == nil {
			customer = *current
			modify(&customer)
			change.Update.Customers = []fleet.Customer{customer}
		}
		return err
	})
	return convertCustomer(customer), err
}

func (r *request) setAntennas() (any, error) {
	var body api.Antennas
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	var station fleet.Station
	_, err := r.updateRegistry(func(change *control.RegistryChange) error {
		current := r.registry.GetStation(r.incoming.PathValue("name"))
		if current == nil {
			return newNotFoundError("station", r.incoming.PathValue("name"))
		}
		station = *current
		station.AntennaCount = body.Count
		change.Update.Stations = []fleet.Station{station}
		return nil
	})
	return convertStation(station), err
}

// maxTLEBytes fits an OMM in XML. Every station receives every spacecraft's record.
const maxTLEBytes = 4096

func (r *request) setTLE() (any, error) {
	var body api.Orbit
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	if _, err := orbit.ParseTLE(body.TLE); err != nil {
		return nil, newError(api.CodeInvalidRequest, "tle: %v", err)
	}
	if len(body.TLE) > maxTLEBytes {
		return nil, newError(api.CodeInvalidRequest, "tle has %d bytes, expected at most %d", len(body.TLE), maxTLEBytes)
	}
	var spacecraft fleet.Spacecraft
	_, err := r.updateRegistry(func(change *control.RegistryChange) error {
		current := r.registry.GetSpacecraftByName(r.incoming.PathValue("name"))
		if current == nil {
			return newNotFoundError("spacecraft", r.incoming.PathValue("name"))
		}
		spacecraft = *current
		spacecraft.TLE = body.TLE
		change.Update.Spacecraft = []fleet.Spacecraft{spacecraft}
		return nil
	})
	return convertSpacecraft(spacecraft), err
}

// checkEnrollable fails while the registry cannot judge a request that has no token.
func (r *request) checkEnrollable(now fleet.Time) error {
	if now == 0 || !r.Control.IsCurrent() {
		return r.newNotCurrentError()
	}
	if r.registry.Recovery.IsSuspended() {
		return newError(api.CodeUnavailable, "access is suspended (%s)", r.registry.Recovery.Suspension)
	}
	return nil
}

var errAlreadyEnrolled = errors.New("the device is already enrolled")

// enrollDevice is authenticated by the invitation in its body, which it consumes.
func (r *request) enrollDevice() (any, error) {
	var body api.Enrollment
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	key, err := parseKey("public_key", body.PublicKey)
	if err != nil {
		return nil, err
	}
	buildChange := func(change *control.RegistryChange) error {
		device, token, now := r.registry.GetDeviceByKey(key), r.registry.GetToken(body.TokenHash), r.Clock.Now()
		r.token, r.account = findCredential(r.registry, api.HashToken(body.Invitation), now)
		switch err := r.checkEnrollable(now); {
		case err != nil:
			return err
		case device != nil && token != nil && token.Device == device.ID:
			return errAlreadyEnrolled
		case r.token == nil || !r.token.IsInvitation || r.token.Hash == body.TokenHash:
			return newError(api.CodeUnauthenticated, "the invitation is unknown, expired or already used")
		}
		change.Remove.Tokens = []fleet.Token{*r.token}
		change.Add.Devices = []fleet.Device{{Name: r.token.Name, Engineer: r.account.ID, PublicKey: key}}
		change.Add.Tokens = []fleet.Token{{Hash: body.TokenHash, Name: r.token.Name, Engineer: r.account.ID}}
		change.Add.Tokens[0].Renew(now)
		return nil
	}
	r.waitForToken(api.HashToken(body.Invitation))
	// The first check is local, so that an unauthenticated call commits no barrier.
	if err = buildChange(&control.RegistryChange{}); err == nil {
		var result control.Result
		if result, err = r.updateRegistry(buildChange); err == nil {
			return r.convertDevice(result.Added.Devices[0]), nil
		}
	}
	if errors.Is(err, errAlreadyEnrolled) {
		return r.convertDevice(*r.registry.GetDeviceByKey(key)), nil
	}
	return nil, err
}

// removeSpacecraft is one change of the registry. The shard then gives each remaining stream and datagram an outcome.
func (r *request) removeSpacecraft() (any, error) {
	isForced := r.parseBool("force", false)
	if err := cmp.Or(r.parameterErr, r.refreshView()); err != nil {
		return nil, err
	}
	spacecraft := r.registry.GetSpacecraftByName(r.incoming.PathValue("name"))
	if spacecraft == nil {
		return nil, newNotFoundError("spacecraft", r.incoming.PathValue("name"))
	}
	if contacts := r.plan.ListSpacecraftContacts(spacecraft.Name, r.Clock.Now(), plan.MaxTime); len(contacts) > 0 {
		return nil, newError(api.CodeConflict, "spacecraft %q has %d planned contacts; remove them from the plan first", spacecraft.Name, len(contacts))
	}
	if err := r.checkCustody(spacecraft, isForced); err != nil {
		return nil, err
	}
	payloads := convertAll(r.registry.ListSpacecraftPayloads(spacecraft.ID), func(payload *fleet.Payload) fleet.Payload { return *payload })
	return r.removeRecords(fleet.Records{Spacecraft: []fleet.Spacecraft{*spacecraft}, Payloads: payloads})
}

// checkCustody fails if removing the spacecraft would discard traffic that isForced does not cover.
func (r *request) checkCustody(spacecraft *fleet.Spacecraft, isForced bool) error {
	queues, queueErr := r.Shards.ListQueues(r.ctx, 0)
	pending, streamErr := r.Shards.ListStreams(r.ctx, shard.StreamFilter{Spacecraft: spacecraft.ID, IsPending: true})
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
		return newError(api.CodeConflict, "spacecraft %q has %d queued datagrams; remove its payloads, and wait until they expire", spacecraft.Name, datagramCount)
	case !isForced && (heldBytes > 0 || len(pending) > 0):
		return newError(api.CodeForceRequired, "spacecraft %q has %d pending streams and %d undelivered or unread bytes; read or cancel them, or use force to fail the streams and discard the bytes",
			spacecraft.Name, len(pending), heldBytes)
	}
	return nil
}
