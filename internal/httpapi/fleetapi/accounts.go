package fleetapi

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

// A token's ID is the start of its hash.
const tokenIDLength = 16

const defaultInvitationLifetime = 72 * time.Hour

func convertEngineer(r *call.Request, engineer fleet.Engineer) api.Engineer {
	return api.Engineer{Name: engineer.Name, Customer: r.GetCustomerName(engineer.Customer), Role: string(engineer.Role), IsRestricted: engineer.IsRestricted, Groups: engineer.Groups.ListNames(), Identity: engineer.Identity}
}

func convertDevice(r *call.Request, device fleet.Device) api.Device {
	return api.Device{
		ID: uint32(device.ID), Name: device.Name, Engineer: r.GetEngineerName(device.Engineer),
		PublicKey: device.PublicKey.String(), Address: device.Address, IsRevoked: device.IsRevoked, ExpiresAt: r.ConvertTime(device.Session.Expiry),
	}
}

func convertToken(r *call.Request, token fleet.Token) api.Token {
	return api.Token{
		ID: token.Hash[:min(len(token.Hash), tokenIDLength)], Name: token.Name, Engineer: r.GetEngineerName(token.Engineer),
		DeviceID: uint32(token.Device), ExpiresAt: r.ConvertTime(token.Expiry), IsInvitation: token.IsInvitation, IsRenewable: token.IsRenewable,
	}
}

func canManageAccount(r *call.Request, engineer *fleet.Engineer) bool {
	return engineer != nil && r.IsAdministrator() && r.CanSeeCustomer(engineer.Customer)
}

// canManageDevicesOf also covers a removed account, whose retired devices can still be revoked.
func canManageDevicesOf(r *call.Request, id fleet.EngineerID) bool {
	return canManageAccount(r, &fleet.Engineer{Customer: r.Registry.FindAccountCustomer(id)})
}

func resolveEngineer(r *call.Request, name string) (*fleet.Engineer, error) {
	engineer := r.Registry.GetEngineerByName(name)
	if !canManageAccount(r, engineer) {
		return nil, call.NewNotFoundError("engineer", name)
	}
	return engineer, nil
}

func AddEngineer(r *call.Request) (any, error) {
	var body api.Engineer
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	engineer := fleet.Engineer{Name: body.Name, Customer: r.Account.Customer, Role: cmp.Or(fleet.AccessRole(body.Role), fleet.AccessEngineer), IsRestricted: body.IsRestricted}
	if len(body.Groups) > 0 || body.Identity != "" {
		return nil, call.NewError(api.CodeInvalidRequest, "groups or identity is set, but only the customer's identity provider assigns them")
	}
	if engineer.Role == fleet.AccessOperator && !r.IsOperator() {
		return nil, call.NewError(api.CodeForbidden, "only an operator can add an operator")
	}
	if body.Customer != "" {
		customer, err := r.ResolveCustomer(body.Customer)
		if err != nil {
			return nil, err
		}
		engineer.Customer = customer.ID
	}
	if engineer.Customer == 0 && engineer.Role != fleet.AccessOperator {
		return nil, call.NewError(api.CodeInvalidRequest, "customer is empty, but only an operator has none")
	}
	return addRecords(r, fleet.Records{Engineers: []fleet.Engineer{engineer}},
		func(added fleet.Records) any { return convertEngineer(r, added.Engineers[0]) })
}

// RemoveEngineer revokes the account's devices, or with retire=true retires them.
func RemoveEngineer(r *call.Request) (any, error) {
	isRetirement := r.ParseBool("retire", false)
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	result, err := commitRevocation(r, func(change *control.RegistryChange) error {
		engineer, err := resolveEngineer(r, r.Incoming.PathValue("name"))
		if err != nil {
			return err
		}
		if engineer.ID == r.Account.ID {
			return call.NewError(api.CodeConflict, "account %q cannot remove itself", engineer.Name)
		}
		change.Remove.Engineers, change.CancelsStreams, change.RetainsGrants = []fleet.Engineer{*engineer}, !isRetirement, isRetirement && (engineer.IsRestricted || engineer.Identity != "")
		return nil
	})
	return describeRemoval(r, result.RegistryVersion, err)
}

func AddDevice(r *call.Request) (any, error) {
	var body api.Device
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	engineer, engineerErr := resolveEngineer(r, body.Engineer)
	key, keyErr := call.ParseKey("public_key", body.PublicKey)
	if err := cmp.Or(engineerErr, keyErr); err != nil {
		return nil, err
	}
	records := fleet.Records{Devices: []fleet.Device{{Name: body.Name, Engineer: engineer.ID, PublicKey: key}}}
	return addRecords(r, records, func(added fleet.Records) any { return convertDevice(r, added.Devices[0]) })
}

