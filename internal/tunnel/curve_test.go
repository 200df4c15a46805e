package tunnel

import (
	"testing"

	"github.com/flynn/noise"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOnlyAKnownPeersStaticSecretIsSaved(t *testing.T) {
	r := startHandshakeRelay(t)
	stranger := requireValue(NewLightClient(ClientConfig{PrivateKey: fleet.Key{1: 9}, ServerPublicKey: derivePublicKey(serverKey), ListenAddress: loopback}))
	defer stranger.Close()
	if r.serverSide.local.acceptInitiation(buildInitiation(stranger.gateway), r.path) == nil {
		t.Error("the initiation of an unknown key was accepted")
	}
	for range 2 {
		if err := r.clientSide.acceptResponse(r.fetchResponse(t, r.clientSide, r.serverSide), r.path); err != nil {
			t.Fatal(err)
		}
	}
	secrets := r.serverSide.local.identities[0].staticSecrets
	if expected := requireValue(noise.DH25519.DH(serverKey[:], r.serverSide.key[:])); len(secrets) != 1 || secrets[r.serverSide.key] != fleet.Key(expected) {
		t.Errorf("the server has %d static secrets, expected only that of the known peer", len(secrets))
	}
}

// BenchmarkResponder measures the cryptography of a known peer's handshake.
func BenchmarkResponder(b *testing.B) {
	server := startServer(b)
	client := requireValue(NewLightClient(server.buildClientConfig()))
	defer client.Close()
	message := buildInitiation(client.gateway)
	for b.Loop() {
		curve := &cachingCurve{local: server.identities[0]}
		state := requireValue(noise.NewHandshakeState(buildNoiseConfig(curve)))
		_, _, _, readErr := state.ReadMessage(nil, message[8:len(message)-macBytes])
		curve.saveStaticSecret(fleet.Key(state.PeerStatic()))
		if _, _, _, err := state.WriteMessage(nil, nil); readErr != nil || err != nil {
			b.Fatal(readErr, err)
		}
	}
}
