// Package clitest runs command lines against an API cluster, for tests.
package clitest

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func SelectProfile(t *testing.T, cluster *apitest.Cluster, token string) {
	path := filepath.Join(t.TempDir(), "profile.json")
	if err := deploy.WriteJSONFile(path, cluster.NewProfile(token)); err != nil {
		t.Fatal(err)
	}
	t.Setenv(session.ProfileVariable, path)
}

func StartAPICluster(t *testing.T, token string) *apitest.Cluster {
	cluster := apitest.Start(t)
	SelectProfile(t, cluster, token)
	return cluster
}

// Case is a command line, its exit code, and substrings of its output.
type Case struct {
	Line, Stdin    string
	Code           int
	Stdout, Stderr string
}

// RunCases returns the last command's stdout.
func RunCases(t *testing.T, cases ...Case) (lastOutput string) {
	t.Helper()
	for _, expected := range cases {
		var stdout, stderr strings.Builder
		code := cli.Run(t.Context(), strings.Split(expected.Line, " "), strings.NewReader(expected.Stdin), &stdout, &stderr)
		lastOutput = stdout.String()
		if code != expected.Code || !strings.Contains(lastOutput, expected.Stdout) || !strings.Contains(stderr.String(), expected.Stderr) {
			t.Fatalf("passvpn %s: exit code %d, stdout %q, stderr %q; expected %d, %q, %q",
				expected.Line, code, lastOutput, stderr.String(), expected.Code, expected.Stdout, expected.Stderr)
		}
		if strings.ContainsAny(lastOutput+stderr.String(), "\x1b\u202e") {
			t.Errorf("passvpn %q printed a control character", expected.Line)
		}
	}
	return lastOutput
}

func RunForStreamID(t *testing.T, line, stdin string) string {
	t.Helper()
	var stream api.Stream
	output := RunCases(t, Case{Line: line + " --json", Stdin: stdin, Stdout: `"estimated_delivery"`})
	if err := json.Unmarshal([]byte(output), &stream); err != nil {
		t.Fatal(err)
	}
	return stream.ID
}

func RequireResult[T any](value T, err error) T {
	RequireSuccess(err)
	return value
}

func RequireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
