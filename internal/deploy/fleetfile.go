package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
)

const (
	fileVersion          = 1
	defaultDataRoot      = "/var/lib/passvpn"
	defaultNodePort      = "7400"
	defaultAPIPort       = "7443"
	defaultWireGuardPort = "51820"
	// A spacecraft never changes its shard, so the default leaves two shards each for 12 gateways.
	minDefaultShardCount = 24
	// OperatorAccount is the first account of every deployment.
	OperatorAccount = "operator"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)

// FleetFile is the input of `passvpn cluster init`.
type FleetFile struct {
	Version int `json:"version"`
	Settings
	ShardCount int               `json:"shard_count,omitempty"`
	Gateways   []GatewayEntry    `json:"gateways"`
	Stations   []StationEntry    `json:"stations,omitempty"`
	Recorders  []RecorderEntry   `json:"recorders,omitempty"`
	Spacecraft []SpacecraftEntry `json:"spacecraft,omitempty"`
	Customers  []fleet.Customer  `json:"customers,omitempty"`
	Accounts   []Account         `json:"accounts,omitempty"`
}

// Settings is the part of a fleet file that also applies to nodes that are added later.
type Settings struct {
	// DataRoot is the parent of every node's data directory.
	DataRoot string `json:"data_root,omitempty"`
	// CounterRoot is the parent of a directory for each spacecraft's counter_file.
	CounterRoot string `json:"counter_root,omitempty"`
	// IsCounterOnDataDevice permits a counter on the device of DataRoot, of which the operator must never restore an image.
	IsCounterOnDataDevice bool `json:"counter_on_data_device,omitempty"`
	// FloatingAddress is the host:port that stock WireGuard clients use.
	FloatingAddress string `json:"floating_address,omitempty"`
	// DeadGatewayTimeoutSeconds is copied to every gateway's configuration.
	DeadGatewayTimeoutSeconds uint32 `json:"dead_gateway_timeout_s,omitempty"`
	// CertificateLifetimeSeconds is the lifetime of lease certificates. 0 means 30 days.
	CertificateLifetimeSeconds uint32  `json:"certificate_lifetime_s,omitempty"`
	Radios                     []Radio `json:"radios,omitempty"`
}

// GatewayEntry is a gateway whose omitted addresses are the default ports of Host.
type GatewayEntry struct {
	fleet.Gateway
	Host string `json:"host,omitempty"`
}

// Radio is a node that provides modems. One that is not simulated gets only an identity.
type Radio struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	IsSimulated bool   `json:"is_simulated,omitempty"`
}

// StationEntry is a station. Radios defaults to all simulated radios.
type StationEntry struct {
	Name       string           `json:"name"`
	Latitude   fleet.Coordinate `json:"latitude"`
	Longitude  fleet.Coordinate `json:"longitude"`
	IsDraining bool             `json:"is_draining,omitempty"`
	Radios     []string         `json:"radios,omitempty"`
	// AntennaCount defaults to fleet.DefaultAntennaCount. 0 is unlimited.
	AntennaCount *int `json:"antenna_count,omitempty"`
}

// SpacecraftEntry is a spacecraft. Radio defaults to each simulated radio in turn.
type SpacecraftEntry struct {
	Spacecraft
	Radio string `json:"radio,omitempty"`
}

// ReadFleetFile decodes a fleet file. InitializeDirectory validates its content.
func ReadFleetFile(filePath string) (*FleetFile, error) {
	var file FleetFile
	return &file, node.ReadJSONFile(filePath, &file)
}

// BuildRecord returns the gateway's registry record.
func (e GatewayEntry) BuildRecord() (fleet.Gateway, error) {
	record := e.Gateway
	if e.Host == "" && (record.NodeAddress == "" || record.APIAddress == "" || record.WireGuardAddress == "") {
		return record, fmt.Errorf("gateway %q: expected host, or all of node_address, api_address and wireguard_address", e.Name)
	}
	record.NodeAddress = cmp.Or(record.NodeAddress, net.JoinHostPort(e.Host, defaultNodePort))
	record.APIAddress = cmp.Or(record.APIAddress, net.JoinHostPort(e.Host, defaultAPIPort))
	record.WireGuardAddress = cmp.Or(record.WireGuardAddress, net.JoinHostPort(e.Host, defaultWireGuardPort))
	if err := cmp.Or(checkAddress("node_address", record.NodeAddress), checkAddress("api_address", record.APIAddress),
		checkAddress("wireguard_address", record.WireGuardAddress)); err != nil {
		return record, fmt.Errorf("gateway %q: %w", e.Name, err)
	}
	return record, nil
}

func checkAddress(setting, address string) error {
	host, portText, _ := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if _, err := netip.ParseAddr(host); err != nil && !namePattern.MatchString(host) || portErr != nil || port == 0 {
		return fmt.Errorf("%s is %q, expected an IP address or host name and one port", setting, address)
	}
	return nil
}

