package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// A payload that is off during passes boots between any two attempts.
func TestLinuxPushIsInstalledAlthoughEachBootLosesTheState(t *testing.T) {
	t.Parallel()
	config := newRunConfig(t, func() fleet.Time { return runDeadline / 2 })
	request, body := buildConfinedRequest(protocol.OperationPush, "firmware", []byte("new"))
	request = request.StampVersion()
	skiptest.ExpectFailure(t, "files5-3", func() error {
		const bootCount = 3
		for range bootCount {
			receipt := pushToNewAgent(t, config, request, body)
			if receipt.Status == protocol.StatusOK {
				return nil
			} else if receipt.StateID == 0 {
				t.Fatalf("the receipt is %+v, expected a StateID", receipt)
			}
			request.VerifiedStateID = receipt.StateID
			requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, protocol.StateDirectory)))
		}
		return fmt.Errorf("the push is still held after %d boots", bootCount)
	})
}

func TestLinuxSentFilesYieldTheirSpaceToAPush(t *testing.T) {
	o, now := newWatchingOutbox(t), time.Duration(0)
	o.pushes, o.codecSlots = map[string]*activePush{}, make(chan struct{}, 1)
	requireSuccess(t, o.root.MkdirAll(baseDirectory, 0o700))
	for index := range 2 {
		requireSuccess(t, createForeignFile(t, o, fmt.Sprint("outbox/day/.", index), 2<<20).Close())
		now = sendAndRemoveFiles(t, o, now)
	}
	skiptest.ExpectFailure(t, "files5-4", func() error {
		_, err := pushRandomFile(t, o.agent, "model", 1, 3<<20)
		return err
	})
	requireSuccess(t, o.root.RemoveAll(sentDirectory))
	_, err := pushRandomFile(t, o.agent, "model", 2, 3<<20)
	requireSuccess(t, err)
}

func TestLinuxIdleWriterOutlastsASecondThatClosesBeforeTheAgentReadsTheirEvents(t *testing.T) {
	const name = "outbox/day/.log"
	o := newWatchingOutbox(t)
	o.writers.getEvidence(name) // The directory is now watched.
	unlock := o.writers.lockAndUpdate()
	file := createForeignFile(t, o, name, 6<<20)
	second, err := o.root.OpenFile(name, os.O_WRONLY, 0)
	err = errors.Join(err, second.Close())
	unlock()
	requireSuccess(t, err)
	now := sendAndRemoveFiles(t, o, 0)
	_, err = file.Write([]byte("late"))
	requireSuccess(t, err, file.Close())
	headers := append(sendAt(t, o, now, 9), sendAt(t, o, now+time.Minute, 9)...)
	skiptest.ExpectFailure(t, "limit-10", func() error {
		if len(headers) == 0 {
			return errors.New("the late bytes of the first writer are not sent")
		}
		return nil
	})
}
