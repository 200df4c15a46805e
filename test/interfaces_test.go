package test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

var (
	interfaceSeed       = flag.Uint64("interfaces.seed", 1, "seed of the passes, operations and faults of TestInterfacesKeepPromises")
	interfaceDuration   = flag.Duration("interfaces.duration", 10*time.Second, "time for which that test starts operations and faults")
	isOverlapEnabled    = flag.Bool("interfaces.overlap", false, "let gateway faults overlap, so that quorum is lost")
	isWipeEnabled       = flag.Bool("interfaces.wipe", false, "also empty the disk of sat-001, and with -interfaces.overlap that of gateway-1")
	interfaceQueueBytes = flag.Int64("interfaces.queue", 0, "queue limit of each spacecraft in bytes, or 0 for the default, which is never reached")
)

func mayBeRefused() bool { return *isOverlapEnabled || *interfaceQueueBytes > 0 }

var (
	interfaceCustomers = []string{cluster.DemoCustomer, cluster.SecondCustomer}
	// The last spacecraft has no faults, so none of its streams may fail.
	interfaceSpacecraft = []string{"sat-001", "sat-002", "sat-003"}
)

const (
	operationInterval   = 200 * time.Millisecond
	firstOperationPort  = 10000
	spareAccountCount   = 4
	interfaceLinkBPS    = 40_000_000
	unrestartedCraft    = "sat-003"
	reasonStateLost     = "spacecraft_state_lost"
	shortLifetimeChance = 2 // One in this many streams.
)

// interfaceRun drives every client interface at once while nodes fail, and records what each side saw.
type interfaceRun struct {
	*fixture
	directory  string
	endTime    time.Time
	customers  map[string]*customerClients
	operations []*operation
	totals     map[string]int
	// wipedNodes has the name of each node whose disk has been emptied.
	wipedNodes sync.Map
}

// TestInterfacesKeepPromises covers what the benchmark does not drive: the commands, file
// transfers, event followers, webhooks, traffic that a payload starts, and clients that stall or vanish.
func TestInterfacesKeepPromises(t *testing.T) {
	run := &interfaceRun{fixture: startCluster(t, configureInterfaceFleet), directory: t.TempDir(), customers: map[string]*customerClients{}, totals: map[string]int{}}
	ctx, cancel := context.WithTimeout(t.Context(), *interfaceDuration+testTimeout)
	defer cancel()
	run.ctx = ctx
	for _, name := range interfaceCustomers {
		run.customers[name] = run.startCustomerClients(name)
	}
	run.endTime = time.Now().Add(*interfaceDuration)
	var tasks, services sync.WaitGroup
	defer services.Wait()
	defer cancel()
	run.startServices(&services)
	run.startFaults(&tasks)
	for index := 0; time.Now().Before(run.endTime); index++ {
		kind := operationKinds[index%len(operationKinds)]
		current := run.createOperation(index, kind.name)
		run.operations = append(run.operations, current)
		tasks.Go(func() { kind.execute(current) })
		time.Sleep(operationInterval)
	}
	tasks.Wait()
	run.requireDoubleRetry()
	requireSuccess(t, run.CheckNodes())
	run.checkHistory()
}

// requireDoubleRetry repeats retryStream after the faults until its stream fails at the closed port, which needs a pass in progress.
func (r *interfaceRun) requireDoubleRetry() {
	for range maxAttemptCount {
		current := r.createOperation(len(r.operations), "stream retry after the faults")
		r.operations = append(r.operations, current)
		if current.retryStream(); current.hasRetriedTwice {
			return
		}
	}
	r.t.Errorf("none of %d streams failed at a closed port, so two concurrent retries were not tested", maxAttemptCount)
}

func createRandom(streamIndex int) *rand.Rand {
	return rand.New(rand.NewPCG(*interfaceSeed, uint64(streamIndex)))
}

func drawSeconds(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum + (maximum-minimum)*random.Float64()
}

func sleepRandomly(random *rand.Rand, minimumSeconds, maximumSeconds float64) {
	time.Sleep(workload.ToDuration(drawSeconds(random, minimumSeconds, maximumSeconds)))
}

