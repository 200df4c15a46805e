package test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

// The test's lock stands for that of a process which cannot exit while the disk is stalled.
func TestSpacecraftKeepsAnUpdateWhileItsDataIsLocked(t *testing.T) {
	s := startSupervisedSpacecraft(t)
	var lock io.Closer
	s.restartAfter(func() {
		var err error
		lock, err = node.LockDirectory(s.config.DataDirectory)
		requireSuccess(t, err)
	})
	waitUntil(s.ctx, t, "status reports rescue mode", s.isInRescueMode)
	waitUntil(s.ctx, t, "the route is silent, since it carries no customer's traffic", func() bool {
		list, err := s.operator.ListRoutes(s.ctx, "sat-001")
		return err == nil && len(list.Routes) == 1 && list.Routes[0].IsSilent
	})
	job := s.startScriptUpdate("sat-001", s.writeWrapper(""))
	s.requireUpdateState(job, api.JobFailed, "the new version was kept")
	requireSuccess(t, lock.Close())
	s.requireEcho()
	waitUntil(s.ctx, t, "status has the new build", func() bool { return strings.HasSuffix(s.getSpacecraftVersion(), job.SHA256[:12]+")") })
}

// A process that was killed during the stall also keeps its devices and its metrics address.
func TestTrialPassesWhileAnEarlierProcessKeepsItsAddress(t *testing.T) {
	s := startSupervisedSpacecraft(t)
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer occupied.Close()
	s.restartAfter(func() {
		s.config.MetricsAddress = occupied.Addr().String()
		requireSuccess(t, deploy.WriteJSONFile(s.getConfigPath("sat-001"), s.config))
		lock, err := node.LockDirectory(s.config.DataDirectory)
		requireSuccess(t, err)
		t.Cleanup(func() { _ = lock.Close() })
	})
	waitUntil(s.ctx, t, "status reports rescue mode", s.isInRescueMode)
	s.requireUpdateState(s.startScriptUpdate("sat-001", s.writeWrapper("")), api.JobFailed, "the new version was kept")
}
