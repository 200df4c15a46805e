package httpapi

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (r *request) getFleet() (any, error) {
	canSeeAccount := func(id fleet.EngineerID) bool {
		return id == r.account.ID || r.canManageDevicesOf(id)
	}
	records := &r.registry.Records
	return api.Fleet{
		Version:    records.Version,
		Stations:   convertAll(records.Stations, convertStation),
		Recorders:  convertSelected(records.Recorders, func(fleet.Recorder) bool { return r.account.Role == fleet.AccessOperator }, convertRecorder),
		Spacecraft: convertSelected(records.Spacecraft, func(s fleet.Spacecraft) bool { return r.canSeeSpacecraft(&s) }, convertSpacecraft),
		Payloads:   convertSelected(records.Payloads, func(p fleet.Payload) bool { return r.canSeePayload(&p) }, r.convertPayload),
		Customers:  convertSelected(records.Customers, func(c fleet.Customer) bool { return r.canSeeCustomer(c.ID) }, r.convertVisibleCustomer),
		Engineers:  convertSelected(records.Engineers, func(e fleet.Engineer) bool { return r.canSeeCustomer(e.Customer) && r.canSeeRecordOf(e.ID) }, r.convertEngineer),
		Devices:    convertSelected(records.Devices, func(d fleet.Device) bool { return canSeeAccount(d.Engineer) }, r.convertDevice),
		Tokens:     convertSelected(records.Tokens, func(t fleet.Token) bool { return canSeeAccount(t.Engineer) }, r.convertToken),
		Grants:     r.listVisibleGrants(),
	}, nil
}

