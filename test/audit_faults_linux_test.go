package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	auditPauseFault    = "pause"
	auditWipeFault     = "wipe"
	auditRollbackFault = "rollback"
)

// auditFault returns when the node is running again.
type auditFault struct {
	name   string
	inject func(node cluster.ManifestNode, duration time.Duration) error
}

// startFaults injects one fault at a time into each role. The outages of buildAuditPathsWithOutages overlap them.
func (f *auditFixture) startFaults(ctx context.Context, workers *sync.WaitGroup) {
	for index, role := range []fleet.Role{fleet.RoleGateway, fleet.RoleStation, fleet.RoleSpacecraft, fleet.RoleRadio} {
		var nodes []cluster.ManifestNode
		for _, node := range f.manifest.Nodes {
			if node.Role == role {
				nodes = append(nodes, node)
			}
		}
		workers.Go(func() {
			random, maxInterval := createAuditRandom(10+index), 12*time.Second
			if role == fleet.RoleRadio {
				maxInterval = 2 * time.Minute // One radio serves every link.
			}
			if role == fleet.RoleGateway && *auditDuration >= 4*time.Minute {
				f.injectFault(auditFault{"demotion, then power loss", f.restartAfterDemotion}, nodes[1], 10*time.Second)
			}
			for sleep.For(ctx, selectRandomDuration(random, time.Second, maxInterval)) == nil {
				node := selectRandomElement(random, nodes)
				if role == fleet.RoleGateway && random.IntN(2) == 0 {
					f.injectFault(auditFault{"move the laptops to", f.moveLaptops}, node, selectRandomDuration(random, 0, 3*time.Second))
				}
				f.injectFault(selectRandomElement(random, f.listFaults(node)), node, selectRandomDuration(random, 0, 8*time.Second))
			}
		})
	}
}

func (f *auditFixture) listFaults(node cluster.ManifestNode) []auditFault {
	faults := []auditFault{{"kill", f.buildRestart(f.KillNode)}, {"terminate", f.buildRestart(f.TerminateNode)}, {auditPauseFault, f.pauseAndResume}}
	if node.Role != fleet.RoleSpacecraft || node.Name == auditDiskLossSpacecraft {
		faults = append(faults, auditFault{auditWipeFault, f.wipeDisk}, auditFault{auditRollbackFault, f.rollBackDisk})
	}
	if node.Role == fleet.RoleGateway || node.Role == fleet.RoleSpacecraft {
		faults = append(faults, auditFault{"power loss", f.buildRestart(f.cutPower)})
	}
	if node.Role == fleet.RoleGateway {
		faults = append(faults, auditFault{"clock step", f.stepClock}, auditFault{"inbound partition", f.blockInbound}, auditFault{"power loss of all with", f.cutPowerOfGateways})
		for _, other := range f.description.ListGateways() {
			if other != node.Name {
				faults = append(faults, auditFault{"kill " + other + ", then rollback", f.buildRollbackAfterCrash(other)})
			}
		}
	}
	return faults
}

// moveLaptops changes the endpoint of each WireGuard client while its previous gateway runs, as a floating address does.
func (f *auditFixture) moveLaptops(target cluster.ManifestNode, duration time.Duration) (err error) {
	profile := f.BuildProfile(cluster.DemoEngineer)
	gateway := profile.Gateways[slices.Index(f.description.ListGateways(), target.Name)]
	for _, laptop := range f.laptopByCustomer {
		err = errors.Join(err, f.runWithTimeout(findTool(f.t, "wg"), "set", laptop.name, "peer", profile.GatewayPublicKey, "endpoint", gateway.WireGuardEndpoint))
	}
	time.Sleep(duration)
	return err
}

func (f *auditFixture) cutPower(name string) error {
	return errors.Join(f.KillNode(name), f.DiscardUnsyncedBytes(name))
}

func (f *auditFixture) cutPowerOfGateways(node cluster.ManifestNode, downtime time.Duration) error {
	if err := f.waitUntilSafeToStop(node); err != nil {
		return err
	}
	var restarts errgroup.Group
	for _, name := range f.description.ListGateways() {
		restarts.Go(func() error { return f.buildRestart(f.cutPower)(cluster.ManifestNode{Name: name}, downtime) })
	}
	return restarts.Wait()
}

func (f *auditFixture) stepClock(node cluster.ManifestNode, duration time.Duration) error {
	err := f.SetClockOffset(f.ctx, node.Name, 100*time.Hour) // Beyond the default lifetime.
	time.Sleep(duration)
	return errors.Join(err, f.SetClockOffset(f.ctx, node.Name, 0))
}

func (f *auditFixture) blockInbound(target cluster.ManifestNode, duration time.Duration) error {
	err := f.SetPartition(f.ctx, target.Name, node.Partition{IsInboundBlocked: true})
	time.Sleep(duration)
	return errors.Join(err, f.SetPartition(f.ctx, target.Name, node.Partition{}))
}

