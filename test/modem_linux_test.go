package test

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/modem"
)

var armExecutable = flag.String("arm-executable", "", "the absolute path of a 32-bit ARM passvpn, which qemu-arm runs on the payload in the modem tests, as it runs the passvpn-spacecraft beside it on board")

const modemFleetTemplate = `{
  "version": 1, "data_root": %[1]q, "counter_on_data_device": true, "shard_count": 1,
  "gateways": [{"name": "gateway-1", "host": "%[2]s1"}, {"name": "gateway-2", "host": "%[2]s2"}, {"name": "gateway-3", "host": "%[2]s3"}],
  "radios": [{"name": "gs-01-modem", "address": "%[2]s100:7401"}, {"name": "sat-001-modem", "address": "%[2]s101:7401"}],
  "stations": [{"name": "gs-01", "radios": ["gs-01-modem"]}],
  "customers": [{"name": "acme"}],
  "spacecraft": [{"name": "sat-001", "customers": ["acme"], "radio": "sat-001-modem"}],
  "accounts": [{"name": "engineer", "customer": "acme", "devices": ["1"]}]
}`

// startModemDeployment starts a pass through two adapters, to a file agent in its own process.
// configure completes the settings of the station's adapter (index 0) and the spacecraft's (1).
func startModemDeployment(t *testing.T, configure func(d *deployment, index int, config *modem.Config)) *deployment {
	d := newDeployment(t)
	if *armExecutable != "" {
		emulated := []string{findTool(t, "qemu-arm"), *armExecutable}
		onboard := []string{emulated[0], *armExecutable + "-spacecraft"}
		// The kernel cannot execute the ARM file, so the supervisor starts its slot through this script.
		script := writeFile(t, t.TempDir(), "installed", fmt.Appendf(nil, "#!/bin/sh\nexec '%s' '%s' \"$@\"\n", onboard[0], onboard[1]))
		requireSuccess(t, os.Chmod(script, 0o700))
		d.programs = map[string][]string{"sat-001": {onboard[0], onboard[1], "--installed", script}, "sat-001-modem": onboard, "agent": emulated}
	}
	writeFile(t, d.root, "fleet.json", fmt.Appendf(nil, modemFleetTemplate, filepath.Join(d.root, "data"), d.hostPrefix))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	for index, client := range []string{"gs-01", "sat-001"} {
		config := modem.Config{Client: client, Config: node.Config{
			Version: 1, Name: client + "-modem", DataDirectory: "data", ListenAddress: fmt.Sprintf("%s%d:7401", d.hostPrefix, 100+index),
			CAFile: "ca.pem", CertificateFile: "certificate.pem", PrivateKeyFile: "key.pem",
		}}
		configure(d, index, &config)
		requireSuccess(t, deploy.WriteJSONFile(d.getConfigPath(config.Name), config))
		d.startNodes("modem", config.Name)
	}
	agentHost := d.hostPrefix + "102"
	requireSuccess(t, deploy.WriteJSONFile(d.getConfigPath("agent"), map[string]string{"address": agentHost, "directory": filepath.Join(d.root, "files")}))
	d.startNodes("agent", "agent")
	d.startNodes("gateway", "gateway-1", "gateway-2", "gateway-3")
	d.startNodes("station", "gs-01")
	d.forwards[protocol.Port] = fmt.Sprint(agentHost, ":", protocol.Port)
	d.startSpacecraft("sat-001")
	d.waitForReplicas("gateway-1")
	d.addContact("gs-01", "sat-001")
	return d
}

func (d *deployment) requireFileRoundTrip(name string, byteCount int) {
	expected, directory := generateContent(byteCount), d.t.TempDir()
	writeFile(d.t, directory, name, expected)
	for _, arguments := range [][]string{{"push", name, "sat-001:" + name, "--wait"}, {"pull", "sat-001:" + name, "copy"}} {
		command := d.buildCLICommand(d.manifest.EngineerProfile, arguments...)
		command.Dir, command.Env = directory, append(command.Env, "PASSVPN_STATE_DIR=state")
		start := time.Now()
		startChild(d.t, command).requireExitCode(d.t, 0)
		d.t.Logf("%s of %d bytes: %s", arguments[0], byteCount, time.Since(start))
	}
	requireEqualBytes(d.t, "the pushed file", readFile(d.t, filepath.Join(d.root, "files", name)), expected)
	requireEqualBytes(d.t, "the pulled file", readFile(d.t, filepath.Join(directory, "copy")), expected)
}

func TestFileCrossesUDPModems(t *testing.T) {
	t.Parallel()
	d := startModemDeployment(t, func(d *deployment, index int, config *modem.Config) {
		host := netip.MustParseAddr(d.hostPrefix + "103")
		config.ReceiveAddress, config.ModemAddress = netip.AddrPortFrom(host, uint16(7500+index)), netip.AddrPortFrom(host, uint16(7501-index))
		config.Protocol, config.FrameBytes, config.IsFrameSizeFixed, config.UplinkBPS, config.DownlinkBPS = modem.ProtocolUDP, 1115, true, 2_000_000, 10_000_000
	})
	d.requireFileRoundTrip("first", 1<<20)
	d.stopNodes(syscall.SIGKILL, "gs-01-modem", "sat-001-modem")
	d.startNodes("modem", "gs-01-modem", "sat-001-modem")
	d.requireFileRoundTrip("second", 64<<10)
}
