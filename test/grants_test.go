package test

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// internFixture has the account intern of the customer demo, whose second payload is on sat-002.
type internFixture struct {
	*fixture
	profile                     *api.Profile
	profilePath, stateDirectory string
}

func startInternCluster(t *testing.T) *internFixture {
	f := &internFixture{profilePath: filepath.Join(t.TempDir(), "intern.json"), stateDirectory: t.TempDir(), fixture: startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft = append(options.Fleet.Spacecraft, deploy.Spacecraft{Name: "sat-002", Customers: []string{cluster.DemoCustomer}})
	})}
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "engineer", "add", "intern", cluster.DemoCustomer)
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "device", "add", "laptop", "intern", f.profilePath)
	requireSuccess(t, json.Unmarshal(readFile(t, f.profilePath), &f.profile))
	return f
}

// waitForGrants waits until each gateway has count of them.
func (f *internFixture) waitForGrants(count int) {
	for _, gateway := range f.profile.Gateways {
		waitUntil(f.ctx, f.t, gateway.Name+" has the grants", func() bool {
			var records api.Fleet
			_, content := callGateway(f.ctx, f.profile, gateway, "GET", "/v1/fleet", "")
			return json.Unmarshal([]byte(content), &records) == nil && len(records.Grants) == count
		})
	}
}

func (f *internFixture) addGrant(arguments ...string) (id string) {
	var added api.Grant
	result := f.runCLI(f.manifest.OperatorProfile, 0, nil, append([]string{"fleet", "grant", "add", "intern", "--targets", "sat-*1", "--json"}, arguments...)...)
	requireSuccess(f.t, json.Unmarshal(result.stdout.Bytes(), &added))
	return added.ID
}

func (f *internFixture) runAsIntern(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	command := f.buildCLICommand(f.profilePath, arguments...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+f.stateDirectory)
	result := startChild(f.t, command).requireExitCode(f.t, expectedExitCode)
	return result.stdout.String() + result.stderr.String()
}

func (f *internFixture) requireDenial(arguments ...string) {
	f.t.Helper()
	if output := f.runAsIntern(1, arguments...); !strings.Contains(output, "no grant allows it") {
		f.t.Errorf("%q prints %q, expected a denial", arguments, output)
	}
}

func (f *internFixture) waitForDenial(kind string, port uint16, isDatagram bool) {
	f.t.Helper()
	f.waitForEvent("a denial", func(event api.Event) bool {
		return event.Kind == kind && event.Reason == "forbidden" && event.Engineer == "intern" && event.Port == port && event.IsDatagram == isDatagram
	})
}

func (f *internFixture) requireReset(connection net.Conn) {
	f.t.Helper()
	f.closeAtTimeout(connection)
	if _, err := io.Copy(io.Discard, connection); !errors.Is(err, syscall.ECONNRESET) {
		f.t.Errorf("the connection to %s has ended with %v, expected a reset", connection.RemoteAddr(), err)
	}
}

func (f *internFixture) sendDatagram(host *tunnel.Host, destination netip.AddrPort, content []byte) net.Conn {
	socket, err := host.DialUDP(destination)
	requireSuccess(f.t, err)
	f.closeAtTimeout(socket)
	_, err = socket.Write(content)
	requireSuccess(f.t, err)
	return socket
}

