package edge

import (
	"bytes"
	"io"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// waitOnBoard waits until the spacecraft's record of its only stream satisfies isDone.
func (f *fixture) waitOnBoard(description string, isDone func(custody.StreamInfo) bool) {
	f.t.Helper()
	f.waitUntil(description, func() bool {
		infos := requireValue(f.Space[1].ListConnections(f.ctx, 0, 0))
		if len(infos) == 0 {
			return isDone(custody.StreamInfo{IsDetached: true})
		}
		return isDone(infos[0])
	})
}

func TestCompleteReplyEndsWithAFINAlthoughThePayloadsSocketIsGone(t *testing.T) {
	for expected, lateRequest := range map[custody.State]string{custody.StateDelivered: "", custody.StateFailed: "late"} {
		f, data := startFixture(t, shardtest.NewRecords()), generateBytes(300_000)
		client, server := f.connectPair()
		requireValue(client.Write([]byte("request")))
		f.expectBytes(server, []byte("request"))
		f.SetContact(false)
		sendAndClose(server, data)
		f.waitOnBoard("the FIN is saved", func(info custody.StreamInfo) bool { return info.End == custody.EndFIN })
		server.Abort()
		f.waitOnBoard("the RST has arrived", func(info custody.StreamInfo) bool { return info.IsDetached })
		requireValue(client.Write([]byte(lateRequest)))
		f.SetContact(true)
		f.expectBytes(client, data)
		f.expectEnd(client, io.EOF)
		_ = client.CloseWrite()
		f.expectOutcome(expected, len("request"))
		f.waitForDetachment()
	}
}

func TestRestartedSpacecraftTricklesAtOnce(t *testing.T) {
	f, data := startSpaceSegment(t, shardtest.NewRecords()), generateBytes(10_000)
	f.timing = timeouts.NewTiming()
	f.timing.TrickleInterval = time.Hour
	restartEdge := func() {
		_ = f.onBoard.Close()
		f.serveSpacecraft(pausedService{f.newSpaceService(), make(chan struct{})}, f.listenOnSocket())
	}
	restartEdge()
	f.startPayload()
	f.openThroughAPI(payloadService.Port(), data)
	f.SetContact(true)
	server, heldStart := f.acceptFrom(f.listener), requestHeaderBytes
	f.expectBytes(server, data[:heldStart])
	for index := range 3 {
		restartEdge()
		f.expectBytes(server, data[heldStart+index:][:1])
	}
}

func TestPayloadsResetIsRepeatedByTheNextProcess(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	restartEdge := func() {
		_ = f.onBoard.Close()
		f.serveSpacecraft(f.newSpaceService(), f.listenOnSocket())
	}
	restartEdge()
	hostEnd, socketEnd := tunnel.NewPipe(tunnel.SocketMTU)
	device, socket := &lossyDevice{Device: hostEnd}, tunnel.DialSocket(f.socketPath)
	f.payload = requireValue(tunnel.NewHost(device, payloadService.Addr()))
	f.listener = requireValue(f.payload.ListenTCP(payloadService.Port()))
	tunnel.Bridge(socketEnd, socket)
	f.t.Cleanup(func() { _, _, _ = f.payload.Close(), socketEnd.Close(), socket.Close() })
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client, server := f.connectPair()
	requireValue(client.Write([]byte("request")))
	f.expectBytes(server, []byte("request"))
	device.dropsInput.Store(true)
	requireValue(f.Ground.CancelStream(f.ctx, f.getNewestStream().ID))
	f.waitForDetachment()
	restartEdge()
	time.Sleep(timing.RetryInterval) // for packets in flight
	device.dropsInput.Store(false)
	f.expectEnd(server, syscall.ECONNRESET)
	f.waitUntil("the RST is recorded as confirmed", func() bool {
		records := requireValue(f.Space[1].ListRecords(f.ctx, recordtable.RecordFilter{RecordScope: recordtable.RecordScope{Kind: resetRecordKind}}))
		return len(records) == 1 && !records[0].IsPending
	})
}

func TestDeferredResetIsSentWhenTheDeviceIsNextHeard(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	client := f.saveBytes([]byte("request"))
	info := f.getNewestStream()
	_ = f.gateway.Close()
	attachment := requireValue(f.Ground.Attach(f.ctx, info.ID, 100))
	reset := pendingReset{Connection: attachment.GetInfo().Connection, Saved: info.SavedBytes}
	if err := attachment.Detach(f.ctx, shard.Detachment{Stop: custody.StopUnreachable}); err != nil {
		t.Fatal(err)
	}
	f.gateway, _ = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.saveBytes([]byte("roam"))
	f.gateway.run(func() { f.gateway.getGateway().getPeer(deviceAddress).deferReset(reset) })
	f.saveBytes([]byte("other"))
	f.expectEnd(client, syscall.ECONNRESET)
}

func TestStreamToAForbiddenAddressIsCollectedAndReported(t *testing.T) {
	for name, modifyDevice := range map[string]func(*fleet.Device){
		"retired": func(device *fleet.Device) { device.IsRevoked = true },
		"revoked": func(device *fleet.Device) { device.IsRevoked, device.IsCompromised = true, true },
		"unknown": func(device *fleet.Device) { device.Address = netip.MustParseAddr("10.144.9.9") },
	} {
		t.Run(name, func(t *testing.T) {
			records, data := shardtest.NewRecords(), generateBytes(100_000)
			modifyDevice(&records.Devices[0])
			f := startSpaceSegment(t, records)
			f.startPayload()
			sender := f.dialFrom(f.payload, netip.AddrPortFrom(deviceAddress, 9000))
			sendAndClose(sender, data)
			f.waitOnBoard("the FIN is saved", func(info custody.StreamInfo) bool { return info.End == custody.EndFIN })
			f.SetContact(true)
			f.waitForEvent(custody.EventFailed, "forbidden")
			f.expectEnd(sender, syscall.ECONNRESET)
			f.waitUntil("the stream is collected", func() bool { return f.getNewestStream().ReplyEnd == custody.EndFIN })
			var actual []byte
			for len(actual) < len(data) {
				actual = append(actual, requireValue(f.Ground.ReadReply(f.ctx, f.getNewestStream().ID, uint64(len(actual))))...)
			}
			if !bytes.Equal(actual, data) {
				t.Error("the collected bytes differ from those sent")
			}
		})
	}
}
