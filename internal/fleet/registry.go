package fleet

import "net/netip"

// Registry is an immutable, indexed view of Records, safe for concurrent use.
// Lookups return nil for an unknown key. Callers must not modify what they return.
type Registry struct {
	Records

	gatewayByName        map[string]*Gateway
	placementByGroup     map[GroupID]*Placement
	stationByName        map[string]*Station
	spacecraftByID       map[SpacecraftID]*Spacecraft
	spacecraftByName     map[string]*Spacecraft
	payloadByAddress     map[netip.Addr]*Payload
	payloadByName        map[string]*Payload
	customerByID         map[CustomerID]*Customer
	customerByName       map[string]*Customer
	engineerByID         map[EngineerID]*Engineer
	engineerByName       map[string]*Engineer
	deviceByID           map[DeviceID]*Device
	deviceByAddress      map[netip.Addr]*Device
	deviceByPublicKey    map[Key]*Device
	tokenByHash          map[string]*Token
	payloadsBySpacecraft map[SpacecraftID][]*Payload
	payloadsByCustomer   map[CustomerID][]*Payload
	shardCount           int
}

// NewRegistry indexes records and takes ownership of them. It does not validate them.
func NewRegistry(records Records) *Registry {
	registry := &Registry{
		Records:              records,
		gatewayByName:        buildIndex(records.Gateways, func(record *Gateway) string { return record.Name }),
		placementByGroup:     buildIndex(records.Groups, func(record *Placement) GroupID { return record.Group }),
		stationByName:        buildIndex(records.Stations, func(record *Station) string { return record.Name }),
		spacecraftByID:       buildIndex(records.Spacecraft, func(record *Spacecraft) SpacecraftID { return record.ID }),
		spacecraftByName:     buildIndex(records.Spacecraft, func(record *Spacecraft) string { return record.Name }),
		payloadByAddress:     buildIndex(records.Payloads, func(record *Payload) netip.Addr { return record.Address }),
		payloadByName:        buildIndex(records.Payloads, func(record *Payload) string { return record.Name }),
		customerByID:         buildIndex(records.Customers, func(record *Customer) CustomerID { return record.ID }),
		customerByName:       buildIndex(records.Customers, func(record *Customer) string { return record.Name }),
		engineerByID:         buildIndex(records.Engineers, func(record *Engineer) EngineerID { return record.ID }),
		engineerByName:       buildIndex(records.Engineers, func(record *Engineer) string { return record.Name }),
		deviceByID:           buildIndex(records.Devices, func(record *Device) DeviceID { return record.ID }),
		deviceByAddress:      buildIndex(records.Devices, func(record *Device) netip.Addr { return record.Address }),
		deviceByPublicKey:    buildIndex(records.Devices, func(record *Device) Key { return record.PublicKey }),
		tokenByHash:          buildIndex(records.Tokens, func(record *Token) string { return record.Hash }),
		payloadsBySpacecraft: map[SpacecraftID][]*Payload{},
		payloadsByCustomer:   map[CustomerID][]*Payload{},
	}
	for index := range records.Payloads {
		payload := &records.Payloads[index]
		registry.payloadsBySpacecraft[payload.Spacecraft] = append(registry.payloadsBySpacecraft[payload.Spacecraft], payload)
		registry.payloadsByCustomer[payload.Customer] = append(registry.payloadsByCustomer[payload.Customer], payload)
	}
	for _, placement := range records.Groups {
		registry.shardCount = max(registry.shardCount, int(placement.Group))
	}
	return registry
}

func buildIndex[K comparable, V any](records []V, getKey func(*V) K) map[K]*V {
	recordsByKey := make(map[K]*V, len(records))
	for index := range records {
		recordsByKey[getKey(&records[index])] = &records[index]
	}
	return recordsByKey
}

// GetGateway returns the gateway with the given name.
func (r *Registry) GetGateway(name string) *Gateway { return r.gatewayByName[name] }

// GetPlacement returns the placement with the given group.
func (r *Registry) GetPlacement(group GroupID) *Placement { return r.placementByGroup[group] }

