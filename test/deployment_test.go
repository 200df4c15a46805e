package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/payload"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// deployment is a cluster that `passvpn cluster init` created, with one loopback address for each machine.
type deployment struct {
	*fixture
	root, hostPrefix string
	nodes            map[string]*child
	// programs replaces the executable of some nodes, by name.
	programs map[string][]string
	// forwards gives the servers behind the payloads' TCP ports.
	forwards map[uint16]string
}

const fleetTemplate = `{
  "version": 1, "data_root": %[1]q, "counter_on_data_device": true, "shard_count": 4, %[3]s,
  "gateways": [{"name": "gateway-1", "host": "%[2]s1"}, {"name": "gateway-2", "host": "%[2]s2", "zone": "west"}, {"name": "gateway-3", "host": "%[2]s3"}],
  "radios": [{"name": "radio-1", "address": "%[2]s100:7401", "is_simulated": true}],
  "stations": [{"name": "gs-01"}],
  "customers": [{"name": "acme"}],
  "spacecraft": [{"name": "sat-001", "customers": ["acme"]}, {"name": "sat-002", "customers": ["acme"]}],
  "accounts": [{"name": "engineer", "customer": "acme", "devices": ["1", "2", "3"]}]
}`

// startDeployment puts sat-001 in a pass that outlasts the test, and leaves sat-002 in a gap.
func startDeployment(t *testing.T, deadGatewayTimeoutSeconds int) *deployment {
	return startDeploymentWithSettings(t, fmt.Sprintf(`"dead_gateway_timeout_s": %d`, deadGatewayTimeoutSeconds))
}

// newDeployment returns a deployment without files or nodes.
func newDeployment(t *testing.T) *deployment {
	getExecutable(t)
	d := &deployment{
		fixture: &fixture{t: t, ctx: createContext(t), sink: startSink(t)}, root: t.TempDir(), nodes: map[string]*child{},
		hostPrefix: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)),
	}
	d.forwards = map[uint16]string{sinkPort: d.sink.address}
	d.manifest.EngineerProfile = d.getProfilePath("engineer.1")
	return d
}

// startDeploymentWithSettings adds settings, which are JSON members, to the fleet file.
func startDeploymentWithSettings(t *testing.T, settings string) *deployment {
	d := newDeployment(t)
	template := fleetTemplate
	if strings.Contains(settings, `"shard_count"`) {
		template = strings.Replace(template, `"shard_count": 4, `, "", 1)
	}
	writeFile(t, d.root, "fleet.json", fmt.Appendf(nil, template, filepath.Join(d.root, "data"), d.hostPrefix, settings))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	d.startNodes("radio", "radio-1")
	d.startNodes("gateway", "gateway-1", "gateway-2", "gateway-3")
	d.startNodes("station", "gs-01")
	d.startSpacecraftWithAgent("sat-001")
	d.startSpacecraftWithAgent("sat-002")
	d.waitForReplicas("gateway-1")
	d.runAsOperator(0, "fleet", "station", "set-antennas", "gs-01", "2")
	d.addContact("gs-01", "sat-001")
	return d
}

func (d *deployment) getProfilePath(name string) string {
	return filepath.Join(d.root, "deployment", "profiles", name+".json")
}

func (d *deployment) getConfigPath(name string) string {
	return filepath.Join(d.root, "deployment", "nodes", name, "config.json")
}

func (d *deployment) startAsOperator(arguments ...string) *child {
	command := d.buildCLICommand(d.getProfilePath("operator"), arguments...)
	command.Dir = d.root
	return startChild(d.t, command)
}

func (d *deployment) runAsOperator(expectedExitCode int, arguments ...string) *child {
	d.t.Helper()
	return d.startAsOperator(arguments...).requireExitCode(d.t, expectedExitCode)
}

// fetchReport returns false if the command fails.
func (d *deployment) fetchReport(result any, arguments ...string) bool {
	output, err := d.buildCLICommand(d.getProfilePath("operator"), append(arguments, "--json")...).Output()
	return err == nil && json.Unmarshal(output, result) == nil
}

