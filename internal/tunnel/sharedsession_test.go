package tunnel

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestSessionTableVerifiesEachMessageOnceUntilItsSessionIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, ownCounter := newSessionTable(), new(atomic.Uint64)
		expectSender := func(index uint32, key fleet.Key, counter uint64, expected fleet.DeviceID) {
			t.Helper()
			client := session{remoteIndex: index, nextCounter: counter, sender: requireValue(chacha20poly1305.New(key[:]))}
			if sender, _, isFresh := table.VerifyMessage(client.appendMessage(nil, nil)); isFresh != (expected != 0) || isFresh && sender != expected {
				t.Errorf("message %d of session %d has sender %d and isFresh %t, expected sender %d", counter, index, sender, isFresh, expected)
			}
		}
		for index := range uint32(maxSharedSessionCount + 1) {
			table.ImportSession(SharedSession{Gateway: "other", Device: 1, Index: index, ReceiveKey: fleet.Key{byte(index)}, MinCounter: 5, Age: time.Minute})
		}
		table.addSession(SharedSession{Device: 2, Index: 2, ReceiveKey: fleet.Key{99}}, ownCounter)
		ownCounter.Store(7)
		expectSender(0, fleet.Key{0}, 5, 0) // The ninth session has replaced it.
		expectSender(1, fleet.Key{1}, 4, 0)
		expectSender(1, fleet.Key{1}, 5, 1)
		expectSender(1, fleet.Key{1}, 5, 0)
		expectSender(2, fleet.Key{2}, 8, 0) // Another device has its index.
		expectSender(2, fleet.Key{99}, 6, 0)
		expectSender(2, fleet.Key{99}, 7, 2)
		imported, own := table.ListSessions(func(gateway string) bool { return gateway == "other" }), table.TakeNewSessions()
		if len(imported) != maxSharedSessionCount-1 || imported[0].MinCounter != 6 || len(own) != 1 || own[0].MinCounter != 8 || table.TakeNewSessions() != nil {
			t.Errorf("the imported sessions are %+v, and the new ones %+v", imported, own)
		}
		time.Sleep(device.RejectAfterTime - time.Minute)
		expectSender(1, fleet.Key{1}, 9, 0)
		expectSender(2, fleet.Key{99}, 9, 2)
		time.Sleep(time.Minute + sharedErasureInterval)
		if remaining := table.ListSessions(func(string) bool { return true }); remaining != nil {
			t.Errorf("the sessions %+v were not erased", remaining)
		}
	})
}
