package node

import (
	"io"
	"log/slog"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// witnessHeaderBytes precede the slots. They have the absolute path of the data directory, padded with zeros.
const witnessHeaderBytes = 4096

// OpenWitness returns the witness of the data directory dataPath, or nil if the machine has no place for it.
func OpenWitness(dataPath string, logger *slog.Logger) (witness replication.Witness, closeFile func()) {
	file, err := openWitnessFile(dataPath)
	if err != nil {
		logger.Warn("running without a witness in /dev/shm, so each restart of the process counts as one of the machine", "error", err)
		return nil, func() {}
	}
	return struct {
		io.ReaderAt
		io.WriterAt
	}{io.NewSectionReader(file, witnessHeaderBytes, math.MaxInt32), io.NewOffsetWriter(file, witnessHeaderBytes)}, func() { _ = file.Close() } // It is never synced.
}
