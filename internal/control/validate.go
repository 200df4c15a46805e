package control

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	maxNameBytes    = 128
	maxCommentBytes = 1024
)

// validator keeps the first error found in a registry. A key is duplicated if
// the registry's index of it points to another record.
type validator struct {
	registry *fleet.Registry
	// kind and name identify the record under validation.
	kind, name string
	nodeKinds  map[string]string
	isRetired  map[string]bool
	err        error
}

// validateRegistry checks what may have become invalid since previous, which is valid.
// It relies on cascadeChange for the devices and tokens of removed engineers and revoked devices.
func validateRegistry(previous, registry *fleet.Registry) error {
	if registry.HasDuplicateAccountKey() || slices.ContainsFunc(previous.Customers, func(row fleet.Customer) bool { return registry.GetCustomer(row.ID) == nil }) {
		previous = &fleet.Registry{}
	}
	v := &validator{registry: registry, nodeKinds: map[string]string{}, isRetired: map[string]bool{}}
	for _, name := range registry.RetiredNames {
		v.isRetired[name] = true
	}
	v.checkGateways()
	v.checkGroups()
	hasSameSpacecraft := fleet.IsSameSlice(previous.Spacecraft, registry.Spacecraft)
	if !hasSameSpacecraft || !fleet.IsSameSlice(previous.Gateways, registry.Gateways) ||
		!fleet.IsSameSlice(previous.Stations, registry.Stations) || !fleet.IsSameSlice(previous.RetiredNames, registry.RetiredNames) ||
		!fleet.IsSameSlice(previous.Recorders, registry.Recorders) {
		v.checkStations()
		v.checkRecorders()
		v.checkSpacecraft()
	}
	if !fleet.IsSameSlice(previous.Customers, registry.Customers) {
		v.checkCustomers()
	}
	if !hasSameSpacecraft || !fleet.IsSameSlice(previous.Payloads, registry.Payloads) {
		v.checkPayloads()
	}
	v.checkEngineers(listChangedRows(previous.Engineers, registry.Engineers, func(row *fleet.Engineer) fleet.EngineerID { return row.ID }))
	v.checkDevices(listChangedRows(previous.Devices, registry.Devices, func(row *fleet.Device) fleet.DeviceID { return row.ID }))
	v.checkTokens(listChangedRows(previous.Tokens, registry.Tokens, func(row *fleet.Token) string { return row.Hash }))
	if !fleet.IsSameSlice(previous.Grants, registry.Grants) {
		v.checkGrants(previous.Grants)
	}
	return v.err
}

func listChangedRows[K, V comparable](before, after []V, getKey func(*V) K) (rows []*V) {
	fleet.VisitChangedRows(before, after, getKey, isShallowEqual, func(_, next *V) {
		if next != nil {
			rows = append(rows, next)
		}
	})
	return rows
}

func (v *validator) reportError(cause error, format string, arguments ...any) {
	if v.err == nil {
		v.err = fmt.Errorf("%w: %s %q: %s", cause, v.kind, v.name, fmt.Sprintf(format, arguments...))
	}
}

func isAlphanumeric(character rune) bool {
	return character < utf8.RuneSelf && (unicode.IsLetter(character) || unicode.IsDigit(character))
}

// checkLabel starts a record whose name is free text.
func (v *validator) checkLabel(kind, name string) {
	v.kind, v.name = kind, name
	if len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		v.reportError(ErrInvalid, "name must be UTF-8 of at most %d bytes without control characters", maxNameBytes)
	}
}

// checkName starts a record whose name appears in URLs, file names and certificates.
func (v *validator) checkName(kind, name string) {
	v.checkLabel(kind, name)
	isForbidden := func(character rune) bool {
		return !isAlphanumeric(character) && !strings.ContainsRune("-_.@+", character)
	}
	if name == "" || !isAlphanumeric(rune(name[0])) || strings.ContainsFunc(name, isForbidden) {
		v.reportError(ErrInvalid, "name must begin with an ASCII letter or digit, and contain only those and - _ . @ +")
	}
}

func (v *validator) checkNodeName(kind, name string) {
	v.checkName(kind, name)
	if otherKind := v.nodeKinds[name]; otherKind != "" {
		v.reportError(ErrConflict, "a %s with this name already exists", otherKind)
	}
	if v.isRetired[name] {
		v.reportError(ErrConflict, "a removed node had this name, and its certificate would be valid again; choose another")
	}
	v.nodeKinds[name] = kind
}

func (v *validator) checkHostPort(field, address string) {
	authority := url.URL{Host: address}
	host := authority.Hostname()
	isBareIPv6 := strings.Contains(host, ":") && !strings.HasPrefix(address, "[")
	port, parseErr := strconv.ParseUint(authority.Port(), 10, 16)
	if address != "" && (isBareIPv6 || strings.ContainsAny(host, "[]") || parseErr != nil || port == 0 || host == "" || strings.ContainsFunc(host, unicode.IsSpace)) {
		v.reportError(ErrInvalid, "%s is %q, expected host:port", field, address)
	}
}

