package session

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

var cipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

// Keys identifies the two ends of a link.
type Keys struct {
	Private, Public, PeerPublic fleet.Key
	// Certificate is set on the ground once its key has been rotated. Authority verifies it on board, and may be nil.
	Certificate []byte
	Authority   *Authority
	// Entropy supplies ephemeral keys.
	Entropy io.Reader
	// Versions defaults to SupportedVersions.
	Versions Versions
}

// buildNoiseConfig authenticates context, which is sent in the clear.
func (k *Keys) buildNoiseConfig(pattern noise.HandshakePattern, isInitiator bool, peerPublic fleet.Key, context []byte) noise.Config {
	return noise.Config{
		CipherSuite: cipherSuite, Pattern: pattern, Initiator: isInitiator, Random: k.Entropy, Prologue: append([]byte("passvpn link"), context...),
		StaticKeypair: noise.DHKey{Private: k.Private[:], Public: k.Public[:]}, PeerStatic: peerPublic[:],
	}
}

func (k *Keys) startHandshake(isInitiator bool, peerPublic fleet.Key, header, certificate []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(k.buildNoiseConfig(noise.HandshakeKK, isInitiator, peerPublic, slices.Concat(header, certificate)))
}

// Initiation is the content of the first handshake message. Under one Fence, Time orders them.
type Initiation struct {
	Fence fleet.Fence
	Time  fleet.Time
}

// An initiation starts with its kind and its range of versions. Its layout is the same in all versions.
const initiationHeaderBytes = 3

// initiationBytes is the length of an initiation without its certificate.
var initiationBytes = initiationHeaderBytes + cipherSuite.DHLen() + binary.Size(Initiation{}) + tagBytes

const maxSoftwareVersionBytes = 100

// Boot describes the spacecraft's process.
type Boot struct {
	ID         uint64
	Uptime     time.Duration
	HasCounter bool
	// HighestLostNumber is as in custody.PeerBoot.
	HighestLostNumber uint64
	// Secret is the pre-shared key of its permits.
	Secret          fleet.Key
	SoftwareVersion string
	// IsRescue is as in custody.KnownBoot.
	IsRescue bool
	// ResumedKeyID, unless 0, is the DataKey.ID of an earlier process's key that this one uses.
	ResumedKeyID uint32
}

// The flags of a response.
const flagTrial, flagRescue = 1, 2

// Answer is the content of a response. A Fence above the initiation's, or a Version outside its range, is a refusal.
type Answer struct {
	Fence fleet.Fence
	// Version is the highest that both ends implement, or else the spacecraft's highest.
	Version uint8
	Boot
	// IsTrial is the responder's.
	IsTrial bool
}

// answerHeader is the fixed-width part of a response. The software version follows, then Boot.HighestLostNumber
// and the flags as varints, and then anything that a later version adds. Final zeros are omitted.
type answerHeader struct {
	Version, Index uint8
	Fence          fleet.Fence
	BootID         uint64
	Uptime         time.Duration
	HasCounter     bool
	Secret         fleet.Key
}

func writeMessage(state *noise.HandshakeState, header []byte, content any, rest []byte) ([]byte, *noise.CipherState, *noise.CipherState, error) {
	body, err := binary.Append(nil, binary.BigEndian, content)
	if err != nil {
		return nil, nil, nil, err
	}
	return state.WriteMessage(header, append(body, rest...))
}

func readMessage(state *noise.HandshakeState, message []byte, content any) (rest []byte, uplink, downlink *noise.CipherState, err error) {
	// A failed read of at least this length leaves the state usable for the genuine message.
	if len(message) < cipherSuite.DHLen()+binary.Size(content)+tagBytes {
		return nil, nil, nil, ErrUnauthentic
	}
	if _, err := cipherSuite.DH(make([]byte, cipherSuite.DHLen()), message[:cipherSuite.DHLen()]); err != nil {
		return nil, nil, nil, ErrUnauthentic // a low-order point, after which the library would not roll back
	}
	body, uplink, downlink, err := state.ReadMessage(nil, message)
	if err != nil {
		return nil, nil, nil, ErrUnauthentic
	}
	length, err := binary.Decode(body, binary.BigEndian, content)
	return body[length:], uplink, downlink, err
}

// Initiator is the ground's side of one handshake.
type Initiator struct {
	// Frame is the initiation. It may be transmitted any number of times.
	Frame []byte

	initiation Initiation
	versions   Versions
	state      *noise.HandshakeState
}

// NewInitiator starts a handshake.
func NewInitiator(keys *Keys, initiation Initiation) (*Initiator, error) {
	versions := keys.GetVersions()
	header := []byte{byte(KindInitiation), versions.Min, versions.Max}
	state, err := keys.startHandshake(true, keys.PeerPublic, header, keys.Certificate)
	if err != nil {
		return nil, err
	}
	frame, _, _, err := writeMessage(state, header, &initiation, nil)
	return &Initiator{Frame: append(frame, keys.Certificate...), initiation: initiation, versions: versions, state: state}, err
}

// oldTrailerBytes follow the Noise message in a response of release 0.3 or earlier, which is read only to name its version.
const oldTrailerBytes = 8 + tagBytes

