package link

import (
	"testing"
	"time"
)

func TestP5DatagramsInNoFrameReturnToCustody(t *testing.T) {
	for name, interrupt := range map[string]func(*pair){
		"loss of signal": func(p *pair) {
			p.setCarrier(0, 0, 0)
			p.scheduler.RunFor(time.Second)
			p.setCarrier(2, testRateBPS, testRateBPS)
		},
		"change of leader": func(p *pair) {
			p.ground.ReturnDatagrams()
			p.ground.carrier = Carrier{}
			p.scheduler.RunFor(time.Second)
			p.ground.restartEndpoint()
			p.setCarrier(1, testRateBPS, testRateBPS)
		},
	} {
		const datagramCount = 100
		p := newConnectedPair(t)
		for range datagramCount {
			p.ground.store.QueueDatagram(1420)
		}
		p.waitUntil(time.Second, "taken datagrams", func() bool { return len(p.ground.transfer.datagrams.taken) > 1 })
		interrupt(p)
		p.waitUntil(5*time.Second, "all datagrams after a "+name, func() bool { return len(p.space.store.ReceivedDatagrams) == datagramCount })
	}
}
