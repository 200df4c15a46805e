package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/node"
)

func (c *Cluster) applyToNode(name string, action func(*process) error) error {
	for _, process := range c.processes {
		if process.node.Name == name {
			return action(process)
		}
	}
	return fmt.Errorf("the cluster has no node %q", name)
}

// GetNode describes the named node.
func (c *Cluster) GetNode(name string) (description ManifestNode, err error) {
	err = c.applyToNode(name, func(p *process) error {
		description = p.describeNode()
		return nil
	})
	return description, err
}

// CheckNodes returns an error, with the end of its log, for each node that is not running.
func (c *Cluster) CheckNodes() (err error) {
	for _, process := range c.processes {
		err = errors.Join(err, process.checkRunning())
	}
	return err
}

// CheckNode is CheckNodes for one node.
func (c *Cluster) CheckNode(name string) error { return c.applyToNode(name, (*process).checkRunning) }

// KillNode sends SIGKILL to a node, if it is running, and waits for its exit.
func (c *Cluster) KillNode(name string) error {
	return c.applyToNode(name, func(p *process) error {
		p.kill()
		return nil
	})
}

// TerminateNode is KillNode with SIGTERM.
func (c *Cluster) TerminateNode(name string) error {
	return c.applyToNode(name, func(p *process) error {
		p.terminate()
		return nil
	})
}

// GetExitCode returns the exit code of a node that has stopped, which is -1 after a fatal signal.
func (c *Cluster) GetExitCode(name string) (exitCode int, err error) {
	err = c.applyToNode(name, func(p *process) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.exited != nil {
			return fmt.Errorf("%s is still running", name)
		}
		exitCode = p.command.ProcessState.ExitCode()
		return nil
	})
	return exitCode, err
}

// WipeNode kills a node and deletes its data directory. The node keeps its identity.
func (c *Cluster) WipeNode(name string) error {
	return c.applyToNode(name, func(p *process) error {
		p.kill()
		return os.RemoveAll(p.node.DataDirectory)
	})
}

// DiscardUnsyncedBytes turns the kill of one of Options.PowerLossNodes into a power loss.
func (c *Cluster) DiscardUnsyncedBytes(name string) error {
	return c.applyToNode(name, func(p *process) error { return p.disk.DiscardUnsyncedBytes() })
}

// RestartNode starts a node that has exited, without waiting for it to be ready.
func (c *Cluster) RestartNode(name string) error {
	if err := c.applyToNode(name, (*process).start); err != nil {
		return err
	}
	return c.writeManifest()
}

// PauseNode sends SIGSTOP to a node.
func (c *Cluster) PauseNode(name string) error { return c.signalNode(name, stopSignal) }

// ResumeNode sends SIGCONT to a node.
func (c *Cluster) ResumeNode(name string) error { return c.signalNode(name, continueSignal) }

func (c *Cluster) signalNode(name string, signal os.Signal) error {
	return c.applyToNode(name, func(p *process) error {
		_, err := p.sendSignal(signal)
		return err
	})
}

// SetPartition cuts a running node off from gateways and stations. The zero
// Partition, or a restart of the node, heals it.
func (c *Cluster) SetPartition(ctx context.Context, name string, partition node.Partition) error {
	return c.sendControlRequest(ctx, name, node.ControlRequest{Partition: &partition})
}

// SetClockOffset steps a running node's wall clock to the machine's plus offset, until the node restarts.
func (c *Cluster) SetClockOffset(ctx context.Context, name string, offset time.Duration) error {
	return c.sendControlRequest(ctx, name, node.ControlRequest{WallClockOffset: &offset})
}

// sendControlRequest retries while the node is starting.
func (c *Cluster) sendControlRequest(ctx context.Context, name string, request node.ControlRequest) error {
	return c.applyToNode(name, func(p *process) error {
		return pollWhileRunning(ctx, []*process{p}, func(ctx context.Context) error {
			_, err := node.SendControlRequest(ctx, p.node.ControlSocket, request)
			return err
		})
	})
}
