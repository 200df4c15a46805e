package protocol

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestFileAbove2GiBOpensIn32BitProcess(t *testing.T) {
	if runtime.GOARCH == "amd64" {
		command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-run", t.Name(), ".")
		command.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0", "GOFLAGS=")
		if output, err := command.CombinedOutput(); bytes.Contains(output, []byte("exec format error")) {
			skiptest.SkipOutsideCI(t, "this kernel cannot run 32-bit programs")
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	file, err := OpenFile(root, "scene", os.O_WRONLY|os.O_CREATE, 0o600)
	if err := errors.Join(err, file.Truncate(1<<31+1), file.Close()); err != nil {
		t.Fatal(err)
	}
	file, err = OpenForReading(root, "scene")
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}
