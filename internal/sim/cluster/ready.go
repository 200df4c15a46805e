package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

const (
	readyTimeout = 5 * time.Minute
	// The interval grows with the wait, because dozens of parts would otherwise keep a starting gateway busy with its status.
	minReadyPollInterval = 50 * time.Millisecond
	maxReadyPollInterval = time.Second
)

var (
	unreachableProblemCodes = []string{"gateway_unreachable", "station_unreachable", "recorder_unreachable", "recorder_not_connected"}
	startupProblemCodes     = []string{"no_leader", "rebuilding", "recovery_blocked", "clock_unset"}
)

// WaitUntilReady returns when every node is running and connected to its peers,
// every group has a leader, and every replica has caught up.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	pending := c.processes
	err := pollWhileRunning(ctx, c.processes, func(ctx context.Context) error {
		for ; len(pending) > 0; pending = pending[1:] {
			if err := pending[0].checkConnections(ctx); err != nil {
				return fmt.Errorf("%s: %w", pending[0].node.Name, err)
			}
		}
		return c.checkGateways(ctx)
	})
	if err != nil {
		return fmt.Errorf("the cluster is not ready: %w", err)
	}
	return nil
}

// pollWhileRunning repeats attempt until it succeeds, one of processes exits, or the time is up.
func pollWhileRunning(ctx context.Context, processes []*process, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for start := time.Now(); ; {
		for _, process := range processes {
			if err := process.checkRunning(); err != nil {
				return err
			}
		}
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(min(max(minReadyPollInterval, time.Since(start)/10), maxReadyPollInterval)):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (p *process) checkConnections(ctx context.Context) error {
	response, err := node.SendControlRequest(ctx, p.node.ControlSocket, node.ControlRequest{})
	if err != nil {
		return err
	}
	for _, peer := range p.peers {
		if !slices.Contains(response.ConnectedPeers, peer) && !p.network.HasInitialOutage(p.host, peer) {
			return fmt.Errorf("not connected to %s", peer)
		}
	}
	return nil
}

func (c *Cluster) checkGateways(ctx context.Context) error {
	for index, gateway := range c.registry.Gateways {
		if err := c.checkGateway(ctx, index); err != nil {
			return fmt.Errorf("%s: %w", gateway.Name, err)
		}
	}
	return nil
}

// checkGateway asks one gateway, because only it knows whether its replicas have caught up.
func (c *Cluster) checkGateway(ctx context.Context, index int) error {
	profile := c.BuildProfile(Operator)
	profile.Gateways = profile.Gateways[index : index+1]
	gateway, err := client.New(profile)
	if err != nil {
		return err
	}
	defer gateway.Close()
	if err := gateway.CheckGateway(ctx, 0); err != nil {
		return err
	}
	status, err := gateway.GetStatus(ctx)
	for _, problem := range status.Problems {
		if slices.Contains(startupProblemCodes, problem.Code) || slices.Contains(unreachableProblemCodes, problem.Code) && !c.hasInitialOutage() {
			return errors.New(problem.Message)
		}
	}
	return err
}

// FindShardLeader waits until the shard of a spacecraft has a leader, and returns that gateway's name.
func (c *Cluster) FindShardLeader(ctx context.Context, spacecraftName string) (leader string, err error) {
	record := c.registry.GetSpacecraftByName(spacecraftName)
	if record == nil {
		return "", fmt.Errorf("the cluster has no spacecraft %q", spacecraftName)
	}
	err = pollWhileRunning(ctx, nil, func(ctx context.Context) error {
		status, err := c.operator.GetStatus(ctx)
		for _, group := range status.Groups {
			if group.Group == uint32(record.Shard) && group.Leader != "" {
				leader = group.Leader
				return nil
			}
		}
		return cmp.Or(err, fmt.Errorf("shard %d has no leader", record.Shard))
	})
	return leader, err
}
