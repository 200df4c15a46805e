package transport

import (
	"errors"
	"slices"
	"time"
)

// UpgradeRemedy is what an operator does about ListIncompatiblePeers.
const UpgradeRemedy = "install the same release on every node and restart them, without waiting for safe-to-stop; do not run override-recovery"

// A running peer dials, or is dialed, several times within refusalLifetime.
const refusalLifetime = 10 * time.Second

var errIncompatibleVersion = errors.New("the peer runs an incompatible release")

// recordRefusal logs a peer's errIncompatibleVersion once while it repeats.
func (n *TLS) recordRefusal(peer Peer, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if time.Since(n.refusedAt[peer]) > refusalLifetime {
		n.config.Logger.Error("refusing a peer", "peer", peer.Name, "role", peer.Role, "error", err, "remedy", UpgradeRemedy)
	}
	n.refusedAt[peer] = time.Now()
}

// ListIncompatiblePeers returns the sorted names of the running nodes that have no protocol version in common with this one.
func (n *TLS) ListIncompatiblePeers() (names []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for peer, refusedAt := range n.refusedAt {
		if time.Since(refusedAt) <= refusalLifetime {
			names = append(names, peer.Name)
		}
	}
	slices.Sort(names)
	return names
}
