package cluster

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/powerloss"
)

const (
	// terminationTimeout exceeds the 5 s for which a gateway may wait to hand over.
	terminationTimeout = 10 * time.Second
	largeFleetSize     = 100
	largeStationCount  = 100
	logTailBytes       = 2048
)

// process is the successive operating system processes of one node.
type process struct {
	node  ManifestNode // Constant; its PID is unset.
	peers []string     // The names of the nodes that it dials.
	// isLowPriority keeps hundreds of busy nodes from delaying the radios, the gateways and the launcher.
	isLowPriority bool
	environment   []string
	cpus          []int // Empty unless the node is pinned.
	network       Network
	host          string          // As network knows it.
	disk          *powerloss.Disk // Nil unless the node is one of Options.PowerLossNodes.
	logger        *slog.Logger

	mutex          sync.Mutex
	command        *exec.Cmd
	exited         chan struct{} // Nil while no process runs.
	isExitExpected bool
}

// selectEnvironment limits a node's processors. Each of hundreds of processes would otherwise keep threads and
// caches for every core, and wake them for each message. One processor is too few for a link of 1 Gbit/s, and two for one of 5.
func (c *Cluster) selectEnvironment(name string, role fleet.Role) []string {
	switch {
	case len(c.options.NodeCPUs[name]) > 0:
		return nil
	case role != fleet.RoleGateway && c.hasManyLocalSpacecraft():
		return []string{"GOMAXPROCS=1"}
	case len(c.registry.Spacecraft) == 1 && !c.hasManyLocalStations():
		return nil
	case role == fleet.RoleSpacecraft || role.IsAtSite():
		return []string{"GOMAXPROCS=2"}
	case c.hasManyLocalStations():
		// The collector's idle workers would take every core from the other nodes.
		return []string{"GOMAXPROCS=8"}
	default:
		return nil
	}
}

// hasManyLocalSpacecraft counts only this machine's slice of a fleet.
func (c *Cluster) hasManyLocalSpacecraft() bool {
	return len(c.state.Fleet.Spacecraft) >= largeFleetSize
}

func (c *Cluster) hasManyLocalStations() bool {
	return len(c.state.Fleet.Stations) >= largeStationCount
}

func (c *Cluster) isLowPriority(role fleet.Role) bool {
	return role == fleet.RoleSpacecraft && c.hasManyLocalSpacecraft() || role.IsAtSite() && c.hasManyLocalStations()
}

func (c *Cluster) startProcesses() error {
	for _, process := range c.processes {
		if err := process.start(); err != nil {
			return err
		}
	}
	return nil
}

func (p *process) start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.exited != nil {
		return fmt.Errorf("%s is already running", p.node.Name)
	}
	if err := os.MkdirAll(filepath.Dir(p.node.LogFile), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.node.Command[0], p.node.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), p.environment...)
	if err := startChild(command, func() error { return p.startCommand(command) }); err != nil {
		return fmt.Errorf("start %s: %w", p.node.Name, err)
	}
	if p.isLowPriority {
		lowerPriority(command.Process.Pid)
	}
	p.command, p.exited, p.isExitExpected = command, make(chan struct{}), false
	go p.waitForExit(command)
	return nil
}

func (p *process) startCommand(command *exec.Cmd) error {
	start := func() error {
		return runOnCPUs(p.cpus, func() error { return p.network.RunOnHost(p.host, command.Start) })
	}
	if p.disk == nil {
		return start()
	}
	return p.disk.StartProcess(func() (int, error) {
		if err := start(); err != nil {
			return 0, err
		}
		return command.Process.Pid, nil
	})
}

func (p *process) waitForExit(command *exec.Cmd) {
	_ = command.Wait() // ProcessState holds the result.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isExitExpected {
		p.logger.Warn("node exited", "node", p.node.Name, "status", command.ProcessState.String(), "log", p.node.LogFile)
	}
	close(p.exited)
	p.exited = nil
}

// sendSignal returns the channel that is closed when the process has exited, or an error if it is not running.
func (p *process) sendSignal(signal os.Signal) (<-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.exited == nil {
		return nil, fmt.Errorf("%s is not running", p.node.Name)
	}
	p.isExitExpected = p.isExitExpected || signal == os.Kill || signal == syscall.SIGTERM
	if signal == syscall.SIGTERM {
		_ = p.command.Process.Signal(signal) // It fails only if the process has just exited.
	} else {
		signalWithChildren(p.command.Process, signal)
	}
	return p.exited, nil
}

func (p *process) kill() {
	if exited, err := p.sendSignal(os.Kill); err == nil {
		<-exited
	}
}

func (p *process) terminate() {
	exited, err := p.sendSignal(syscall.SIGTERM)
	if err != nil {
		return
	}
	_, _ = p.sendSignal(continueSignal)
	select {
	case <-exited:
	case <-time.After(terminationTimeout):
		p.logger.Warn("node did not exit on SIGTERM; sending SIGKILL", "node", p.node.Name)
		p.kill()
	}
}

// checkRunning returns an error with the end of the node's log if it has exited.
func (p *process) checkRunning() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.exited != nil {
		return nil
	}
	content, _ := os.ReadFile(p.node.LogFile)
	tail := bytes.TrimSpace(content[max(0, len(content)-logTailBytes):])
	return fmt.Errorf("%s exited (%s); %s ends with:\n%s", p.node.Name, p.command.ProcessState, p.node.LogFile, tail)
}

func (p *process) describeNode() ManifestNode {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	description := p.node
	description.PID = p.command.Process.Pid
	return description
}
