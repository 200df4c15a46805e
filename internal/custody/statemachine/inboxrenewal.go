package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// renewInbox starts the retention of a complete inbox stream again.
func (t *transaction) renewInbox(stream *custody.Stream) {
	if t.isOnBoard || !stream.IsForInbox() || stream.In.End != custody.EndFIN {
		t.result.Failure = custody.FailureConflict
		return
	}
	stream.In.Extents = slices.Clone(stream.In.Extents)
	for index, extent := range stream.In.Extents {
		stream.In.Extents[index].Deadline = max(extent.Deadline, t.latestNow.Add(stream.Spec.Lifetime))
	}
}
