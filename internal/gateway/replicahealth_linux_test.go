package gateway

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
)

func TestGatewayWithoutAFreeDescriptorIsLagging(t *testing.T) {
	const childVariable = "PASSVPN_TEST_LIMITS_DESCRIPTORS"
	if os.Getenv(childVariable) == "" { // The limit would affect the other tests of this process.
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	reports := routeReports{"a": {Replicas: replicaHealth{LacksDescriptors: lacksDescriptors()}}}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	reports["b"] = routeReport{Replicas: replicaHealth{LacksDescriptors: lacksDescriptors()}}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	var status api.Status
	reports.describeReplicaHealth(&status)
	if lagging := reports.listLagging(1, control.GroupMembers{Voters: []string{"a", "b"}}); !slices.Equal(lagging, []string{"b"}) || len(status.Problems) != 1 {
		t.Errorf("%v are lagging with problems %v, expected only b, and one problem", lagging, status.Problems)
	}
}
