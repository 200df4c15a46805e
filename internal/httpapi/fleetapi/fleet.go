package fleetapi

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func GetFleet(r *call.Request) (any, error) {
	canSeeAccount := func(id fleet.EngineerID) bool {
		return id == r.Account.ID || canManageDevicesOf(r, id)
	}
	records := &r.Registry.Records
	return api.Fleet{
		Version:    records.Version,
		Stations:   call.ConvertAll(records.Stations, convertStation),
		Recorders:  call.ConvertSelected(records.Recorders, func(fleet.Recorder) bool { return r.Account.Role == fleet.AccessOperator }, call.ConvertRecorder),
		Spacecraft: call.ConvertSelected(records.Spacecraft, func(s fleet.Spacecraft) bool { return r.CanSeeSpacecraft(&s) }, convertSpacecraft),
		Payloads:   call.ConvertSelected(records.Payloads, func(p fleet.Payload) bool { return r.CanSeePayload(&p) }, call.Bind(r, convertPayload)),
		Customers:  call.ConvertSelected(records.Customers, func(c fleet.Customer) bool { return r.CanSeeCustomer(c.ID) }, call.Bind(r, convertVisibleCustomer)),
		Engineers:  call.ConvertSelected(records.Engineers, func(e fleet.Engineer) bool { return r.CanSeeCustomer(e.Customer) && r.CanSeeRecordOf(e.ID) }, call.Bind(r, convertEngineer)),
		Devices:    call.ConvertSelected(records.Devices, func(d fleet.Device) bool { return canSeeAccount(d.Engineer) }, call.Bind(r, convertDevice)),
		Tokens:     call.ConvertSelected(records.Tokens, func(t fleet.Token) bool { return canSeeAccount(t.Engineer) }, call.Bind(r, convertToken)),
		Grants:     listVisibleGrants(r),
	}, nil
}

func GetTarget(r *call.Request) (any, error) {
	payload, err := r.ResolvePayload(r.Incoming.PathValue("target"))
	if err != nil {
		return nil, err
	}
	return convertPayload(r, *payload), nil
}

func convertStation(station fleet.Station) api.Station {
	return api.Station(station)
}

func convertSpacecraft(spacecraft fleet.Spacecraft) api.Spacecraft {
	return api.Spacecraft{
		Name: spacecraft.Name, Prefix: spacecraft.Prefix, LinkPublicKey: spacecraft.LinkPublicKey.String(),
		QueueLimitBytes: cmp.Or(spacecraft.QueueLimitBytes, fleet.DefaultQueueLimitBytes),
	}
}

func convertPayload(r *call.Request, payload fleet.Payload) api.Payload {
	return api.Payload{
		Name: payload.Name, Spacecraft: r.GetSpacecraftName(payload.Spacecraft), Customer: r.GetCustomerName(payload.Customer), Address: payload.Address,
	}
}

func convertVisibleCustomer(r *call.Request, customer fleet.Customer) api.Customer {
	if r.Account.IsRestricted {
		customer.Bucket = fleet.Bucket{}
	}
	return convertCustomer(customer)
}

func convertCustomer(customer fleet.Customer) api.Customer {
	customer.Bucket.SecretAccessKey = ""
	return api.Customer{Name: customer.Name, Bucket: api.Bucket(customer.Bucket), Quota: api.Quota(customer.Quota.ApplyDefaults()), PortRules: call.ConvertAll(customer.PortRules, func(rule fleet.PortRule) api.PortRule {
		return api.PortRule{Port: rule.Port, Priority: rule.Priority.String(), LifetimeSeconds: rule.Lifetime.Seconds(), IsLiveOnly: rule.IsLiveOnly, IsUnstaged: rule.IsUnstaged}
	})}
}

// addRecords commits new records, and responds with what convert makes of them.
func addRecords(r *call.Request, records fleet.Records, convert func(added fleet.Records) any) (any, error) {
	result, err := changeRegistry(r, r.BuildRequestID(), control.RegistryChange{Add: records})
	if err != nil {
		return nil, err
	}
	return convert(result.Added), nil
}

func removeRecords(r *call.Request, records fleet.Records) (any, error) {
	result, err := changeRegistry(r, r.BuildRequestID(), control.RegistryChange{Remove: records})
	return describeRemoval(r, result.RegistryVersion, err)
}

