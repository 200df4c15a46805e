package replication

import (
	"maps"
	"slices"
)

// UpgradeRemedy is what an operator does about ListIncompatiblePeers.
const UpgradeRemedy = "install the newer release on every gateway and restart them, without waiting for safe-to-stop; do not run override-recovery"

func (h *Host) observeEnvelopeVersion(sender string, data []byte) {
	switch {
	case len(data) == 0:
	case data[0] == envelopeVersion:
		delete(h.incompatiblePeers, sender)
	case !h.incompatiblePeers[sender]:
		h.incompatiblePeers[sender] = true
		h.config.Logger.Error("cannot replicate with a gateway of another release", "gateway", sender,
			"replication_version", data[0], "expected_version", envelopeVersion, "remedy", UpgradeRemedy)
	}
}

// ListIncompatiblePeers returns the sorted names of the connected gateways that send another version of the replication protocol.
func (h *Host) ListIncompatiblePeers() []string { return slices.Sorted(maps.Keys(h.incompatiblePeers)) }
