package station

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file passes the modem's frames to the hop, in order. At a high rate other threads decrypt them first. See journal/gigabit-passes.md.

const (
	// A batch is decrypted beside the loop if it has this many frames.
	minParallelFrameCount = 64
	// The loop waits for such a batch only after openingTime, or beyond maxOpeningCount batches, because a thread can take longer to wake than to decrypt it.
	openingTime     = 2 * time.Millisecond
	maxOpeningCount = 16
)

// openingBatch has frames that the hop gets at dueAt, after a call of wait.
type openingBatch struct {
	frames [][]byte
	dueAt  time.Duration
	wait   func()
}

func (c *Core) receiveFrames(contact fleet.ContactID, batch radio.Batch) {
	current, now := c.findPass(contact), c.config.Loop.Now()
	if current == nil {
		c.counters.GatedFrameCount += uint64(batch.CountFrames())
		return
	}
	added := openingBatch{frames: slices.Collect(batch.All()), dueAt: now, wait: func() {}}
	if current.link.DownlinkBPS >= airtime.MinParallelRate && len(added.frames) >= minParallelFrameCount {
		if task := current.cache.OpenAhead(added.frames); task != nil {
			added.dueAt, added.wait = now+openingTime, loop.StartTask(task)
		}
	}
	current.opening = append(current.opening, added)
	current.receiveOpened(now)
	current.pacer.ScheduleRun()
}

// receiveOpened processes the batches that are due, and returns when to call it again.
func (p *pass) receiveOpened(now time.Duration) time.Duration {
	for ; len(p.opening) > 0; p.opening = slices.Delete(p.opening, 0, 1) {
		first := p.opening[0]
		if now < first.dueAt && len(p.opening) <= maxOpeningCount {
			return first.dueAt
		}
		first.wait()
		var handshake [][]byte
		for _, frame := range first.frames {
			if !p.cache.ReceiveFrame(now, frame) {
				handshake = append(handshake, frame)
			}
		}
		p.sendDownlink(p.findServingGateway(now), transport.ClassUrgent, backhaul.Downlink{IsHandshake: true, Items: handshake})
	}
	return airtime.Never
}
