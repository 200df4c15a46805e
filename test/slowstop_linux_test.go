package test

import (
	"bufio"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// blockSyncs delays each sync of a process until unblock is called.
func blockSyncs(t *testing.T, pid int) (unblock func()) {
	t.Helper()
	tracer := exec.Command("strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=60s", "-p", strconv.Itoa(pid))
	stderr, err := tracer.StderrPipe()
	requireSuccess(t, err)
	if err := tracer.Start(); err != nil {
		skiptest.SkipOutsideCI(t, "start strace: %v", err)
	}
	unblock = func() { _, _ = tracer.Process.Kill(), tracer.Wait() } // The kernel resumes the threads of a killed tracer.
	t.Cleanup(unblock)
	if line, _ := bufio.NewReader(stderr).ReadString('\n'); !strings.Contains(line, " attached") {
		t.Skipf("strace cannot attach to process %d: %s", pid, line)
	}
	return unblock
}

func TestP4StoppedSpacecraftSavesItsDatagramsOnASlowDisk(t *testing.T) {
	const datagramCount, devicePort, blockedTime = 20, 9000, 6 * time.Second
	f := startCluster(t, func(options *cluster.Options) { options.Fleet.GatewayCount = 1 }) // A change of leader may lose datagrams.
	receiver, err := f.connectHost(cluster.DemoEngineer, 0).ListenUDP(devicePort)
	requireSuccess(t, err)
	sender, err := f.GetPayloadHost(demoPayload).DialUDP(netip.AddrPortFrom(f.BuildProfile(cluster.DemoEngineer).DeviceAddress, devicePort))
	requireSuccess(t, err)
	f.openPass()
	f.requireEcho()
	f.replacePlan()
	f.waitForRoutes()
	spacecraft, err := f.GetNode("sat-001")
	requireSuccess(t, err)

	unblock := blockSyncs(t, getSlotProcess(t, spacecraft.PID))
	for index := range byte(datagramCount) {
		_, err := sender.Write([]byte{index})
		requireSuccess(t, err)
		time.Sleep(50 * time.Millisecond) // The later ones wait for a commit behind the blocked one.
	}
	time.Sleep(time.Second)
	requireSuccess(t, syscall.Kill(spacecraft.PID, syscall.SIGTERM))
	time.Sleep(blockedTime)
	unblock()
	waitUntil(f.ctx, t, "the spacecraft has exited", func() bool { return f.CheckNode("sat-001") != nil })

	f.applyToNodes(f.RestartNode, "sat-001")
	f.openPass()
	requireSuccess(t, receiver.SetReadDeadline(time.Now().Add(30*time.Second)))
	for count := range datagramCount {
		if _, _, err := receiver.ReadFrom(make([]byte, 1)); err != nil {
			t.Fatalf("received %d datagrams, expected %d: %v", count, datagramCount, err)
		}
	}
}