// Finish reads the response. After a refusal the session is nil. Unless it returns an error, the initiator is spent.
func (i *Initiator) Finish(frame []byte) (*Session, Answer, error) {
	var header answerHeader
	rest, uplink, downlink, err := readMessage(i.state, frame[min(len(frame), 1):], &header)
	if err != nil && len(frame) > oldTrailerBytes {
		rest, uplink, downlink, err = readMessage(i.state, frame[1:len(frame)-oldTrailerBytes], &header)
	}
	reader := wire.NewUnversionedReader(rest)
	answer := Answer{header.Fence, header.Version, Boot{header.BootID, header.Uptime, header.HasCounter, 0, header.Secret, string(reader.ReadBytes()), false, 0}, false}
	if reader.CountUnreadBytes() > 0 {
		answer.HighestLostNumber = wire.ReadUnsigned[uint64](&reader)
	}
	if reader.CountUnreadBytes() > 0 {
		flags := wire.ReadUnsigned[uint64](&reader)
		answer.IsTrial, answer.IsRescue = flags&flagTrial != 0, flags&flagRescue != 0
	}
	if reader.CountUnreadBytes() > 0 {
		answer.ResumedKeyID = wire.ReadUnsigned[uint32](&reader)
	}
	if err != nil || i.initiation.Fence.IsBelow(answer.Fence) || !i.versions.ContainsVersion(answer.Version) {
		return nil, answer, err
	}
	return newSession(header.Index, uplink, downlink), answer, nil
}

// Responder is the spacecraft's side of all handshakes of one boot.
type Responder struct {
	// Candidate is the latest accepted session. It must replace the current one
	// only after it has opened a frame, because an initiation can be replayed.
	Candidate      *Session
	CandidateFence fleet.Fence
	// IsTrial says that the process is an unconfirmed update, which needs a confirmation and carries no traffic.
	IsTrial bool

	highest Initiation
	// highestSerial is that of the key that made the highest initiation.
	highestSerial        uint64
	index                uint8
	initiation, response []byte
}

// Respond returns the response to an initiation. current is the session in use, or nil.
// describeBoot is called only for an authentic initiation.
func (r *Responder) Respond(keys *Keys, frame []byte, current *Session, describeBoot func() Boot) ([]byte, error) {
	if r.response != nil && bytes.Equal(frame, r.initiation) {
		return bytes.Clone(r.response), nil
	}
	if len(frame) < initiationBytes {
		return nil, ErrUnauthentic
	}
	ground, err := keys.authorizeGround(frame[initiationBytes:])
	if err != nil {
		return nil, err
	}
	if keys.Authority.isRevoked(r.highestSerial) {
		r.highest = Initiation{} // A stolen key could have sent a fence that no leader reaches.
	}
	state, err := keys.startHandshake(false, ground.PublicKey, frame[:initiationHeaderBytes], frame[initiationBytes:])
	if err != nil {
		return nil, err
	}
	var initiation Initiation
	if _, _, _, err := readMessage(state, frame[initiationHeaderBytes:initiationBytes], &initiation); err != nil {
		return nil, err
	}
	if initiation.Fence == r.highest.Fence && initiation.Time <= r.highest.Time {
		return nil, ErrReplayed
	}
	version, isCompatible := keys.GetVersions().SelectVersion(Versions{frame[1], frame[2]})
	if !isCompatible {
		version = keys.GetVersions().Max
	}
	isAccepted := isCompatible && !initiation.Fence.IsBelow(r.highest.Fence)
	if isAccepted {
		r.highest, r.highestSerial = initiation, ground.Serial
	}
	if r.index++; current != nil && current.firstByte == buildLongFirstByte(r.index) {
		r.index++
	}
	boot := describeBoot()
	rest := wire.AppendBytes(nil, boot.SoftwareVersion[:min(len(boot.SoftwareVersion), maxSoftwareVersionBytes)])
	if r.IsTrial {
		rest = wire.AppendVarints(rest, boot.HighestLostNumber, flagTrial)
	} else if boot.IsRescue {
		rest = wire.AppendVarints(rest, boot.HighestLostNumber, flagRescue)
	} else if boot.ResumedKeyID != 0 {
		rest = wire.AppendVarints(rest, boot.HighestLostNumber, 0, uint64(boot.ResumedKeyID))
	} else if boot.HighestLostNumber != 0 {
		rest = wire.AppendVarints(rest, boot.HighestLostNumber)
	}
	response, uplink, downlink, err := writeMessage(state, []byte{byte(KindResponse)},
		&answerHeader{version, r.index, r.highest.Fence, boot.ID, boot.Uptime, boot.HasCounter, boot.Secret}, rest)
	if err == nil && isAccepted {
		r.initiation, r.response = bytes.Clone(frame), response
		r.Candidate, r.CandidateFence = newSession(r.index, downlink, uplink), initiation.Fence
	}
	return bytes.Clone(response), err
}

// SealConfirmation returns the frame which proves that the ground has read this session's response.
func (s *Session) SealConfirmation() []byte {
	frame, _ := s.SealLong([]byte{byte(KindConfirmation)}, []byte{byte(KindConfirmation)})
	return frame
}

// IsConfirmation reports whether frame is the peer's result of SealConfirmation. The session may be nil.
func (s *Session) IsConfirmation(frame []byte) bool {
	if GetKind(frame) != KindConfirmation {
		return false
	}
	plaintext, _, err := s.Open(frame[1:])
	return err == nil && bytes.Equal(plaintext, frame[:1])
}
