package command

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/check"
)

func TestPartsFormOneCluster(t *testing.T) { checkParts(t, "") }

func TestPartsShareOneGroundNetwork(t *testing.T) {
	if device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err == nil {
		device.Close()
	} else if os.Getenv("CI") != "true" {
		t.Skip("the test needs /dev/net/tun")
	}
	for _, report := range checkParts(t, "gateways,gateways,0,4,5,0,0\n") {
		if report.Network.PacketCount == 0 {
			t.Error("a slice relayed no packet")
		}
	}
}

func checkParts(t *testing.T, networkRows string) (reports []check.Report) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("nodes run only on Linux")
	}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"scenario.json": smallWorkloadFiles["scenario.json"], "traffic.csv": smallWorkloadFiles["traffic.csv"] + "0,cust-001,eng-0001,sat-001,file,500000,0,bulk,86400\n",
		"contacts.csv": "station,spacecraft,start_s,end_s,uplink_bps,downlink_bps\ngs-01,sat-001,1,4,2000000,10000000\ngs-02,sat-002,1,4,2000000,10000000\n",
		"network.csv":  "a,b,start_s,end_s,delay_ms,loss,rate_bps\n" + networkRows,
		"faults.csv":   "at_s,action,target,duration_s,value\n2,kill,gateway-2,1,0\n",
	} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	executable := buildExecutable(t)
	// The loopback address is unique to this process and test, so the fixed ports are free.
	host, runFile := fmt.Sprintf("127.%d.%d.%d", 64+64*min(len(networkRows), 1)+os.Getpid()>>16, byte(os.Getpid()>>8), byte(os.Getpid())), filepath.Join(t.TempDir(), "run.json")
	requireOutput(t, exitFailure, "expected 3", "prepare", directory, runFile, "--gateways", host+":7000")
	requireOutput(t, exitFailure, "expected host:port", "prepare", directory, runFile, "--gateways", fmt.Sprintf("%s,%[1]s,%[1]s", host))
	requireOutput(t, exitSuccess, "", "prepare", directory, runFile, "--slices", "2", "--gateways", fmt.Sprintf("%s:7000,%[1]s:7010,%[1]s:7020", host))
	startAt := time.Now().Add(10 * time.Second).Format(time.RFC3339)
	requireOutput(t, exitFailure, "expected slice-1 to slice-2", "run-part", runFile, "slice-3", "--start-at", startAt, "--output", directory)
	requireOutput(t, exitFailure, "expected a future time", "run-part", runFile, "slice-1", "--start-at", "2020-01-01T00:00:00Z", "--output", directory)

	startPart := func(name string) *exec.Cmd {
		part := exec.CommandContext(t.Context(), executable, "run-part", runFile, name, "--start-at", startAt, "--output", filepath.Join(directory, name),
			fmt.Sprint("--bucket=", networkRows != ""))
		part.Stderr = t.Output()
		requireSuccess(t, part.Start())
		t.Cleanup(func() { _ = part.Wait() }) // The test's context has killed it by then.
		return part
	}
	gateways := []*exec.Cmd{startPart("gateway-1"), startPart("gateway-2"), startPart("gateway-3")}
	for name, slice := range map[string]*exec.Cmd{"slice-1": startPart("slice-1"), "slice-2": startPart("slice-2")} {
		runErr := slice.Wait() // A slow machine makes the run invalid.
		content, err := os.ReadFile(filepath.Join(directory, name, "report.json"))
		requireSuccess(t, err)
		var report check.Report
		if requireSuccess(t, json.Unmarshal(content, &report)); len(report.Violations) > 0 || report.Totals.OutcomeCounts["delivered"] != 1 {
			t.Errorf("%s ended with %v, expected 1 delivered stream and no violation: %s", name, runErr, content)
		}
		content, err = os.ReadFile(filepath.Join(directory, name, "history.jsonl"))
		if requireSuccess(t, err); networkRows != "" && !regexp.MustCompile(`"cpu_load".*"gateway-3"`).Match(content) {
			t.Errorf("the history of %s has no CPU load of gateway-3", name)
		}
		reports = append(reports, report)
	}
	for _, gateway := range gateways {
		requireSuccess(t, gateway.Process.Signal(os.Interrupt))
	}
	for _, gateway := range gateways {
		requireSuccess(t, gateway.Wait())
	}
	return reports
}
