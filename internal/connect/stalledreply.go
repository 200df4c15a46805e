package connect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

// A reply whose packets are being lost looks idle to a relay. This file asks the gateways whether they have more of it.

// minStreamQueryTimeout gives the query at the end of a drain time to complete.
const minStreamQueryTimeout = time.Second

// maxReplySaveDelay exceeds the time after which a gateway saves the bytes that it has passed through without an ACK. Until then, its listing omits them.
const maxReplySaveDelay = 4 * time.Second

// listStalledReplies returns the destinations of the open relays that lack saved bytes of their replies, or a saved FIN.
// A reply that has begun also counts if its tool awaits a FIN, or the gateways do not answer within timeout or may not have saved it yet.
// So does a relay whose stream a truncated listing omits. It restarts their quiet periods.
func (s *Session) listStalledReplies(remotes drain, timeout time.Duration) (destinations []string) {
	ctx, cancel := context.WithTimeout(s.ctx, max(timeout, minStreamQueryTimeout))
	defer cancel()
	queriedAt := time.Now()
	listings := map[uint16]func() (api.StreamList, error){}
	for remote, progress := range remotes {
		if _, isOpen := s.relays.Load(remote); !isOpen || remote.isReadDone.Load() {
			continue
		}
		device, payload := getAddressPort(remote.LocalAddr()), getAddressPort(remote.RemoteAddr())
		if listings[payload.Port()] == nil {
			listings[payload.Port()] = sync.OnceValues(func() (api.StreamList, error) {
				return s.listStreams(ctx, client.StreamFilter{Port: payload.Port()})
			})
		}
		list, err := listings[payload.Port()]()
		// After a tool's FIN, and in a response to which the HTTP proxy has added closeHeader, only a FIN ends the reply.
		expectsFIN := remote.isWriteClosed.Load() || remote.insertedBytes.Load() > 0
		lastReadAt := remote.lastReadAt.Load()
		mayBeUnlisted := err != nil || lastReadAt == nil || queriedAt.Sub(*lastReadAt) < maxReplySaveDelay
		index := slices.IndexFunc(list.Streams, func(stream api.Stream) bool {
			return stream.DevicePort == device.Port() && stream.PayloadAddress == payload.Addr() && !stream.IsDetached && !stream.IsFromPayload
		})
		isStalled := (mayBeUnlisted || expectsFIN) && remote.readBytes.Load() > 0 || index < 0 && list.IsTruncated
		if index >= 0 && !isStalled {
			stream := list.Streams[index]
			isStalled = stream.IsReplyComplete || int64(stream.ReplySavedBytes) > progress.deliveredBytes-remote.insertedBytes.Load()
		}
		if isStalled {
			destinations, progress.quietPollCount = append(destinations, payload.String()), 0
		}
	}
	return destinations
}
