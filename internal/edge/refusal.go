package edge

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// A gateway that restarts without a quorum may have missed a revocation, so its sessions reach no custody.
// It answers them only with refusals, because silence would leave its clients waiting for their timeouts.

func (n *netInterface) isRefusing() bool { return n.refusesAll != nil && n.refusesAll() }

// refuseDatagram reports a packet other than TCP to its sender.
func (n *netInterface) refuseDatagram(packet header.IPv4) {
	if reply := reply.BuildICMPError(packet, reply.Refused); reply != nil {
		n.sendPackets([][]byte{reply})
	}
}

func (n *netInterface) refuseSYN(request *tcp.Request) {
	n.edge.counters[refusedConnections]++
	request.Reset()
}
