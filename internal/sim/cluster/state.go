package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	stateVersion       = 1
	spacecraftPerRadio = 64
	// The port indexes are SOCKS, then node, API and WireGuard of each gateway, then the radios, then the recorders.
	socksPortIndex  = 0
	portsPerGateway = 3
)

// state is what the launcher keeps in order to resume a cluster.
type state struct {
	Version    int                `json:"version"`
	Fleet      *Fleet             `json:"fleet"`
	Deployment *deploy.Deployment `json:"deployment"`
	Ports      portRange          `json:"ports"`
	// StartTime is zero until the cluster has been ready once.
	StartTime time.Time `json:"start_time"`
	// PlannedPeriodCount is the number of periods of Fleet.Contacts that were added to the plan.
	PlannedPeriodCount int `json:"planned_period_count"`
}

func (f *Fleet) countRadios() int {
	return max((len(f.Spacecraft)+spacecraftPerRadio-1)/spacecraftPerRadio, min(1, len(f.Stations)))
}

func (f *Fleet) countRecorders() int {
	if f.RecorderLimitBytes == 0 {
		return 0
	}
	return len(f.Stations)
}

func (c *Cluster) getRadioAddress(index int) string {
	return c.state.Ports.getHostAddress(c.options.Network.GetAddress(formatRadioName(index)), 1+portsPerGateway*c.state.Fleet.GatewayCount+index)
}

func (c *Cluster) joinPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}

func (c *Cluster) saveState() error {
	return deploy.WriteJSONFile(c.joinPath("launcher.json"), c.state)
}

// loadState resumes or creates the state, and reserves its ports. It saves nothing.
func (c *Cluster) loadState() error {
	path := c.joinPath("launcher.json")
	switch err := node.ReadJSONFile(path, &c.state); {
	case errors.Is(err, fs.ErrNotExist):
		return c.createState(cmp.Or(c.options.Fleet, BuildSmallFleet()))
	case err != nil:
		return err
	case c.state.Version != stateVersion || c.state.Fleet == nil || c.state.Deployment == nil:
		return fmt.Errorf("%s has version %d, expected %d with a fleet and a deployment", path, c.state.Version, stateVersion)
	case c.options.Fleet != nil && !c.state.Fleet.isResumedBy(*c.options.Fleet):
		return fmt.Errorf("%s holds a cluster with a different fleet (%s): name no fleet to resume it, or use another directory", c.options.Directory, c.state.Fleet.Name)
	}
	listeners, err := c.state.Ports.waitForBlocks()
	if err != nil {
		return fmt.Errorf("resume on the cluster's previous ports: %w", err)
	}
	c.closers = append(c.closers, listeners...)
	return nil
}

// isResumedBy lets a built-in fleet resume a cluster that an earlier release has created without recorders.
func (f *Fleet) isResumedBy(named Fleet) bool {
	if f.RecorderLimitBytes == 0 && named.IsPeriodic {
		named.RecorderLimitBytes = 0
	}
	return reflect.DeepEqual(f, &named)
}

func (c *Cluster) createState(source *Fleet) error {
	if err := source.validateContacts(); err != nil {
		return err
	}
	ports, listeners, err := allocatePorts(1 + portsPerGateway*source.GatewayCount + source.countRadios() + source.countRecorders())
	if err != nil {
		return err
	}
	c.closers = append(c.closers, listeners...)
	if part := c.options.Part; part != nil {
		c.state = state{Version: stateVersion, Fleet: source, Deployment: part.Deployment, Ports: ports, StartTime: part.StartTime}
		return nil
	}
	description, err := source.buildDescription(ports, c.options.Network)
	if err != nil {
		return err
	}
	deployment, err := deploy.Generate(description)
	c.state = state{Version: stateVersion, Fleet: source, Deployment: deployment, Ports: ports}
	return err
}

func (f *Fleet) buildDescription(ports portRange, network Network) (deploy.Description, error) {
	description := deploy.Description{
		ShardCount: control.ComputeShardCount(f.GatewayCount, len(f.Spacecraft)), Customers: f.Customers,
		Accounts: append(slices.Clone(f.Accounts), deploy.Account{Name: Operator}),
	}
	for index, name := range f.ListGateways() {
		host, first := network.GetAddress(name), 1+portsPerGateway*index
		description.Gateways = append(description.Gateways, fleet.Gateway{
			Name: name, NodeAddress: ports.getHostAddress(host, first),
			APIAddress: ports.getHostAddress(host, first+1), WireGuardAddress: ports.getHostAddress(host, first+2),
		})
	}
	for _, name := range f.Stations {
		description.Stations = append(description.Stations, fleet.Station{Name: name})
	}
	for index, station := range f.Stations[:f.countRecorders()] {
		description.Recorders = append(description.Recorders, fleet.Recorder{
			Name: workload.FormatRecorderName(station), Stations: []string{station}, Address: ports.getAddress(1 + portsPerGateway*f.GatewayCount + f.countRadios() + index),
		})
	}
	for _, spacecraft := range f.Spacecraft {
		spacecraft.QueueLimitBytes = cmp.Or(spacecraft.QueueLimitBytes, uint64(f.QueueLimitBytes))
		description.Spacecraft = append(description.Spacecraft, spacecraft)
	}
	if f.OrbitSeed == 0 {
		return description, nil
	}
	constellation, err := orbit.GenerateConstellation(f.OrbitSeed, len(f.Spacecraft), len(f.Stations))
	if err != nil {
		return description, err
	}
	for index, site := range constellation.Sites {
		description.Stations[index].Latitude, description.Stations[index].Longitude = site.Latitude, site.Longitude
		description.Stations[index].AntennaCount = site.AntennaCount
	}
	for index, spacecraft := range constellation.Spacecraft {
		description.Spacecraft[index].TLE = spacecraft.TLE
	}
	return description, nil
}
