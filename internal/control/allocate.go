package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The ranges from which addresses are allocated.
var (
	SpacecraftRange = netip.MustParsePrefix("10.128.0.0/12")
	DeviceRange     = netip.MustParsePrefix("10.144.0.0/15")
)

const (
	spacecraftPrefixBits = 24
	// firstHostOffset skips the network address and the address of the edge.
	firstHostOffset = 2
)

// IDCounters holds the highest ID ever used of each kind.
type IDCounters struct {
	Spacecraft fleet.SpacecraftID `json:"spacecraft" cbor:"Spacecraft"`
	Customer   fleet.CustomerID   `json:"customer" cbor:"Customer"`
	Engineer   fleet.EngineerID   `json:"engineer" cbor:"Engineer"`
	Device     fleet.DeviceID     `json:"device" cbor:"Device"`
	// DeviceAddress, if valid, is the highest address that a lost device may have had.
	DeviceAddress netip.Addr `json:"device_address,omitzero" cbor:"DeviceAddress,omitzero"`
}

// completeRecords fills the zero IDs, references, addresses and shards of added.
func completeRecords(current *fleet.Registry, added *fleet.Records, lastIDs *IDCounters) error {
	for index := range added.Groups {
		row := &added.Groups[index]
		if row.Epoch = max(row.Epoch, 1); len(current.Groups) > 0 {
			row.Epoch, row.IsAdded = 1, true
		}
	}
	spacecraft, spacecraftErr := allocateIDs("spacecraft", added.Spacecraft, &lastIDs.Spacecraft, func(row *fleet.Spacecraft) *fleet.SpacecraftID { return &row.ID })
	customer, customerErr := allocateIDs("customer", added.Customers, &lastIDs.Customer, func(row *fleet.Customer) *fleet.CustomerID { return &row.ID })
	engineer, engineerErr := allocateIDs("engineer", added.Engineers, &lastIDs.Engineer, func(row *fleet.Engineer) *fleet.EngineerID { return &row.ID })
	device, deviceErr := allocateIDs("device", added.Devices, &lastIDs.Device, func(row *fleet.Device) *fleet.DeviceID { return &row.ID })
	if err := cmp.Or(spacecraftErr, customerErr, engineerErr, deviceErr); err != nil {
		return err
	}
	for index, row := range added.Payloads {
		added.Payloads[index].Spacecraft, added.Payloads[index].Customer = cmp.Or(row.Spacecraft, spacecraft), cmp.Or(row.Customer, customer)
	}
	for index, row := range added.Engineers {
		if added.Engineers[index].Role = cmp.Or(row.Role, fleet.AccessEngineer); row.Role != fleet.AccessOperator {
			added.Engineers[index].Customer = cmp.Or(row.Customer, customer)
		}
	}
	for index, row := range added.Devices {
		added.Devices[index].Engineer = cmp.Or(row.Engineer, engineer)
	}
	for index, row := range added.Tokens {
		added.Tokens[index].Engineer = cmp.Or(row.Engineer, engineer)
		if device != 0 && added.Devices[0].Engineer == added.Tokens[index].Engineer {
			added.Tokens[index].Device = cmp.Or(row.Device, device)
		}
	}
	if len(added.Spacecraft)+len(added.Payloads) == 0 {
		return allocateDeviceAddresses(current, added, *lastIDs)
	}
	allocateShards(current, added)
	return cmp.Or(allocatePrefixes(current, added), allocatePayloadAddresses(current, added), allocateDeviceAddresses(current, added, *lastIDs))
}

// allocateIDs returns the ID of the only row, or 0 if there are several or none.
func allocateIDs[ID ~uint32, V any](kind string, rows []V, last *ID, getID func(*V) *ID) (ID, error) {
	used := *last
	for index := range rows {
		id := *getID(&rows[index])
		if id != 0 && id <= used {
			return 0, fmt.Errorf("%w: %s ID %d is not above the last used ID %d", ErrConflict, kind, id, used)
		}
		*last = max(*last, id)
	}
	for index := range rows {
		if id := getID(&rows[index]); *id == 0 {
			if *last == math.MaxUint32 {
				return 0, fmt.Errorf("%w: no %s ID is left", ErrConflict, kind)
			}
			*last++
			*id = *last
		}
	}
	if len(rows) != 1 {
		return 0, nil
	}
	return *getID(&rows[0]), nil
}

