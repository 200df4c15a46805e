package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
)

// BenchmarkAssembleDeliveries decrypts bursts of packets from many stations, and holds each message as a download does.
func BenchmarkAssembleDeliveries(b *testing.B) {
	const messageBytes, packetBytes, burstCount, sessionCount, heldCount = 197_000, 1430, 32, 64, 256
	bytepool.IsPoisoning = false
	defer func() { bytepool.IsPoisoning = true }()
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	nonce, packet := make([]byte, aead.NonceSize()), make([]byte, packetBytes)
	sealed := aead.Seal(nil, nonce, packet, nil)
	for _, protocol := range []Protocol{ProtocolRPC, ProtocolHolder} {
		b.Run(fmt.Sprintf("isPooled=%t", protocol == ProtocolHolder), func(b *testing.B) {
			header, held := appendMessageHeader(nil, outboundMessage{protocol: protocol, byteCount: messageBytes}, false), []*bytepool.Shared(nil)
			holdMessage := func(message inboundMessage) {
				if held = append(held, bytepool.NewShared(message.content)); len(held) > heldCount {
					if protocol == ProtocolHolder {
						held[0].Release()
					}
					held[0], held = nil, held[1:]
				}
			}
			assemblers := make([]messageAssembler, sessionCount)
			b.SetBytes(packetBytes)
			for index := 0; b.Loop(); index++ {
				assembler := &assemblers[index/burstCount%sessionCount]
				if assembler.limitBytes = messageBytes; assembler.headerCount == 0 {
					_ = assembler.addBytes(header, holdMessage)
				}
				packet, _ = aead.Open(packet[:0], nonce, sealed, nil)
				_ = assembler.addBytes(packet[:min(packetBytes, messageBytes-assembler.contentCount)], holdMessage)
			}
		})
	}
}
