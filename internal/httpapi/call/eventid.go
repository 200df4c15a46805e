package call

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// buildEventID hashes only stored values, because the registry's UTC offset and names can change. Receivers store the result, so no release may change it.
func buildEventID(event *custody.Event) string {
	// The cluster time separates equal sequences before and after a restore.
	identity := fmt.Appendf(nil, "%d %q ", int64(event.Time), string(event.Kind))
	if api.IsServedBeforeCommit(event.Reason) {
		// The commit assigns another shard and sequence. A gateway counts equal events of one time as one.
		identity = fmt.Appendf(identity, "%q %d %d %d %d %s %s %t %d %d %d %d %q %q", event.Reason, event.Customer, event.Engineer,
			event.Stream.Spacecraft, event.Stream.Number, event.DeviceAddress, event.PayloadAddress, event.IsDatagram,
			event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes, event.Count, event.JobID, event.Path)
	} else {
		identity = fmt.Appendf(identity, "%d %d", event.Shard, event.Sequence)
	}
	digest := sha256.Sum256(identity)
	return "evt_" + hex.EncodeToString(digest[:16])
}
