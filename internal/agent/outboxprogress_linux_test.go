package agent

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// answeringConnection is a stream to an inbox that confirms it.
type answeringConnection struct {
	recordedConnection
	onCloseWrite func()
}

func (*answeringConnection) Read([]byte) (int, error) { return 0, io.EOF }

func (c *answeringConnection) CloseWrite() error {
	c.onCloseWrite()
	return nil
}

// sendSettledFiles returns the header of each stream. The inbox confirms all of them after onCloseWrite, and gives each query state.
func sendSettledFiles(t *testing.T, o *outbox, state protocol.TransferState, onCloseWrite func()) (headers []protocol.Receipt) {
	t.Helper()
	var connections []*answeringConnection
	o.writeSlots = make(chan struct{}, 1) // Each onCloseWrite then precedes the next stream.
	setDialer(o, state, func() net.Conn {
		connections = append(connections, &answeringConnection{onCloseWrite: onCloseWrite})
		return connections[len(connections)-1]
	})
	ctx, cancel := context.WithCancel(t.Context())
	o.scanFiles(time.Unix(0, 0))
	o.sendFiles(ctx, o.scanFiles(time.Unix(60, 0)))
	cancel()
	o.confirmations.Wait()
	for _, connection := range connections {
		header, err := protocol.ReadMessage[protocol.Receipt](&connection.written)
		requireSuccess(t, err)
		headers = append(headers, header)
	}
	return headers
}

func TestPartsFromBeforeARestoreAreSentAgain(t *testing.T) {
	o := newTestOutbox(t)
	o.DialUDP = serveReceipts(receipt.StateUnknown)
	requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, partBytes+1), 0o600))
	sendAt(t, o, 0, 0)
	sendAt(t, o, time.Minute, 1)
	sendSettledFiles(t, o, protocol.TransferState{MissingIndexes: []int{0}}, func() {})
	requirePresence(t, o, "outbox/scene", true)
	if headers := sendSettledFiles(t, o, stateSaved, func() {}); len(headers) != 1 || headers[0].Offset != 0 {
		t.Fatalf("the streams are %+v, expected the first part", headers)
	}
	requirePresence(t, o, "outbox/scene", false)
}

func TestFileRewrittenWithItsOldModificationTimeIsKept(t *testing.T) {
	o := newTestOutbox(t)
	writeFrame := func(content string) int64 {
		requireSuccess(t, o.root.WriteFile("outbox/frame", []byte(content), 0o600), o.root.Chtimes("outbox/frame", time.Time{}, time.Unix(1, 0)))
		info, err := o.root.Stat("outbox/frame")
		requireSuccess(t, err)
		return getChangeTime(info)
	}
	firstChangeTime := writeFrame("wrong")
	sendSettledFiles(t, o, stateSaved, func() {
		for writeFrame("right") == firstChangeTime {
			time.Sleep(time.Millisecond) // The kernel's file times are coarse.
		}
	})
	requirePresence(t, o, "outbox/frame", true)
}

func TestOnlyAnUnfinishedTransferIsAbandoned(t *testing.T) {
	for removalIndex, expectedCount := range []int{1, 0} {
		o, closeCount := newTestOutbox(t), 0
		requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, partBytes+1), 0o600))
		parts := sendSettledFiles(t, o, stateSaved, func() {
			if closeCount++; closeCount == removalIndex+1 {
				requireSuccess(t, o.root.Remove("outbox/scene"))
			}
		})
		notices := sendSettledFiles(t, o, stateSaved, func() {})
		if len(notices) != expectedCount || expectedCount > 0 && notices[0].TransferID != parts[0].TransferID {
			t.Errorf("after the parts %+v, the streams are %+v, expected %d with their transfer ID", parts, notices, expectedCount)
		}
	}
}

func TestConfirmationAndAgeOutlastAReboot(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.WriteFile("outbox/day/.zarray", nil, 0o600))
	sendSettledFiles(t, o, stateSaved, func() {})
	sendAt(t, o, delayedRemovalAge/2, 9)
	o = newOutbox(o.agent, o.priority)
	if headers := slices.Concat(sendAt(t, o, 0, 9), sendAt(t, o, delayedRemovalAge/2, 9), sendAt(t, o, delayedRemovalAge/2, 9)); len(headers) > 0 {
		t.Errorf("the streams after the reboot are %+v, expected none", headers)
	}
	requirePresence(t, o, "outbox/day/.zarray", false)
}

func TestNameThatIsNotUTF8IsEncoded(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.Mkdir("outbox/45\xb0N", 0o700), o.root.WriteFile("outbox/45\xb0N/é", make([]byte, 1<<20), 0o600))
	if headers := sendSettledFiles(t, o, stateSaved, func() {}); len(headers) != 1 || headers[0].Path != "45%B0N/é" {
		t.Errorf("the streams are %+v, expected one for 45%%B0N/é", headers)
	}
	requirePresence(t, o, "outbox/45\xb0N/é", false)
}

func TestUnreadableFileOpensNoStream(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.WriteFile("outbox/scene", nil, 0o600))
	o.scanFiles(time.Unix(0, 0))
	due := o.scanFiles(time.Unix(60, 0))
	requireSuccess(t, o.root.Remove("outbox/scene"), o.root.Symlink("scene", "outbox/scene")) // Unlike a mode, a loop also stops root.
	o.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		t.Error("the agent opened a stream without a file")
		return nil, syscall.ECONNREFUSED
	}
	ctx, cancel := context.WithCancel(t.Context())
	o.sendFiles(ctx, due)
	cancel()
	o.confirmations.Wait()
}

