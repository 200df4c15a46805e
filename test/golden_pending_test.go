package test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

// This file writes and checks the states that archives have from release 0.3 on: a correction of cluster time,
// a revocation that only the station's change log has, a listing, and waiting pulls, commands and datagrams.

const (
	goldenCommand      = "activate"
	goldenDatagramPort = 4000
	// goldenClockError is how far all wall clocks are ahead until the correction.
	goldenClockError = 10 * time.Minute
)

// goldenPullNames are a pull whose reply is on the gateways, and one whose request is.
var goldenPullNames = []string{"pull-answered.txt", "pull-queued.txt"}

func (w *goldenWriter) setWallClockOffsets(offset time.Duration) {
	for _, name := range append([]string{"radio-1"}, goldenGateways...) {
		w.setNodeSetting(name, "simulation", node.SimulationConfig{WallClockOffset: offset})
	}
}

// correctClusterTime steps cluster time back after both spacecraft have taken it.
func (w *goldenWriter) correctClusterTime() {
	for _, name := range []string{"sat-001", "sat-002"} {
		w.runPass(name, fastBPS, func() { time.Sleep(2 * time.Second) }) // No interface shows the time on board.
	}
	w.stopNodes(syscall.SIGTERM, append([]string{"radio-1", "gs-01"}, goldenGateways...)...)
	w.setWallClockOffsets(0)
	w.engineer = w.startGroundNodes()
}

func (d *deployment) buildPullArguments(name string) []string {
	return []string{"pull", "sat-001:" + name, filepath.Join(d.root, "pulled", name)}
}

// interruptPull runs in a gap, and returns once the gateways have the request.
func (w *goldenWriter) interruptPull(name string) {
	writeFile(w.t, w.getPayloadDirectory("sat-001"), name, buildGoldenContent(name, 20_000))
	requireSuccess(w.t, os.MkdirAll(filepath.Join(w.root, "pulled"), 0o755))
	pull := w.startAsEngineer(w.buildPullArguments(name)...)
	waitUntil(w.ctx, w.t, "the request for "+name+" is saved", func() bool { return strings.Contains(pull.stderr.String(), "request saved") })
	requireSuccess(w.t, pull.Process.Signal(os.Interrupt))
	<-pull.exited
}

func (w *goldenWriter) queuePendingWork() {
	w.interruptPull(goldenPullNames[1])
	w.pushFile("commanded.bin", "--then", fmt.Sprintf("%d=%s", sinkPort, goldenCommand))

	directory := filepath.Join(w.t.TempDir(), "tree")
	requireSuccess(w.t, os.MkdirAll(filepath.Join(directory, "nested"), 0o755))
	writeFile(w.t, directory, "nested/leaf.txt", buildGoldenContent("leaf", 3000))
	w.runAsEngineer(new(any), "push", directory, "sat-001:tree")

	unused, err := w.engineer.OpenStream(w.ctx, api.OpenStreamRequest{Target: "sat-001", Port: sinkPort, Label: "never-uploaded", AwaitsUpload: true})
	requireSuccess(w.t, err)
	w.golden.Streams[unused.Label] = unused

	socket := w.listenAsSecondDevice()
	_, err = socket.WriteTo([]byte("datagram"), net.UDPAddrFromAddrPort(netip.MustParseAddrPort("10.128.1.2:7")))
	requireSuccess(w.t, err)
	time.Sleep(2 * time.Second) // A datagram has no acknowledgement.
}

func (d *deployment) listenAsSecondDevice() net.PacketConn {
	profile, err := api.LoadProfile(d.getProfilePath("engineer.2"))
	requireSuccess(d.t, err)
	socket, err := connectProfile(d.ctx, d.t, profile, 0).ListenUDP(goldenDatagramPort)
	requireSuccess(d.t, err)
	return socket
}

// revokeThirdDevice runs after the backup.
func (w *goldenWriter) revokeThirdDevice() {
	profile, err := api.LoadProfile(w.getProfilePath("engineer.3"))
	requireSuccess(w.t, err)
	registry, err := w.operator.GetFleet(w.ctx)
	requireSuccess(w.t, err)
	index := slices.IndexFunc(registry.Devices, func(device api.Device) bool { return device.Address == profile.DeviceAddress })
	w.runAsOperator(0, "fleet", "device", "revoke", fmt.Sprint(registry.Devices[index].ID))
	time.Sleep(2 * time.Second) // The station stores the change.
}

func (d *deployment) requireGoldenRevocation() {
	d.runCLI(d.getProfilePath("engineer.2"), 0, nil, "passes", "sat-001")
	d.runCLI(d.getProfilePath("engineer.3"), 1, nil, "passes", "sat-001")
}

// checkGoldenPendingWork runs in the gap. The function that it returns runs in the pass.
func (d *deployment) checkGoldenPendingWork() (requireCompletion func()) {
	d.requireGoldenRevocation()
	if listing := d.startAsEngineer("file", "list", "sat-001", "--cached").requireExitCode(d.t, 0).stdout.String(); !strings.Contains(listing, "installed.bin") {
		d.t.Errorf("the stored listing is %q, expected installed.bin in it", listing)
	}
	socket := d.listenAsSecondDevice()
	return func() {
		requireSuccess(d.t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
		echo := make([]byte, 100)
		byteCount, _, err := socket.ReadFrom(echo)
		requireSuccess(d.t, err)
		requireEqualBytes(d.t, "the datagram's echo", echo[:byteCount], []byte("datagram"))
		for _, name := range goldenPullNames {
			d.startAsEngineer(d.buildPullArguments(name)...).requireExitCode(d.t, 0)
			requireEqualBytes(d.t, name, readFile(d.t, filepath.Join(d.root, "pulled", name)), buildGoldenContent(name, 20_000))
		}
		leafPath := filepath.Join(d.getPayloadDirectory("sat-001"), "tree", "nested", "leaf.txt")
		waitUntil(d.ctx, d.t, "the directory is installed", func() bool {
			_, err := os.Stat(leafPath)
			return err == nil
		})
		requireEqualBytes(d.t, leafPath, readFile(d.t, leafPath), buildGoldenContent("leaf", 3000))
	}
}