func (v *validator) checkGateways() {
	nameByAddress := map[string]string{}
	for _, row := range v.registry.Gateways {
		v.checkNodeName("gateway", row.Name)
		if other := nameByAddress[row.NodeAddress]; other != "" && row.NodeAddress != "" {
			v.reportError(ErrConflict, "shares node_address %s with gateway %q", row.NodeAddress, other)
		}
		nameByAddress[row.NodeAddress] = row.Name
		v.checkHostPort("node_address", row.NodeAddress)
		v.checkHostPort("api_address", row.APIAddress)
		v.checkHostPort("wireguard_address", row.WireGuardAddress)
	}
}

func (v *validator) checkGroups() {
	for group := range fleet.GroupID(max(len(v.registry.Groups), 2)) {
		v.kind, v.name = "group", strconv.Itoa(int(group))
		row := v.registry.GetPlacement(group)
		if row == nil {
			v.reportError(ErrInvalid, "placement is missing; expected the control group 0 and shards numbered from 1")
			return
		}
		if len(row.Replicas) == 0 || len(row.Replicas) > maxControlReplicaCount {
			v.reportError(ErrInvalid, "has %d replicas, expected 1 to %d", len(row.Replicas), maxControlReplicaCount)
		}
		for index, name := range row.Replicas {
			if v.registry.GetGateway(name) == nil {
				v.reportError(ErrConflict, "has a replica on gateway %q, which would not be registered", name)
			}
			if slices.Contains(row.Replicas[:index], name) {
				v.reportError(ErrInvalid, "lists gateway %q twice", name)
			}
		}
	}
}

func (v *validator) checkStations() {
	for _, row := range v.registry.Stations {
		v.checkNodeName("station", row.Name)
		if isInRange := math.Abs(row.Latitude) <= 90 && math.Abs(row.Longitude) <= 180; !isInRange {
			v.reportError(ErrInvalid, "latitude %g or longitude %g is outside ±90 and ±180 degrees", row.Latitude, row.Longitude)
		}
		if row.AntennaCount < 0 || row.AntennaCount > fleet.MaxAntennaCount {
			v.reportError(ErrInvalid, "antenna_count is %d, expected 0 to %d", row.AntennaCount, fleet.MaxAntennaCount)
		}
	}
}

func (v *validator) checkRecorders() {
	recorderByStation := map[string]string{}
	for _, row := range v.registry.Recorders {
		v.checkNodeName("recorder", row.Name)
		if v.checkHostPort("address", row.Address); row.Address == "" {
			v.reportError(ErrInvalid, "address is missing")
		}
		for _, station := range row.Stations {
			if other := recorderByStation[station]; other != "" {
				v.reportError(ErrConflict, "station %q already has recorder %q", station, other)
			} else if v.registry.GetStation(station) == nil {
				v.reportError(ErrConflict, "refers to station %q, which would not be registered", station)
			}
			recorderByStation[station] = row.Name
		}
	}
}

func (v *validator) checkSpacecraft() {
	rows := slices.Clone(v.registry.Spacecraft)
	slices.SortFunc(rows, func(a, b fleet.Spacecraft) int {
		return cmp.Or(a.Prefix.Addr().Compare(b.Prefix.Addr()), cmp.Compare(a.ID, b.ID))
	})
	for index, row := range rows {
		v.checkNodeName("spacecraft", row.Name)
		switch {
		case !row.Prefix.IsValid() || !row.Prefix.Addr().Is4() || row.Prefix != row.Prefix.Masked() || row.Prefix.Overlaps(DeviceRange):
			v.reportError(ErrInvalid, "prefix is %s, expected an IPv4 network outside %s", row.Prefix, DeviceRange)
		case index > 0 && rows[index-1].Prefix.Overlaps(row.Prefix):
			v.reportError(ErrConflict, "prefix %s overlaps that of spacecraft %q", row.Prefix, rows[index-1].Name)
		case v.registry.GetPlacement(row.Shard) == nil:
			v.reportError(ErrInvalid, "shard is %d, expected 1 to %d", row.Shard, v.registry.CountShards())
		case row.LinkPublicKey == fleet.Key{}:
			v.reportError(ErrInvalid, "link_public_key is missing")
		}
	}
}

func (v *validator) checkCustomers() {
	for index, row := range v.registry.Customers {
		v.checkName("customer", row.Name)
		if v.registry.GetCustomerByName(row.Name) != &v.registry.Customers[index] {
			v.reportError(ErrConflict, "already exists")
		}
		hasRule := map[uint16]bool{}
		for _, rule := range row.PortRules {
			switch {
			case hasRule[rule.Port]:
				v.reportError(ErrInvalid, "has two rules for port %d", rule.Port)
			case rule.Priority < fleet.PriorityBulk || rule.Priority > fleet.PriorityExpedited:
				v.reportError(ErrInvalid, "port %d has the unknown priority %d", rule.Port, rule.Priority)
			case rule.Lifetime < 0 || rule.Lifetime > fleet.MaxLifetime:
				v.reportError(ErrInvalid, "port %d has lifetime %s, expected 0 to %s", rule.Port, rule.Lifetime, fleet.MaxLifetime)
			}
			hasRule[rule.Port] = true
		}
	}
}

