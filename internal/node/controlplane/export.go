package controlplane

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The reply's body is an encoded control.Bootstrap.
const exportMethod rpc.Method[struct{}, response] = "control.export"

// ExportRegistry returns the leader's registry with the history of the same version.
func (s *Service) ExportRegistry(ctx context.Context) (exported control.Bootstrap, err error) {
	_, encoded, err := invokeMethod(ctx, s, exportMethod, struct{}{}, rpc.Options{Timeout: callTimeout})
	if err == nil {
		_, err = wire.Decode(encoded, &exported)
	}
	return exported, err
}

func (s *Service) handleExport(call *rpc.Incoming[struct{}, response]) {
	var body []byte
	exported := s.machine.state.ExportRegistry()
	s.config.Loop.RunInBackground(func() { body = wire.Encode(exported) }, func() { call.Reply(response{}, body) })
}
