package tunnel

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const namespaceVariable = "PASSVPN_TEST_IN_NAMESPACE"

func TestKernelTCPThroughTUN(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		runInNetworkNamespace(t)
		return
	}
	device := requireValue(OpenTUN("payload0"))
	startEchoHost(t, device)
	if err := device.Configure(clientAddress, []netip.Prefix{netip.PrefixFrom(echoService.Addr(), 24)}); err != nil {
		t.Fatal(err)
	}
	checkEcho(t, requireValue(net.DialTimeout("tcp", echoService.String(), testTimeout)), 4<<20)
}

func TestLinuxDeletedTUNIsOpenedAgain(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		runInNetworkNamespace(t)
		return
	}
	device := requireValue(OpenTUN("payload0"))
	startEchoHost(t, device)
	if err := device.Configure(clientAddress, []netip.Prefix{netip.PrefixFrom(echoService.Addr(), 24)}); err != nil {
		t.Fatal(err)
	}
	if err := netlink.LinkDel(requireValue(netlink.LinkByName("payload0"))); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(tunReopenInterval) {
		if _, err := netlink.RouteGet(echoService.Addr().AsSlice()); err == nil {
			break
		}
	}
	checkEcho(t, requireValue(net.DialTimeout("tcp", echoService.String(), testTimeout)), 1000)
	if len(device.GetRouteLoss()) > 0 {
		t.Fatal("the deletion was reported as a loss of routes")
	}
}

func TestLinuxTUNThatIsSetDownReportsItsLostRoutes(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		runInNetworkNamespace(t)
		return
	}
	device := requireValue(OpenTUN("payload0"))
	startEchoHost(t, device)
	if err := device.Configure(clientAddress, []netip.Prefix{netip.PrefixFrom(echoService.Addr(), 24)}); err != nil {
		t.Fatal(err)
	}
	checkEcho(t, requireValue(net.DialTimeout("tcp", echoService.String(), testTimeout)), 1000)
	link := requireValue(netlink.LinkByName("payload0"))
	if err := errors.Join(netlink.LinkSetDown(link), netlink.LinkSetUp(link)); err != nil {
		t.Fatal(err)
	}
	select {
	case <-device.GetRouteLoss():
	case <-time.After(testTimeout):
		t.Fatal("the loss of the routes was not reported")
	}
}

func runInNetworkNamespace(t *testing.T) {
	stopTest := t.Skipf
	if os.Getenv("CI") == "true" {
		stopTest = t.Fatalf
	}
	if err := unix.Access("/dev/net/tun", unix.R_OK|unix.W_OK); err != nil {
		stopTest("cannot open /dev/net/tun: %v", err)
	}
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		stopTest("cannot create a network namespace: %v", err)
	}
	if err := command.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
}