// configureInterfaceFleet plans short passes with gaps and overlaps, and then one pass that outlasts the test.
func configureInterfaceFleet(options *cluster.Options) {
	fleet, random := cluster.BuildSmallFleet(), createRandom(-1)
	fleet.Contacts, fleet.IsPeriodic, fleet.Duration = nil, false, interfaceDuration.Seconds()+3600
	fleet.QueueLimitBytes = *interfaceQueueBytes
	for _, name := range interfaceSpacecraft {
		for index, start, end := 0, 0.0, 0.0; end < fleet.Duration; index, start = index+1, end+drawSeconds(random, -1.5, 5) {
			if end = start + drawSeconds(random, 4, 9); end > interfaceDuration.Seconds() {
				end = fleet.Duration
			}
			station := fleet.Stations[index%len(fleet.Stations)]
			fleet.Contacts = append(fleet.Contacts, workload.Contact{
				Station: station, Spacecraft: name, Start: start, End: end, UplinkBPS: interfaceLinkBPS / 4, DownlinkBPS: interfaceLinkBPS,
			})
			radio := workload.Radio{Station: station, Spacecraft: name, Start: start, End: end, DelayMS: 10, Loss: 0.01, BurstFrames: 4}
			if end < fleet.Duration && random.IntN(4) == 0 {
				radio.Loss = 1 // Streams that were admitted for a failed pass expire.
			}
			fleet.Radio = append(fleet.Radio, radio)
		}
	}
	for _, customer := range interfaceCustomers {
		for index := range spareAccountCount {
			fleet.Accounts = append(fleet.Accounts, deploy.Account{Name: fmt.Sprintf("%s-spare-%d", customer, index), Customer: customer, Devices: []string{"laptop"}})
		}
	}
	options.Fleet, options.Forwards = fleet, nil
}

// nodeFault is applied to a node by name, and undone later.
type nodeFault struct {
	name        string
	apply, undo func(nodeName string) error
}

func (r *interfaceRun) startFaults(tasks *sync.WaitGroup) {
	setPartition := func(isInboundBlocked, isOutboundBlocked bool) func(string) error {
		return func(name string) error {
			return r.SetPartition(r.ctx, name, node.Partition{IsInboundBlocked: isInboundBlocked, IsOutboundBlocked: isOutboundBlocked})
		}
	}
	processFaults := []nodeFault{{"kill", r.KillNode, r.RestartNode}, {"terminate", r.TerminateNode, r.RestartNode}, {"pause", r.PauseNode, r.ResumeNode}}
	gatewayFaults := slices.Concat(processFaults, processFaults[:1], []nodeFault{
		{"partition", setPartition(true, true), setPartition(false, false)},
		{"partition_in", setPartition(true, false), setPartition(false, false)},
		{"partition_out", setPartition(false, true), setPartition(false, false)},
	})
	var diskFaults []nodeFault
	if *isWipeEnabled {
		diskFaults = []nodeFault{{"wipe", func(name string) error {
			r.wipedNodes.Store(name, true)
			return r.WipeNode(name)
		}, r.RestartNode}}
	}
	if *isOverlapEnabled {
		for index := range allGateways {
			faults := gatewayFaults
			if index == 0 {
				faults = slices.Concat(faults, diskFaults)
			}
			tasks.Go(func() { r.injectFaults(createRandom(-10-index), allGateways[index:index+1], faults, 9, 20) })
		}
	} else {
		tasks.Go(func() { r.injectFaults(createRandom(-2), allGateways, gatewayFaults, 3, 5) })
	}
	tasks.Go(func() { r.injectFaults(createRandom(-3), interfaceSpacecraft[1:2], processFaults, 2, 12) })
	tasks.Go(func() {
		r.injectFaults(createRandom(-4), interfaceSpacecraft[:1], slices.Concat(processFaults, diskFaults), 2, 8)
	})
}

// injectFaults applies one fault at a time to targets, until endTime.
func (r *interfaceRun) injectFaults(random *rand.Rand, targets []string, faults []nodeFault, maxFaultSeconds, maxIntervalSeconds float64) {
	for {
		interval := workload.ToDuration(drawSeconds(random, maxIntervalSeconds/4, maxIntervalSeconds))
		if interval > time.Until(r.endTime) {
			return
		}
		time.Sleep(interval)
		fault, target, start := faults[random.IntN(len(faults))], targets[random.IntN(len(targets))], formatTime()
		err := errors.Join(r.CheckNode(target), fault.apply(target))
		sleepRandomly(random, 0.3, maxFaultSeconds)
		r.t.Logf("%s to %s: %s of %s", start, formatTime(), fault.name, target)
		if err := errors.Join(err, fault.undo(target)); err != nil {
			r.t.Errorf("%s of %s: %v", fault.name, target, err)
		}
	}
}

func formatTime() string { return time.Now().UTC().Format("15:04:05.000") }

// operation is one use of an interface. Its port identifies its streams and connections.
type operation struct {
	*customerClients
	run                       *interfaceRun
	random                    *rand.Rand
	kind, spacecraft, payload string
	port                      uint16
	request, reply            []byte
	isFromPayload             bool

	// savedBytes is what the sender was told is saved. isFINSaved adds the FIN.
	savedBytes      uint64
	isFINSaved      bool
	isRefused       bool
	hasRetriedTwice bool
	// These say which outcomes the operation asked for.
	lifetime                          time.Duration
	isCancelled, isRetried, isFailing bool
	// isKeyed says that several commands open the stream, so an interrupted one can leave an empty one.
	isKeyed bool
	// checkAfterDrain, if set, replaces the check of the port's streams.
	checkAfterDrain func()

	mutex       sync.Mutex
	logLines    []string
	connections []*receivedConnection
}

