package deploy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/site"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

const bootstrapFile = "bootstrap.json"

// WriteNode writes a node's directory from Records, with a new certificate for its key.
// A gateway's bootstrap file names only its peers, because it joins a running cluster.
func (d *Directory) WriteNode(name string) error {
	return d.writeNode(fleet.NewRegistry(d.Records), name, buildBootstrapWriter(d.buildPeerBootstrap()))
}

// bootstrapWriter writes a gateway's bootstrap file.
type bootstrapWriter func(path string) error

func buildBootstrapWriter(bootstrap control.Bootstrap) bootstrapWriter {
	return func(path string) error { return WriteJSONFile(path, bootstrap) }
}

func (d *Directory) buildPeerBootstrap() control.Bootstrap {
	return control.Bootstrap{Records: fleet.Records{Version: d.Records.Version, Gateways: d.Records.Gateways, Groups: d.Records.Groups}}
}

// ReplaceUsedBootstrapFiles gives each gateway's directory the bootstrap file of WriteNode. The cluster must be running.
// With its first file, a reinstalled gateway would not know of later ones, and would start a second cluster.
func (d *Directory) ReplaceUsedBootstrapFiles() error {
	for _, record := range d.Records.Gateways {
		name := filepath.Join(d.GetNodePath(record.Name), bootstrapFile)
		if _, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) { // It was not added from this deployment directory.
			continue
		}
		if err := WriteJSONFile(name, d.buildPeerBootstrap()); err != nil {
			return err
		}
	}
	return nil
}

// HasFirstBootstrapFile reports whether a gateway's directory still has the bootstrap file of InitializeDirectory.
// That of a restore does not count, because its gateways serve nothing until the stations have reported.
func (d *Directory) HasFirstBootstrapFile() bool {
	return d.RestoredVersion == 0 && slices.ContainsFunc(d.Records.Gateways, func(record fleet.Gateway) bool {
		existing, err := readBootstrapFile(filepath.Join(d.GetNodePath(record.Name), bootstrapFile))
		return err == nil && !existing.HasOnlyPeers()
	})
}

