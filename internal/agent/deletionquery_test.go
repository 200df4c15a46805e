package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestDeletionQueryOnlyReturnsTheReceipt(t *testing.T) {
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	name := filepath.Join(config.Directory, "log")
	for index, step := range []struct {
		operation protocol.Operation
		version   int64
		expected  protocol.Status
	}{
		{protocol.OperationDeletionQuery, 2, protocol.StatusIncomplete},
		{protocol.OperationDelete, 2, protocol.StatusOK},
		{protocol.OperationDeletionQuery, 2, protocol.StatusOK},
		{protocol.OperationDeletionQuery, 1, protocol.StatusIncomplete},
	} {
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		receipt := pushToNewAgent(t, config, protocol.Request{Operation: step.operation, File: protocol.File{Path: "log"}, Version: step.version}, nil)
		if _, err := os.Stat(name); receipt.Status != step.expected || (err != nil) != (step.operation == protocol.OperationDelete) {
			t.Errorf("step %d gave %+v and the file's error %v, expected status %d, and that only a deletion removes the file", index, receipt, err, step.expected)
		}
	}
}
