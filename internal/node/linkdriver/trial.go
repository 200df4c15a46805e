package linkdriver

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

const trialHintInterval = 50 * time.Millisecond

// AnswerAsTrial is the whole link of an unconfirmed update. It answers handshakes, and calls onConfirmed once the ground has read an answer.
func AnswerAsTrial(nodeLoop loop.Loop, modem *radio.SpacecraftModem, keys session.Keys, onConfirmed func()) {
	responder := session.Responder{IsTrial: true}
	sendFrame := func(frame []byte) {
		if modem.GetLink().DownlinkBPS > 0 {
			modem.SendFrames(radio.Batch{}.AppendFrame(frame))
		}
	}
	modem.OnFrames(func(batch radio.Batch) {
		for frame := range batch.All() {
			if responder.Candidate.IsConfirmation(frame) {
				onConfirmed()
			} else if session.GetKind(frame) != session.KindInitiation {
				continue
			} else if response, err := responder.Respond(&keys, frame, nil, func() session.Boot { return session.Boot{} }); err == nil {
				sendFrame(response)
			}
		}
	})
	var hintTimer loop.Timer
	hintTimer = nodeLoop.NewTimer(func() {
		if hintTimer.Reset(trialHintInterval); modem.GetBacklog() == 0 {
			sendFrame([]byte{byte(session.KindNoSession)})
		}
	})
	hintTimer.Reset(0)
}