// receivedConnection is what the receiving program read. endCause is io.EOF after a FIN.
type receivedConnection struct {
	content  []byte
	endCause error
}

func (r *interfaceRun) createOperation(index int, kind string) *operation {
	random := createRandom(index)
	created := &operation{
		customerClients: r.customers[interfaceCustomers[random.IntN(len(interfaceCustomers))]], run: r, random: random, kind: kind,
		spacecraft: interfaceSpacecraft[random.IntN(len(interfaceSpacecraft))], port: uint16(firstOperationPort + index),
	}
	created.payload = deploy.FormatPayloadName(created.customer, created.spacecraft)
	created.request, created.reply = created.drawContent(100, 1e6), created.drawContent(100, 4e6)
	return created
}

// drawContent returns random bytes of a log-uniform length.
func (o *operation) drawContent(minimumBytes, maximumBytes float64) []byte {
	return generateContent(int(minimumBytes * math.Pow(maximumBytes/minimumBytes, o.random.Float64())))
}

func (o *operation) recordLine(format string, arguments ...any) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.logLines = append(o.logLines, formatTime()+" "+fmt.Sprintf(format, arguments...))
}

func (o *operation) reportViolation(format string, arguments ...any) {
	o.run.t.Helper()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.run.t.Errorf("VIOLATION in %s, %s port %d (request %d, reply %d bytes): %s\n%s",
		o.kind, o.payload, o.port, len(o.request), len(o.reply), fmt.Sprintf(format, arguments...), strings.Join(o.logLines, "\n"))
}

func (o *operation) getPayloadHost() *tunnel.Host { return o.run.GetPayloadHost(o.payload) }

func (o *operation) getPayloadEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(o.run.GetRegistry().GetPayloadByName(o.payload).Address, o.port)
}

func (o *operation) getFileName() string { return fmt.Sprint("file-", o.port) }

func (o *operation) getLocalPath() string { return filepath.Join(o.run.directory, o.getFileName()) }

func (r *interfaceRun) wasWiped(nodeName string) bool {
	_, isFound := r.wipedNodes.Load(nodeName)
	return isFound
}

func (o *operation) mayLoseDisk() bool { return o.run.wasWiped(o.spacecraft) }

// isFailureExpected reports whether stream has failed as the operation intended, or with its spacecraft's disk.
func (o *operation) isFailureExpected(stream api.Stream) bool {
	if stream.Reason == reasonStateLost {
		return stream.State == api.StateFailed && o.mayLoseDisk()
	}
	return stream.State == api.StateFailed && o.isFailing
}

// startServer accepts connections on the operation's port, and replies to each whole request.
func (o *operation) startServer(host *tunnel.Host) {
	listener, err := host.ListenTCP(o.port)
	if err != nil {
		o.reportViolation("listen: %v", err)
		return
	}
	o.run.closeAtTimeout(listener)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go o.serveConnection(connection)
		}
	}()
}

func (o *operation) serveConnection(connection net.Conn) {
	o.run.closeAtTimeout(connection)
	o.recordLine("the receiver accepted a connection")
	record, buffer := &receivedConnection{}, make([]byte, 32<<10)
	o.mutex.Lock()
	o.connections = append(o.connections, record)
	o.mutex.Unlock()
	for record.endCause == nil {
		byteCount, err := connection.Read(buffer)
		o.mutex.Lock()
		record.content, record.endCause = append(record.content, buffer[:byteCount]...), err
		o.mutex.Unlock()
		if byteCount > 0 && len(record.content) == len(o.request) {
			go writeAndClose(connection, o.reply)
		}
	}
	o.recordLine("the receiver read %d bytes, then %v", len(record.content), record.endCause)
}

func (o *operation) listConnections() (connections []receivedConnection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, connection := range o.connections {
		connections = append(connections, *connection)
	}
	return connections
}

type commandResult struct {
	exitCode       int
	stdout, stderr []byte
}

// runCommand runs passvpn as the customer's engineer. configure may be nil.
func (o *operation) runCommand(configure func(*exec.Cmd), arguments ...string) commandResult {
	return o.runCommandUntil(o.run.ctx, configure, arguments...)
}

// runCommandUntil is runCommand with a signal, by default SIGKILL, when ctx ends.
func (o *operation) runCommandUntil(ctx context.Context, configure func(*exec.Cmd), arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	command := o.run.buildCommand(ctx, o.profilePath, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if configure != nil {
		configure(command)
	}
	o.recordLine("%q started", arguments)
	err := command.Run()
	o.recordLine("%q ended with error %v and %d bytes: %.600s", arguments[:2], err, stdout.Len(), &stderr)
	if o.run.ctx.Err() != nil {
		o.reportViolation("%q did not end", arguments)
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.Bytes(), stderr.Bytes()}
}

func (r *interfaceRun) buildCommand(ctx context.Context, profilePath string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, getExecutable(r.t), arguments...)
	command.Env = append(r.buildCLICommand(profilePath).Env, "PASSVPN_STATE_DIR="+profilePath+".state")
	return command
}