// restartAfterDemotion keeps gateway-1 down until it is no voter, and then cuts the power of another.
func (f *auditFixture) restartAfterDemotion(other cluster.ManifestNode, downtime time.Duration) error {
	const demotionDelay = 70 * time.Second
	return f.buildRestart(func(name string) error {
		err := f.KillNode(name)
		time.Sleep(demotionDelay)
		return errors.Join(err, f.buildRestart(f.cutPower)(other, 0))
	})(cluster.ManifestNode{Name: "gateway-1"}, downtime)
}

func (f *auditFixture) injectFault(fault auditFault, node cluster.ManifestNode, duration time.Duration) {
	startTime, start := time.Now(), time.Since(f.GetStartTime())
	if err := fault.inject(node, duration); err != nil {
		f.t.Errorf("%s %s: %v", fault.name, node.Name, err)
	}
	description := fmt.Sprintf("%.1f-%.1f s: %s %s", start.Seconds(), time.Since(f.GetStartTime()).Seconds(), fault.name, node.Name)
	losesState := fault.name == auditWipeFault || fault.name == auditRollbackFault
	f.record.applyUpdate(func() {
		if f.record.Faults = append(f.record.Faults, description); losesState && node.Role == fleet.RoleSpacecraft {
			f.record.StateLosses = append(f.record.StateLosses, auditStateLoss{node.Name, startTime, time.Now()})
		}
	})
}

func (f *auditFixture) buildRestart(stopNode func(name string) error) func(cluster.ManifestNode, time.Duration) error {
	return func(node cluster.ManifestNode, downtime time.Duration) error {
		return f.restartAndRecord(node.Name, stopNode, downtime, time.Now())
	}
}

func (f *auditFixture) restartAndRecord(name string, stopNode func(name string) error, downtime time.Duration, diskTime time.Time) error {
	err := errors.Join(f.CheckNode(name), stopNode(name))
	time.Sleep(downtime)
	f.record.applyUpdate(func() { f.record.Restarts[name] = append(f.record.Restarts[name], auditRestart{diskTime, time.Now()}) })
	return errors.Join(err, f.RestartNode(name))
}

func (f *auditFixture) pauseAndResume(node cluster.ManifestNode, duration time.Duration) error {
	err := f.PauseNode(node.Name)
	time.Sleep(duration)
	return errors.Join(err, f.ResumeNode(node.Name))
}

// waitUntilSafeToStop keeps the faults within the promises, which allow one lost replica at a time.
func (f *auditFixture) waitUntilSafeToStop(node cluster.ManifestNode) error {
	if node.Role != fleet.RoleGateway {
		return nil
	}
	return f.runWithTimeout(getExecutable(f.t), "cluster", "safe-to-stop", node.Name, "--wait", "--profile", f.manifest.OperatorProfile)
}

func (f *auditFixture) runWithTimeout(arguments ...string) error {
	if output, err := exec.CommandContext(createContext(f.t), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %.1000s", arguments, err, output)
	}
	return nil
}

func (f *auditFixture) wipeDisk(node cluster.ManifestNode, downtime time.Duration) error {
	if err := f.waitUntilSafeToStop(node); err != nil {
		return err
	}
	return f.buildRestart(f.WipeNode)(node, downtime)
}

func (f *auditFixture) rollBackDisk(node cluster.ManifestNode, age time.Duration) error {
	restartOnCopy, err := f.copyDisk(node, age)
	if err != nil {
		return err
	}
	return restartOnCopy()
}

// buildRollbackAfterCrash restarts a gateway on an old disk shortly before or after the demotion of crashedGateway.
func (f *auditFixture) buildRollbackAfterCrash(crashedGateway string) func(cluster.ManifestNode, time.Duration) error {
	return func(node cluster.ManifestNode, delay time.Duration) error {
		restartOnCopy, err := f.copyDisk(node, time.Second)
		if err != nil {
			return err
		}
		return f.buildRestart(func(name string) error {
			err := f.KillNode(name)
			time.Sleep(delay)
			return errors.Join(err, restartOnCopy())
		})(cluster.ManifestNode{Name: crashedGateway}, delay/2)
	}
}

// copyDisk returns once the copy is at least age old, and node may lose its disk.
func (f *auditFixture) copyDisk(node cluster.ManifestNode, age time.Duration) (restartOnCopy func() error, _ error) {
	snapshot, copyTime := node.DataDirectory+".snapshot", time.Now()
	err := f.PauseNode(node.Name)
	time.Sleep(200 * time.Millisecond) // System calls in progress complete.
	err = errors.Join(err, f.runWithTimeout("cp", "-a", node.DataDirectory, snapshot), f.ResumeNode(node.Name))
	time.Sleep(age)
	return func() error {
		return f.restartAndRecord(node.Name, func(name string) error {
			return errors.Join(f.WipeNode(name), os.Rename(snapshot, node.DataDirectory))
		}, 0, copyTime)
	}, errors.Join(err, f.waitUntilSafeToStop(node))
}
