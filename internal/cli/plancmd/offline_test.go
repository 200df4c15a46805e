package plancmd_test

import (
	"os"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestOfflinePlanCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	const header = "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
	for name, text := range map[string]string{
		"omm.csv":    header + "low,2027-01-08T00:00:00,15,0,97,0,0,0,0\nhigh,2027-01-08T00:00:00,1,0,0,0,0,0,0\n",
		"sites.csv":  "name,latitude,longitude\nequator,0,0\n",
		"plan.ionrc": "a contact +0 +60 1 2 1000\n",
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const generate = "plan generate --tle omm.csv --stations sites.csv --start 2027-01-08 "
	for _, test := range []struct {
		arguments, expectedOutput string
		expectedCode              int
	}{
		{generate, `"high": deep-space`, session.ExitFailure},
		{generate + "--skip-unsupported --rename low=sat-001", "\nequator,sat-001,2027-01-08T", session.ExitSuccess},
		{generate + "--skip-unsupported --strict", "no station has another visibility window", session.ExitFailure},
		{generate + "--duration 40d", "duration in minutes", session.ExitUsage},
		{"plan convert plan.ionrc --from ION --station 1 --epoch 2027-01-08", "1,2,2027-01-08T00:00:00.000Z,2027-01-08T00:01:00.000Z,8000,0,", session.ExitSuccess},
		{"plan convert plan.ionrc --from xls", "expected one of", session.ExitUsage},
	} {
		var output strings.Builder
		code := cli.Run(t.Context(), strings.Fields(test.arguments), strings.NewReader(""), &output, &output)
		if code != test.expectedCode || !strings.Contains(output.String(), test.expectedOutput) {
			t.Errorf("%+v: exit code %d, output %s", test, code, &output)
		}
	}
}
