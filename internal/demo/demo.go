// Package demo runs the main job once on a real local cluster, and verifies it.
// Every step that it prints was observed through the API, the tunnel or a node's disk.
package demo

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	spacecraftName              = "sat-001"
	firstStation, secondStation = "gs-01", "gs-02"
	uplinkBPS, downlinkBPS      = 2_000_000, 50_000_000
	radioLoss                   = 0.01
	timeout                     = 3 * time.Minute
	pollInterval                = 100 * time.Millisecond
)

// Result is what a successful run verified.
type Result struct {
	FileBytes     int    `json:"file_bytes"`
	FileSHA256    string `json:"file_sha256"`
	KilledGateway string `json:"killed_gateway"`
	// Stations lists, in order, the stations that were selected during the upload.
	Stations []string `json:"stations"`
	// AutonomousSeconds is how long the first station ran without its backhaul, until the upload was verified.
	AutonomousSeconds float64 `json:"autonomous_s"`
	ImageryBytes      int     `json:"imagery_bytes"`
	// RecordedBytes came down without a backhaul, and were handed over after the pass.
	RecordedBytes int `json:"recorded_bytes"`
}

type demo struct {
	ctx        context.Context
	output     io.Writer
	startTime  time.Time
	directory  string
	cluster    *cluster.Cluster
	payload    cluster.ManifestSpacecraft
	httpClient *http.Client
	result     Result

	streamID     string
	uploadResult chan error
	contacts     []api.Contact
	sceneDigest  string
}

// Run starts a cluster in a temporary directory, prints each step to output, and removes the cluster.
func Run(ctx context.Context, output io.Writer) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "passvpn-demo-")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(directory)

	d := &demo{ctx: ctx, output: output, startTime: time.Now(), directory: directory, uploadResult: make(chan error, 1)}
	d.printStep("Starting 3 gateways, 2 ground stations with their recorders, 1 spacecraft and its radio, each as a process")
	options := cluster.Options{Directory: directory, Fleet: buildFleet(), ConfigureAgent: func(config *agent.Config) { config.OutboxSettleTime = pollInterval }}
	if d.cluster, err = cluster.Start(ctx, options); err != nil {
		return Result{}, err
	}
	defer d.cluster.Close()
	manifest := d.cluster.BuildManifest()
	d.payload = manifest.Spacecraft[0]
	proxy := http.ProxyURL(&url.URL{Scheme: "socks5", Host: manifest.SOCKSAddress})
	d.httpClient = &http.Client{Transport: &http.Transport{Proxy: proxy, DisableKeepAlives: true}}

	for _, step := range []func() error{
		d.saveFileInGap, d.killShardLeader, d.startFirstPass, d.cutBackhaul, d.followUpload, d.verifyFile, d.verifyPassReport, d.pullImagery,
		d.recordScene, d.handOverScene,
	} {
		if err := step(); err != nil {
			return Result{}, err
		}
	}
	d.printStep("Success. `passvpn up` starts a cluster that keeps running")
	return d.result, nil
}

func buildFleet() *cluster.Fleet {
	result := &cluster.Fleet{
		Name: "demo", Scenario: workload.Scenario{GatewayCount: 3, BackhaulDelayMS: 30, RecorderLimitBytes: 1 << 30},
		Stations: []string{firstStation, secondStation}, Spacecraft: []deploy.Spacecraft{{Name: spacecraftName}},
	}
	for _, station := range result.Stations {
		result.Radio = append(result.Radio, workload.Radio{
			Station: station, Spacecraft: spacecraftName, End: timeout.Seconds(), DelayMS: 10, Loss: radioLoss, BurstFrames: 3,
		})
	}
	result.AddDemoCustomer()
	return result
}

func (d *demo) printStep(format string, arguments ...any) {
	fmt.Fprintf(d.output, "%5.1f s  %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// waitUntil polls condition until it holds or fails.
func (d *demo) waitUntil(description string, condition func() (bool, error)) error {
	for {
		isDone, err := condition()
		if err == nil && !isDone {
			time.Sleep(pollInterval)
			err = d.ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		} else if isDone {
			return nil
		}
	}
}

func (d *demo) killShardLeader() (err error) {
	if d.result.KilledGateway, err = d.cluster.FindShardLeader(d.ctx, spacecraftName); err != nil {
		return err
	}
	if err := d.cluster.KillNode(d.result.KilledGateway); err != nil {
		return err
	}
	d.printStep("Sent SIGKILL to %s, the leader of %s's queue. It stays down", d.result.KilledGateway, spacecraftName)
	return nil
}