func (v *validator) checkPayloads() {
	for index, row := range v.registry.Payloads {
		v.checkName("payload", row.Name)
		switch spacecraft := v.registry.GetSpacecraft(row.Spacecraft); {
		case spacecraft == nil:
			v.reportError(ErrConflict, "refers to spacecraft %d, which would not be registered", row.Spacecraft)
		case v.registry.GetCustomer(row.Customer) == nil:
			v.reportError(ErrConflict, "refers to customer %d, which would not be registered", row.Customer)
		case !spacecraft.Prefix.Contains(row.Address.Prev().Prev()) || !spacecraft.Prefix.Contains(row.Address.Next()):
			v.reportError(ErrInvalid, "address is %s, expected one of %s other than the first two and the last", row.Address, spacecraft.Prefix)
		case slices.Contains(spacecraft.RetiredAddresses, row.Address):
			v.reportError(ErrConflict, "address %s belonged to a removed payload", row.Address)
		case v.registry.GetPayloadByAddress(row.Address) != &v.registry.Payloads[index]:
			v.reportError(ErrConflict, "shares address %s with another payload", row.Address)
		}
	}
}

func (v *validator) checkEngineers(rows []*fleet.Engineer) {
	for _, row := range rows {
		v.checkName("engineer", row.Name)
		switch {
		case v.registry.GetEngineerByName(row.Name).ID != row.ID:
			v.reportError(ErrConflict, "already exists")
		case len(row.Groups) > maxGroupSetBytes || !utf8.ValidString(string(row.Groups)):
			v.reportError(ErrInvalid, "its groups have %d bytes, expected UTF-8 of at most %d", len(row.Groups), maxGroupSetBytes)
		case row.Role == fleet.AccessOperator && row.IsRestricted:
			v.reportError(ErrInvalid, "an operator cannot be restricted")
		case row.Role == fleet.AccessOperator:
			if row.Customer != 0 {
				v.reportError(ErrInvalid, "an operator cannot belong to customer %d", row.Customer)
			}
		case row.Role != fleet.AccessAdministrator && row.Role != fleet.AccessEngineer:
			v.reportError(ErrInvalid, "role is %q, expected operator, administrator or engineer", row.Role)
		case v.registry.GetCustomer(row.Customer) == nil:
			v.reportError(ErrConflict, "refers to customer %d, which would not be registered", row.Customer)
		}
	}
}

func (v *validator) checkDevices(rows []*fleet.Device) {
	for _, row := range rows {
		v.checkLabel("device", row.Name)
		switch {
		case !row.IsRevoked && v.registry.GetEngineer(row.Engineer) == nil:
			v.reportError(ErrConflict, "refers to engineer %d, who would not be registered", row.Engineer)
		case row.PublicKey == fleet.Key{}:
			v.reportError(ErrInvalid, "public_key is missing")
		case row.Address == fleet.InboxAddress:
			v.reportError(ErrInvalid, "address %s is reserved for the inbox", row.Address)
		case !DeviceRange.Contains(row.Address):
			v.reportError(ErrInvalid, "address %s is outside %s", row.Address, DeviceRange)
		case v.registry.GetDeviceByAddress(row.Address).ID != row.ID:
			v.reportError(ErrConflict, "shares address %s with another device", row.Address)
		case v.registry.GetDeviceByKey(row.PublicKey).ID != row.ID:
			// The error names the new device, because the old one may be another customer's.
			v.name = v.registry.GetDeviceByKey(row.PublicKey).Name
			v.reportError(ErrConflict, "public key %s is already registered or revoked", row.PublicKey)
		}
	}
}

func (v *validator) checkTokens(rows []*fleet.Token) {
	for _, row := range rows {
		v.checkLabel("token", row.Name)
		switch device := v.registry.GetDevice(row.Device); {
		case len(row.Hash) != 2*sha256.Size || strings.Trim(row.Hash, "0123456789abcdef") != "":
			v.reportError(ErrInvalid, "hash must be a SHA-256 digest in lower-case hex")
		case v.registry.GetEngineer(row.Engineer) == nil:
			v.reportError(ErrConflict, "refers to engineer %d, who would not be registered", row.Engineer)
		case row.Device != 0 && (device == nil || device.IsRevoked || device.Engineer != row.Engineer):
			v.reportError(ErrConflict, "device %d is not an active device of engineer %d", row.Device, row.Engineer)
		}
	}
}