func (d *deployment) startNodes(role string, names ...string) {
	for _, name := range names {
		var started *child
		d.t.Cleanup(func() {
			if log := []byte(started.stderr.String()); bytes.Contains(log, []byte("DATA RACE")) || bytes.Contains(log, []byte("panic: ")) {
				d.t.Errorf("%s logged:\n%s", name, log)
			}
		})
		arguments := []string{getExecutable(d.t), role, "--config", d.getConfigPath(name)}
		if program := d.programs[name]; program != nil {
			arguments = slices.Concat(program, arguments[1:])
		}
		started = startChild(d.t, exec.Command(arguments[0], arguments[1:]...))
		d.nodes[name] = started
	}
}

func (d *deployment) stopNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		requireSuccess(d.t, d.nodes[name].Process.Signal(signal))
		<-d.nodes[name].exited
	}
}

// cutPower kills gateways, and erases what they keep in their machines' memory.
func (d *deployment) cutPower(names ...string) {
	d.stopNodes(syscall.SIGKILL, names...)
	for _, name := range names {
		path, err := node.FindWitnessPath(filepath.Join(d.root, "data", name))
		requireSuccess(d.t, errors.Join(err, os.Remove(path)))
	}
}

func (d *deployment) getPayloadDirectory(spacecraftName string) string {
	return filepath.Join(d.root, "payloads", spacecraftName)
}

// startSpacecraft attaches a simulated payload by socket, since a TUN device needs root.
func (d *deployment) startSpacecraft(name string) *payload.Payload {
	var config spacecraft.Config
	requireSuccess(d.t, node.ReadJSONFile(d.getConfigPath(name), &config))
	first := &config.Payloads[0]
	first.TUNName, first.SocketPath = "", filepath.Join(d.root, name)
	requireSuccess(d.t, deploy.WriteJSONFile(d.getConfigPath(name), config))
	d.startNodes("spacecraft", name)
	started, err := payload.Start(payload.Config{
		Device: tunnel.DialSocket(first.SocketPath), Address: first.Address, Directory: d.getPayloadDirectory(name), Forwards: d.forwards,
	})
	requireSuccess(d.t, err)
	d.t.Cleanup(func() { started.Close() })
	return started
}

func (d *deployment) addContact(station, spacecraftName string) {
	d.t.Helper()
	d.addContactAt(station, spacecraftName, time.Now())
}

func (d *deployment) addContactAt(station, spacecraftName string, start time.Time) {
	d.t.Helper()
	writeFile(d.t, d.root, "plan.csv", fmt.Appendf(nil, "station,spacecraft,start,end,uplink_bps,downlink_bps\n%s,%s,%s,%s,%d,%[5]d\n",
		station, spacecraftName, start.Format(time.RFC3339), start.Add(time.Hour).Format(time.RFC3339), fastBPS))
	d.runAsOperator(0, "plan", "apply", "--merge", "plan.csv")
}

// waitForReplicas waits until no group moves, holder has replicas, and the gateways in empty have none.
func (d *deployment) waitForReplicas(holder string, empty ...string) {
	d.t.Helper()
	waitUntil(d.ctx, d.t, fmt.Sprintf("%s has replicas and %v have none", holder, empty), func() bool {
		var state api.ClusterState
		return d.fetchReport(&state, "cluster", "show") && len(state.MovingGroups) == 0 && !slices.ContainsFunc(state.Gateways, func(gateway api.GatewayState) bool {
			return gateway.Name == holder && gateway.ReplicaCount == 0 || slices.Contains(empty, gateway.Name) && gateway.ReplicaCount > 0
		})
	})
}

// echoLoad is one TCP connection through WireGuard that verifies echoed random bytes until it fails.
type echoLoad struct {
	startedCount, roundCount atomic.Int64
	failure                  chan error
	// probe is a second connection of the same device. It is idle except in requireSmallEcho.
	probe io.ReadWriter
	// pause, while locked, stops further writes.
	pause sync.Mutex
}