// WriteNodeOffline is WriteNode for a cluster that may not have started yet.
// It keeps the bootstrap file of InitializeDirectory or RestoreBackup, unless Records shows that the cluster has run since.
func (d *Directory) WriteNodeOffline(name string) error {
	existing, err := readBootstrapFile(filepath.Join(d.GetNodePath(name), bootstrapFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; correct or delete that file, and repeat the command", err)
	}
	if existing.HasOnlyPeers() || existing.Records.Version < d.Records.Version {
		return d.WriteNode(name)
	}
	return d.writeNode(fleet.NewRegistry(d.Records), name, func(string) error { return nil })
}

// readBootstrapFile omits the idempotency keys.
func readBootstrapFile(path string) (control.Bootstrap, error) {
	file, err := os.Open(path)
	if err != nil {
		return control.Bootstrap{}, err
	}
	defer file.Close()
	return gateway.DecodeBootstrapFile(file, checkKeyRecord)
}

// UpdateSiteNodes writes the directories of the stations and recorders again, so that one which is installed from its directory finds a registered gateway.
func (d *Directory) UpdateSiteNodes() error {
	for _, record := range d.Records.Recorders {
		if err := d.WriteRecorder(&record, 0); err != nil {
			return err
		}
	}
	for _, record := range d.Records.Stations {
		if d.checkRadios(record.Name) != nil { // It was not added from this deployment directory.
			continue
		}
		if err := d.WriteNode(record.Name); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) writeNode(registry *fleet.Registry, name string, writeBootstrap bootstrapWriter) error {
	switch {
	case registry.GetGateway(name) != nil:
		return d.writeGateway(registry.GetGateway(name), writeBootstrap)
	case registry.GetStation(name) != nil:
		return d.writeStation(name)
	case registry.GetRecorder(name) != nil:
		return d.WriteRecorder(registry.GetRecorder(name), 0)
	case registry.GetSpacecraftByName(name) != nil:
		return d.writeSpacecraft(registry, registry.GetSpacecraftByName(name))
	case d.findRadio(name) != nil:
		return d.writeRadio(d.findRadio(name))
	}
	return fmt.Errorf("no gateway, station, recorder, spacecraft or radio has the name %q", name)
}

// writeNodeFiles writes the identity, the configuration and the systemd unit.
// It decodes the node's existing configuration into config, which embeds common, and then
// calls updateConfig. Settings that the operator added to that file are therefore kept.
func (d *Directory) writeNodeFiles(name string, role fleet.Role, hosts []string, config any, common *node.Config, updateConfig func()) error {
	directory := d.GetNodePath(name)
	configPath := filepath.Join(directory, "config.json")
	if err := node.ReadJSONFile(configPath, config); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; correct or delete that file, and repeat the command", err)
	}
	identity, err := d.WriteIdentity(directory, name, role, hosts...)
	if err != nil {
		return err
	}
	common.Version, common.Name, common.CAFile = identity.Version, identity.Name, filepath.Base(identity.CAFile)
	common.CertificateFile, common.PrivateKeyFile = filepath.Base(identity.CertificateFile), filepath.Base(identity.PrivateKeyFile)
	common.DataDirectory = path.Join(cmp.Or(d.DataRoot, defaultDataRoot), name)
	updateConfig()
	return errors.Join(WriteJSONFile(configPath, config), d.writeUnit(name, role, config))
}

// getListenAddress binds all interfaces, because an advertised address may be
// translated or floating. A loopback address stays as it is.
func getListenAddress(advertised string) string {
	host, port, _ := net.SplitHostPort(advertised)
	switch address := net.ParseIP(host); {
	case address.IsLoopback() || host == "localhost":
		return advertised
	case address != nil && address.To4() == nil:
		return "[::]:" + port
	}
	return ":" + port
}

func (d *Directory) writeGateway(record *fleet.Gateway, writeBootstrap bootstrapWriter) error {
	if err := writeBootstrap(filepath.Join(d.GetNodePath(record.Name), bootstrapFile)); err != nil {
		return err
	}
	hosts := []string{"127.0.0.1"} // for the health check of a floating address
	for _, address := range []string{record.APIAddress, d.FloatingAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hosts = append(hosts, host)
		}
	}
	var config gateway.Config
	return d.writeNodeFiles(record.Name, fleet.RoleGateway, hosts, &config, &config.Config, func() {
		floating, _ := netip.ParseAddrPort(d.FloatingAddress) // A host name belongs to a load balancer.
		config.ListenAddress, config.FloatingAddress = getListenAddress(record.NodeAddress), floating.Addr()
		config.APIListenAddress, config.WireGuardListenAddress = getListenAddress(record.APIAddress), getListenAddress(record.WireGuardAddress)
		config.BootstrapFile, config.GenerationFile = bootstrapFile, "generation"
		config.WireGuardPrivateKey, config.PreviousWireGuardPrivateKey = d.WireGuardPrivateKey, d.PreviousWireGuardPrivateKey
		config.LinkPrivateKey, config.LinkCertificate, config.BucketKey = d.LinkPrivateKey, d.signLinkCertificate(), d.GetBucketKey()
		config.DeadGatewayTimeoutSeconds, config.CertificateLifetimeSeconds = d.DeadGatewayTimeoutSeconds, d.CertificateLifetimeSeconds
	})
}

func (d *Directory) writeRestoredGeneration(name string) error {
	if generation := fleet.GetGeneration(d.RestoredVersion); generation > 0 {
		return WriteJSONFile(filepath.Join(d.GetNodePath(name), site.GenerationFileName), generation)
	}
	return nil
}

func (d *Directory) writeStation(name string) error {
	if err := d.checkRadios(name); err != nil {
		return err
	}
	if err := d.writeRestoredGeneration(name); err != nil {
		return err
	}
	var config station.Config
	return d.writeNodeFiles(name, fleet.RoleStation, nil, &config, &config.Config, func() {
		config.Peers, config.Radios = d.ListGatewayAddresses(), d.RadiosByNode[name]
		for _, radio := range d.RadiosByNode[name] {
			config.Peers[radio] = d.findRadio(radio).Address
		}
	})
}

