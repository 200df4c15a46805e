package deploy

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"passvpn/internal/control"
	"passvpn/internal/fleet"
	"passvpn/internal/link/session"
	"passvpn/internal/node"
	"passvpn/internal/node/gateway"
	"passvpn/internal/node/spacecraft"
	"passvpn/internal/node/station"
	"passvpn/internal/pki"
	"passvpn/internal/sim/channel"
)

//go:embed node.service
var unitTemplate string

// WriteNode writes a node's directory from Records, with a new certificate.
// A gateway's bootstrap file names only its peers, because it joins a running cluster.
func (d *Directory) WriteNode(name string) error {
	peers := fleet.Records{Gateways: d.Records.Gateways, Groups: d.Records.Groups}
	return d.writeNode(fleet.NewRegistry(d.Records), name, control.Bootstrap{Records: peers})
}

func (d *Directory) writeNode(registry *fleet.Registry, name string, bootstrap control.Bootstrap) error {
	switch {
	case registry.GetGateway(name) != nil:
		return d.writeGateway(registry.GetGateway(name), bootstrap)
	case registry.GetStation(name) != nil:
		return d.writeStation(name)
	case registry.GetSpacecraftByName(name) != nil:
		return d.writeSpacecraft(registry, registry.GetSpacecraftByName(name))
	case d.findRadio(name) != nil:
		return d.writeRadio(d.findRadio(name))
	}
	return fmt.Errorf("no gateway, station, spacecraft or radio has the name %q", name)
}

// writeNodeFiles writes the identity, the configuration and the systemd unit.
func (d *Directory) writeNodeFiles(name string, role fleet.Role, hosts []string, buildConfig func(node.Config) any) error {
	directory := d.GetNodePath(name)
	common, err := d.WriteIdentity(directory, name, role, hosts...)
	if err != nil {
		return err
	}
	for _, file := range []*string{&common.CAFile, &common.CertificateFile, &common.PrivateKeyFile} {
		*file = filepath.Base(*file)
	}
	common.DataDirectory = path.Join(cmp.Or(d.DataRoot, defaultDataRoot), name)
	capabilities := map[fleet.Role]string{fleet.RoleSpacecraft: "CAP_NET_ADMIN"}[role]
	unit := strings.NewReplacer("{role}", string(role), "{name}", name, "{capabilities}", capabilities).Replace(unitTemplate)
	return errors.Join(
		WriteJSONFile(filepath.Join(directory, "config.json"), buildConfig(common)),
		WriteFile(filepath.Join(directory, "passvpn-"+string(role)+".service"), []byte(unit)),
	)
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

func (d *Directory) writeGateway(record *fleet.Gateway, bootstrap control.Bootstrap) error {
	const bootstrapFile = "bootstrap.json"
	if err := WriteJSONFile(filepath.Join(d.GetNodePath(record.Name), bootstrapFile), bootstrap); err != nil {
		return err
	}
	hosts := []string{"127.0.0.1"} // for the health check of a floating address
	for _, address := range []string{record.APIAddress, d.FloatingAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hosts = append(hosts, host)
		}
	}
	return d.writeNodeFiles(record.Name, fleet.RoleGateway, hosts, func(common node.Config) any {
		common.ListenAddress = getListenAddress(record.NodeAddress)
		floating, _ := netip.ParseAddrPort(d.FloatingAddress) // A host name belongs to a load balancer.
		return gateway.Config{
			PreviousWireGuardPrivateKey: d.PreviousWireGuardPrivateKey, Config: common, BootstrapFile: bootstrapFile, GenerationFile: "generation", FloatingAddress: floating.Addr(),
			APIListenAddress: getListenAddress(record.APIAddress), WireGuardListenAddress: getListenAddress(record.WireGuardAddress),
			WireGuardPrivateKey: d.WireGuardPrivateKey, LinkPrivateKey: d.LinkPrivateKey, DeadGatewayTimeoutSeconds: d.DeadGatewayTimeoutSeconds,
			CertificateLifetimeSeconds: d.CertificateLifetimeSeconds, LinkCertificate: d.signLinkCertificate(),
		}
	})
}

func (d *Directory) writeStation(name string) error {
	if err := d.checkRadios(name); err != nil {
		return err
	}
	return d.writeNodeFiles(name, fleet.RoleStation, nil, func(common node.Config) any {
		common.Peers = d.ListGatewayAddresses()
		for _, radio := range d.RadiosByNode[name] {
			common.Peers[radio] = d.findRadio(radio).Address
		}
		return station.Config{Config: common, Radios: d.RadiosByNode[name]}
	})
}

func (d *Directory) writeSpacecraft(registry *fleet.Registry, record *fleet.Spacecraft) error {
	key := d.SpacecraftKeys[record.Name]
	if pki.DerivePublicKey(key) != record.LinkPublicKey {
		return fmt.Errorf("%s does not hold the link key of spacecraft %q", d.getSecretsPath(), record.Name)
	}
	if err := d.checkRadios(record.Name); err != nil {
		return err
	}
	radios := d.RadiosByNode[record.Name]
	radio := d.findRadio(radios[int(record.ID-1)%len(radios)])
	config := spacecraft.Config{
		ID: record.ID, Prefix: record.Prefix, Radio: radio.Name, LinkPrivateKey: key, GroundPublicKey: d.FirstLinkPublicKey,
		QueueLimitBytes: record.QueueLimitBytes, DownlinkLimitBytes: record.DownlinkLimitBytes,
		LinkAuthorityPublicKey: session.DeriveAuthorityPublicKey(d.LinkAuthorityKey),
	}
	for _, payload := range registry.ListSpacecraftPayloads(record.ID) {
		config.Payloads = append(config.Payloads, spacecraft.PayloadConfig{
			Address: payload.Address, Customer: payload.Customer, PortRules: registry.GetCustomer(payload.Customer).PortRules,
			TUNName: fmt.Sprintf("pvpn%d-%d", record.ID, payload.Address.As4()[3]),
		})
	}
	return d.writeNodeFiles(record.Name, fleet.RoleSpacecraft, nil, func(common node.Config) any {
		config.Config, config.Peers = common, map[string]string{radio.Name: radio.Address}
		return config
	})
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
	schedule := channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true}
	if err := WriteJSONFile(filepath.Join(d.GetNodePath(radio.Name), scheduleFile), schedule); err != nil {
		return err
	}
	return d.writeNodeFiles(radio.Name, fleet.RoleRadio, nil, func(common node.Config) any {
		common.ListenAddress = getListenAddress(radio.Address)
		return channel.Config{Config: common, ScheduleFile: scheduleFile}
	})
}
