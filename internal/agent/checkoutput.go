package agent

import (
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// maxCheckOutputBytes leaves space in a receipt for the notices of formatCheckOutput.
const maxCheckOutputBytes = protocol.MaxCommandBytes - 256

// outputTail keeps the end of an output, which is where a check names its failure.
type outputTail struct {
	data       []byte
	totalBytes int64
}

func (o *outputTail) Write(data []byte) (int, error) {
	o.data, o.totalBytes = append(o.data, data...), o.totalBytes+int64(len(data))
	o.data = o.data[max(len(o.data)-maxCheckOutputBytes, 0):]
	return len(data), nil
}

// formatTail returns at most the last limitBytes, after a notice if that omits some.
func (o *outputTail) formatTail(streamName string, limitBytes int) []byte {
	tail := o.data[max(len(o.data)-limitBytes, 0):]
	if discardedBytes := o.totalBytes - int64(len(tail)); discardedBytes > 0 {
		return fmt.Appendf(nil, "[the first %d bytes of %s were discarded]\n%s", discardedBytes, streamName, tail)
	}
	return tail
}

// formatCheckOutput gives each output half of maxCheckOutputBytes, and what the other leaves.
func formatCheckOutput(stdout, stderr outputTail) []byte {
	stderrBytes := min(len(stderr.data), max(maxCheckOutputBytes/2, maxCheckOutputBytes-len(stdout.data)))
	return slices.Concat(stderr.formatTail("stderr", stderrBytes), stdout.formatTail("stdout", maxCheckOutputBytes-stderrBytes))
}
