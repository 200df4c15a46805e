package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOverrideExceedsTheEpochOfAnEarlierOneWithALaterClock(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	path := filepath.Join(d.root, "deployment")
	directory, err := deploy.OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	earlierEpoch, err := directory.ReserveOverrideEpoch(fleet.ComputeOverrideEpoch(time.Now().Add(time.Hour), 0))
	if err != nil {
		t.Fatal(err)
	}
	d.requireEcho()
	content := generateContent(1000)
	stream := d.sendStream("sat-002:9000", content)
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	waitUntil(d.ctx, t, "gateway-2 waits only for gateway-1", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
			return strings.Contains(problem.Remedy, "override-recovery gateway-2") && strings.HasSuffix(problem.Message, "from gateway-1")
		})
	})
	var result api.RecoveryOverride
	if !d.fetchReport(&result, "cluster", "override-recovery", "gateway-2", "--dir", path) || result.ReplicaCount == 0 || result.Epoch <= earlierEpoch {
		t.Fatalf("the override returned %+v, expected replicas and an epoch above %d", result, earlierEpoch)
	}
	if next, err := directory.ReserveOverrideEpoch(0); next <= result.Epoch {
		t.Errorf("ReserveOverrideEpoch = %d, %v, expected more than %d", next, err, result.Epoch)
	}
	d.addContact("gs-01", "sat-002")
	d.retryAfterFailure(stream.ID)
	d.waitForSinkContent(content)
	d.requireEcho()
}

// retryAfterFailure is for a stream that an override puts in doubt, because the gateways had never heard its spacecraft.
func (d *deployment) retryAfterFailure(id string) {
	waitUntil(d.ctx, d.t, "the stream has failed", func() bool {
		var stream api.Stream
		d.runAsEngineer(&stream, "stream", "show", id)
		return stream.State == api.StateFailed
	})
	d.runAsEngineer(new(any), "stream", "retry", id, "--in-doubt")
}
