package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/sim/powerloss"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

const (
	// maxSocketDirectoryBytes leaves room for a file name within the 107 bytes of a Unix socket's path.
	maxSocketDirectoryBytes = 85
	// configWriterCount lets the fsync calls of many nodes share a journal commit.
	configWriterCount = 64
)

func (c *Cluster) createSocketDirectory() (err error) {
	if c.socketDirectory = c.joinPath(".sockets"); len(c.socketDirectory) <= maxSocketDirectoryBytes {
		return os.MkdirAll(c.socketDirectory, 0o700)
	}
	// The link lets the next launcher remove the directory if this one is killed. TMPDIR may be too long as well.
	const parent, pattern = "/tmp", "passvpn-sockets-*"
	link := c.joinPath(".temporary-sockets")
	previous, _ := os.Readlink(link)
	if isLeftOver, _ := filepath.Match(filepath.Join(parent, pattern), previous); isLeftOver {
		_ = os.RemoveAll(previous) // Another user's directory stays.
	}
	if c.socketDirectory, err = os.MkdirTemp(parent, pattern); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(link), os.Symlink(c.socketDirectory, link))
}

func (c *Cluster) getPayloadSocket(payload *fleet.Payload) string {
	return filepath.Join(c.socketDirectory, payload.Address.String())
}

func (c *Cluster) getBootstrapFile() string { return c.joinPath("config", "bootstrap.json") }

func (c *Cluster) listBucketNetworks() []netip.Prefix {
	if c.options.IsFirstRelease {
		return nil
	}
	networks := []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
	if c.options.Part != nil && c.options.Network != (loopback{}) {
		networks = append(networks, netip.MustParsePrefix("240.0.0.0/4")) // The other parts have these addresses.
	}
	return networks
}

// getCounterFile is outside the spacecraft's data directory, so that it outlasts a wipe or a rollback of that.
func (c *Cluster) getCounterFile(name string) string {
	if c.options.IsFirstRelease {
		return ""
	}
	return filepath.Join(cmp.Or(c.options.SpacecraftDirectory, c.options.Directory), "rollback_counters", name)
}

func formatRadioName(index int) string { return fmt.Sprintf("radio-%d", index+1) }

// nodeSpec is what distinguishes one node's configuration.
type nodeSpec struct {
	name          string
	role          fleet.Role
	listenAddress string
	peers         map[string]string
	buildConfig   func(common node.Config) any
}

func (c *Cluster) writeConfigs() error {
	specs := slices.Concat(c.listGatewaySpecs(), c.listStationSpecs(), c.listRecorderSpecs(), c.listRadioSpecs(), c.listSpacecraftSpecs())
	specs = slices.DeleteFunc(specs, func(spec nodeSpec) bool { return spec.role != fleet.RoleRadio && !c.isLocalNode(c.getHost(spec.name)) })
	roleByName := map[string]fleet.Role{}
	for _, spec := range specs {
		if otherRole := roleByName[spec.name]; otherRole != "" {
			return fmt.Errorf("%q names both a %s and a %s", spec.name, otherRole, spec.role)
		}
		roleByName[spec.name] = spec.role
	}
	var writers errgroup.Group
	writers.SetLimit(configWriterCount)
	for index, spec := range specs {
		path := c.joinPath("config", spec.name, "config.json")
		description := ManifestNode{
			Name: spec.name, Role: spec.role, Command: []string{c.options.Executable, string(spec.role), "--config", path},
			DataDirectory: c.joinPath("data", spec.name), LogFile: c.joinPath("logs", spec.name+".log"),
			ControlSocket: filepath.Join(c.socketDirectory, fmt.Sprint("node-", index)),
		}
		if spec.role == fleet.RoleSpacecraft && c.options.SpacecraftDirectory != "" {
			description.DataDirectory = filepath.Join(c.options.SpacecraftDirectory, spec.name)
		}
		c.processes = append(c.processes, &process{
			node: description, peers: slices.Sorted(maps.Keys(spec.peers)), environment: c.selectEnvironment(spec.name, spec.role), logger: c.options.Logger,
			isLowPriority: c.isLowPriority(spec.role), network: c.options.Network, cpus: c.options.NodeCPUs[spec.name],
		})
		if c.processes[index].host = c.getHost(spec.name); slices.Contains(c.options.PowerLossNodes, spec.name) {
			c.processes[index].disk = &powerloss.Disk{Directory: description.DataDirectory}
		}
		writers.Go(func() error { return c.writeNodeConfig(path, spec, description) })
	}
	writers.Go(c.writeProfiles)
	writers.Go(c.writeRadioSchedule)
	writers.Go(func() error {
		return deploy.WriteJSONFile(c.getBootstrapFile(), control.Bootstrap{Records: c.registry.Records})
	})
	return writers.Wait()
}

func (c *Cluster) writeNodeConfig(path string, spec nodeSpec, description ManifestNode) error {
	host, _, _ := net.SplitHostPort(spec.listenAddress) // A node that only dials has no address.
	common, err := c.state.Deployment.WriteIdentity(filepath.Dir(path), spec.name, spec.role, cmp.Or(host, loopbackHost), "localhost")
	if err != nil {
		return err
	}
	common.DataDirectory, common.ListenAddress, common.Peers = description.DataDirectory, spec.listenAddress, spec.peers
	common.Simulation.ControlSocket = description.ControlSocket
	if c.options.IsPprofEnabled {
		common.PprofAddress = formatAddress(0)
	}
	return deploy.WriteJSONFile(path, spec.buildConfig(common))
}

