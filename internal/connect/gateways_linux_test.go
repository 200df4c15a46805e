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
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); errors.Is(err, os.ErrPermission) && os.Getenv("CI") != "true" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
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
