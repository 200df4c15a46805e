package udpsession

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"
)

func sealFrames(sender *Session, frames []byte) []byte {
	sender.nextNumber++
	return sender.cipher.sealPacket(append(sender.cipher.appendHeader(nil, sender.nextNumber-1), frames...), 0, sender.nextNumber-1)
}

func startShortPair(t testing.TB) *testPair {
	return startPair(t, 1, conditions{rate: 100 * megabit, roundTrip: 2 * ms})
}

func TestFormatIsStable(t *testing.T) {
	session := NewSession(0, Config{IsDialer: true, BufferBytes: 2 << 20})
	session.outbound[bulk].limit, session.flight.isConfirmed = 100, true
	session.WriteStream(0, bulk, []byte("data"))
	session.acks.recordPacket(0, 0, 0)
	session.acks.recordPacket(0, 3, 0)
	packet := session.AppendPacket(ms, nil)
	if encoded, expected := hex.EncodeToString(packet), "34ce0b0300000000000000008f88f944149fda11855177ef55fee9822380b3fdbeb4854b1b3c3ff769f6a324224520d7c24491490a397d6bbb0f28869bab"; encoded != expected {
		t.Errorf("packet is %s, expected %s", encoded, expected)
	}
	_, frames, _ := NewSession(0, Config{}).cipher.openPacket(packet)
	const ack, ping, data = "020013" + "808080018080800180808001" + "e807" + "02" + "0001" + "0201", "010000", "030006" + "0200" + "64617461"
	if encoded := hex.EncodeToString(frames); encoded != ack+ping+data {
		t.Errorf("frames are %s, expected %s", encoded, ack+ping+data)
	}
}

func TestUnknownFrameIsSkipped(t *testing.T) {
	pair := startShortPair(t)
	frames := append([]byte{200, 0, 2, 7, 7, frameData, 0, 3, 0, 0}, getContent(0, 0, 1)...)
	if _, err := pair.receiver.ReceivePacket(pair.Now(), sealFrames(pair.sender.Session, frames)); err != nil || pair.receiver.receivedBytes[0] != 1 {
		t.Errorf("%v bytes arrived with error %v, expected 1", pair.receiver.receivedBytes, err)
	}
}

func TestOnlyAnAuthenticNewPacketMovesThePeersAddress(t *testing.T) {
	pair := startShortPair(t)
	packet := sealFrames(pair.sender.Session, append([]byte{frameData, 0, 3, 0, 0}, getContent(0, 0, 1)...))
	requireNewest := func(name string, receiver *testEnd, packet []byte, expected bool) {
		if isNewest, err := receiver.ReceivePacket(pair.Now(), bytes.Clone(packet)); isNewest != expected || err != nil {
			t.Fatalf("%s packet: isNewest is %t and the error %v, expected %t", name, isNewest, err, expected)
		}
	}
	for index := range packet {
		requireNewest("truncated", pair.receiver, packet[:index], false)
		requireNewest("altered", pair.receiver, slices.Concat(packet[:index], []byte{packet[index] ^ 1}, packet[index+1:]), false)
	}
	requireNewest("reflected", pair.sender, packet, false)
	requireNewest("authentic", pair.receiver, packet, true)
	requireNewest("replayed", pair.receiver, packet, false)
	if pair.receiver.receivedBytes[0] != 1 {
		t.Errorf("%v bytes arrived, expected 1", pair.receiver.receivedBytes)
	}
}

func TestKeyChangeLosesNoReorderedPacket(t *testing.T) {
	pair := startShortPair(t)
	pair.jitter = 5 * ms
	for epoch := range uint64(5) {
		pair.sender.nextNumber = (epoch+1)<<epochBits - 50
		pair.sender.writeBytes(bulk, 200_000)
		pair.RunFor(time.Second)
		pair.requireAllDelivered()
	}
}

var invalidFrames = map[string][]byte{
	"truncated header":        {framePing, 0},
	"truncated body":          {frameData, 0, 9, 0},
	"unknown stream":          {frameData, 0, 2, StreamCount, 0},
	"data without credit":     {frameData, 0, 7, 0, 255, 255, 255, 255, 1, 7},
	"ack of an unsent packet": {frameAck, 0, 9, 0, 0, 0, 0, 1, 0, 255, 255, 1},
}

func TestInvalidFrameIsAnError(t *testing.T) {
	for name, frames := range invalidFrames {
		pair := startShortPair(t)
		if _, err := pair.receiver.ReceivePacket(pair.Now(), sealFrames(pair.sender.Session, frames)); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzAuthenticFrames(f *testing.F) {
	for _, frames := range invalidFrames {
		f.Add(frames, []byte{frameAck, 0, 9, 0, 0, 0, 0, 2, 1, 70, 5, 9})
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		pair := startShortPair(t)
		pair.loss, pair.receiver.config.Receive = 1, func(int, []byte) {}
		pair.receiver.writeBytes(bulk, 100_000)
		for _, frames := range [][]byte{first, second} {
			if _, err := pair.receiver.ReceivePacket(pair.Now(), sealFrames(pair.sender.Session, frames)); err == nil {
				pair.receiver.sendPackets()
				pair.RunFor(100 * ms)
			}
		}
		if pair.receiver.flight.byteCount < 0 {
			t.Errorf("%d bytes are in flight", pair.receiver.flight.byteCount)
		}
	})
}
