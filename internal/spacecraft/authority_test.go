package spacecraft

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestRevocationSurvivesTheLossOfAllButOneCopy(t *testing.T) {
	authorityKey, spaceKey, firstKey, secondKey := pki.GeneratePrivateKey(), pki.GeneratePrivateKey(), pki.GeneratePrivateKey(), pki.GeneratePrivateKey()
	space := session.Keys{Private: spaceKey, Public: pki.DerivePublicKey(spaceKey), PeerPublic: pki.DerivePublicKey(firstKey), Entropy: rand.Reader}
	revoked := session.Keys{Private: firstKey, Public: space.PeerPublic, PeerPublic: space.Public, Entropy: rand.Reader}
	current := session.Keys{Private: secondKey, Public: pki.DerivePublicKey(secondKey), PeerPublic: space.Public, Entropy: rand.Reader}
	current.Certificate = session.Certificate{PublicKey: current.Public, Serial: 1, MinSerial: 1}.Sign(authorityKey)
	scheduler := loop.NewScheduler(1)
	environment := CoreConfig{
		Config: &Config{LinkAuthorityPublicKey: session.DeriveAuthorityPublicKey(authorityKey)}, Loop: scheduler.NewLoop(), Logger: slog.New(slog.DiscardHandler),
	}
	wipeIdentity := func() { environment.Config.PrivateKeyFile = filepath.Join(t.TempDir(), "key.pem") }
	wipeCounter := func() { environment.CounterFile = vfs.AtomicFile{FS: vfs.NewMemory(), Name: "counter"} }
	connectToEmptyDisk := func(ground *session.Keys, expected error) {
		t.Helper()
		environment.FS = vfs.NewMemory()
		space.Authority = loadLinkAuthority(&environment)
		initiator, err := session.NewInitiator(ground, session.Initiation{Time: 1})
		if err == nil {
			_, err = new(session.Responder).Respond(&space, initiator.Frame, nil, func() session.Boot { return session.Boot{} })
		}
		if scheduler.RunFor(time.Second); !errors.Is(err, expected) {
			t.Fatalf("the handshake returned %v, expected %v", err, expected)
		}
	}
	wipeIdentity()
	wipeCounter()
	connectToEmptyDisk(&revoked, nil)
	for _, wipeCopy := range []func(){wipeIdentity, wipeCounter} {
		connectToEmptyDisk(&current, nil)
		wipeCopy()
		connectToEmptyDisk(&revoked, session.ErrUnauthentic)
	}
}

// stalledDirectory blocks each write until released is closed.
type stalledDirectory struct {
	vfs.FS
	released chan struct{}
}

func (d stalledDirectory) OpenWriter(name string, size int64) (vfs.Writer, error) {
	<-d.released
	return d.FS.OpenWriter(name, size)
}

func TestStalledDisksDelayNoOtherCopyOfARevocation(t *testing.T) {
	released, directory := make(chan struct{}), t.TempDir()
	defer close(released)
	config := &Config{LinkAuthorityPublicKey: session.DeriveAuthorityPublicKey(pki.GeneratePrivateKey())}
	config.PrivateKeyFile = filepath.Join(directory, "key.pem")
	loadLinkAuthority(&CoreConfig{
		Config: config, Loop: loop.NewReal(), Logger: slog.New(slog.DiscardHandler),
		FS: stalledDirectory{vfs.NewMemory(), released}, CounterFile: vfs.AtomicFile{FS: stalledDirectory{vfs.NewMemory(), released}, Name: "counter"},
	}).SaveRevocation([]byte("certificate"))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := vfs.FilePath(filepath.Join(directory, revocationFileName)).Load(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("loading the copy beside the identity returned %v, expected no error", err)
		}
	}
}
