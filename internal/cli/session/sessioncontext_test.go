package session_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func TestVersionWritesToAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if code := cli.Run(t.Context(), []string{"version"}, nil, writer, io.Discard); code != session.ExitSuccess {
		t.Errorf("the exit code is %d, expected %d", code, session.ExitSuccess)
	}
}

func TestUpReportsAMissingPlanFile(t *testing.T) {
	arguments := []string{"up", "--data-dir", t.TempDir(), "--plan", filepath.Join(t.TempDir(), "missing.csv")}
	if code := cli.Run(t.Context(), arguments, nil, io.Discard, io.Discard); code != session.ExitFailure {
		t.Errorf("the exit code is %d, expected %d", code, session.ExitFailure)
	}
}