func (r *request) getTarget() (any, error) {
	payload, err := r.resolvePayload(r.incoming.PathValue("target"))
	if err != nil {
		return nil, err
	}
	return r.convertPayload(*payload), nil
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

func (r *request) convertPayload(payload fleet.Payload) api.Payload {
	return api.Payload{
		Name: payload.Name, Spacecraft: r.getSpacecraftName(payload.Spacecraft), Customer: r.getCustomerName(payload.Customer), Address: payload.Address,
	}
}

func (r *request) convertVisibleCustomer(customer fleet.Customer) api.Customer {
	if r.account.IsRestricted {
		customer.Bucket = fleet.Bucket{}
	}
	return convertCustomer(customer)
}

func convertCustomer(customer fleet.Customer) api.Customer {
	customer.Bucket.SecretAccessKey = ""
	return api.Customer{Name: customer.Name, Bucket: api.Bucket(customer.Bucket), Quota: api.Quota(customer.Quota.ApplyDefaults()), PortRules: convertAll(customer.PortRules, func(rule fleet.PortRule) api.PortRule {
		return api.PortRule{Port: rule.Port, Priority: rule.Priority.String(), LifetimeSeconds: rule.Lifetime.Seconds(), IsLiveOnly: rule.IsLiveOnly, IsUnstaged: rule.IsUnstaged}
	})}
}

// addRecords commits new records, and responds with what convert makes of them.
func (r *request) addRecords(records fleet.Records, convert func(added fleet.Records) any) (any, error) {
	result, err := r.changeRegistry(r.buildRequestID(), control.RegistryChange{Add: records})
	if err != nil {
		return nil, err
	}
	return convert(result.Added), nil
}

func (r *request) removeRecords(records fleet.Records) (any, error) {
	result, err := r.changeRegistry(r.buildRequestID(), control.RegistryChange{Remove: records})
	return r.describeRemoval(result.RegistryVersion, err)
}

func (r *request) resolveCustomer(name string) (*fleet.Customer, error) {
	customer := r.registry.GetCustomerByName(name)
	if customer == nil || !r.canSeeCustomer(customer.ID) {
		return nil, newNotFoundError("customer", name)
	}
	return customer, nil
}

func (r *request) addStation() (any, error) {
	var body struct {
		api.Station
		Latitude  fleet.Coordinate `json:"latitude"`
		Longitude fleet.Coordinate `json:"longitude"`
	}
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	body.Station.Latitude, body.Station.Longitude = body.Latitude.Degrees, body.Longitude.Degrees
	records := fleet.Records{Stations: []fleet.Station{fleet.Station(body.Station)}}
	return r.addRecords(records, func(added fleet.Records) any { return convertStation(added.Stations[0]) })
}

func (r *request) removeStation() (any, error) {
	return r.removeRecords(fleet.Records{Stations: []fleet.Station{{Name: r.incoming.PathValue("name")}}})
}

func (r *request) addSpacecraft() (any, error) {
	var body api.Spacecraft
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	key, err := parseKey("link_public_key", body.LinkPublicKey)
	if err != nil {
		return nil, err
	}
	spacecraft := fleet.Spacecraft{Name: body.Name, Prefix: body.Prefix, LinkPublicKey: key, QueueLimitBytes: body.QueueLimitBytes}
	return r.addRecords(fleet.Records{Spacecraft: []fleet.Spacecraft{spacecraft}},
		func(added fleet.Records) any { return convertSpacecraft(added.Spacecraft[0]) })
}

func (r *request) addPayload() (any, error) {
	var body api.Payload
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	spacecraft, spacecraftErr := r.resolveSpacecraft(body.Spacecraft)
	customer, customerErr := r.resolveCustomer(body.Customer)
	if err := cmp.Or(spacecraftErr, customerErr); err != nil {
		return nil, err
	}
	records := fleet.Records{Payloads: []fleet.Payload{{Name: body.Name, Spacecraft: spacecraft.ID, Customer: customer.ID, Address: body.Address}}}
	return r.addRecords(records, func(added fleet.Records) any { return r.convertPayload(added.Payloads[0]) })
}

func (r *request) removePayload() (any, error) {
	payload := cmp.Or(r.registry.GetPayloadByName(r.incoming.PathValue("name")), &fleet.Payload{Name: r.incoming.PathValue("name")})
	return r.removeRecords(fleet.Records{Payloads: []fleet.Payload{*payload}})
}

func parsePortRule(rule api.PortRule) (fleet.PortRule, error) {
	priority, priorityErr := parsePriority(cmp.Or(rule.Priority, "normal"))
	lifetime, lifetimeErr := parseLifetime(rule.LifetimeSeconds)
	return fleet.PortRule{Port: rule.Port, Priority: priority, Lifetime: lifetime, IsLiveOnly: rule.IsLiveOnly, IsUnstaged: rule.IsUnstaged}, cmp.Or(priorityErr, lifetimeErr)
}

func (r *request) addCustomer() (any, error) {
	var body api.Customer
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	if body.Bucket != (api.Bucket{}) {
		return nil, newError(api.CodeInvalidRequest, "bucket is set; add the customer first, and then POST /v1/fleet/customers/{name}/bucket")
	}
	customer := fleet.Customer{Name: body.Name, Quota: fleet.Quota(body.Quota)}
	for _, requested := range body.PortRules {
		rule, err := parsePortRule(requested)
		if err != nil {
			return nil, err
		}
		customer.PortRules = append(customer.PortRules, rule)
	}
	return r.addRecords(fleet.Records{Customers: []fleet.Customer{customer}},
		func(added fleet.Records) any { return convertCustomer(added.Customers[0]) })
}

func (r *request) removeCustomer() (any, error) {
	customer, err := r.resolveCustomer(r.incoming.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return r.removeRecords(fleet.Records{Customers: []fleet.Customer{*customer}})
}

// setPortRule replaces the rule of one port. A rule that has only defaults is removed.
func (r *request) setPortRule() (any, error) {
	var body api.PortRule
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	rule, err := parsePortRule(body)
	if err != nil {
		return nil, err
	}
	return r.updateCustomer(func(customer *fleet.Customer) {
		customer.PortRules = slices.DeleteFunc(slices.Clone(customer.PortRules), func(other fleet.PortRule) bool { return other.Port == rule.Port })
		if rule != (fleet.PortRule{Port: rule.Port}) {
			customer.PortRules = append(customer.PortRules, rule)
		}
	})
}
