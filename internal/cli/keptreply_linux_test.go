package cli

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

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