func TestGrantsLimitBothDirectionsOfTheTunnel(t *testing.T) {
	const grantedPort, deniedPort = 6000, 6001
	f := startInternCluster(t)
	device, payload := connectProfile(f.ctx, t, f.profile, 0), f.GetPayloadHost(demoPayload)
	icmpErrors := make(chan tunnel.ICMPError, 8)
	device.SetICMPErrorHandler(func(received tunnel.ICMPError) { icmpErrors <- received })

	// In a gap, the first grant ends what the account has saved before it.
	saved, kept := f.dialPayload(device, sinkPort), f.dialPayload(device, 7)
	f.writeUntilAcked(saved, []byte("saved before the grant"))
	f.writeUntilAcked(kept, []byte("kept"))
	f.sendDatagram(device, f.getPayloadAddress(deniedPort), []byte("queued"))
	waitUntil(f.ctx, t, "the datagram is queued", func() bool {
		list, _ := f.operator.ListQueues(f.ctx)
		return slices.ContainsFunc(list.Queues, func(queue api.Queue) bool { return queue.Customers[0].DatagramCount > 0 })
	})
	grantID := f.addGrant("--ports", "7,4999-6000,7070-7071")
	f.requireReset(saved)
	if stream := f.requireOutcome(sinkPort, api.StateFailed); stream.Reason != "forbidden" || stream.SavedBytes == 0 || stream.DeliveredBytes+stream.InDoubtBytes > 0 {
		t.Errorf("the saved stream is %+v, expected forbidden", stream)
	}
	f.waitForGrants(1)

	other := f.GetRegistry().GetPayloadByName(deploy.FormatPayloadName(cluster.DemoCustomer, "sat-002")).Address
	for _, destination := range []netip.AddrPort{f.getPayloadAddress(80), f.getPayloadAddress(5000), f.getPayloadAddress(7070), netip.AddrPortFrom(other, 7)} {
		if _, err := device.DialTCP(f.ctx, destination); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a connection to %s gives %v, expected ECONNREFUSED", destination, err)
		}
		f.sendDatagram(device, destination, []byte("denied"))
		select {
		case received := <-icmpErrors:
			if received.Type != uint8(header.ICMPv4DstUnreachable) || received.Code != uint8(header.ICMPv4AdminProhibited) {
				t.Errorf("a datagram to %s gets %+v, expected administratively prohibited", destination, received)
			}
		case <-f.ctx.Done():
			t.Fatalf("a datagram to %s gets no ICMP error", destination)
		}
		f.waitForDenial("refused", destination.Port(), false)
		f.waitForDenial("refused", destination.Port(), true)
	}

	f.openPass()
	f.waitForDenial("datagram_expired", deniedPort, true)
	_, err := device.Ping(f.ctx, f.getPayloadAddress(0).Addr())
	requireSuccess(t, err)
	large, buffer := generateContent(5000), make([]byte, 5000)
	_, err = io.ReadFull(f.sendDatagram(device, f.getPayloadAddress(7), large), buffer)
	requireSuccess(t, err)
	requireEqualBytes(t, "the echo of a fragmented datagram", buffer, large)
	_, err = io.ReadFull(kept, buffer[:len("kept")])
	requireSuccess(t, err)

	deniedListener, grantedListener := f.listenOnHost(device, deniedPort), f.listenOnHost(device, grantedPort)
	deniedSocket, err := device.ListenUDP(deniedPort)
	requireSuccess(t, err)
	denied, err := payload.DialTCP(f.ctx, netip.AddrPortFrom(f.profile.DeviceAddress, deniedPort))
	requireSuccess(t, err)
	f.requireReset(denied)
	f.waitForDenial("datagram_expired", getLocalPort(f.sendDatagram(payload, netip.AddrPortFrom(f.profile.DeviceAddress, deniedPort), large)), true)
	granted, err := payload.DialTCP(f.ctx, netip.AddrPortFrom(f.profile.DeviceAddress, grantedPort))
	requireSuccess(t, err)
	accepted := f.acceptConnection(grantedListener)
	time.AfterFunc(100*time.Millisecond, func() { _, _ = deniedListener.Close(), deniedSocket.Close() })
	if _, _, err := deniedSocket.ReadFrom(buffer); err == nil {
		t.Error("the device has got a denied datagram")
	}
	if _, err := deniedListener.Accept(); err == nil {
		t.Error("the device has got a denied connection")
	}

	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "grant", "remove", grantID)
	removedAt := time.Now()
	f.requireReset(kept)
	f.requireReset(accepted)
	t.Logf("the device's connections were reset %s after the command", time.Since(removedAt))
	f.requireReset(granted)
	f.requireDenial("send", "sat-001:7", "--wait")
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "engineer", "unrestrict", "intern")
	f.runAsIntern(0, "passes", "sat-002")
	if connections := f.sink.listConnections(); len(connections) > 0 {
		t.Errorf("the denied port has had the connections %+v", connections)
	}
}

func getLocalPort(socket net.Conn) uint16 {
	return netip.MustParseAddrPort(socket.LocalAddr().String()).Port()
}

