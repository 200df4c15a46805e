package httpapi

import (
	"cmp"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A token's ID is the start of its hash.
const tokenIDLength = 16

const defaultInvitationLifetime = 72 * time.Hour

func (r *request) convertEngineer(engineer fleet.Engineer) api.Engineer {
	return api.Engineer{Name: engineer.Name, Customer: r.getCustomerName(engineer.Customer), Role: string(engineer.Role), IsRestricted: engineer.IsRestricted, Groups: engineer.Groups.ListNames(), Identity: engineer.Identity}
}

func (r *request) convertDevice(device fleet.Device) api.Device {
	return api.Device{
		ID: uint32(device.ID), Name: device.Name, Engineer: r.getEngineerName(device.Engineer),
		PublicKey: device.PublicKey.String(), Address: device.Address, IsRevoked: device.IsRevoked, ExpiresAt: r.convertTime(device.Session.Expiry),
	}
}

func (r *request) convertToken(token fleet.Token) api.Token {
	return api.Token{
		ID: token.Hash[:min(len(token.Hash), tokenIDLength)], Name: token.Name, Engineer: r.getEngineerName(token.Engineer),
		DeviceID: uint32(token.Device), ExpiresAt: r.convertTime(token.Expiry), IsInvitation: token.IsInvitation, IsRenewable: token.IsRenewable,
	}
}

func (r *request) canManageAccount(engineer *fleet.Engineer) bool {
	return engineer != nil && r.isAdministrator() && r.canSeeCustomer(engineer.Customer)
}

// canManageDevicesOf also covers a removed account, whose retired devices can still be revoked.
func (r *request) canManageDevicesOf(id fleet.EngineerID) bool {
	removed := fleet.Engineer{Customer: r.registry.GetTombstone(fleet.TombstoneKey{Engineer: id}).Customer}
	return r.canManageAccount(cmp.Or(r.registry.GetEngineer(id), &removed))
}

func (r *request) resolveEngineer(name string) (*fleet.Engineer, error) {
	engineer := r.registry.GetEngineerByName(name)
	if !r.canManageAccount(engineer) {
		return nil, newNotFoundError("engineer", name)
	}
	return engineer, nil
}

func (r *request) addEngineer() (any, error) {
	var body api.Engineer
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	engineer := fleet.Engineer{Name: body.Name, Customer: r.account.Customer, Role: cmp.Or(fleet.AccessRole(body.Role), fleet.AccessEngineer), IsRestricted: body.IsRestricted}
	if len(body.Groups) > 0 || body.Identity != "" {
		return nil, newError(api.CodeInvalidRequest, "groups or identity is set, but only the customer's identity provider assigns them")
	}
	if engineer.Role == fleet.AccessOperator && !r.isOperator() {
		return nil, newError(api.CodeForbidden, "only an operator can add an operator")
	}
	if body.Customer != "" {
		customer, err := r.resolveCustomer(body.Customer)
		if err != nil {
			return nil, err
		}
		engineer.Customer = customer.ID
	}
	if engineer.Customer == 0 && engineer.Role != fleet.AccessOperator {
		return nil, newError(api.CodeInvalidRequest, "customer is empty, but only an operator has none")
	}
	return r.addRecords(fleet.Records{Engineers: []fleet.Engineer{engineer}},
		func(added fleet.Records) any { return r.convertEngineer(added.Engineers[0]) })
}

func (r *request) removeEngineer() (any, error) {
	engineer, err := r.resolveEngineer(r.incoming.PathValue("name"))
	if err != nil {
		return nil, err
	}
	if engineer.ID == r.account.ID {
		return nil, newError(api.CodeConflict, "account %q cannot remove itself", engineer.Name)
	}
	return r.revokeRecords(fleet.Records{Engineers: []fleet.Engineer{*engineer}})
}

func (r *request) addDevice() (any, error) {
	var body api.Device
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	engineer, engineerErr := r.resolveEngineer(body.Engineer)
	key, keyErr := parseKey("public_key", body.PublicKey)
	if err := cmp.Or(engineerErr, keyErr); err != nil {
		return nil, err
	}
	records := fleet.Records{Devices: []fleet.Device{{Name: body.Name, Engineer: engineer.ID, PublicKey: key}}}
	return r.addRecords(records, func(added fleet.Records) any { return r.convertDevice(added.Devices[0]) })
}

func (r *request) revokeDevice() (any, error) {
	id, err := strconv.ParseUint(r.incoming.PathValue("id"), 10, 32)
	device := r.registry.GetDevice(fleet.DeviceID(id))
	if err != nil || device == nil || !r.canManageDevicesOf(device.Engineer) {
		return nil, newNotFoundError("device", r.incoming.PathValue("id"))
	}
	return r.revokeRecords(fleet.Records{Devices: []fleet.Device{*device}})
}

// revokeRecords removes accounts or devices. Unless the query has retire=true, the shards then cancel the devices' traffic.
func (r *request) revokeRecords(records fleet.Records) (any, error) {
	isRetirement := r.parseBool("retire", false)
	if r.parameterErr != nil {
		return nil, r.parameterErr
	}
	result, err := r.changeRegistry(r.buildRequestID(), control.RegistryChange{Remove: records, CancelsStreams: !isRetirement})
	return r.describeRemoval(result.RegistryVersion, err)
}

func (r *request) addToken() (any, error) {
	var body api.Token
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	engineer, engineerErr := r.resolveEngineer(body.Engineer)
	expiry, expiryErr := parseTime("expires_at", body.ExpiresAt)
	if err := cmp.Or(engineerErr, expiryErr); err != nil {
		return nil, err
	}
	if device := r.registry.GetDevice(fleet.DeviceID(body.DeviceID)); body.DeviceID != 0 && (device == nil || device.Engineer != engineer.ID) {
		return nil, newError(api.CodeNotFound, "engineer %q has no device %d", engineer.Name, body.DeviceID)
	}
	secret := api.GenerateToken()
	token := fleet.Token{Hash: api.HashToken(secret), Name: body.Name, Engineer: engineer.ID, Device: fleet.DeviceID(body.DeviceID), Expiry: r.registry.ConvertFromUTC(expiry)}
	if body.IsInvitation {
		token.IsInvitation, token.Expiry = true, cmp.Or(token.Expiry, r.Clock.Now().Add(defaultInvitationLifetime))
	} else if expiry == 0 {
		token.Renew(r.Clock.Now())
	}
	// No request ID: a repeat could not return the first secret.
	_, err := r.changeRegistry("", control.RegistryChange{Add: fleet.Records{Tokens: []fleet.Token{token}}})
	response := r.convertToken(token)
	response.Secret = secret
	return response, err
}

func (r *request) revokeToken() (any, error) {
	id := r.incoming.PathValue("id")
	var matches []fleet.Token // An enrolling client chooses its hash, so an ID may match several.
	for _, token := range r.registry.Tokens {
		if r.convertToken(token).ID != id || !r.canManageAccount(r.registry.GetEngineer(token.Engineer)) {
			continue
		}
		if token.Hash == r.token.Hash && r.isOperator() {
			return nil, newError(api.CodeConflict, "an operator's token cannot revoke itself; use another token")
		}
		matches = append(matches, token)
	}
	if len(matches) == 0 {
		return nil, newNotFoundError("token", id)
	}
	return r.removeRecords(fleet.Records{Tokens: matches})
}
