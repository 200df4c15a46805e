package deploy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// WriteFile replaces a file atomically and durably. Only its owner can read it.
func WriteFile(path string, content []byte) error {
	if err := vfs.CreateDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	return vfs.ReplaceFile(path, content)
}

// WriteJSONFile is WriteFile for the indented JSON of value.
func WriteJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(content, '\n'))
}

// WriteIdentity issues a node's certificate, writes its identity files into
// directory, and returns a configuration that names them. See pki.Authority.IssueCertificate for hosts.
func (d *Deployment) WriteIdentity(directory, name string, role fleet.Role, hosts ...string) (node.Config, error) {
	config := node.Config{
		Version: node.ConfigVersion, Name: name, CAFile: filepath.Join(directory, "ca.pem"),
		CertificateFile: filepath.Join(directory, "certificate.pem"), PrivateKeyFile: filepath.Join(directory, "key.pem"),
	}
	// The running node renews the lease of its key. Nothing would renew that of a new key, which may be installed much later.
	certificate, _ := os.ReadFile(config.CertificateFile) // Without both files, the node gets a new key.
	key, _ := os.ReadFile(config.PrivateKeyFile)
	pair, err := d.issueCertificates(pki.KeyPair{Certificate: string(certificate), PrivateKey: string(key)}, name, role, hosts)
	if err != nil {
		return config, err
	}
	return config, errors.Join(
		WriteFile(config.CAFile, []byte(d.Authority.Certificate)),
		WriteFile(config.CertificateFile, []byte(pair.Certificate)),
		WriteFile(config.PrivateKeyFile, []byte(pair.PrivateKey)),
	)
}

func (d *Deployment) issueCertificates(previous pki.KeyPair, name string, role fleet.Role, hosts []string) (pki.KeyPair, error) {
	pair, err := d.Authority.ReissueCertificate(previous, name, role, hosts...)
	if err != nil || !role.HasLease() {
		return pair, err
	}
	return d.Authority.AppendLease(pair, time.Now().Add(d.ClockOffset), cmp.Or(d.certificateLifetime, pki.DefaultLifetime))
}

// ListGatewayAddresses returns the node address of each gateway, as node.Config.Peers holds them.
func (d *Deployment) ListGatewayAddresses() map[string]string {
	addresses := map[string]string{}
	for _, gateway := range d.Records.Gateways {
		addresses[gateway.Name] = gateway.NodeAddress
	}
	return addresses
}

// BuildProfile returns the profile of one of the deployment's Credentials.
func (d *Deployment) BuildProfile(credential Credential) *api.Profile {
	profile := &api.Profile{
		Version: api.ProfileVersion, CACertificate: d.Authority.Certificate, Token: credential.Token,
		GatewayPublicKey: pki.DerivePublicKey(d.WireGuardPrivateKey).String(),
		Prefixes:         []netip.Prefix{control.SpacecraftRange},
	}
	for _, gateway := range d.Records.Gateways {
		profile.Gateways = append(profile.Gateways, api.Gateway(gateway).BuildProfileEntry())
	}
	if credential.Device != 0 {
		profile.DevicePrivateKey, profile.DeviceAddress = credential.PrivateKey.String(), d.Records.Devices[credential.Device-1].Address
	}
	return profile
}

// FormatWireGuardConfig returns the wg-quick file of a profile that has a device.
func FormatWireGuardConfig(profile *api.Profile) []byte {
	var prefixes []string
	for _, prefix := range profile.Prefixes {
		prefixes = append(prefixes, prefix.String())
	}
	return fmt.Appendf(nil, `[Interface]
PrivateKey = %s
Address = %s/32
MTU = %d

[Peer]
PublicKey = %s
Endpoint = %s
AllowedIPs = %s
PersistentKeepalive = 25
`, profile.DevicePrivateKey, profile.DeviceAddress, tunnel.MTU, profile.GatewayPublicKey, cmp.Or(profile.FloatingEndpoint, profile.Gateways[0].WireGuardEndpoint), strings.Join(prefixes, ", "))
}
