package deploy

import (
	"encoding/json"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
)

// SignKeyUpdate returns the request that installs the deployment's shared keys on one gateway.
func (d *Deployment) SignKeyUpdate(gatewayName string) (update api.KeyUpdate, err error) {
	update.Keys, err = json.Marshal(gateway.SharedKeys{
		WireGuardPrivateKey: d.WireGuardPrivateKey, PreviousWireGuardPrivateKey: d.PreviousWireGuardPrivateKey,
		LinkPrivateKey: d.LinkPrivateKey, LinkCertificate: d.signLinkCertificate(),
	})
	if err == nil {
		update.Signature, err = d.Authority.SignMessage(gatewayName, update.Keys)
	}
	return update, err
}