func TestGrantsLimitFilesAndCommands(t *testing.T) {
	f := startInternCluster(t)
	remote, local := f.GetPayloadDirectory(demoPayload), t.TempDir()
	for _, directory := range []string{"firmware", "logs", "apps"} {
		requireSuccess(t, os.Mkdir(filepath.Join(remote, directory), 0o755))
		writeFile(t, remote, directory+"/main", []byte("content of "+directory))
		requireSuccess(t, os.Symlink("../firmware", filepath.Join(remote, directory, "link")))
	}
	writeFile(t, remote, "outbox/scene", []byte("scene"))
	source := writeFile(t, local, "source", generateContent(100_000))
	f.addGrant("--read", "logs", "--write", "/apps/", "--ports", "7")
	queuedID := f.addGrant("--write", "firmware")
	f.waitForGrants(2)
	f.runAsIntern(0, "push", source, "sat-001:firmware/main")
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "grant", "remove", queuedID)
	f.waitForEvent("the queued push", func(event api.Event) bool {
		return event.Kind == "job_failed" && strings.HasPrefix(event.Reason, "cancelled: forbidden: ")
	})
	f.waitForGrants(1)
	f.openPass()

	for _, arguments := range [][]string{
		{"push", source, "sat-001:firmware/main"}, {"push", source, "sat-001:logs/x"}, {"push", source, "sat-002:apps/x"}, {"push", local, "sat-001:/"},
		{"push", source, "sat-001:apps/x", "--then", "80=x"}, {"push", source, "sat-001:apps/x", "--check", "true"}, {"run", "sat-001", "--", "true"},
		{"pull", "sat-001:firmware/main", filepath.Join(local, "denied")}, {"pull", "sat-001:apps/main", filepath.Join(local, "denied")},
		{"file", "list", "sat-001:firmware"}, {"file", "delete", "sat-001:logs/main"}, {"receive", t.TempDir()}, {"passes", "sat-002"},
		{"fleet", "token", "add", "x", "intern"}, {"fleet", "grant", "add", "intern", "--targets", "*", "--exec"},
	} {
		f.requireDenial(arguments...)
	}
	for _, arguments := range [][]string{
		{"push", source, "sat-001:apps/link/main", "--wait"}, {"file", "delete", "sat-001:apps/link/main", "--wait"}, {"pull", "sat-001:logs/link/main", filepath.Join(local, "denied")},
	} {
		if output := f.runAsIntern(1, arguments...); !strings.Contains(output, "may not follow this symbolic link") {
			t.Errorf("%q prints %q, expected the agent's denial", arguments, output)
		}
	}
	requireEqualBytes(t, "the firmware", readFile(t, filepath.Join(remote, "firmware/main")), []byte("content of firmware"))

	f.runAsIntern(0, "push", source, "sat-*:apps/new", "--then", "7=started", "--wait")
	requireEqualBytes(t, "the pushed file", readFile(t, filepath.Join(remote, "apps/new")), readFile(t, source))
	f.runAsIntern(0, "pull", "sat-001:logs/main", filepath.Join(local, "pulled"))
	requireEqualBytes(t, "the pulled file", readFile(t, filepath.Join(local, "pulled")), []byte("content of logs"))
	if listing := f.runAsIntern(0, "file", "list", "sat-001:", "--wait"); !strings.Contains(listing, "logs/main") || !strings.Contains(listing, "apps/new") || strings.Contains(listing, "firmware") {
		t.Errorf("the listing is %q, expected only the granted paths", listing)
	}
	f.runAsIntern(0, "file", "delete", "sat-001:apps/new", "--wait")

	f.addGrant("--read", "outbox", "--exec")
	f.waitForGrants(2)
	if output := f.runAsIntern(0, "run", "sat-001", "--wait", "--", "cat", "apps/main"); !strings.Contains(output, "content of apps") {
		t.Errorf("run prints %q", output)
	}
	f.waitForStream("the inbox has the file", func(stream api.Stream) bool {
		return stream.IsFromPayload && stream.IsReplyComplete && stream.DevicePort == 7070
	})
	received := t.TempDir()
	f.runAsIntern(0, "receive", received)
	requireEqualBytes(t, "the received file", readFile(t, filepath.Join(received, demoPayload, "scene")), []byte("scene"))
	f.requireDenial("receive", t.TempDir(), "--remove")

	if events := f.runAsIntern(0, "events", "--all"); !strings.Contains(events, `intern may not write "firmware/main" on `+demoPayload) {
		t.Errorf("the events lack the denied push: %s", events)
	}
	if page, err := f.createClient(f.profile).ListEvents(f.ctx, client.EventFilter{IncludesAll: true}); err != nil || slices.ContainsFunc(page.Events, func(event api.Event) bool { return event.Engineer != "intern" }) {
		t.Errorf("the account's events are %+v, %v, expected only its own", page.Events, err)
	}
}

// Neither the download nor the paused gateway learns of the change from a shard's cut: the reply is whole on the ground.
func TestRemovedGrantEndsTheReadingOfSavedReplies(t *testing.T) {
	f := startInternCluster(t)
	grantID := f.addGrant("--ports", "7")
	f.openPass()
	content := generateContent(20_000)
	connection, err := connectProfile(f.ctx, t, f.profile, 1).DialTCPWithManualACK(f.ctx, f.getPayloadAddress(7))
	requireSuccess(t, err)
	f.writeUntilAcked(connection, content)
	requireSuccess(t, connection.CloseWrite())
	stream := f.waitForStream("the reply is saved", func(stream api.Stream) bool { return stream.IsReplyComplete && stream.State == api.StateDelivered })
	readReply := func() (status int) {
		status, _ = callGateway(f.ctx, f.profile, f.profile.Gateways[0], "GET", "/v1/streams/"+stream.ID+"/reply", "")
		return status
	}
	if status := readReply(); status != http.StatusOK {
		t.Fatalf("the granted reply has status %d", status)
	}
	f.applyToNodes(f.PauseNode, "gateway-1")
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "grant", "remove", grantID)
	statuses := make(chan int, 8)
	for range cap(statuses) {
		go func() { statuses <- readReply() }()
	}
	waitUntil(f.ctx, t, "the download is reset", connection.IsReset)
	// A removal takes up to a second. Within that time, gateway-1 could return as the shard's leader.
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "stream", "show", stream.ID)
	f.applyToNodes(f.ResumeNode, "gateway-1")
	for range cap(statuses) {
		if status := <-statuses; status == http.StatusOK {
			t.Error("the gateway that was paused serves the reply")
		}
	}
	waitUntil(f.ctx, t, "that gateway denies the reply", func() bool { return readReply() == http.StatusForbidden })
}
