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

func TestLinuxDeltaWhoseBaseIsOnBoardWaitsForNoPush(t *testing.T) {
	a, first := newSmallDiskAgent(t), make([]byte, 1<<20)
	_, _ = rand.Read(first)
	request, connection := encodePush(t, protocol.OperationPush, "first-slot", 1, nil, first)
	expectInstallation(t, a, request, connection)
	bulkRequest, _ := encodePush(t, protocol.OperationPush, "second-slot", 2, nil, first)
	bulk := &activePush{request: bulkRequest, ended: make(chan struct{})}
	a.pushes["bulk"] = bulk
	timer := time.AfterFunc(time.Minute, func() { close(bulk.ended) })
	request, connection = encodePush(t, protocol.OperationPush, "first-slot", 3, first, append(slices.Clone(first), 2))
	if expectInstallation(t, a, request, connection); !timer.Stop() {
		t.Error("the delta was installed after the push to another path had ended, expected no wait")
	}
}