func (d *Directory) writeSpacecraft(registry *fleet.Registry, record *fleet.Spacecraft) error {
	key := d.SpacecraftKeys[record.Name]
	if pki.DerivePublicKey(key) != record.LinkPublicKey {
		return fmt.Errorf("%s does not hold the link key of spacecraft %q", d.getSecretsPath(), record.Name)
	}
	if err := cmp.Or(d.checkRadios(record.Name), d.CheckCounter(record.Name)); err != nil {
		return err
	}
	radios := d.RadiosByNode[record.Name]
	radio := d.findRadio(radios[int(record.ID-1)%len(radios)])
	var config spacecraft.Config
	return d.writeNodeFiles(record.Name, fleet.RoleSpacecraft, nil, &config, &config.Config, func() {
		applyRegistry(&config, registry, record)
		config.Radio, config.Peers = radio.Name, map[string]string{radio.Name: radio.Address}
		config.LinkPrivateKey, config.GroundPublicKey = key, d.FirstLinkPublicKey
		config.LinkAuthorityPublicKey = session.DeriveAuthorityPublicKey(d.LinkAuthorityKey)
		if config.CounterFile == "" {
			config.CounterFile, config.IsCounterOnDataDevice = path.Join(d.getCounterRoot(), record.Name, "counter"), d.IsCounterOnDataDevice
		}
	})
}

// applyRegistry sets what a spacecraft's configuration takes from the registry.
func applyRegistry(config *spacecraft.Config, registry *fleet.Registry, record *fleet.Spacecraft) {
	config.ID, config.Prefix, config.Payloads = record.ID, record.Prefix, nil
	config.QueueLimitBytes, config.DownlinkLimitBytes = record.QueueLimitBytes, cmp.Or(record.DownlinkLimitBytes, config.DownlinkLimitBytes)
	for _, payload := range registry.ListSpacecraftPayloads(record.ID) {
		config.Payloads = append(config.Payloads, spacecraft.PayloadConfig{
			Address: payload.Address, Customer: payload.Customer, PortRules: registry.GetCustomer(payload.Customer).PortRules,
			TUNName: fmt.Sprintf("pvpn%d-%d", record.ID, payload.Address.As4()[3]),
		})
	}
}

// CheckCounter fails unless the settings or its existing configuration give a spacecraft a counter_file.
func (d *Directory) CheckCounter(name string) error {
	var existing spacecraft.Config
	_ = node.ReadJSONFile(filepath.Join(d.GetNodePath(name), "config.json"), &existing) // writeNodeFiles reports an invalid file.
	if err := d.requireCounterRoot(); err != nil && existing.CounterFile == "" {
		return fmt.Errorf("%s: %w", d.getSecretsPath(), err)
	}
	return nil
}

// checkRadios fails unless a station or spacecraft has radios, all of them known.
func (d *Directory) checkRadios(name string) error {
	radios := d.RadiosByNode[name]
	if len(radios) == 0 || slices.ContainsFunc(radios, func(radio string) bool { return d.findRadio(radio) == nil }) {
		return fmt.Errorf("%s: radios_by_node[%q] is %q, expected names from radios", d.getSecretsPath(), name, radios)
	}
	return nil
}

func (d *Directory) writeRadio(radio *Radio) error {
	const scheduleFile = "schedule.json"
	if !radio.IsSimulated {
		_, err := d.WriteIdentity(d.GetNodePath(radio.Name), radio.Name, fleet.RoleRadio)
		return err
	}
	if err := WriteJSONFile(filepath.Join(d.GetNodePath(radio.Name), scheduleFile), json.RawMessage(node.DefaultRadioSchedule)); err != nil {
		return err
	}
	var config node.SimulatedRadioConfig
	return d.writeNodeFiles(radio.Name, fleet.RoleRadio, nil, &config, &config.Config, func() {
		config.ListenAddress, config.ScheduleFile = getListenAddress(radio.Address), scheduleFile
	})
}
