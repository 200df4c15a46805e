package node

import (
	"log/slog"

	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// OpenWitness returns the witness of the data directory dataPath, or nil if the machine has no place for it.
func OpenWitness(dataPath string, logger *slog.Logger) (witness replication.Witness, closeFile func()) {
	file, err := openWitnessFile(dataPath)
	if err != nil {
		logger.Warn("running without a witness in /dev/shm, so each restart of the process counts as one of the machine", "error", err)
		return nil, func() {}
	}
	return file, func() { _ = file.Close() } // It is never synced.
}
