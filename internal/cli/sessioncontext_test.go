package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestVersionWritesToAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if code := Run(t.Context(), []string{"version"}, nil, writer, io.Discard); code != exitSuccess {
		t.Errorf("the exit code is %d, expected %d", code, exitSuccess)
	}
}

func TestUpReportsAMissingPlanFile(t *testing.T) {
	arguments := []string{"up", "--data-dir", t.TempDir(), "--plan", filepath.Join(t.TempDir(), "missing.csv")}
	if code := Run(t.Context(), arguments, nil, io.Discard, io.Discard); code != exitFailure {
		t.Errorf("the exit code is %d, expected %d", code, exitFailure)
	}
}