// GetStation returns the station with the given name.
func (r *Registry) GetStation(name string) *Station { return r.stationByName[name] }

// GetSpacecraft returns the spacecraft with the given id.
func (r *Registry) GetSpacecraft(id SpacecraftID) *Spacecraft { return r.spacecraftByID[id] }

// GetSpacecraftByName returns the spacecraft with the given name.
func (r *Registry) GetSpacecraftByName(name string) *Spacecraft { return r.spacecraftByName[name] }

// GetPayloadByAddress returns the payload with the given address.
func (r *Registry) GetPayloadByAddress(address netip.Addr) *Payload {
	return r.payloadByAddress[address]
}

// GetPayloadByName returns the payload with the given name.
func (r *Registry) GetPayloadByName(name string) *Payload { return r.payloadByName[name] }

// GetCustomer returns the customer with the given id.
func (r *Registry) GetCustomer(id CustomerID) *Customer { return r.customerByID[id] }

// GetCustomerByName returns the customer with the given name.
func (r *Registry) GetCustomerByName(name string) *Customer { return r.customerByName[name] }

// GetEngineer returns the engineer with the given id.
func (r *Registry) GetEngineer(id EngineerID) *Engineer { return r.engineerByID[id] }

// GetEngineerByName returns the engineer with the given name.
func (r *Registry) GetEngineerByName(name string) *Engineer { return r.engineerByName[name] }

// GetDevice returns the device with the given id.
func (r *Registry) GetDevice(id DeviceID) *Device { return r.deviceByID[id] }

// GetDeviceByAddress returns the device with the given address.
func (r *Registry) GetDeviceByAddress(address netip.Addr) *Device { return r.deviceByAddress[address] }

// GetDeviceByKey returns the device with the given key.
func (r *Registry) GetDeviceByKey(key Key) *Device { return r.deviceByPublicKey[key] }

// GetToken returns the token with the given hash.
func (r *Registry) GetToken(hash string) *Token { return r.tokenByHash[hash] }

// ListSpacecraftPayloads returns the payloads on a spacecraft.
func (r *Registry) ListSpacecraftPayloads(id SpacecraftID) []*Payload {
	return r.payloadsBySpacecraft[id]
}

// ListCustomerPayloads returns the payloads of a customer.
func (r *Registry) ListCustomerPayloads(id CustomerID) []*Payload { return r.payloadsByCustomer[id] }

// CountShards returns the number of custody shards.
func (r *Registry) CountShards() int { return r.shardCount }

// Flow is a device and a payload that may exchange traffic.
type Flow struct {
	Device   *Device
	Payload  *Payload
	Customer *Customer
}

// IsPayloadOfCustomer reports whether customer has a payload at address.
func (r *Registry) IsPayloadOfCustomer(address netip.Addr, customer CustomerID) bool {
	payload := r.GetPayloadByAddress(address)
	return payload != nil && payload.Customer == customer
}

// AuthorizeFlow is the isolation rule, for both directions: it succeeds only if
// the addresses are an unrevoked device and a payload of the same customer, or
// InboxAddress and a payload.
func (r *Registry) AuthorizeFlow(deviceAddress, payloadAddress netip.Addr) (Flow, bool) {
	device, payload := r.GetDeviceByAddress(deviceAddress), r.GetPayloadByAddress(payloadAddress)
	if deviceAddress == InboxAddress && payload != nil {
		customer := r.GetCustomer(payload.Customer)
		return Flow{Device: &Device{ID: InboxDevice, Address: InboxAddress}, Payload: payload, Customer: customer}, customer != nil
	}
	if device == nil || device.IsRevoked || payload == nil {
		return Flow{}, false
	}
	engineer, customer := r.GetEngineer(device.Engineer), r.GetCustomer(payload.Customer)
	if engineer == nil || customer == nil || engineer.Customer != customer.ID {
		return Flow{}, false
	}
	return Flow{Device: device, Payload: payload, Customer: customer}, true
}
