//go:build !linux

package agent

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// writerWatch sees nothing on this system.
type writerWatch struct{}

func (*agent) startWriterWatch(context.Context) (waitForStop func()) { return func() {} }

func (*writerWatch) getEvidence(string) writerEvidence { return evidenceNone }

func (*writerWatch) markOpen(string) {}

func (*writerWatch) watchRemoval(string, protocol.RemovedFile) (cancel func()) { return func() {} }

func (*writerWatch) reportWrittenFiles(func(protocol.RemovedFile) error) {}
