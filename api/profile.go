package api

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"strings"
)

// ProfileVersion is the version of the profile format.
const ProfileVersion = 1

// Profile is the file that gives one account access to one cluster. It holds secrets.
type Profile struct {
	Version  int              `json:"version"`
	Gateways []ProfileGateway `json:"gateways"`
	// CACertificate is the cluster's certificate authority, in PEM.
	CACertificate string `json:"ca_certificate"`
	Token         string `json:"token"`

	// DevicePrivateKey and GatewayPublicKey are WireGuard keys, in base64. An
	// operator's profile has no device.
	DevicePrivateKey string     `json:"device_private_key,omitempty"`
	DeviceAddress    netip.Addr `json:"device_address,omitzero"`
	GatewayPublicKey string     `json:"gateway_public_key,omitempty"`
	// FloatingEndpoint, if set, is the HOST:PORT that stock WireGuard clients use for all gateways.
	FloatingEndpoint string `json:"floating_endpoint,omitempty"`
	// Prefixes are the destinations that are routed into the VPN.
	Prefixes []netip.Prefix `json:"prefixes,omitempty"`
	// Login lets passvpn login replace the credentials. A login file has only this, and no Token.
	Login *ProfileLogin `json:"login,omitempty"`
}

// ProfileLogin says where to sign in. It has no Issuer if the customer admits only CI jobs.
type ProfileLogin struct {
	Customer string   `json:"customer"`
	Issuer   string   `json:"issuer,omitempty"`
	ClientID string   `json:"client_id,omitempty"`
	Scopes   []string `json:"scopes,omitempty"`
}

// ProfileGateway gives the addresses of one gateway.
type ProfileGateway struct {
	// Name is the DNS name that the gateway's certificate must hold.
	Name string `json:"name"`
	// APIURL is https://HOST:PORT.
	APIURL string `json:"api_url"`
	// WireGuardEndpoint is HOST:PORT.
	WireGuardEndpoint string `json:"wireguard_endpoint,omitempty"`
}

// LoadProfile reads and validates a profile file.
func LoadProfile(path string) (*Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	profile, err := ParseProfile(data)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	return profile, nil
}

// ParseProfile decodes and validates the content of a profile file.
func ParseProfile(data []byte) (*Profile, error) {
	var profile Profile
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := json.Unmarshal(data, &profile); err != nil {
		return nil, fmt.Errorf("expected a JSON profile in UTF-8: %w", err)
	}
	if err := profile.Validate(); err != nil {
		return nil, err
	}
	// Unknown keys are checked after the version, which explains them better.
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(new(Profile)); err != nil {
		return nil, err
	}
	return &profile, nil
}

// Validate checks the fields that every use of a profile needs.
func (p *Profile) Validate() error {
	switch {
	case p.Version != ProfileVersion:
		return fmt.Errorf("version is %d, expected %d", p.Version, ProfileVersion)
	case len(p.Gateways) == 0:
		return errors.New("gateways is empty")
	case p.Token == "" && p.Login == nil || strings.ContainsFunc(p.Token, func(r rune) bool { return r <= ' ' || r > '~' }):
		return errors.New("token must be printable ASCII without spaces, and not empty")
	case !x509.NewCertPool().AppendCertsFromPEM([]byte(p.CACertificate)):
		return errors.New("ca_certificate holds no PEM certificate")
	}
	for index, gateway := range p.Gateways {
		if gateway.Name == "" {
			return fmt.Errorf("gateways[%d].name is empty", index)
		}
		if parsed, err := url.Parse(gateway.APIURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return fmt.Errorf("gateways[%d].api_url is %q, expected https://HOST:PORT", index, gateway.APIURL)
		}
	}
	return nil
}

// GenerateToken returns a new token secret.
func GenerateToken() string { return "pvpn_" + rand.Text() }

// HashToken returns the form of a token secret that the registry stores.
func HashToken(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}