// repeatUntilCtimeChanges repeats change, because the kernel's file times are coarse.
func repeatUntilCtimeChanges(t *testing.T, o *outbox, name string, change func() error) {
	t.Helper()
	readCtime := func() int64 {
		info, err := o.root.Stat(name)
		requireSuccess(t, err)
		return getChangeTime(info)
	}
	for first := readCtime(); readCtime() == first; time.Sleep(time.Millisecond) {
		requireSuccess(t, change())
	}
}

func TestChmodNeitherDelaysNorRepeatsATransfer(t *testing.T) {
	for byteCount, expectedCount := range map[int]int{10: 1, partBytes + 1: 2} {
		o := newTestOutbox(t)
		requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, byteCount), 0o600))
		changeMode := func() {
			repeatUntilCtimeChanges(t, o, "outbox/scene", func() error { return o.root.Chmod("outbox/scene", 0o600) })
		}
		o.scanFiles(time.Unix(0, 0))
		changeMode()
		if due := o.scanFiles(time.Unix(60, 0)).due; len(due) != 1 {
			t.Fatalf("%d files are due after a chmod, expected 1", len(due))
		}
		if headers := sendSettledFiles(t, o, stateSaved, changeMode); len(headers) != expectedCount {
			t.Errorf("the streams are %+v, expected %d", headers, expectedCount)
		}
		requirePresence(t, o, "outbox/scene", false)
	}
}

func TestHardLinksAreRemovedAfterOneTransfer(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.WriteFile("outbox/a", nil, 0o600), o.root.Link("outbox/a", "outbox/b"))
	sendSettledFiles(t, o, stateSaved, func() { // The removal of outbox/a then sets another ctime.
		requireSuccess(t, o.root.WriteFile("clock", nil, 0o600))
		repeatUntilCtimeChanges(t, o, "clock", func() error { return o.root.Chmod("clock", 0o600) })
	})
	requirePresence(t, o, "outbox/a", false)
	requirePresence(t, o, "outbox/b", false)
}

func rewriteLastByte(t *testing.T, o *outbox, name string, value byte) {
	t.Helper()
	repeatUntilCtimeChanges(t, o, name, func() error {
		file, err := o.root.OpenFile(name, os.O_WRONLY, 0)
		requireSuccess(t, err)
		info, err := file.Stat()
		requireSuccess(t, err)
		_, err = file.WriteAt([]byte{value}, info.Size()-1)
		return errors.Join(err, file.Close(), o.root.Chtimes(name, time.Time{}, info.ModTime()))
	})
}

func TestPartOfOtherContentIsNotConfirmed(t *testing.T) {
	o, value := newTestOutbox(t), byte(0)
	requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, partBytes+1), 0o600))
	sendSettledFiles(t, o, stateSaved, func() { // The content differs only while the second part is read.
		value ^= 1
		rewriteLastByte(t, o, "outbox/scene", value)
	})
	requirePresence(t, o, "outbox/scene", true)
}

func TestConfirmedFileIsSentAgainOnlyWithNewContent(t *testing.T) {
	o := newTestOutbox(t)
	const name = "outbox/day/.zarray"
	requireSuccess(t, o.root.WriteFile(name, []byte{0}, 0o600))
	sendSettledFiles(t, o, stateSaved, func() {})
	for value := range 2 {
		rewriteLastByte(t, o, name, byte(value))
		if headers := sendSettledFiles(t, o, stateSaved, func() {}); len(headers) != value {
			t.Errorf("after a write of %d, the streams are %+v, expected %[1]d", value, headers)
		}
	}
}

func TestKeptFileThatTheGroundHasLostIsSentAgain(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.WriteFile("outbox/day/.zarray", nil, 0o600))
	sendSettledFiles(t, o, stateSaved, func() {})
	setDialer(o, protocol.TransferState{MissingIndexes: []int{0}}, nil)
	o.sendFiles(t.Context(), o.scanFiles(time.Unix(0, 0).Add(delayedRemovalAge)))
	o.confirmations.Wait()
	requirePresence(t, o, "outbox/day/.zarray", true)
	if headers := sendAt(t, o, delayedRemovalAge, 9); len(headers) != 1 {
		t.Errorf("the streams are %+v, expected one", headers)
	}
}

func TestWriteThatChangesNoTimeIsFound(t *testing.T) {
	const name = "outbox/expedited/alert"
	for _, elapsed := range []time.Duration{maxTimestampResolution + time.Second, defaultSettleTime} {
		o := newOutbox(newTestOutbox(t).agent, fleet.PriorityExpedited)
		requireSuccess(t, o.root.Mkdir("outbox/expedited", 0o700), o.root.WriteFile(name, []byte("first"), 0o600))
		sendAt(t, o, 0, 9)
		sendAt(t, o, time.Second, 9)
		file := o.latestScan.Load().files[name]
		err := o.root.WriteFile(name, []byte("other"), 0o600)
		latest, statErr := o.root.Lstat(name)
		requireSuccess(t, err, statErr)
		file.info, file.isRacy = latest, file.isRacy && elapsed < defaultSettleTime // As on a file system with coarse times.
		if headers := slices.Concat(sendAt(t, o, elapsed, 9), sendAt(t, o, elapsed+time.Second, 9), sendAt(t, o, elapsed+2*time.Second, 9)); len(headers) != 1 {
			t.Errorf("after %s, the streams are %+v, expected that of the second version", elapsed, headers)
		}
	}
}