// allocateShards puts each spacecraft on the shard that has the fewest.
func allocateShards(current *fleet.Registry, added *fleet.Records) {
	spacecraftCounts := map[fleet.GroupID]int{}
	for _, row := range slices.Concat(current.Spacecraft, added.Spacecraft) {
		spacecraftCounts[row.Shard]++
	}
	for index, row := range added.Spacecraft {
		if row.Shard != 0 {
			continue
		}
		best := fleet.GroupID(1)
		for shard := best; int(shard) < len(current.Groups)+len(added.Groups); shard++ {
			if spacecraftCounts[shard] < spacecraftCounts[best] {
				best = shard
			}
		}
		added.Spacecraft[index].Shard = best
		spacecraftCounts[best]++
	}
}

func addOffset(address netip.Addr, offset uint32) netip.Addr {
	octets := address.As4()
	binary.BigEndian.PutUint32(octets[:], binary.BigEndian.Uint32(octets[:])+offset)
	return netip.AddrFrom4(octets)
}

// allocatePrefixes gives spacecraft N block N of SpacecraftRange, or the next free one. Block 0 is reserved.
func allocatePrefixes(current *fleet.Registry, added *fleet.Records) error {
	isUsed := map[netip.Prefix]bool{}
	for _, row := range slices.Concat(current.Spacecraft, added.Spacecraft) {
		isUsed[row.Prefix] = true
	}
	blockCount := uint32(1)<<(spacecraftPrefixBits-SpacecraftRange.Bits()) - 1
	for index := range added.Spacecraft {
		row := &added.Spacecraft[index]
		for attempt := uint32(0); !row.Prefix.IsValid(); attempt++ {
			if attempt == blockCount {
				return fmt.Errorf("%w: %s has no free prefix for spacecraft %q", ErrConflict, SpacecraftRange, row.Name)
			}
			block := 1 + (uint32(row.ID)-1+attempt)%blockCount
			if prefix := netip.PrefixFrom(addOffset(SpacecraftRange.Addr(), block<<(32-spacecraftPrefixBits)), spacecraftPrefixBits); !isUsed[prefix] {
				row.Prefix, isUsed[prefix] = prefix, true
			}
		}
	}
	return nil
}

func allocatePayloadAddresses(current *fleet.Registry, added *fleet.Records) error {
	prefixes, isUsed := map[fleet.SpacecraftID]netip.Prefix{}, map[netip.Addr]bool{}
	for _, row := range slices.Concat(current.Spacecraft, added.Spacecraft) {
		prefixes[row.ID] = row.Prefix
		for _, address := range row.RetiredAddresses {
			isUsed[address] = true
		}
	}
	for _, row := range added.Payloads {
		isUsed[row.Address] = true
	}
	for index, row := range added.Payloads {
		prefix := prefixes[row.Spacecraft]
		if row.Address.IsValid() || !prefix.Addr().Is4() {
			continue
		}
		address := addOffset(prefix.Addr(), firstHostOffset)
		for isUsed[address] || current.GetPayloadByAddress(address) != nil {
			address = addOffset(address, 1)
		}
		if !prefix.Contains(address.Next()) {
			return fmt.Errorf("%w: %s has no free address for payload %q", ErrConflict, prefix, row.Name)
		}
		added.Payloads[index].Address, isUsed[address] = address, true
	}
	return nil
}

// findNextDeviceAddress continues after the highest address in DeviceRange.
func findNextDeviceAddress(lastIDs IDCounters, deviceLists ...[]fleet.Device) netip.Addr {
	next := addOffset(DeviceRange.Addr(), firstHostOffset)
	if lastIDs.DeviceAddress.Is4() {
		next = lastIDs.DeviceAddress.Next()
	}
	for _, rows := range deviceLists {
		for _, row := range rows {
			if DeviceRange.Contains(row.Address) && !row.Address.Less(next) {
				next = row.Address.Next()
			}
		}
	}
	return next
}

func allocateDeviceAddresses(current *fleet.Registry, added *fleet.Records, lastIDs IDCounters) error {
	next := findNextDeviceAddress(lastIDs, current.Devices, added.Devices)
	for index, row := range added.Devices {
		if row.Address.IsValid() {
			continue
		}
		if !DeviceRange.Contains(next.Next()) {
			return fmt.Errorf("%w: %s has no free address for device %q", ErrConflict, DeviceRange, row.Name)
		}
		added.Devices[index].Address, next = next, next.Next()
	}
	return nil
}
