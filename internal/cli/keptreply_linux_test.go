package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// queueNewerReply interrupts the repeat that follows the kept reply, and waits until its reply is whole in custody.
func (p testPull) queueNewerReply(t *testing.T, keptID string) (streamID string) {
	t.Helper()
	p.planContact(t)
	download, _ := p.runUntil(t, func(download filetransfer.Download) bool { return download.Stream.ID != keptID })
	requireResult(p.NewClient(apitest.Engineer).ReadReply(t.Context(), download.Stream.ID, 0, io.Discard))
	return download.Stream.ID
}

func (p testPull) expectUnconfirmedReply(t *testing.T, streamID string) {
	t.Helper()
	if download, err := p.runUntil(t, nil); !errors.Is(err, filetransfer.ErrUnconfirmedReply) || download.Stream.ID != streamID {
		t.Fatalf("the repeat gave %v with stream %s, expected ErrUnconfirmedReply with %s", err, download.Stream.ID, streamID)
	}
}

func TestLinuxFullDiskDiscardsNoReplyOfAnEarlierPull(t *testing.T) {
	for _, action := range []string{"cancel kept", "cancel newer", "enlarge"} {
		t.Run(action, func(t *testing.T) {
			p := newPullOnDisk(t, "24m", "disk/scene")
			kept := writeRandomFile("payload/disk/scene", 28<<20, 1)
			keptID := p.fillDiskAboveShare(t)
			setDownlinkShare(p.Cluster, 100<<20)
			requireSuccess(os.Remove("payload/disk/scene"))
			expected := writeRandomFile("payload/disk/scene", 23<<20, 2)
			expectedID := p.queueNewerReply(t, keptID)
			requireSuccess(os.Remove("payload/disk/scene"))
			if action == "cancel kept" {
				requireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), keptID))
			} else {
				p.expectFullDisk(t)
				requireSuccess(syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=80m"))
			}
			if action == "cancel newer" {
				requireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), expectedID))
				expected, expectedID = kept, keptID
			}
			p.expectUnconfirmedReply(t, expectedID)
			expectFileContent(t, "disk/scene", expected)
		})
	}
}

func TestLinuxNewerDirectoryReplyReplacesACancelledOne(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/scenes")
	writeRandomFile("payload/disk/scenes/a", 4<<20, 1)
	keptID := p.queueReply(t)
	expected := writeRandomFile("payload/disk/scenes/a", 10, 2)
	newerID := p.queueNewerReply(t, keptID)
	requireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), keptID))
	requireSuccess(os.RemoveAll("payload/disk/scenes"))
	p.expectUnconfirmedReply(t, newerID)
	expectFileContent(t, "disk/scenes/a", expected)
}

func TestLinuxFullDiskKeepsOneReplyOfAnUnchangedDirectory(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/scenes")
	writeRandomFile("payload/disk/scenes/a", 10, 1)
	writeRandomFile("payload/disk/scenes/b", 4<<20, 2)
	keptID := p.queueReply(t)
	newerID := p.queueNewerReply(t, keptID)
	p.expectFullDisk(t)
	for streamID, isKept := range map[string]bool{keptID: true, newerID: false} {
		if _, err := p.NewClient(apitest.Engineer).ReadReply(t.Context(), streamID, 0, io.Discard); (err == nil) != isKept {
			t.Errorf("reading the reply of stream %s gave %v, expected success = %t", streamID, err, isKept)
		}
	}
}

// readUntilPaused frees none of the reply.
func (p testPull) readUntilPaused(t *testing.T, streamID string) {
	t.Helper()
	errPaused := errors.New("paused")
	if _, err := p.NewClient(apitest.Engineer).ReadReplyWithPauseHandler(t.Context(), streamID, 0, io.Discard, func(uint64) error { return errPaused }); !errors.Is(err, errPaused) {
		t.Fatalf("reading the reply of stream %s gave %v, expected a pause", streamID, err)
	}
}

func TestLinuxNewerReplyThatIsPausedInAGapStaysInCustody(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/scene")
	writeRandomFile("payload/disk/scene", 9<<20, 1)
	p.queueReply(t)
	expected := writeRandomFile("payload/disk/scene", 8<<20, 2)
	throttleAgent := func() { time.Sleep(200 * time.Millisecond) } // The whole reply could otherwise precede the ground's pause.
	p.throttleAgent.Store(&throttleAgent)
	p.planContact(t)
	download, _ := p.runUntil(t, func(download filetransfer.Download) bool { return download.Bytes == int64(len(expected)) })
	setDownlinkShare(p.Cluster, 7<<20)
	p.readUntilPaused(t, download.Stream.ID)
	p.SetContact(false)
	p.throttleAgent.Store(nil)
	requireSuccess(errors.Join(os.Remove("payload/disk/scene"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=30m")))
	if _, err := p.runUntil(t, nil); err == nil || !strings.Contains(err.Error(), "paused") || !strings.Contains(err.Error(), download.Stream.ID) {
		t.Fatalf("the repeat in the gap gave %v, expected the pause of stream %s", err, download.Stream.ID)
	}
	setDownlinkShare(p.Cluster, 100<<20)
	p.SetContact(true)
	p.expectUnconfirmedReply(t, download.Stream.ID)
	expectFileContent(t, "disk/scene", expected)
}
