package controlplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestReservationHoldsOtherChangesUntilItsOwnOrItsTimeout(t *testing.T) {
	c := newTestCluster(t)
	var results []string
	submitChange := func(author string, expectedVersion uint64) {
		added := fleet.Records{Customers: []fleet.Customer{{Name: fmt.Sprint(author, c.Now().Milliseconds())}}}
		c.leader.SubmitCommand(control.Command{Registry: &control.RegistryChange{Author: author, ExpectedVersion: expectedVersion, Add: added}}, func(_ control.Result, err error) {
			if results = append(results, author); err != nil && !errors.Is(err, control.ErrVersionMismatch) {
				t.Fatal(err)
			} else if err != nil {
				results[len(results)-1] += " (mismatch)"
			}
		})
	}
	reserveView := func(author string) {
		options := rpc.Options{Body: wire.Encode(control.Command{})}
		proposeMethod.Call(c.leader.config.Router, fleet.ControlGroup, proposeRequest{ReservingAuthor: author}, options, func(response, []byte, error) {
			results = append(results, author+" reads")
		})
	}
	requireResults := func(delay time.Duration, expected string) {
		t.Helper()
		if c.RunFor(delay); fmt.Sprint(results) != expected {
			t.Fatalf("the results are %v, expected %s", results, expected)
		}
		results = nil
	}
	reserveView("first")
	reserveView("absent")
	requireResults(100*time.Millisecond, "[first reads]")
	version := c.leader.GetRegistry().Version
	submitChange("script", 0)
	requireResults(100*time.Millisecond, "[]")
	submitChange("first", version)
	requireResults(100*time.Millisecond, "[first script absent reads]")
	submitChange("script", 0)
	requireResults(reservationTimeout, "[script]")
}