func (c *Cluster) listGatewaySpecs() (specs []nodeSpec) {
	deployment := c.state.Deployment
	for _, record := range c.registry.Gateways {
		peers := deployment.ListGatewayAddresses()
		delete(peers, record.Name)
		specs = append(specs, nodeSpec{record.Name, fleet.RoleGateway, record.NodeAddress, peers, func(common node.Config) any {
			return gateway.Config{
				Config:        common,
				BootstrapFile: c.getBootstrapFile(), APIListenAddress: record.APIAddress, WireGuardListenAddress: record.WireGuardAddress,
				WireGuardPrivateKey: deployment.WireGuardPrivateKey, LinkPrivateKey: deployment.LinkPrivateKey, BucketKey: deployment.GetBucketKey(),
				BucketNetworks: c.listBucketNetworks(),
			}
		}})
	}
	return specs
}

func (c *Cluster) listStationSpecs() (specs []nodeSpec) {
	peers, radios := c.state.Deployment.ListGatewayAddresses(), []string{}
	for _, radio := range c.listRadioSpecs() {
		peers[radio.name], radios = radio.listenAddress, append(radios, radio.name)
	}
	for _, record := range c.registry.Stations {
		specs = append(specs, nodeSpec{record.Name, fleet.RoleStation, "", peers, func(common node.Config) any {
			return station.Config{Config: c.addBackhaulDelay(common), Radios: radios}
		}})
	}
	return specs
}

func (c *Cluster) listRecorderSpecs() (specs []nodeSpec) {
	for _, record := range c.registry.Recorders {
		specs = append(specs, nodeSpec{record.Name, fleet.RoleRecorder, record.Address, c.state.Deployment.ListGatewayAddresses(), func(common node.Config) any {
			return recorder.Config{Config: c.addBackhaulDelay(common), LimitBytes: uint64(c.state.Fleet.RecorderLimitBytes)}
		}})
	}
	return specs
}

func (c *Cluster) addBackhaulDelay(common node.Config) node.Config {
	if c.options.Network == (loopback{}) {
		common.Simulation.BackhaulDelayMS = c.state.Fleet.BackhaulDelayMS
	}
	return common
}

func (c *Cluster) listRadioSpecs() (specs []nodeSpec) {
	for index, recordFile := range c.ListRadioRecordFiles() {
		specs = append(specs, nodeSpec{formatRadioName(index), fleet.RoleRadio, c.getRadioAddress(index), nil, func(common node.Config) any {
			config := node.SimulatedRadioConfig{Config: common, ScheduleFile: c.getRadioScheduleFile()}
			if c.options.IsRadioRecorded {
				config.RecordFile = recordFile
			}
			return config
		}})
	}
	return specs
}

func (c *Cluster) listSpacecraftSpecs() (specs []nodeSpec) {
	deployment, authorityKey := c.state.Deployment, fleet.Key{}
	if !c.options.IsFirstRelease && deployment.LinkAuthorityKey != (fleet.Key{}) {
		authorityKey = session.DeriveAuthorityPublicKey(deployment.LinkAuthorityKey)
	}
	for index, record := range c.registry.Spacecraft {
		if !c.isLocalNode(record.Name) {
			continue
		}
		radioIndex := index % c.state.Fleet.countRadios()
		radio := formatRadioName(radioIndex)
		peers := map[string]string{radio: c.getRadioAddress(radioIndex)}
		specs = append(specs, nodeSpec{record.Name, fleet.RoleSpacecraft, "", peers, func(common node.Config) any {
			return spacecraft.Config{
				Config: common,
				ID:     record.ID, Prefix: record.Prefix, Radio: radio, QueueLimitBytes: record.QueueLimitBytes, DownlinkLimitBytes: record.DownlinkLimitBytes,
				Payloads:          c.listPayloadConfigs(record.ID),
				TrickleIntervalMS: uint32(c.options.TrickleInterval.Milliseconds()), CounterFile: c.getCounterFile(record.Name),
				LinkPrivateKey: deployment.SpacecraftKeys[record.Name], GroundPublicKey: pki.DerivePublicKey(deployment.LinkPrivateKey),
				LinkAuthorityPublicKey: authorityKey,
			}
		}})
	}
	return specs
}

func (c *Cluster) listPayloadConfigs(id fleet.SpacecraftID) (configs []spacecraft.PayloadConfig) {
	for _, payload := range c.registry.ListSpacecraftPayloads(id) {
		config := spacecraft.PayloadConfig{
			Address: payload.Address, Customer: payload.Customer,
			PortRules: c.registry.GetCustomer(payload.Customer).PortRules, TUNName: c.options.TUNNames[payload.Name],
		}
		if config.TUNName == "" {
			config.SocketPath = c.getPayloadSocket(payload)
		}
		configs = append(configs, config)
	}
	return configs
}

func (c *Cluster) writeProfiles() (err error) {
	for account, file := range map[string]string{Operator: operatorProfileFile, DemoEngineer: engineerProfileFile, SecondEngineer: SecondEngineer + ".json"} {
		if profile := c.BuildProfile(account); profile != nil {
			err = errors.Join(err, deploy.WriteJSONFile(c.joinPath(file), profile))
		}
	}
	if deployment := c.state.Deployment; c.hasDemoEngineer() {
		profile := deployment.BuildProfile(deployment.Credentials[DemoEngineer][wireGuardDeviceIndex])
		err = errors.Join(err, deploy.WriteFile(c.joinPath(wireGuardConfigFile), deploy.FormatWireGuardConfig(profile)))
	}
	return err
}
