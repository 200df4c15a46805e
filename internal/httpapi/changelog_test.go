package httpapi_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func TestStatusWarnsOfAChangeLogShorterThanADay(t *testing.T) {
	cluster := apitest.Start(t)
	changeRegistry := func(change control.RegistryChange) {
		if _, err := cluster.Control.ChangeRegistry(t.Context(), "", change); err != nil {
			t.Fatal(err)
		}
	}
	changeRegistry(control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: &fleet.Key{7}}})
	spacecraft := cluster.Registry.Load().Spacecraft[0]
	spacecraft.TLE = strings.Repeat("x", 4096)
	for _, isFull := range []bool{false, true} {
		for range 300 {
			changeRegistry(control.RegistryChange{Update: fleet.Records{Spacecraft: []fleet.Spacecraft{spacecraft}}})
		}
		status, err := cluster.NewClient(apitest.Operator).GetStatus(t.Context())
		if err != nil || slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "change_log_short" }) != isFull {
			t.Errorf("the problems are %+v and the error is %v, expected a warning: %t", status.Problems, err, isFull)
		}
	}
	if problems := call.ListChangeLogProblems(cluster.Registry.Load(), cluster.Now().Add(26*time.Hour)); len(problems) > 0 {
		t.Errorf("a log of 26 hours has the problems %+v", problems)
	}
}
