package recording

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	// PollInterval separates a station's polls, or busyPollInterval while the recorder gives little credit.
	PollInterval     = 250 * time.Millisecond
	busyPollInterval = 20 * time.Millisecond
	// ReceiptTimeout is how long a silent recorder may hold up a pass.
	ReceiptTimeout = time.Second
	// MaxBatchBytes, plus one segment, stays below the size limit of a station's messages.
	MaxBatchBytes = 512 << 10
	// MaxRoomBytes stays below the limit of a send queue.
	MaxRoomBytes = 24 << 20
)

// Client is a station's connection to its recorder. It is used on the loop.
type Client struct {
	// OnReceipt is called after each receipt.
	OnReceipt func()

	loop    loop.Loop
	network transport.Network
	timer   loop.Timer
	// recorder is empty if the station has none.
	recorder string
	tracked  []fleet.SpacecraftID
	offset   uint64
	// receipt is valid until receiptExpiry.
	receipt       Receipt
	receiptExpiry time.Duration
}

// NewClient returns a client without a recorder. It handles transport.ProtocolRecording.
func NewClient(nodeLoop loop.Loop, network transport.Network) *Client {
	c := &Client{loop: nodeLoop, network: network, OnReceipt: func() {}}
	c.timer = nodeLoop.NewTimer(c.sendPoll)
	network.SetHandler(transport.ProtocolRecording, c.receiveReceipt)
	network.OnDisconnect(func(peer transport.Peer) {
		if peer.Name == c.recorder {
			c.receiptExpiry = 0
		}
	})
	return c
}

// SetTracked names the station's recorder, if it has one, and the spacecraft that it tracks.
func (c *Client) SetTracked(recorder string, tracked []fleet.SpacecraftID) {
	if recorder != c.recorder {
		c.receiptExpiry = 0
	} else if slices.Equal(tracked, c.tracked) {
		return
	}
	c.recorder, c.tracked = recorder, tracked
	c.sendPoll()
}

func (c *Client) sendPoll() {
	if c.recorder == "" || len(c.tracked) == 0 {
		return
	}
	c.network.Send(c.recorder, transport.ProtocolRecording, transport.ClassBulk, radio.EncodeValue(KindPoll, Poll{c.offset, c.tracked}))
	c.timer.Reset(PollInterval)
}

func (c *Client) receiveReceipt(from transport.Peer, message []byte) {
	receipt, err := radio.DecodeValue[Receipt](message)
	if err != nil || from.Name != c.recorder || radio.GetKind(message) != KindReceipt || receipt.Offset > c.offset {
		return
	}
	if c.receipt, c.receiptExpiry = receipt, c.loop.Now()+ReceiptTimeout; receipt.RoomBytes < MaxRoomBytes/2 && !receipt.IsRefusingAll {
		c.timer.Reset(busyPollInterval)
	}
	c.OnReceipt()
}

// GetTag returns the recorder's segment.ComputeHolderTag if it takes a pass that has segments of customers, and otherwise 0.
func (c *Client) GetTag(customers []fleet.CustomerID) uint32 {
	isRefused := func(customer fleet.CustomerID) bool { return slices.Contains(c.receipt.RefusedCustomers, customer) }
	if c.loop.Now() >= c.receiptExpiry || c.receipt.IsRefusingAll || slices.ContainsFunc(customers, isRefused) {
		return 0
	}
	return segment.ComputeHolderTag(c.recorder)
}

// GetExpeditedTag is GetTag for expedited segments, which a full recorder can still take.
func (c *Client) GetExpeditedTag(customers []fleet.CustomerID) uint32 {
	if c.receipt.TakesExpedited {
		customers = nil
	}
	return c.GetTag(customers)
}

// HasRecorder reports whether the station has a recorder, which may be unreachable.
func (c *Client) HasRecorder() bool { return c.recorder != "" }

// IsBehind reports whether the recorder's last receipt showed a backlog.
func (c *Client) IsBehind() bool { return c.receipt.IsBehind }

// IsShortOfSpace reports whether the last receipt showed a disk that is half full, or that byteCount more would fill.
func (c *Client) IsShortOfSpace(byteCount uint64) bool {
	return c.receipt.LimitBytes > 0 && c.receipt.UsedBytes+max(byteCount, c.receipt.LimitBytes/2) > c.receipt.LimitBytes
}

// CountRoomBytes returns the credit. One segment may exceed it.
func (c *Client) CountRoomBytes() int {
	limit := c.receipt.Offset + min(c.receipt.RoomBytes, MaxRoomBytes)
	return int(limit - min(limit, c.offset))
}

// SendBatch sets batch.Offset, and reports false if it dropped the batch.
func (c *Client) SendBatch(batch Batch) bool {
	for _, sealed := range batch.Segments {
		c.offset += uint64(len(sealed))
	}
	batch.Offset = c.offset
	return c.network.Send(c.recorder, transport.ProtocolRecording, transport.ClassBulk, batch.Encode()...)
}
