package runner

import (
	"context"
	"encoding/json"
	"net"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// loadReportPort is free in every new network namespace.
const loadReportPort = 9001

// loadReport is a gateway part's sample of its CPU load. A slice needs those to judge the refusals for overload.
type loadReport struct {
	Gateway string  `json:"gateway"`
	Share   float64 `json:"share"`
}

// listenForLoadReports opens the socket on which a part with a ground network sends or receives them.
func (r *runner) listenForLoadReports() (err error) {
	r.loadReportSocket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: loadReportPort})
	return err
}

func (r *runner) sendLoadReport(report loadReport) {
	if r.loadReportSocket == nil {
		return
	}
	message, _ := json.Marshal(report) // It fails only for a share that is not finite.
	for _, address := range r.NetworkPart.ListSliceOperators() {
		// A lost report makes the slice's check stricter.
		_, _ = r.loadReportSocket.WriteToUDPAddrPort(message, netip.AddrPortFrom(address, loadReportPort))
	}
}

// recordLoadReports closes the socket when ctx ends.
func (r *runner) recordLoadReports(ctx context.Context) {
	if r.loadReportSocket == nil {
		return
	}
	defer context.AfterFunc(ctx, func() { r.loadReportSocket.Close() })()
	for decoder := json.NewDecoder(r.loadReportSocket); ; {
		var report loadReport
		if err := decoder.Decode(&report); err != nil {
			if ctx.Err() == nil {
				r.recordInvalid(nil, err)
			}
			return
		}
		r.recordNow(history.Record{Type: history.TypeCPULoad, Gateway: report.Gateway, Share: report.Share})
	}
}
