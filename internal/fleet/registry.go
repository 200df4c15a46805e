package fleet

import "net/netip"

// Registry is an immutable, indexed view of Records, safe for concurrent use.
// Lookups return nil for an unknown key. Callers must not modify what they return.
type Registry struct {
	Records

	gatewayByName          map[string]*Gateway
	placementByGroup       map[GroupID]*Placement
	stationByName          map[string]*Station
	recorderByName         map[string]*Recorder
	recorderByStation      map[string]*Recorder
	spacecraftByID         map[SpacecraftID]*Spacecraft
	spacecraftByName       map[string]*Spacecraft
	payloadByAddress       map[netip.Addr]*Payload
	updatePayloadByAddress map[netip.Addr]*Payload
	payloadByName          map[string]*Payload
	customerByID           map[CustomerID]*Customer
	customerByName         map[string]*Customer
	engineerByID           layeredIndex[EngineerID, Engineer]
	engineerByName         layeredIndex[string, Engineer]
	deviceByID             layeredIndex[DeviceID, Device]
	deviceByAddress        layeredIndex[netip.Addr, Device]
	deviceByPublicKey      layeredIndex[Key, Device]
	tokenByHash            layeredIndex[string, Token]
	tombstoneByKey         layeredIndex[TombstoneKey, Tombstone]
	payloadsBySpacecraft   map[SpacecraftID][]*Payload
	payloadsByCustomer     map[CustomerID][]*Payload
	grantsBySubject        map[grantSubject][]*Grant
	grantRevision          GrantRevision
	shardCount             int
	originalShardCount     int
	deviceRevision         DeviceRevision
}

// NewRegistry indexes records and takes ownership of them. It does not validate them.
func NewRegistry(records Records) *Registry { return (&Registry{}).DeriveRegistry(records) }

// DeriveRegistry is NewRegistry, but shares the indexes of the records that it has in common with r.
func (r *Registry) DeriveRegistry(records Records) *Registry {
	next := *r
	next.Records = records
	next.gatewayByName = buildIndex(records.Gateways, func(record *Gateway) string { return record.Name })
	next.placementByGroup = buildIndex(records.Groups, func(record *Placement) GroupID { return record.Group })
	next.stationByName = buildIndex(records.Stations, func(record *Station) string { return record.Name })
	if !IsSameSlice(r.Recorders, records.Recorders) {
		next.indexRecorders()
	}
	if !IsSameSlice(r.Spacecraft, records.Spacecraft) {
		next.spacecraftByID = buildIndex(records.Spacecraft, func(record *Spacecraft) SpacecraftID { return record.ID })
		next.spacecraftByName = buildIndex(records.Spacecraft, func(record *Spacecraft) string { return record.Name })
		next.indexUpdatePayloads()
	}
	if !IsSameSlice(r.Customers, records.Customers) {
		next.customerByID = buildIndex(records.Customers, func(record *Customer) CustomerID { return record.ID })
		next.customerByName = buildIndex(records.Customers, func(record *Customer) string { return record.Name })
	}
	if !IsSameSlice(r.Payloads, records.Payloads) {
		next.indexPayloads()
	}
	next.indexGrants(r)
	next.engineerByID.updateRows(r.Engineers, records.Engineers, func(record *Engineer) EngineerID { return record.ID })
	next.engineerByName.updateRows(r.Engineers, records.Engineers, func(record *Engineer) string { return record.Name })
	next.deviceByID.updateRows(r.Devices, records.Devices, func(record *Device) DeviceID { return record.ID })
	next.deviceByAddress.updateRows(r.Devices, records.Devices, func(record *Device) netip.Addr { return record.Address })
	next.deviceByPublicKey.updateRows(r.Devices, records.Devices, func(record *Device) Key { return record.PublicKey })
	next.tokenByHash.updateRows(r.Tokens, records.Tokens, func(record *Token) string { return record.Hash })
	next.tombstoneByKey.updateRows(r.Tombstones, records.Tombstones, func(record *Tombstone) TombstoneKey { return record.Key })
	next.updateDeviceRevision(r)
	next.shardCount, next.originalShardCount = 0, 0
	for _, placement := range records.Groups {
		if next.shardCount = max(next.shardCount, int(placement.Group)); !placement.IsAdded {
			next.originalShardCount = max(next.originalShardCount, int(placement.Group))
		}
	}
	return &next
}

func (r *Registry) indexRecorders() {
	r.recorderByName, r.recorderByStation = buildIndex(r.Recorders, func(record *Recorder) string { return record.Name }), map[string]*Recorder{}
	for index := range r.Recorders {
		for _, station := range r.Recorders[index].Stations {
			r.recorderByStation[station] = &r.Recorders[index]
		}
	}
}

func (r *Registry) indexPayloads() {
	r.payloadByAddress = buildIndex(r.Payloads, func(record *Payload) netip.Addr { return record.Address })
	r.payloadByName = buildIndex(r.Payloads, func(record *Payload) string { return record.Name })
	r.payloadsBySpacecraft, r.payloadsByCustomer = map[SpacecraftID][]*Payload{}, map[CustomerID][]*Payload{}
	for index := range r.Payloads {
		payload := &r.Payloads[index]
		r.payloadsBySpacecraft[payload.Spacecraft] = append(r.payloadsBySpacecraft[payload.Spacecraft], payload)
		r.payloadsByCustomer[payload.Customer] = append(r.payloadsByCustomer[payload.Customer], payload)
	}
}

// HasDuplicateAccountKey reports whether two engineers share a name, or two devices an address or a key.
func (r *Registry) HasDuplicateAccountKey() bool {
	return r.engineerByName.hasDuplicate || r.deviceByAddress.hasDuplicate || r.deviceByPublicKey.hasDuplicate
}

