package demo

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const sceneName, sceneBytes = "scene-2", 15_000_000

var fullPartition = node.Partition{IsInboundBlocked: true, IsOutboundBlocked: true}

// setBackhaul applies partition to the first station and its recorder.
func (d *demo) setBackhaul(partition node.Partition) error {
	for _, name := range []string{firstStation, workload.FormatRecorderName(firstStation)} {
		if err := d.cluster.SetPartition(d.ctx, name, partition); err != nil {
			return err
		}
	}
	return nil
}

// keepPasses ends the passes of all other stations.
func (d *demo) keepPasses(stations ...string) error {
	contacts := slices.DeleteFunc(append([]api.Contact{}, d.contacts...), func(contact api.Contact) bool { return !slices.Contains(stations, contact.Station) })
	_, err := d.cluster.GetOperatorClient().ApplyPlan(d.ctx, api.PlanRequest{Contacts: contacts, IsForced: true})
	return err
}

func (d *demo) recordScene() error {
	if err := d.keepPasses(firstStation); err != nil {
		return err
	}
	if err := d.waitUntil("the second station has no route", func() (bool, error) {
		list, err := d.cluster.GetOperatorClient().ListRoutes(d.ctx, "")
		return len(list.Routes) == 0, err
	}); err != nil {
		return err
	}
	content, temporaryPath := make([]byte, sceneBytes), filepath.Join(d.payload.PayloadDirectory, sceneName)
	rand.Read(content)
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, filepath.Join(d.payload.PayloadDirectory, "outbox", sceneName)); err != nil {
		return err
	}
	d.sceneDigest = computeDigest(content)
	d.printStep("The pass over %s has ended, and only %s is in view, without a backhaul. The payload puts %s (%s) in its outbox",
		secondStation, firstStation, sceneName, humanize.Bytes(sceneBytes))
	recorder, err := d.cluster.GetNode(workload.FormatRecorderName(firstStation))
	if err != nil {
		return err
	}
	var recordedBytes int64
	changedAt := time.Now()
	err = d.waitUntil("the recorder has the file", func() (bool, error) {
		if byteCount := countFileBytes(filepath.Join(recorder.DataDirectory, "segments")); byteCount != recordedBytes {
			recordedBytes, changedAt = byteCount, time.Now()
		}
		return recordedBytes >= sceneBytes && time.Since(changedAt) > time.Second, nil
	})
	if err == nil {
		d.printStep("%s has %s on its disk, sealed. The spacecraft keeps its copy", recorder.Name, humanize.Bytes(uint64(recordedBytes)))
	}
	return err
}

func countFileBytes(directory string) (byteCount int64) {
	entries, _ := os.ReadDir(directory) // A file that has gone counts as empty.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (d *demo) handOverScene() error {
	if err := d.keepPasses(); err != nil {
		return err
	}
	if err := d.setBackhaul(node.Partition{}); err != nil {
		return err
	}
	d.printStep("The last pass has ended, and the backhaul of %s is back", firstStation)
	var received struct {
		Files []struct {
			LocalPath string `json:"local_path"`
		}
	}
	manifest := d.cluster.BuildManifest()
	if err := d.waitUntil("the file is in the inbox", func() (bool, error) {
		command := exec.CommandContext(d.ctx, manifest.Nodes[0].Command[0], "receive", filepath.Join(d.directory, "received"), "--json", "--profile", manifest.EngineerProfile)
		command.Env = append(os.Environ(), "PASSVPN_STATE_DIR="+filepath.Join(d.directory, "client"))
		output, err := command.Output()
		if err == nil {
			err = json.Unmarshal(output, &received)
		}
		return len(received.Files) > 0, err
	}); err != nil {
		return err
	}
	content, err := os.ReadFile(received.Files[0].LocalPath)
	if err != nil {
		return err
	}
	if digest := computeDigest(content); digest != d.sceneDigest {
		return fmt.Errorf("the received file has SHA-256 %s, expected %s", digest, d.sceneDigest)
	}
	d.result.RecordedBytes = len(content)
	d.printStep("The recorder has handed %s over with no spacecraft in view, and `passvpn receive` has collected it. SHA-256 matches", sceneName)
	return nil
}
