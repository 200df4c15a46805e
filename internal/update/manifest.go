// Package update replaces a spacecraft's executable and configuration over the link. See docs/internals/updates.md.
//
// The operator signs a Manifest for each spacecraft, and a job takes it to that spacecraft's Receiver, with the executable.
// The Receiver fills the second slot, and restarts the process. The installed executable then tries that slot, selects one (select.go), and watches its process (supervise.go).
//
// # Invariants
//
//   - Each step is one atomic replacement of the state file. A file is durable before the state names it.
//   - A slot writes no saved data before the state names it as current.
//   - A serial has at most one trial, and its outcome never changes once it has been reported.
//
// No type is safe for concurrent use.
package update

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The limits of a manifest. A request has at most 64 KiB.
const (
	MaxExecutableBytes  = 512 << 20
	maxManifestBytes    = 60_000
	DefaultTrialTimeout = time.Minute
	MinTrialTimeout     = time.Second
	MaxTrialTimeout     = time.Hour
)

// signatureContext keeps these signatures apart from the link certificates of the same key.
const signatureContext = "passvpn update manifest 1"

// Manifest is one update of one spacecraft. It has an executable, a configuration, or both.
type Manifest struct {
	// LinkPublicKey names the spacecraft. A restore can reuse an ID or a name, but not this key.
	LinkPublicKey fleet.Key `json:"link_public_key"`
	// Serial must exceed that of every update that the spacecraft has tried.
	Serial          int64  `json:"serial"`
	SHA256          string `json:"sha256,omitempty"`
	ExecutableBytes int64  `json:"executable_bytes,omitempty"`
	// Config is the configuration file without its link_private_key.
	Config       map[string]json.RawMessage `json:"config,omitempty"`
	TrialTimeout time.Duration              `json:"trial_timeout_ns"`
}

// GetExecutable has a zero digest if the update keeps the executable.
func (m *Manifest) GetExecutable() protocol.File {
	digest, _ := fleet.ParseDigest(m.SHA256) // ParseManifest has checked it.
	return protocol.File{Digest: digest, Bytes: m.ExecutableBytes}
}

// Sign takes the seed of the link authority's key.
func (m *Manifest) Sign(authorityKey fleet.Key) (protocol.Update, error) {
	text, err := json.Marshal(m)
	if err == nil {
		_, err = ParseManifest(string(text))
	}
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(authorityKey[:]), append([]byte(signatureContext), text...))
	return protocol.Update{Manifest: string(text), Signature: [ed25519.SignatureSize]byte(signature)}, err
}

// ParseManifest does not verify a signature.
func ParseManifest(text string) (*Manifest, error) {
	if len(text) > maxManifestBytes {
		return nil, fmt.Errorf("the manifest has %d bytes, expected at most %d", len(text), maxManifestBytes)
	}
	m := &Manifest{}
	switch err := json.Unmarshal([]byte(text), m); {
	case err != nil:
		return nil, fmt.Errorf("the manifest is invalid: %w", err)
	case m.SHA256 == "" && m.Config == nil:
		return nil, errors.New("the manifest has neither sha256 nor config")
	case m.SHA256 != "" && (m.GetExecutable().Digest.IsZero() || m.ExecutableBytes <= 0 || m.ExecutableBytes > MaxExecutableBytes):
		return nil, fmt.Errorf("the executable has sha256 %.80q and %d bytes, expected a SHA-256 and 1 to %d bytes", m.SHA256, m.ExecutableBytes, MaxExecutableBytes)
	case m.Serial <= 0 || m.TrialTimeout < MinTrialTimeout || m.TrialTimeout > MaxTrialTimeout:
		return nil, fmt.Errorf("the serial is %d and the timeout %s, expected a positive one and %s to %s", m.Serial, m.TrialTimeout, MinTrialTimeout, MaxTrialTimeout)
	}
	return m, nil
}

// Identity is what a spacecraft checks a manifest against.
type Identity struct{ LinkPublicKey, AuthorityPublicKey fleet.Key }

func (i Identity) verifyManifest(signed protocol.Update) (*Manifest, error) {
	if i.AuthorityPublicKey == (fleet.Key{}) { // That point has a low order, so anyone could sign for it.
		return nil, errors.New("the spacecraft's configuration has no link_authority_public_key")
	}
	if !ed25519.Verify(i.AuthorityPublicKey[:], []byte(signatureContext+signed.Manifest), signed.Signature[:]) {
		return nil, errors.New("the signature does not match the spacecraft's link_authority_public_key")
	}
	m, err := ParseManifest(signed.Manifest)
	if err == nil && m.LinkPublicKey != i.LinkPublicKey {
		return nil, fmt.Errorf("the manifest is for the spacecraft with link key %s, expected %s", m.LinkPublicKey, i.LinkPublicKey)
	}
	return m, err
}
