package deploy

import (
	"encoding/json"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// GetBucketKey derives the gateways' bucket_key, so that a deployment directory of an earlier release has one too.
func (d *Deployment) GetBucketKey() fleet.Key { return pki.DeriveBucketKey(d.LinkAuthorityKey) }

// SignKeyUpdate returns the request that installs the deployment's shared keys on one gateway.
func (d *Deployment) SignKeyUpdate(gatewayName string) (update api.KeyUpdate, err error) {
	update.Keys, err = json.Marshal(gateway.SharedKeys{
		WireGuardPrivateKey: d.WireGuardPrivateKey, PreviousWireGuardPrivateKey: d.PreviousWireGuardPrivateKey,
		LinkPrivateKey: d.LinkPrivateKey, LinkCertificate: d.signLinkCertificate(), BucketKey: d.GetBucketKey(),
	})
	if err == nil {
		update.Signature, err = d.Authority.SignMessage(gatewayName, update.Keys)
	}
	return update, err
}
