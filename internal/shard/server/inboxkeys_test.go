package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	files "github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestConfirmationHasTheKeyFromAKeyRequestUntilAReportOfRelease04(t *testing.T) {
	f, number := startExport(t, fleet.PriorityExpedited), uint64(1)
	openStream := func(port fleet.InboxPort, content []byte) (finishStream func()) {
		number += 2
		opened := number
		spec := &custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, port.Encode()), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Priority: port.Priority, Lifetime: time.Hour}
		f.leader.store.SaveReports([]custody.Report{{Number: opened, Spec: spec, Saved: uint64(len(content)), End: custody.EndFIN}})
		f.RunFor(time.Second)
		return func() {
			f.leader.receiver.SaveData(opened, 0, content)
			f.RunFor(5 * time.Second)
		}
	}
	for _, step := range []struct {
		report files.OutboxReport
		hasKey bool
	}{{files.OutboxReport{AcceptsKeys: true}, false}, {files.OutboxReport{IsKeyRequest: true}, true}, {files.OutboxReport{AcceptsKeys: true}, true}, {files.OutboxReport{}, false}} {
		finishFile := openStream(fleet.InboxPort{}, []byte("file"))
		fileNumber, expected := number, ""
		openStream(fleet.InboxReportPort, wire.Encode(step.report))()
		if finishFile(); step.hasKey {
			expected = string(files.EncodeKeyAnswer(files.StreamKey{Number: fileNumber, Port: buildTestAddress(128, 1).Port()}))
		}
		out, answer := f.leader.Queue.GetStream(fileNumber).Out, ""
		if out.Saved > 0 {
			f.leader.store.ReadStream(fileNumber, 0, int(out.Saved)) // It starts the load.
			f.RunFor(time.Second)
			answer = string(f.leader.store.ReadStream(fileNumber, 0, int(out.Saved)))
		}
		if out.End != custody.EndFIN || answer != expected {
			t.Errorf("after %+v the answer is %x with the end %v, expected %x and a FIN", step.report, answer, out.End, expected)
		}
	}
}