func (d *deployment) startEchoLoad(gatewayIndex int) *echoLoad {
	profile, err := api.LoadProfile(d.getProfilePath(fmt.Sprint("engineer.", gatewayIndex+1)))
	requireSuccess(d.t, err)
	host, echoAddress := connectProfile(d.ctx, d.t, profile, gatewayIndex), netip.MustParseAddrPort("10.128.1.2:7")
	connection, err := host.DialTCP(d.ctx, echoAddress)
	requireSuccess(d.t, err)
	probe, err := host.DialTCP(d.ctx, echoAddress)
	requireSuccess(d.t, err)
	return d.startEchoRounds(connection, probe)
}

func (d *deployment) startEchoRounds(connection, probe io.ReadWriter) *echoLoad {
	load := &echoLoad{failure: make(chan error, 1), probe: probe}
	go func() { load.failure <- load.runRounds(d.ctx, connection) }()
	return load
}

// runRounds keeps about 1 MiB in flight, which saturates the link.
func (l *echoLoad) runRounds(ctx context.Context, connection io.ReadWriter) error {
	const roundBytes = 64 << 10
	written, echo := make(chan []byte, 16), make([]byte, roundBytes)
	var writeErr error
	go func() {
		defer close(written)
		for writeErr == nil {
			l.pause.Lock()
			l.startedCount.Add(1)
			l.pause.Unlock()
			content := generateContent(roundBytes)
			select {
			case written <- content:
				_, writeErr = connection.Write(content)
			case <-ctx.Done():
				return
			}
		}
	}()
	for content := range written {
		if _, err := io.ReadFull(connection, echo); err != nil {
			return err
		}
		if round := l.roundCount.Add(1); !bytes.Equal(echo, content) {
			return fmt.Errorf("the echo of round %d differs", round)
		}
	}
	return writeErr
}

func (l *echoLoad) countPendingRounds() int64 { return l.startedCount.Load() - l.roundCount.Load() }

// requireProgress verifies every connection, and returns with the link saturated for the next fault.
func (d *deployment) requireProgress(step string, loads []*echoLoad) {
	d.t.Helper()
	waitForLoad := func(index int, description string, condition func() bool) {
		d.t.Helper()
		waitUntil(d.ctx, d.t, fmt.Sprintf("connection %d %s after %s", index, description, step), func() bool {
			if failure := loads[index].failure; len(failure) > 0 {
				d.t.Fatalf("connection %d failed during %s: %v", index, step, <-failure)
			}
			return condition()
		})
	}
	for index, load := range loads {
		d.requireSmallEcho(fmt.Sprintf("the echo of probe %d beside the load after %s", index, step), load.probe)
	}
	for index, load := range loads {
		expectedCount := load.roundCount.Load() + 20 // more than are in flight
		waitForLoad(index, "progresses", func() bool { return load.roundCount.Load() >= expectedCount })
		// The link serves a customer's oldest stream first, so this one must yield to the next.
		load.pause.Lock()
		waitForLoad(index, "receives its pending rounds", func() bool { return load.countPendingRounds() == 0 })
	}
	for index, load := range loads {
		load.pause.Unlock()
		waitForLoad(index, "has 512 KiB in flight", func() bool { return load.countPendingRounds() > 8 })
	}
	d.t.Logf("%s: %s; connection 0 has completed %d rounds", time.Now().Format(time.TimeOnly), step, loads[0].roundCount.Load())
}

// requireSmallEcho sends few enough bytes that the link must serve them before any older stream.
func (d *deployment) requireSmallEcho(description string, connection io.ReadWriter) {
	d.t.Helper()
	content, echo, result := generateContent(1024), make([]byte, 1024), make(chan error, 1)
	go func() {
		_, err := connection.Write(content)
		if err == nil {
			_, err = io.ReadFull(connection, echo)
		}
		result <- err
	}()
	waitUntil(d.ctx, d.t, description+" arrives", func() bool { return len(result) > 0 })
	if err := <-result; err != nil {
		d.t.Fatalf("%s: %v", description, err)
	}
	requireEqualBytes(d.t, description, echo, content)
}
