//go:build !linux

package agent

import "context"

// writerWatch sees nothing on this system.
type writerWatch struct{}

func (*agent) startWriterWatch(context.Context) (waitForStop func()) { return func() {} }

func (*writerWatch) getEvidence(string) writerEvidence { return evidenceNone }

func (*writerWatch) markOpen(string) {}

func (*writerWatch) watchRemoval(string) (finish func() bool) { return func() bool { return false } }
