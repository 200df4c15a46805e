package connect

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestLinuxEndpointsOmitAddressesWithoutARoute(t *testing.T) {
	runtime.LockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		t.Fatal(err)
	}
	defer original.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); errors.Is(err, os.ErrPermission) && os.Getenv("CI") != "true" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	// This may be the main thread, which outlives the test, and whose namespace /proc/net shows.
	defer func() {
		if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
			t.Error(err)
		}
	}()
	link, err := netlink.LinkByName("lo")
	if err != nil || netlink.LinkSetUp(link) != nil {
		t.Fatal("cannot configure the loopback interface: ", err)
	}
	for endpoint, expectedCount := range map[string]int{"192.0.2.1:51820": 0, "127.0.0.1:51820": 1} {
		if actual := resolveEndpoints(api.ProfileGateway{WireGuardEndpoint: endpoint}); len(actual) != expectedCount {
			t.Errorf("%s gives %v, expected %d endpoints", endpoint, actual, expectedCount)
		}
	}
}
