package deploy

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// UpdateSource signs the updates of a deployment's spacecraft. It writes no file.
type UpdateSource struct {
	*Deployment
	// NodesPath has the file NAME/config.json of each spacecraft.
	NodesPath string
	// InstalledPath, unless empty, is the executable that was installed on board.
	InstalledPath string
	// SetDevice, unless nil, replaces the TUN device of a payload that the file lacks.
	SetDevice func(*spacecraft.Config, *spacecraft.PayloadConfig)
}

// OpenUpdateSource reads a deployment directory.
func OpenUpdateSource(path string) (*UpdateSource, error) {
	directory, err := OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	return &UpdateSource{Deployment: &directory.Deployment, NodesPath: directory.GetNodePath("")}, nil
}

// SignUpdate completes manifest for the spacecraft of record. With hasConfig, it adds that spacecraft's file, with the payloads of registry.
func (s *UpdateSource) SignUpdate(manifest update.Manifest, registry *fleet.Registry, record *fleet.Spacecraft, hasConfig bool) (signed api.SignedUpdate, err error) {
	if s.LinkAuthorityKey == (fleet.Key{}) {
		return signed, errors.New("the deployment has no link_authority_key")
	}
	// The gateways could otherwise have the update signed for another spacecraft.
	if key, isKnown := s.SpacecraftKeys[record.Name]; isKnown && pki.DerivePublicKey(key) != record.LinkPublicKey {
		return signed, fmt.Errorf("the registry's link key of %q is %s, expected the deployment's %s", record.Name, record.LinkPublicKey, pki.DerivePublicKey(key))
	}
	if manifest.LinkPublicKey = record.LinkPublicKey; hasConfig {
		if manifest.Config, err = s.buildConfig(registry, record); err != nil {
			return signed, err
		}
	}
	result, err := manifest.Sign(s.LinkAuthorityKey)
	return api.SignedUpdate{Spacecraft: record.Name, Manifest: result.Manifest, Signature: base64.StdEncoding.EncodeToString(result.Signature[:])}, err
}

func (s *UpdateSource) buildConfig(registry *fleet.Registry, record *fleet.Spacecraft) (settings map[string]json.RawMessage, _ error) {
	var config spacecraft.Config
	if err := node.LoadConfig(filepath.Join(s.NodesPath, record.Name, "config.json"), &config); err != nil {
		return nil, err
	}
	written := config.Payloads
	applyRegistry(&config, registry, record)
	for index := range config.Payloads {
		payload := &config.Payloads[index]
		if writtenIndex := slices.IndexFunc(written, func(other spacecraft.PayloadConfig) bool { return other.Address == payload.Address }); writtenIndex >= 0 {
			payload.TUNName, payload.SocketPath = written[writtenIndex].TUNName, written[writtenIndex].SocketPath
		} else if s.SetDevice != nil {
			s.SetDevice(&config, payload)
		}
	}
	text, err := json.Marshal(config)
	err = cmp.Or(config.Validate(), err, json.Unmarshal(text, &settings))
	delete(settings, update.PrivateKeySetting)
	return settings, err
}