// RevokeDevice ends a device's access. Unless the query has retire=true, the shards then cancel its traffic.
func RevokeDevice(r *call.Request) (any, error) {
	isRetirement := r.ParseBool("retire", false)
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	result, err := commitRevocation(r, func(change *control.RegistryChange) error { return buildRevocation(r, isRetirement, change) })
	if errors.Is(err, errUnchanged) {
		result.RegistryVersion, err = r.Registry.GetLastChange().Version, nil
	}
	return describeRemoval(r, result.RegistryVersion, err)
}

// buildRevocation gives a tombstone to a device that has lost its record or its account, since its traffic may still wait.
func buildRevocation(r *call.Request, isRetirement bool, change *control.RegistryChange) error {
	number, err := strconv.ParseUint(r.Incoming.PathValue("id"), 10, 32)
	key := fleet.TombstoneKey{Device: fleet.DeviceID(number), DeviceCustomer: r.Account.Customer}
	device := r.Registry.GetDevice(key.Device)
	isOwnSession := func(other fleet.Device) bool {
		return other.ID > key.Device && other.HasSession() && canManageDevicesOf(r, other.Engineer)
	}
	switch {
	case err == nil && device != nil && canManageDevicesOf(r, device.Engineer):
		if r.Registry.GetEngineer(device.Engineer) != nil {
			change.Remove.Devices, change.CancelsStreams = []fleet.Device{*device}, !isRetirement
			return nil
		}
		key.DeviceCustomer = r.Registry.FindAccountCustomer(device.Engineer)
	// The registry does not know whose session it was. The tombstone affects only the caller's customer.
	case err == nil && r.Registry.IsDeviceReplaced(key.Device) && slices.ContainsFunc(r.Registry.Devices, isOwnSession):
	default:
		return call.NewNotFoundError("device", r.Incoming.PathValue("id"))
	}
	if isRetirement || r.Registry.HasDeviceTombstone(key.Device, key.DeviceCustomer) {
		return errUnchanged
	}
	change.Add.Tombstones = []fleet.Tombstone{{Key: key}}
	return nil
}

func AddToken(r *call.Request) (any, error) {
	var body api.Token
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	engineer, engineerErr := resolveEngineer(r, body.Engineer)
	expiry, expiryErr := call.ParseTime("expires_at", body.ExpiresAt)
	if err := cmp.Or(engineerErr, expiryErr); err != nil {
		return nil, err
	}
	if device := r.Registry.GetDevice(fleet.DeviceID(body.DeviceID)); body.DeviceID != 0 && (device == nil || device.Engineer != engineer.ID) {
		return nil, call.NewError(api.CodeNotFound, "engineer %q has no device %d", engineer.Name, body.DeviceID)
	}
	secret := api.GenerateToken()
	token := fleet.Token{Hash: api.HashToken(secret), Name: body.Name, Engineer: engineer.ID, Device: fleet.DeviceID(body.DeviceID), Expiry: r.Registry.ConvertFromUTC(expiry)}
	if body.IsInvitation {
		token.IsInvitation, token.Expiry = true, cmp.Or(token.Expiry, r.Clock.Now().Add(defaultInvitationLifetime))
	} else if expiry == 0 {
		token.Renew(r.Clock.Now())
	}
	// No request ID: a repeat could not return the first secret.
	_, err := changeRegistry(r, "", control.RegistryChange{Add: fleet.Records{Tokens: []fleet.Token{token}}})
	response := convertToken(r, token)
	response.Secret = secret
	return response, err
}

func RevokeToken(r *call.Request) (any, error) {
	id := r.Incoming.PathValue("id")
	var matches []fleet.Token // An enrolling client chooses its hash, so an ID may match several.
	for _, token := range r.Registry.Tokens {
		if convertToken(r, token).ID != id || !canManageAccount(r, r.Registry.GetEngineer(token.Engineer)) {
			continue
		}
		if token.Hash == r.Token.Hash && r.IsOperator() {
			return nil, call.NewError(api.CodeConflict, "an operator's token cannot revoke itself; use another token")
		}
		matches = append(matches, token)
	}
	if len(matches) == 0 {
		return nil, call.NewNotFoundError("token", id)
	}
	return removeRecords(r, fleet.Records{Tokens: matches})
}
