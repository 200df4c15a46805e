package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// SharedKeys is the content of an api.KeyUpdate. Its fields are as in Config.
type SharedKeys struct {
	WireGuardPrivateKey         fleet.Key `json:"wireguard_private_key"`
	PreviousWireGuardPrivateKey fleet.Key `json:"previous_wireguard_private_key,omitzero"`
	LinkPrivateKey              fleet.Key `json:"link_private_key"`
	LinkCertificate             []byte    `json:"link_certificate,omitempty"`
	BucketKey                   fleet.Key `json:"bucket_key,omitzero"`
}

// RunFromFile is Run for the configuration that was read from path. It accepts key updates:
// one rewrites that file and stops the gateway, and the caller must then restart the process.
func RunFromFile(ctx context.Context, config Config, path string) (needsRestart bool, err error) {
	runContext, stop := context.WithCancel(ctx)
	defer stop()
	var hasNewKeys atomic.Bool
	config.installKeys = func(update api.KeyUpdate) (isChanged bool, err error) {
		if isChanged, err = config.writeKeys(path, update); isChanged {
			hasNewKeys.Store(true)
			stop()
		}
		return isChanged, err
	}
	err = Run(runContext, config)
	return err == nil && ctx.Err() == nil && hasNewKeys.Load(), err
}

// writeKeys stores the keys of update in the file at path, unless c already has them.
func (c *Config) writeKeys(path string, update api.KeyUpdate) (isChanged bool, err error) {
	keys, err := c.verifyKeyUpdate(update)
	if err != nil || reflect.DeepEqual(keys, SharedKeys{c.WireGuardPrivateKey, c.PreviousWireGuardPrivateKey, c.LinkPrivateKey, c.LinkCertificate, c.BucketKey}) {
		return false, err
	}
	var stored Config
	if err := node.LoadConfig(path, &stored); err != nil {
		return false, err
	}
	stored.WireGuardPrivateKey, stored.PreviousWireGuardPrivateKey = keys.WireGuardPrivateKey, keys.PreviousWireGuardPrivateKey
	stored.LinkPrivateKey, stored.LinkCertificate, stored.BucketKey = keys.LinkPrivateKey, keys.LinkCertificate, keys.BucketKey
	content, err := json.MarshalIndent(stored, "", "  ")
	if err = errors.Join(err, stored.Validate()); err == nil {
		err = vfs.ReplaceFile(path, append(content, '\n'))
	}
	return err == nil, err
}

func (c *Config) verifyKeyUpdate(update api.KeyUpdate) (keys SharedKeys, err error) {
	authority, err := os.ReadFile(c.CAFile)
	if err != nil {
		return keys, err
	}
	if err := pki.VerifyMessage(authority, c.Name, update.Keys, update.Signature); err != nil {
		return keys, fmt.Errorf("signature: %w", err)
	}
	if err := json.Unmarshal(update.Keys, &keys); err != nil {
		return keys, fmt.Errorf("keys: %w", err)
	}
	current, _ := session.DecodeCertificate(c.LinkCertificate) // A key without a certificate has serial 0.
	if next, _ := session.DecodeCertificate(keys.LinkCertificate); next.Serial < current.Serial {
		return keys, fmt.Errorf("the link key has serial %d, expected at least %d; the deployment directory is an old copy", next.Serial, current.Serial)
	}
	return keys, nil
}