func (s *Settings) validateSettings() error {
	if s.DataRoot != "" && !path.IsAbs(s.DataRoot) {
		return fmt.Errorf("data_root is %q, expected an absolute path", s.DataRoot)
	}
	dataRoot := path.Clean(cmp.Or(s.DataRoot, defaultDataRoot))
	if s.CounterRoot != "" && (!path.IsAbs(s.CounterRoot) || strings.HasPrefix(path.Clean(s.CounterRoot)+"/", dataRoot+"/")) {
		return fmt.Errorf("counter_root is %q, expected an absolute path on another device than %s", s.CounterRoot, dataRoot)
	}
	for _, radio := range s.Radios {
		if !namePattern.MatchString(radio.Name) {
			return fmt.Errorf("radio name is %q, expected ASCII letters, digits and - _ . only", radio.Name)
		}
		if err := checkAddress("address of radio "+radio.Name, radio.Address); err != nil {
			return err
		}
	}
	if s.FloatingAddress == "" {
		return nil
	}
	if floating, _ := netip.ParseAddrPort(s.FloatingAddress); floating.Addr().Is6() {
		return fmt.Errorf("floating_address is %q, expected an IPv4 address or a host name", s.FloatingAddress)
	}
	return checkAddress("floating_address", s.FloatingAddress)
}

// getCounterRoot returns "" if the settings give the spacecraft no counter.
func (s *Settings) getCounterRoot() string {
	if s.CounterRoot == "" && s.IsCounterOnDataDevice {
		return path.Join(cmp.Or(s.DataRoot, defaultDataRoot), "_counters") // No node has this name.
	}
	return s.CounterRoot
}

func (s *Settings) requireCounterRoot() error {
	if s.getCounterRoot() == "" {
		return errors.New(`spacecraft need a rollback counter: set "counter_root" to a directory on their separate non-volatile memory, ` +
			`or "counter_on_data_device" to true if an image of their disk is never restored`)
	}
	return nil
}

func (s *Settings) findRadio(name string) *Radio {
	if index := slices.IndexFunc(s.Radios, func(radio Radio) bool { return radio.Name == name }); index >= 0 {
		return &s.Radios[index]
	}
	return nil
}

func buildGatewayRecords(entries []GatewayEntry) (records []fleet.Gateway, err error) {
	if len(entries) == 0 {
		return nil, errors.New("gateways is empty, expected 3 or more (1 for a trial)")
	}
	for _, entry := range entries {
		record, err := entry.BuildRecord()
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (f *FleetFile) buildDescription() (description Description, err error) {
	switch {
	case f.Version != fileVersion:
		return description, fmt.Errorf("version is %d, expected %d", f.Version, fileVersion)
	case f.ShardCount < 0 || f.ShardCount > control.MaxShardCount:
		return description, fmt.Errorf("shard_count is %d, expected 1 to %d", f.ShardCount, control.MaxShardCount)
	}
	description = Description{
		ShardCount: cmp.Or(f.ShardCount, max(minDefaultShardCount, control.ComputeShardCount(len(f.Gateways), len(f.Spacecraft)))),
		Customers:  f.Customers, Accounts: append([]Account{{Name: OperatorAccount}}, f.Accounts...),
	}
	for _, entry := range f.Stations {
		if entry.Latitude.IsSet != entry.Longitude.IsSet {
			return description, fmt.Errorf("station %q: expected both latitude and longitude, or neither", entry.Name)
		}
		description.Stations = append(description.Stations, fleet.Station{
			Name: entry.Name, Latitude: entry.Latitude.Degrees, Longitude: entry.Longitude.Degrees, IsDraining: entry.IsDraining,
			AntennaCount: *cmp.Or(entry.AntennaCount, new(fleet.DefaultAntennaCount)),
		})
	}
	for _, entry := range f.Recorders {
		record, err := entry.BuildRecord(description.Recorders)
		if err != nil {
			return description, err
		}
		description.Recorders = append(description.Recorders, record)
	}
	for _, entry := range f.Spacecraft {
		if _, err := orbit.ParseTLE(entry.TLE); entry.TLE != "" && err != nil {
			return description, fmt.Errorf("spacecraft %q: invalid tle: %w", entry.Name, err)
		}
		description.Spacecraft = append(description.Spacecraft, entry.Spacecraft)
	}
	description.Gateways, err = buildGatewayRecords(f.Gateways)
	if err == nil && len(f.Spacecraft) > 0 {
		err = f.requireCounterRoot()
	}
	return description, cmp.Or(err, f.validateSettings(), f.checkCustomerReferences())
}

// checkCustomerReferences also rejects an account without a customer, which would be an operator.
func (f *FleetFile) checkCustomerReferences() error {
	isCustomer := map[string]bool{}
	for _, customer := range f.Customers {
		isCustomer[customer.Name] = true
	}
	for _, account := range f.Accounts {
		if !isCustomer[account.Customer] {
			return fmt.Errorf("account %q has customer %q, which is not in customers", account.Name, account.Customer)
		}
	}
	for _, entry := range f.Spacecraft {
		for _, customer := range entry.Customers {
			if !isCustomer[customer] {
				return fmt.Errorf("spacecraft %q has customer %q, which is not in customers", entry.Name, customer)
			}
		}
	}
	return nil
}
