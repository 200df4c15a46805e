package test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

var datePattern = regexp.MustCompile(`\b\d{4}-\d\d-\d\d`)

// clockError is large, so that any time that is not converted shows.
const clockError = 400 * 24 * time.Hour

// startWithWrongClocks returns a deployment whose gateways are ahead by clockError, and a function that corrects them.
func startWithWrongClocks(t *testing.T) (d *deployment, engineer *client.Client, correctClocks func()) {
	d = newDeployment(t)
	writeFile(t, d.root, "fleet.json", fmt.Appendf(nil, fleetTemplate, filepath.Join(d.root, "data"), d.hostPrefix, `"dead_gateway_timeout_s": 0`))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	setWallClockOffsets := func(offset time.Duration) {
		for _, name := range goldenGateways {
			d.setNodeSetting(name, "simulation", node.SimulationConfig{WallClockOffset: offset})
		}
	}
	setWallClockOffsets(clockError)
	engineer = d.startGroundNodes()
	d.startSpacecraftWithAgent("sat-001")
	return d, engineer, func() {
		d.stopNodes(syscall.SIGTERM, goldenGateways...)
		setWallClockOffsets(0)
		d.startNodes("gateway", goldenGateways...)
		waitUntil(d.ctx, t, "the status has the corrected time", func() bool {
			status, err := engineer.GetStatus(d.ctx)
			return err == nil && time.Until(status.Time).Abs() < time.Minute
		})
	}
}

func TestCorrectionKeepsLifetimesAndGivesUTC(t *testing.T) {
	t.Parallel()
	const lifetime = time.Hour
	d, engineer, correctClocks := startWithWrongClocks(t)
	var waiting api.Stream
	startedAt := time.Now()
	d.runAsEngineer(&waiting, "send", "sat-002:9000", writeFile(t, d.root, "command", []byte("command")), "--lifetime", lifetime.String())
	_, err := d.operator.AddToken(d.ctx, api.Token{Name: "laptop", Engineer: "engineer", IsInvitation: true, ExpiresAt: waiting.Deadline})
	requireSuccess(t, err)

	correctClocks()
	d.addContact("gs-01", "sat-001")
	d.runAsEngineer(new(any), "push", writeFile(t, d.root, "file", generateContent(1000)), "sat-001:file", "--wait")
	d.runAsEngineer(new(any), "file", "list", "sat-001", "--wait")
	d.addContactAt("gs-01", "sat-002", time.Now().Add(2*time.Hour))

	waiting, err = engineer.GetStream(d.ctx, waiting.ID)
	requireSuccess(t, err)
	registry, err := d.operator.GetFleet(d.ctx)
	requireSuccess(t, err)
	invitation := registry.Tokens[len(registry.Tokens)-1]
	for name, deadline := range map[string]time.Time{"stream": waiting.Deadline, "invitation": invitation.ExpiresAt} {
		if deadline.Before(startedAt.Add(lifetime-time.Second)) || deadline.After(time.Now().Add(lifetime)) {
			t.Errorf("the %s ends at %s, expected %s after %s", name, deadline, lifetime, startedAt)
		}
	}
	for _, path := range []string{
		"status", "routes", "routes/sat-002", "passes", "plan", "positions", "pass-reports", "usage", "streams?all=true", "events/latest", "jobs", "fleet", "targets/sat-001/files",
	} {
		response, err := d.operator.GetJSON(d.ctx, "/v1/"+path)
		if err != nil {
			response, err = engineer.GetJSON(d.ctx, "/v1/"+path)
		}
		requireSuccess(t, err)
		dates := datePattern.FindAllString(string(response), -1)
		for _, text := range dates {
			if date, _ := time.Parse(time.DateOnly, text); time.Until(date).Abs() > clockError/2 {
				t.Errorf("%s has the date %s: %s", path, text, response)
			}
		}
		if len(dates) == 0 {
			t.Errorf("%s has no date: %s", path, response)
		}
	}
}

// The backup has neither the correction, nor the job and the idempotency key that precede it.
func TestRestoreOfABackupFromBeforeACorrection(t *testing.T) {
	t.Parallel()
	d, engineer, correctClocks := startWithWrongClocks(t)
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	pushFile := func(content string) (job api.Job) {
		d.runAsEngineer(&job, "push", writeFile(t, d.root, "file", []byte(content)), "sat-001:file", "--wait")
		return job
	}
	d.addContactAt("gs-01", "sat-001", time.Now().Add(clockError))
	pushFile("before the correction")
	open := api.OpenStreamRequest{Target: "sat-002", Port: 9000, IdempotencyKey: "once"}
	_, err := engineer.OpenStream(d.ctx, open)
	requireSuccess(t, err)
	correctClocks()
	d.waitForStationUpdate()
	d.restoreBackup()
	d.waitForRestoreProblem("", "")

	if _, err := engineer.OpenStream(d.ctx, open); !client.HasCode(err, api.CodeKeyUnverifiable) {
		t.Errorf("the lost idempotency key returned %v, expected %s", err, api.CodeKeyUnverifiable)
	}
	d.addContact("gs-01", "sat-001")
	if job := pushFile("after the restore"); job.Targets[0].State != api.JobInstalled || time.Until(job.CreatedAt).Abs() > time.Hour {
		t.Errorf("the push is %s and was created at %s, expected %s and the current time", job.Targets[0].State, job.CreatedAt, api.JobInstalled)
	}
}
