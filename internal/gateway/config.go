// Package gateway wires a gateway process.
//
// Core holds everything that runs on the loops, and takes its loops, network,
// disk, wall clock and randomness as parameters, so that the seeded simulator
// runs it unchanged. Run adds the real runtime, the edge and the HTTPS API.
package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// Config is a gateway's configuration file.
type Config struct {
	node.Config
	// BootstrapFile holds a control.Bootstrap in JSON. It seeds a new cluster,
	// and names the peers of a gateway whose data directory is empty.
	BootstrapFile string `json:"bootstrap_file"`
	// GenerationFile, if set, is outside the data directory. It keeps BootstrapFile from seeding a cluster twice,
	// and names the peers of a gateway whose data directory is old.
	// It has no default, because no path is known to outlast that directory. Set it in production, as package deploy does. See journal/restore.md.
	GenerationFile string `json:"generation_file,omitempty"`
	// APIListenAddress (TCP) and WireGuardListenAddress (UDP) are host:port.
	APIListenAddress       string `json:"api_listen_address"`
	WireGuardListenAddress string `json:"wireguard_listen_address"`
	// FloatingAddress is the optional IPv4 address that moves between the gateways' machines.
	FloatingAddress netip.Addr `json:"floating_address,omitzero"`
	// WireGuardPrivateKey and LinkPrivateKey are the same on every gateway.
	WireGuardPrivateKey fleet.Key `json:"wireguard_private_key"`
	LinkPrivateKey      fleet.Key `json:"link_private_key"`
	// PreviousWireGuardPrivateKey, if set, serves the clients that a rotation has not reached yet.
	PreviousWireGuardPrivateKey fleet.Key `json:"previous_wireguard_private_key,omitzero"`
	// LinkCertificate is an encoded session.Certificate for LinkPrivateKey, once that has been rotated.
	LinkCertificate []byte `json:"link_certificate,omitempty"`
	// BucketKey encrypts the buckets' secrets in the registry, and is the same on every gateway. A configuration of release 0.3 has none.
	BucketKey fleet.Key `json:"bucket_key,omitzero"`
	// DeadGatewayTimeoutSeconds is how long a gateway is unreachable before its replicas are rebuilt elsewhere. 0 means 600.
	DeadGatewayTimeoutSeconds uint32 `json:"dead_gateway_timeout_s,omitempty"`
	// CertificateLifetimeSeconds is the lifetime of the lease certificates that this gateway signs. 0 means 30 days.
	CertificateLifetimeSeconds uint32 `json:"certificate_lifetime_s,omitempty"`
	// MemoryLimitBytes is the Go runtime's soft limit, unless live data needs more. 0 means half of the cgroup's or the machine's memory.
	MemoryLimitBytes int64 `json:"memory_limit_bytes,omitempty"`
	// StreamLimit is the count of streams from which this gateway admits only those that each customer is guaranteed. 0 means one for each 32 KiB of the memory limit.
	StreamLimit uint32 `json:"stream_limit,omitempty"`
	// StagingLeadSeconds is how long before AOS a station's spool is filled. Without it, that is 120. 0 stages nothing.
	StagingLeadSeconds *uint32 `json:"staging_lead_s,omitempty"`
	// BucketNetworks lets customers' buckets be in these networks, also over plain HTTP. Without it, they need HTTPS and a public address,
	// so that a customer cannot make a gateway connect to the operator's own hosts. Set it for a store that the operator runs. See journal/bucket-export.md.
	BucketNetworks []netip.Prefix `json:"bucket_networks,omitempty"`
	// MinimizeCPU runs the gateway on one processor while its load fits there, which saves up to a quarter of its CPU time.
	// It is off because it doubles the p99 of save latency. Set it where CPU time is billed or shared. See journal/gateway-cpu.md.
	MinimizeCPU bool `json:"minimize_cpu,omitempty"`

	// installKeys is set by RunFromFile.
	installKeys httpapi.KeyInstaller
}

func (c *Config) getStagingLead() time.Duration {
	if c.StagingLeadSeconds == nil {
		return linkdriver.DefaultStagingLead
	}
	return time.Duration(*c.StagingLeadSeconds) * time.Second
}

// Validate reports the first missing or invalid setting.
func (c *Config) Validate() error {
	switch {
	case c.BootstrapFile == "":
		return newMissingError("bootstrap_file")
	case c.getStagingLead() > backhaul.MaxStagingLead:
		return fmt.Errorf("staging_lead_s is %d, expected at most %.0f", *c.StagingLeadSeconds, backhaul.MaxStagingLead.Seconds())
	case c.APIListenAddress == "":
		return newMissingError("api_listen_address")
	case c.WireGuardListenAddress == "":
		return newMissingError("wireguard_listen_address")
	case c.WireGuardPrivateKey == fleet.Key{}:
		return newMissingError("wireguard_private_key")
	case c.LinkPrivateKey == fleet.Key{}:
		return newMissingError("link_private_key")
	case c.FloatingAddress.IsValid() && !c.FloatingAddress.Is4():
		return fmt.Errorf("invalid gateway configuration: floating_address is %s, expected an IPv4 address", c.FloatingAddress)
	case len(c.LinkCertificate) > 0 && !c.isLinkKeyCertified():
		return errors.New("invalid gateway configuration: link_certificate is not a certificate of link_private_key")
	case c.MetricsAddress != "":
		return errors.New("invalid gateway configuration: metrics_address is set, but a gateway serves /metrics at api_listen_address")
	case c.MemoryLimitBytes < 0:
		return fmt.Errorf("invalid gateway configuration: memory_limit_bytes is %d, expected 0 or more", c.MemoryLimitBytes)
	}
	return nil
}

func (c *Config) isLinkKeyCertified() bool {
	certificate, err := session.DecodeCertificate(c.LinkCertificate)
	return err == nil && certificate.PublicKey == pki.DerivePublicKey(c.LinkPrivateKey)
}

func newMissingError(setting string) error {
	return fmt.Errorf("invalid gateway configuration: %s is missing", setting)
}
