package edge

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestScanOfSilentPortsKeepsOrderAndLosesNoStream(t *testing.T) {
	const firstPort, queuedPort, lastPort = 1, dialoffer.MaxTargetLimit + 100, dialoffer.MaxTargetLimit + 200
	const lastOpenedPort = firstPort + dialoffer.MaxRedialledTargetCount + 10
	f := startSpaceSegment(t, shardtest.NewRecords())
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout) // Each of over 2,000 streams takes several commits.
	defer cancel()
	f.ctx = ctx
	var isOn, isLastProbed, hasOpenedPorts atomic.Bool
	filter := f.startFilteredPayload(func(segment header.TCP) bool {
		port := segment.DestinationPort()
		if port == lastPort {
			isLastProbed.Store(true)
		}
		return !isOn.Load() || port != firstPort && port != queuedPort && port != lastPort && (port > lastOpenedPort || !hasOpenedPorts.Load())
	})
	first, queued, last := requireValue(f.payload.ListenTCP(firstPort)), requireValue(f.payload.ListenTCP(queuedPort)), requireValue(f.payload.ListenTCP(lastPort))
	f.SetContact(true)
	command := []byte("command")
	for port := uint16(firstPort); port <= lastPort; port++ {
		f.openThroughAPI(port, command)
	}
	f.waitUntil("the last port gets a SYN", isLastProbed.Load)
	isOn.Store(true)
	f.expectBytes(f.acceptFrom(first), command)
	f.expectBytes(f.acceptFrom(queued), command)
	f.expectBytes(f.acceptFrom(last), command)
	filter.expectAscendingPorts(t)

	// At most dialoffer.MaxRedialledTargetCount of these dials were not suspended.
	var listeners []net.Listener
	for port := uint16(firstPort + 1); port <= lastOpenedPort; port++ {
		listeners = append(listeners, requireValue(f.payload.ListenTCP(port)))
	}
	hasOpenedPorts.Store(true)
	for _, listener := range listeners {
		f.expectBytes(f.acceptFrom(listener), command)
	}
}