// GetGateway returns the gateway with the given name.
func (r *Registry) GetGateway(name string) *Gateway { return r.gatewayByName[name] }

// GetPlacement returns the placement with the given group.
func (r *Registry) GetPlacement(group GroupID) *Placement { return r.placementByGroup[group] }

// GetStation returns the station with the given name.
func (r *Registry) GetStation(name string) *Station { return r.stationByName[name] }

// GetRecorder returns the recorder with the given name.
func (r *Registry) GetRecorder(name string) *Recorder { return r.recorderByName[name] }

// GetStationRecorder returns the recorder of the given station.
func (r *Registry) GetStationRecorder(station string) *Recorder { return r.recorderByStation[station] }

// HasGroundNode reports whether a gateway, station or recorder is registered with the given role and name.
func (r *Registry) HasGroundNode(role Role, name string) bool {
	return role == RoleGateway && r.GetGateway(name) != nil || role == RoleStation && r.GetStation(name) != nil ||
		role == RoleRecorder && r.GetRecorder(name) != nil
}

// GetSpacecraft returns the spacecraft with the given id.
func (r *Registry) GetSpacecraft(id SpacecraftID) *Spacecraft { return r.spacecraftByID[id] }

// GetSpacecraftByName returns the spacecraft with the given name.
func (r *Registry) GetSpacecraftByName(name string) *Spacecraft { return r.spacecraftByName[name] }

// GetPayloadByAddress returns the payload with the given address, which may be a built-in one (update.go).
func (r *Registry) GetPayloadByAddress(address netip.Addr) *Payload {
	if payload := r.payloadByAddress[address]; payload != nil {
		return payload
	}
	return r.updatePayloadByAddress[address]
}

// GetPayloadByName returns the payload with the given name.
func (r *Registry) GetPayloadByName(name string) *Payload { return r.payloadByName[name] }

// GetCustomer returns the customer with the given id.
func (r *Registry) GetCustomer(id CustomerID) *Customer { return r.customerByID[id] }

// GetCustomerByName returns the customer with the given name.
func (r *Registry) GetCustomerByName(name string) *Customer { return r.customerByName[name] }

// GetEngineer returns the engineer with the given id.
func (r *Registry) GetEngineer(id EngineerID) *Engineer { return r.engineerByID.getRow(id) }

// GetEngineerByName returns the engineer with the given name.
func (r *Registry) GetEngineerByName(name string) *Engineer { return r.engineerByName.getRow(name) }

// GetDevice returns the device with the given id.
func (r *Registry) GetDevice(id DeviceID) *Device { return r.deviceByID.getRow(id) }

// GetDeviceByAddress returns the device with the given address.
func (r *Registry) GetDeviceByAddress(address netip.Addr) *Device {
	return r.deviceByAddress.getRow(address)
}

// GetDeviceByKey returns the device with the given key.
func (r *Registry) GetDeviceByKey(key Key) *Device { return r.deviceByPublicKey.getRow(key) }

// GetToken returns the token with the given hash.
func (r *Registry) GetToken(hash string) *Token { return r.tokenByHash.getRow(hash) }

// ListSpacecraftPayloads returns the payloads on a spacecraft.
func (r *Registry) ListSpacecraftPayloads(id SpacecraftID) []*Payload {
	return r.payloadsBySpacecraft[id]
}

// ListCustomerPayloads returns the payloads of a customer.
func (r *Registry) ListCustomerPayloads(id CustomerID) []*Payload { return r.payloadsByCustomer[id] }

// CountShards returns the number of custody shards.
func (r *Registry) CountShards() int { return r.shardCount }

// CountOriginalShards returns the number of shards with which the cluster was created.
func (r *Registry) CountOriginalShards() int { return r.originalShardCount }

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
// InboxAddress and a payload, or UpdateSourceAddress and a built-in payload.
func (r *Registry) AuthorizeFlow(deviceAddress, payloadAddress netip.Addr) (Flow, bool) {
	if flow, isAllowed := r.AuthorizeSavedFlow(0, deviceAddress, payloadAddress); isAllowed && r.AllowsTraffic(TrafficLive, flow.Device.ID, deviceAddress) {
		return flow, true
	}
	return Flow{}, false
}

// AuthorizeSavedFlow is AuthorizeFlow for bytes that the device has already saved, so it also accepts a retired device. id is as in findSender.
func (r *Registry) AuthorizeSavedFlow(id DeviceID, deviceAddress, payloadAddress netip.Addr) (Flow, bool) {
	device, payload := r.findSender(id, deviceAddress), r.GetPayloadByAddress(payloadAddress)
	if payload != nil && payload.Customer == OperatorCustomer {
		return Flow{Device: &Device{Address: UpdateSourceAddress}, Payload: payload, Customer: &operatorCustomer}, deviceAddress == UpdateSourceAddress
	}
	if deviceAddress == InboxAddress && payload != nil {
		customer := r.GetCustomer(payload.Customer)
		return Flow{Device: &Device{ID: InboxDevice, Address: InboxAddress}, Payload: payload, Customer: customer}, customer != nil
	}
	if device == nil || payload == nil || !r.AllowsTraffic(TrafficSaved, device.ID, deviceAddress) {
		return Flow{}, false
	}
	customer := r.GetCustomer(payload.Customer)
	if customer == nil || r.FindAccountCustomer(device.Engineer) != customer.ID {
		return Flow{}, false
	}
	return Flow{Device: device, Payload: payload, Customer: customer}, true
}
