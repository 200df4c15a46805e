package tunnel

import (
	"fmt"
	"math"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

// HostStack is one netstack for many Hosts. A netstack has a goroutine for each CPU, which is too many for
// each of thousands of simulated hosts. Its hosts reach one another only through their devices.
type HostStack struct {
	stack *stack.Stack
}

// NewHostStack returns a stack without hosts.
func NewHostStack() (*HostStack, error) { return newHostStack(false) }

func newHostStack(hasLoopback bool) (*HostStack, error) {
	netstack := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol, icmp.NewProtocol4},
		HandleLocal:        hasLoopback,
	})
	if err := configureTCP(netstack); err != nil {
		netstack.Destroy()
		return nil, fmt.Errorf("configure netstack: %s", err)
	}
	return &HostStack{netstack}, nil
}

// Close ends the connections of all hosts. Close the hosts first, or their peers get resets.
// It does not wait, because netstack's Wait never returns for a connection that was accepted during its Close.
func (s *HostStack) Close() { s.stack.Close() }

// configureTCP makes connections outlast any outage, and resume soon after it.
func configureTCP(netstack *stack.Stack) tcpip.Error {
	for _, option := range []tcpip.SettableTransportProtocolOption{
		new(tcpip.TCPSACKEnabled(true)),
		new(tcpip.TCPMaxRetriesOption(math.MaxUint32)),
		new(tcpip.TCPMaxRTOOption(2 * time.Second)),
		// With RACK, netstack resends only two segments for each timeout after it loses a whole flight.
		new(tcpip.TCPRecovery(0)),
	} {
		if err := netstack.SetTransportProtocolOption(tcp.ProtocolNumber, option); err != nil {
			return err
		}
	}
	return nil
}
