package agent

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// The disk has space for only two versions.
func TestLinuxDeltaWaitsForThePushThatInstallsItsBase(t *testing.T) {
	a, first := newSmallDiskAgent(t), make([]byte, 4<<20)
	_, _ = rand.Read(first)
	second := append(slices.Clone(first), 2)
	third := append(slices.Clone(second), 3)
	request, connection := encodePush(t, protocol.OperationPush, "firmware", 1, nil, first)
	expectInstallation(t, a, request, connection)

	var group sync.WaitGroup
	secondRequest, secondConnection := encodePush(t, protocol.OperationPush, "firmware", 2, first, second)
	thirdRequest, thirdConnection := encodePush(t, protocol.OperationPush, "firmware", 3, second, third)
	reader, writer := io.Pipe()
	group.Go(func() { expectInstallation(t, a, secondRequest, bodyConnection{body: reader}) })
	_, err := io.CopyN(writer, secondConnection, 1)
	requireSuccess(t, err)
	group.Go(func() { expectInstallation(t, a, thirdRequest, thirdConnection) })
	for pushCount := 0; pushCount < 2 && !t.Failed(); time.Sleep(time.Millisecond) {
		a.pushMutex.Lock()
		pushCount = len(a.pushes)
		a.pushMutex.Unlock()
	}
	_, err = io.Copy(writer, secondConnection)
	requireSuccess(t, err, writer.Close())
	group.Wait()
	if actual, err := a.root.ReadFile("firmware"); err != nil || !bytes.Equal(actual, third) {
		t.Errorf("the file has %d bytes with error %v, expected the third version", len(actual), err)
	}
}
