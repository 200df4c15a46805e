package apitest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// The ports of the payloads on sat-001. Any other port refuses connections.
const (
	EchoPort = 7
	// ResetPort echoes, then answers the FIN with a RST.
	ResetPort = 8
	// BannerPort sends Banner, and reads nothing.
	BannerPort = 10
	// InDoubtPort is sent the first bytes, and answers with a RST.
	InDoubtPort = 11
	// UnackedFINPort is ResetPort behind an older spacecraft, which does not count the RST as an ACK of the FIN.
	UnackedFINPort = 12
)

// Banner is the reply of BannerPort.
const Banner = "ready"

func startPayload(t testing.TB, service shard.Service) {
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	var servedStreams sync.Map
	service.SetNoticeHandler(func(notice shard.Notice) {
		if _, isServed := servedStreams.LoadOrStore(notice.Stream, true); !isServed && notice.Kind == shard.NoticeStream {
			go func() {
				if attachment, err := service.Attach(ctx, notice.Stream, 0); err == nil {
					_ = attachment.Detach(ctx, shard.Detachment{Stop: serveEcho(ctx, attachment), Sent: countBytesInDoubt(ctx, attachment)})
				}
			}()
		}
	})
}

func countBytesInDoubt(ctx context.Context, attachment shard.Attachment) uint64 {
	if attachment.GetInfo().Spec.PayloadAddress.Port() != InDoubtPort {
		return 0
	}
	data, _ := attachment.Read(ctx, 0, 0)
	return uint64(len(data))
}

func serveEcho(ctx context.Context, attachment shard.Attachment) custody.Stop {
	port := attachment.GetInfo().Spec.PayloadAddress.Port()
	if !slices.Contains([]uint16{EchoPort, ResetPort, BannerPort, InDoubtPort, UnackedFINPort}, port) {
		return custody.StopRefused
	}
	err := attachment.SaveConnection(ctx, custody.Attach{Connection: []byte{1}, IsEstablished: true})
	if port == InDoubtPort {
		return custody.StopReset
	}
	if port == BannerPort {
		attachment.Write(0, []byte(Banner))
		<-ctx.Done()
		return custody.StopCut
	}
	var offset uint64
	for err == nil {
		status, changed := attachment.GetStatus()
		if offset >= status.Credit {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return custody.StopCut
			}
		}
		var data []byte
		if data, err = attachment.Read(ctx, offset, 0); err == nil {
			data = data[:min(uint64(len(data)), status.Credit-offset)]
			attachment.Write(offset, bytes.Clone(data))
			offset += uint64(len(data))
			attachment.MarkDelivered(offset, false)
		}
	}
	// After the prefix of an aborted upload, an edge resets the connection. StopCut without IsReadCut would report lost bytes.
	if status, _ := attachment.GetStatus(); errors.Is(err, shard.ErrCut) && !status.IsReadCut {
		return custody.StopReset
	}
	if !errors.Is(err, io.EOF) {
		return custody.StopCut
	}
	if port == UnackedFINPort {
		return custody.StopReset
	}
	if attachment.MarkDelivered(offset, true); port == ResetPort {
		return custody.StopReset
	}
	attachment.CloseWrite(offset)
	return custody.StopComplete
}
