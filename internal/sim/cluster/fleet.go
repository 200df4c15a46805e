package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/fleetapi"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// Names in the built-in fleets. Every cluster has the account Operator.
const (
	Operator       = "operator"
	DemoCustomer   = "demo"
	DemoEngineer   = "demo-engineer"
	SecondCustomer = "acme"
	SecondEngineer = "acme-engineer"
)

// The indexes of DemoEngineer's devices.
const (
	profileDeviceIndex = iota
	wireGuardDeviceIndex
	socksDeviceIndex
)

const (
	uplinkBPS   = 2_000_000
	downlinkBPS = 50_000_000
	// recorderLimitBytes holds a pass of ten minutes.
	recorderLimitBytes = 4 << 30
)

// Fleet describes a cluster's nodes, users and schedule.
type Fleet struct {
	Name string `json:"name"`
	workload.Scenario
	Stations   []string            `json:"stations"`
	Spacecraft []deploy.Spacecraft `json:"spacecraft"`
	Customers  []fleet.Customer    `json:"customers"`
	Accounts   []deploy.Account    `json:"accounts"`
	Contacts   []workload.Contact  `json:"contacts"`
	Radio      []workload.Radio    `json:"radio"`
	// IsPeriodic repeats Contacts every Duration seconds, for ever.
	IsPeriodic bool `json:"is_periodic"`
	// OrbitSeed, if not 0, replaces Contacts: each period is booked from a generated constellation.
	OrbitSeed uint64 `json:"orbit_seed"`
}

// AddDemoCustomer gives DemoCustomer the first payload on every spacecraft, and adds DemoEngineer.
func (f *Fleet) AddDemoCustomer() {
	f.addCustomer(DemoCustomer)
	f.Accounts = append(f.Accounts, deploy.Account{Name: DemoEngineer, Customer: DemoCustomer, Devices: []string{"profile", "wireguard", "socks"}})
	for index := range f.Spacecraft {
		others := slices.DeleteFunc(f.Spacecraft[index].Customers, func(name string) bool { return name == DemoCustomer })
		f.Spacecraft[index].Customers = slices.Insert(others, 0, DemoCustomer)
	}
}

func (f *Fleet) addCustomer(name string) {
	if !slices.ContainsFunc(f.Customers, func(customer fleet.Customer) bool { return customer.Name == name }) {
		f.Customers = append(f.Customers, fleet.Customer{Name: name})
	}
}

func (f *Fleet) addEngineer(name, customer string) {
	f.addCustomer(customer)
	f.Accounts = append(f.Accounts, deploy.Account{Name: name, Customer: customer, Devices: []string{"laptop"}})
}

// BuildWorkloadFleet returns exactly the fleet that a workload names. Each engineer has one device.
func BuildWorkloadFleet(source *workload.Workload) *Fleet {
	stations, spacecraft := source.ListNodes()
	result := &Fleet{Name: "workload", Scenario: source.Scenario, Stations: stations, Contacts: source.Contacts, Radio: source.Radio}
	customersBySpacecraft, hasEngineer := map[string][]string{}, map[string]bool{}
	for _, row := range source.Traffic {
		if !hasEngineer[row.Engineer] {
			hasEngineer[row.Engineer] = true
			result.addEngineer(row.Engineer, row.Customer)
		}
		if customers := customersBySpacecraft[row.Spacecraft]; !slices.Contains(customers, row.Customer) {
			customersBySpacecraft[row.Spacecraft] = append(customers, row.Customer)
		}
	}
	for _, name := range spacecraft {
		result.Spacecraft = append(result.Spacecraft, deploy.Spacecraft{Name: name, Customers: customersBySpacecraft[name]})
	}
	return result
}

// BuildPlanFleet returns the nodes that contacts names. Its schedule is shifted, so that the first contact starts at second 0. contacts must not be empty.
func BuildPlanFleet(contacts []fleet.Contact) *Fleet {
	source := &workload.Workload{Scenario: workload.Scenario{GatewayCount: 3, BackhaulDelayMS: 10}}
	origin := slices.MinFunc(contacts, func(a, b fleet.Contact) int { return cmp.Compare(a.Start, b.Start) }).Start.ToTime()
	for _, contact := range contacts {
		for _, row := range fleetapi.ConvertContact(&contact) {
			source.Contacts = append(source.Contacts, workload.Contact{
				Station: row.Station, Spacecraft: row.Spacecraft, Start: row.Start.Sub(origin).Seconds(), End: row.End.Sub(origin).Seconds(),
				UplinkBPS: int64(row.UplinkBPS), DownlinkBPS: int64(row.DownlinkBPS),
			})
			source.Duration = max(source.Duration, row.End.Sub(origin).Seconds())
		}
	}
	result := BuildWorkloadFleet(source)
	result.Name = "plan"
	result.AddDemoCustomer()
	return result
}

// BuildSmallFleet returns 3 spacecraft, 3 stations with recorders, and 2 customers. Every minute,
// each spacecraft has a pass of 40 s with an overlapping handover, and a gap of 20 s.
func BuildSmallFleet() *Fleet {
	result := &Fleet{
		Name: "small", Scenario: workload.Scenario{Duration: 60, GatewayCount: 3, BackhaulDelayMS: 10, RecorderLimitBytes: recorderLimitBytes},
		Stations: []string{"gs-01", "gs-02", "gs-03"}, IsPeriodic: true,
	}
	for index, station := range result.Stations {
		name, start := fmt.Sprintf("sat-%03d", index+1), float64(20*index)
		result.Spacecraft = append(result.Spacecraft, deploy.Spacecraft{Name: name, Customers: []string{SecondCustomer}})
		result.addContact(station, name, start, start+23)
		result.addContact(result.Stations[(index+1)%len(result.Stations)], name, start+17, start+40)
	}
	result.AddDemoCustomer()
	result.addEngineer(SecondEngineer, SecondCustomer)
	return result
}

// BuildKovarraFleet returns 300 spacecraft, 24 stations with recorders, and 2,000 engineers. Its passes are booked from orbits.
func BuildKovarraFleet() *Fleet {
	const spacecraftCount, stationCount, customerCount, engineerCount = 300, 24, 100, 2000
	result := &Fleet{
		Name: "kovarra", Scenario: workload.Scenario{Duration: 12 * 3600, GatewayCount: 3, BackhaulDelayMS: 30, RecorderLimitBytes: recorderLimitBytes},
		IsPeriodic: true, OrbitSeed: 1,
	}
	formatCustomer := func(index int) string { return fmt.Sprintf("cust-%03d", index%customerCount+1) }
	for index := range spacecraftCount {
		result.Spacecraft = append(result.Spacecraft, deploy.Spacecraft{Name: fmt.Sprintf("sat-%03d", index+1), Customers: []string{formatCustomer(index)}})
	}
	for index := range stationCount {
		result.Stations = append(result.Stations, fmt.Sprintf("gs-%02d", index+1))
	}
	result.AddDemoCustomer()
	for index := range engineerCount - 1 {
		result.addEngineer(fmt.Sprintf("eng-%04d", index+1), formatCustomer(index))
	}
	return result
}

func (f *Fleet) addContact(station, spacecraft string, start, end float64) {
	f.Contacts = append(f.Contacts, workload.Contact{
		Station: station, Spacecraft: spacecraft, Start: start, End: end, UplinkBPS: uplinkBPS, DownlinkBPS: downlinkBPS,
	})
}
