package client

import (
	"maps"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file passes a payload's datagrams to the gateway of their device. A repeat could deliver one twice, so one without a receipt gets an event.

const (
	handoverNotification rpc.Notification[handover]        = "datagram_handover"
	receiptNotification  rpc.Notification[handoverReceipt] = "datagram_receipt"

	handoverTimeout = 5 * time.Second
	// receiptDelay lets the datagrams of a burst share a receipt.
	receiptDelay = 10 * time.Millisecond

	reasonGatewayInterrupted = "gateway_interrupted"
)

type handover struct {
	Sender string
	Serial uint64
	Notice shard.Notice
}

type handoverReceipt struct{ Serials []uint64 }

// unconfirmedDatagram has nil headers once its receipt has arrived.
type unconfirmedDatagram struct {
	headers  header.IPv4
	deadline time.Duration
}

type datagramHandovers struct {
	host *Host
	// unconfirmed has consecutive serials from firstSerial, which starts at a random value in each process.
	unconfirmed                []unconfirmedDatagram
	firstSerial                uint64
	receiptsBySender           map[string][]uint64
	timeoutTimer, receiptTimer loop.Timer
}

func startDatagramHandovers(host *Host) *datagramHandovers {
	d := &datagramHandovers{host: host, firstSerial: host.Incarnation, receiptsBySender: map[string][]uint64{}}
	d.timeoutTimer, d.receiptTimer = host.config.Loop.NewTimer(func() { d.removeSettled(host.config.Loop.Now()) }), host.config.Loop.NewTimer(d.sendReceipts)
	handoverNotification.Handle(host.router, d.receiveHandover)
	receiptNotification.Handle(host.router, d.receiveReceipt)
	return d
}

// sendNotice tracks only the last fragment of a datagram, because the edge reports one that lacks another. A gateway of 0.4 sends no receipts.
func (d *datagramHandovers) sendNotice(gateway string, notice shard.Notice) {
	h, packet := d.host, header.IPv4(notice.Packet)
	if notice.Kind != shard.NoticeDatagram || gateway == h.config.Name || packet.More() || h.router.GetPath(gateway).IsEarlierRelease {
		protocol.NoticeNotification.Send(h.router, gateway, notice)
		return
	}
	handoverNotification.Send(h.router, gateway, handover{Sender: h.config.Name, Serial: d.firstSerial + uint64(len(d.unconfirmed)), Notice: notice})
	d.unconfirmed = append(d.unconfirmed, unconfirmedDatagram{cloneHeaders(packet), h.config.Loop.Now() + handoverTimeout})
	loop.ArmTimer(d.timeoutTimer, handoverTimeout)
}

func (d *datagramHandovers) receiveHandover(received handover) {
	d.receiptsBySender[received.Sender] = append(d.receiptsBySender[received.Sender], received.Serial)
	loop.ArmTimer(d.receiptTimer, receiptDelay)
	d.host.Notices.deliverNotice(received.Notice)
}

func (d *datagramHandovers) sendReceipts() {
	for _, sender := range slices.Sorted(maps.Keys(d.receiptsBySender)) {
		receiptNotification.Send(d.host.router, sender, handoverReceipt{d.receiptsBySender[sender]})
	}
	clear(d.receiptsBySender)
}

func (d *datagramHandovers) receiveReceipt(receipt handoverReceipt) {
	for _, serial := range receipt.Serials {
		if index := serial - d.firstSerial; index < uint64(len(d.unconfirmed)) {
			d.unconfirmed[index].headers = nil
		}
	}
	d.removeSettled(d.host.config.Loop.Now())
}

// removeSettled removes the oldest datagrams that have a receipt, or whose deadline is not after now. The latter get their event.
func (d *datagramHandovers) removeSettled(now time.Duration) {
	for ; len(d.unconfirmed) > 0; d.unconfirmed, d.firstSerial = d.unconfirmed[1:], d.firstSerial+1 {
		switch oldest := d.unconfirmed[0]; {
		case oldest.headers == nil:
		case oldest.deadline > now:
			d.timeoutTimer.Reset(oldest.deadline - now)
			return
		default:
			d.host.reportDatagram(oldest.headers, custody.EventOutcomeUnknown, reasonGatewayInterrupted)
		}
	}
	d.unconfirmed = nil
	d.timeoutTimer.Stop()
}
