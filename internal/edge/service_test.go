package edge

import (
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

var timing = timeouts.NewTiming()

// testService is a shard.EdgeService for an edge that has yet to start. Tests wrap it to inject faults.
type testService interface {
	shard.EdgeService
	bindLoop(edgeLoop loop.Loop)
	// runAfterWait calls wait, which may block, off the edge's loop, and then next on it.
	runAfterWait(wait, next func())
	post(callback func())
}

type hostService struct {
	shard.EdgeService
	host Custody
	loop loop.Loop
}

func (s *hostService) bindLoop(edgeLoop loop.Loop) {
	s.EdgeService, s.loop = s.host.NewEdgeService(edgeLoop), edgeLoop
}

func (s *hostService) runAfterWait(wait, next func()) { s.loop.RunInBackground(wait, next) }
func (s *hostService) post(callback func())           { s.loop.Post(callback) }

func (f *fixture) newGroundService() testService { return &hostService{host: f.Ground} }
func (f *fixture) newSpaceService() testService  { return &hostService{host: f.Space[1]} }

// testCustody implements Custody.
type testCustody struct{ service testService }

func (c testCustody) NewEdgeService(edgeLoop loop.Loop) shard.EdgeService {
	c.service.bindLoop(edgeLoop)
	return c.service
}

type attachmentWrapper = func(shard.EdgeAttachment) shard.EdgeAttachment

func wrapResult(wrap attachmentWrapper, done func(shard.EdgeAttachment, error)) func(shard.EdgeAttachment, error) {
	return func(attachment shard.EdgeAttachment, err error) {
		if err == nil {
			attachment = wrap(attachment)
		}
		done(attachment, err)
	}
}

// wrappingService passes the result of each Attach through wrap.
type wrappingService struct {
	testService
	wrap attachmentWrapper
}

func (s wrappingService) Attach(id fleet.StreamID, epoch uint64, done func(shard.EdgeAttachment, error)) {
	s.testService.Attach(id, epoch, wrapResult(s.wrap, done))
}

// testEdge is a Server whose state a test may use.
type testEdge struct{ *Server }

// run calls callback on the edge's loop, or directly once that has ended.
func (e testEdge) run(callback func()) {
	if _, err := loop.Call(e.ctx, e.Loop, func() bool { callback(); return true }); err != nil {
		_ = e.Close()
		callback()
	}
}

func (e testEdge) getGateway() *Gateway      { return e.edge.side.(*Gateway) }
func (e testEdge) getTunnel() *tunnel.Server { return e.devices[0].(*tunnel.Server) }

func (e testEdge) GetCounters() (counters Counters) {
	e.run(func() { counters = e.edge.GetCounters() })
	return counters
}

func (e testEdge) sendPacket(packet []byte) {
	e.run(func() { e.getGateway().sendPackets([][]byte{packet}) })
}

// pauseMonitor stops the ownership monitor, as a pause of the process would, but lets the rest of the edge run.
func (e testEdge) pauseMonitor() { e.Loop.Post(e.getGateway().monitor.ticker.Stop) }

func (e testEdge) resumeMonitor() {
	e.Loop.Post(func() { e.getGateway().monitor.ticker.Reset(0) })
}

// serveSpacecraft replaces the spacecraft's edge, which must be closed, by one with the payload on device.
func (f *fixture) serveSpacecraft(service testService, device tunnel.Device) {
	config := SpacecraftConfig{Config: Config{Timing: f.timing}, Receipts: &receipt.Table{}}
	config.Receipts.MarkComplete()
	f.onBoard = testEdge{requireValue(ServeSpacecraft(testCustody{service}, map[netip.Addr]tunnel.Device{payloadService.Addr(): device}, config))}
	f.closeAtEnd(f.onBoard)
}

func (f *fixture) listenOnSocket() tunnel.Device {
	return requireValue(tunnel.ListenSocket(f.socketPath))
}

type statusObserverFunc func()

func (f statusObserverFunc) HandleStatusChange() { f() }