func AddStation(r *call.Request) (any, error) {
	var body struct {
		api.Station
		Latitude  fleet.Coordinate `json:"latitude"`
		Longitude fleet.Coordinate `json:"longitude"`
	}
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	body.Station.Latitude, body.Station.Longitude = body.Latitude.Degrees, body.Longitude.Degrees
	records := fleet.Records{Stations: []fleet.Station{fleet.Station(body.Station)}}
	return addRecords(r, records, func(added fleet.Records) any { return convertStation(added.Stations[0]) })
}

func RemoveStation(r *call.Request) (any, error) {
	return removeRecords(r, fleet.Records{Stations: []fleet.Station{{Name: r.Incoming.PathValue("name")}}})
}

func AddSpacecraft(r *call.Request) (any, error) {
	var body api.Spacecraft
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	key, err := call.ParseKey("link_public_key", body.LinkPublicKey)
	if err != nil {
		return nil, err
	}
	spacecraft := fleet.Spacecraft{Name: body.Name, Prefix: body.Prefix, LinkPublicKey: key, QueueLimitBytes: body.QueueLimitBytes}
	return addRecords(r, fleet.Records{Spacecraft: []fleet.Spacecraft{spacecraft}},
		func(added fleet.Records) any { return convertSpacecraft(added.Spacecraft[0]) })
}

func AddPayload(r *call.Request) (any, error) {
	var body api.Payload
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	spacecraft, spacecraftErr := r.ResolveSpacecraft(body.Spacecraft)
	customer, customerErr := r.ResolveCustomer(body.Customer)
	if err := cmp.Or(spacecraftErr, customerErr); err != nil {
		return nil, err
	}
	records := fleet.Records{Payloads: []fleet.Payload{{Name: body.Name, Spacecraft: spacecraft.ID, Customer: customer.ID, Address: body.Address}}}
	return addRecords(r, records, func(added fleet.Records) any { return convertPayload(r, added.Payloads[0]) })
}

func RemovePayload(r *call.Request) (any, error) {
	payload := cmp.Or(r.Registry.GetPayloadByName(r.Incoming.PathValue("name")), &fleet.Payload{Name: r.Incoming.PathValue("name")})
	return removeRecords(r, fleet.Records{Payloads: []fleet.Payload{*payload}})
}

func parsePortRule(rule api.PortRule) (fleet.PortRule, error) {
	priority, priorityErr := call.ParsePriority(cmp.Or(rule.Priority, "normal"))
	lifetime, lifetimeErr := call.ParseLifetime(rule.LifetimeSeconds)
	return fleet.PortRule{Port: rule.Port, Priority: priority, Lifetime: lifetime, IsLiveOnly: rule.IsLiveOnly, IsUnstaged: rule.IsUnstaged}, cmp.Or(priorityErr, lifetimeErr)
}

func AddCustomer(r *call.Request) (any, error) {
	var body api.Customer
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	if body.Bucket != (api.Bucket{}) {
		return nil, call.NewError(api.CodeInvalidRequest, "bucket is set; add the customer first, and then POST /v1/fleet/customers/{name}/bucket")
	}
	customer := fleet.Customer{Name: body.Name, Quota: fleet.Quota(body.Quota)}
	for _, requested := range body.PortRules {
		rule, err := parsePortRule(requested)
		if err != nil {
			return nil, err
		}
		customer.PortRules = append(customer.PortRules, rule)
	}
	return addRecords(r, fleet.Records{Customers: []fleet.Customer{customer}},
		func(added fleet.Records) any { return convertCustomer(added.Customers[0]) })
}

func RemoveCustomer(r *call.Request) (any, error) {
	customer, err := r.ResolveCustomer(r.Incoming.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return removeRecords(r, fleet.Records{Customers: []fleet.Customer{*customer}})
}

// SetPortRule replaces the rule of one port. A rule that has only defaults is removed.
func SetPortRule(r *call.Request) (any, error) {
	var body api.PortRule
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	rule, err := parsePortRule(body)
	if err != nil {
		return nil, err
	}
	return updateCustomer(r, func(customer *fleet.Customer) {
		customer.PortRules = slices.DeleteFunc(slices.Clone(customer.PortRules), func(other fleet.PortRule) bool { return other.Port == rule.Port })
		if rule != (fleet.PortRule{Port: rule.Port}) {
			customer.PortRules = append(customer.PortRules, rule)
		}
	})
}
