package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	distributedRunVersion = 1
	// maxPartClockError is the tolerated difference between the machines' wall clocks, in seconds.
	maxPartClockError = 0.1
)

// distributedRun is the file that every machine of a distributed run reads. It holds the cluster's secrets.
type distributedRun struct {
	Version    int                `json:"version"`
	Deployment *deploy.Deployment `json:"deployment"`
	// Slices are encoded workloads, of which a part decodes one.
	Slices []json.RawMessage `json:"slices"`
	// GatewayAddresses are those of the machines. With a ground network, Deployment has others.
	GatewayAddresses []string `json:"gateway_addresses"`
	// MinDelayMS is the shortest delay in the ground network.
	MinDelayMS float64 `json:"min_delay_ms"`
}

// PrepareDistributedRun splits source into sliceCount slices, and writes them to path with a new deployment.
// See cluster.Fleet.GenerateDeployment for gatewayAddresses.
func PrepareDistributedRun(path string, source *workload.Workload, gatewayAddresses []string, sliceCount int) error {
	run := distributedRun{Version: distributedRunVersion, GatewayAddresses: gatewayAddresses, MinDelayMS: source.FindMinDelayMS()}
	workloads, err := source.SplitFleet(sliceCount)
	if err := errors.Join(err, validateFaults(source)); err != nil {
		return err
	}
	whole := &cluster.Fleet{Scenario: source.Scenario}
	for _, slice := range workloads {
		part, _, err := buildFleet(slice)
		encoded, encodeErr := json.Marshal(slice)
		if err := errors.Join(err, encodeErr); err != nil {
			return err
		}
		run.Slices = append(run.Slices, encoded)
		whole.Stations, whole.Spacecraft = append(whole.Stations, part.Stations...), append(whole.Spacecraft, part.Spacecraft...)
		whole.Customers, whole.Accounts = append(whole.Customers, part.Customers...), append(whole.Accounts, part.Accounts...)
	}
	nodeAddresses := gatewayAddresses
	if len(source.Network) > 0 {
		if nodeAddresses, err = translateAddresses(gatewayAddresses, sliceCount); err != nil {
			return err
		}
	}
	if run.Deployment, err = whole.GenerateDeployment(nodeAddresses); err != nil {
		return err
	}
	content, err := json.Marshal(run) // Indentation would double the size.
	if err != nil {
		return err
	}
	return deploy.WriteFile(path, content)
}

// translateAddresses replaces the hosts of the gateways' machines with their addresses in the ground network.
func translateAddresses(gatewayAddresses []string, sliceCount int) (translated []string, err error) {
	if partCount := len(gatewayAddresses) + sliceCount; partCount > ground.MaxPartCount {
		return nil, fmt.Errorf("the run has %d gateways and slices, expected at most %d with network.csv", partCount, ground.MaxPartCount)
	}
	for index, address := range gatewayAddresses {
		_, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("gateway address is %q, expected host:port", address)
		}
		translated = append(translated, net.JoinHostPort(ground.GetGatewayPartAddress(index).String(), port))
	}
	return translated, nil
}

// LoadPart sets Workload, Part and NetworkPart for one part of the distributed run in path. name is slice-N or gateway-N.
func (o *Options) LoadPart(path, name string, startTime time.Time) error {
	var run distributedRun
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	} else if err := json.Unmarshal(content, &run); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if run.Version != distributedRunVersion || run.Deployment == nil || len(run.Slices) == 0 {
		return fmt.Errorf("%s has version %d, expected %d with a deployment and slices", path, run.Version, distributedRunVersion)
	}
	o.Part = &cluster.Part{Deployment: run.Deployment, StartTime: startTime}
	o.NetworkPart = &ground.Part{GatewayAddresses: run.GatewayAddresses, SliceCount: len(run.Slices), MinDelay: workload.ToDuration(run.MinDelayMS / 1000)}
	for index, slice := range run.Slices {
		if name == fmt.Sprint("slice-", index+1) {
			o.Workload, o.NetworkPart.Index = &workload.Workload{}, len(run.GatewayAddresses)+index
			return json.Unmarshal(slice, o.Workload)
		}
	}
	var first workload.Workload
	if err := json.Unmarshal(run.Slices[0], &first); err != nil {
		return err
	}
	if !slices.Contains(first.ListGateways(), name) {
		return fmt.Errorf("part is %q, expected slice-1 to slice-%d or gateway-1 to gateway-%d", name, len(run.Slices), first.GatewayCount)
	}
	o.Part.Gateways, o.NetworkPart.Index = []string{name}, slices.Index(first.ListGateways(), name)
	faults := slices.DeleteFunc(first.Faults, func(fault workload.Fault) bool { return fault.Target != name })
	o.Workload = &workload.Workload{Scenario: first.Scenario, Faults: faults, Network: first.Network}
	return nil
}

// IsGatewayPart reports whether the run has only a gateway, whose load comes from other machines.
func (o *Options) IsGatewayPart() bool { return o.Part != nil && len(o.Part.Gateways) > 0 }

// serveDrain logs the gateway's usage in the workload, and keeps it running for the slices' drains until ctx ends.
func (r *runner) serveDrain(ctx context.Context) {
	r.recordAllUsage()
	cpuSeconds, rssBytes := r.usage.getTotals()
	r.Logger.Info("the workload has ended; interrupt this process when every slice has finished", "cpu_s", math.Round(cpuSeconds), "rss_max_mib", rssBytes>>20)
	<-ctx.Done()
}

// usageTotals sums the samples of one gateway's successive processes, from the first sample on.
type usageTotals struct {
	mutex       sync.Mutex
	last        history.Usage
	cpuSeconds  float64
	maxRSSBytes int64
}

func (u *usageTotals) addSample(sample history.Usage) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if sample.ProcessID == u.last.ProcessID {
		u.cpuSeconds += sample.CPUSeconds - u.last.CPUSeconds
	} else if u.last.ProcessID != 0 {
		u.cpuSeconds += sample.CPUSeconds
	}
	u.last, u.maxRSSBytes = sample, max(u.maxRSSBytes, sample.RSSBytes)
}

func (u *usageTotals) getTotals() (cpuSeconds float64, maxRSSBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.cpuSeconds, u.maxRSSBytes
}
