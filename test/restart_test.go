package test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestStreamsForAPayloadThatIsOffSurviveSpacecraftRestarts(t *testing.T) {
	var payload *tunnel.Host
	var isOff atomic.Bool
	isOff.Store(true)
	f := startCluster(t, attachSwitchedPayload(&payload, &isOff))
	f.openPass()
	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	contents := [][]byte{[]byte("first command"), generateContent(100_000), []byte("last command")}
	var listeners []net.Listener
	for index, content := range contents {
		port := uint16(sinkPort + index)
		listeners = append(listeners, f.listenOnHost(payload, port))
		_, err := engineer.Send(f.ctx, api.OpenStreamRequest{Target: "sat-001", Port: port}, bytes.NewReader(content))
		requireSuccess(t, err)
	}
	for range 2 {
		f.applyToNodes(f.KillNode, "sat-001")
		f.applyToNodes(f.RestartNode, "sat-001")
		f.waitForRoutes("gs-01")
	}
	isOff.Store(false)
	for index, content := range contents {
		requireRest(t, f.acceptConnection(listeners[index]), content, nil)
	}
}

// attachSwitchedPayload returns a cluster option that sets payload to a host that hears nothing while isOff.
func attachSwitchedPayload(payload **tunnel.Host, isOff *atomic.Bool) func(*cluster.Options) {
	return func(options *cluster.Options) {
		options.Forwards = nil
		options.AttachPayload = func(record fleet.Payload, device *tunnel.Socket) (io.Closer, error) {
			host, err := tunnel.NewHost(switchedDevice{device, isOff}, record.Address)
			if record.Name == demoPayload {
				*payload = host
			}
			return host, err
		}
	}
}

func TestSpacecraftKillsFailNoStream(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	var streamIDs, expected, actual []string
	for index := range 120 {
		expected = append(expected, fmt.Sprintf("command %03d %20000s", index, ""))
		stream, err := engineer.Send(f.ctx, api.OpenStreamRequest{Target: "sat-001", Port: sinkPort}, strings.NewReader(expected[index]))
		requireSuccess(t, err)
		if streamIDs = append(streamIDs, stream.ID); index%30 == 20 {
			f.applyToNodes(f.KillNode, "sat-001")
			f.applyToNodes(f.RestartNode, "sat-001")
		} else if index%30 == 0 { // The next kill needs a live session.
			_, err := engineer.WaitForOutcome(f.ctx, stream.ID)
			requireSuccess(t, err)
		}
	}
	for _, id := range streamIDs {
		if stream, err := engineer.WaitForOutcome(f.ctx, id); err != nil || stream.State != api.StateDelivered {
			t.Errorf("stream %s is %s (%s) with error %v, expected it delivered", id, stream.State, stream.Reason, err)
		}
	}
	waitUntil(f.ctx, t, "the sink has every stream", func() bool {
		actual = nil
		for _, connection := range f.sink.listConnections() {
			if connection.endCause != nil && len(connection.content) > 0 {
				actual = append(actual, string(connection.content))
			}
		}
		return t.Failed() || len(actual) >= len(expected)
	})
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("the sink has %.11q, expected each of %d commands once", actual, len(expected))
	}
}
