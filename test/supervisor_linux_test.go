package test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

// A fileFault acts on a file or directory of a stopped spacecraft, and returns a function that undoes it.
type fileFault func(t *testing.T, path string) (undo func())

func moveAway(t *testing.T, path string) (undo func()) {
	movedPath := filepath.Join(t.TempDir(), "moved")
	requireSuccess(t, os.Rename(path, movedPath))
	return func() {
		if _, err := os.Lstat(path); err != nil { // Otherwise the spacecraft has created it again.
			requireSuccess(t, os.Rename(movedPath, path))
		}
	}
}

// damagePath flips a bit in a file, and makes a directory a path that cannot be opened.
func damagePath(t *testing.T, path string) (undo func()) {
	if content, err := os.ReadFile(path); err == nil {
		damaged := append([]byte{content[0] ^ 1}, content[1:]...)
		requireSuccess(t, os.WriteFile(path, damaged, 0o600))
		return func() {
			if latest, _ := os.ReadFile(path); bytes.Equal(latest, damaged) { // Otherwise the spacecraft has replaced it.
				requireSuccess(t, os.WriteFile(path, content, 0o600))
			}
		}
	}
	moveBack := moveAway(t, path)
	requireSuccess(t, os.Symlink(path, path))
	return func() {
		requireSuccess(t, os.Remove(path))
		moveBack()
	}
}

// makeImmutable binds root too, which file modes do not.
func makeImmutable(t *testing.T, path string) (undo func()) {
	if output, err := exec.Command("chattr", "-R", "+i", path).CombinedOutput(); err != nil {
		skiptest.SkipOutsideCI(t, "chattr: %s (%v)", output, err)
	}
	undo = func() { _ = exec.Command("chattr", "-R", "-i", path).Run() } // The removal of the directory reports a failure.
	t.Cleanup(undo)
	return undo
}

// supervisedSpacecraft is sat-001 of a deployment, in a pass.
type supervisedSpacecraft struct {
	*deployment
	config     spacecraft.Config
	buildCount int
}

func startSupervisedSpacecraft(t *testing.T) *supervisedSpacecraft {
	t.Parallel()
	s := &supervisedSpacecraft{deployment: startDeployment(t, 600)}
	s.manifest.OperatorProfile = s.getProfilePath("operator")
	profile, err := api.LoadProfile(s.manifest.OperatorProfile)
	requireSuccess(t, err)
	s.operator = s.createClient(profile)
	requireSuccess(t, node.ReadJSONFile(s.getConfigPath("sat-001"), &s.config))
	s.requireEcho()
	return s
}

func (s *supervisedSpacecraft) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(s.getConfigPath("sat-001")), path)
}

func (s *supervisedSpacecraft) restartAfter(action func()) {
	s.stopNodes(syscall.SIGTERM, "sat-001")
	action()
	s.startNodes("spacecraft", "sat-001")
}

// installBuild requires that the spacecraft takes a new executable, and then runs it.
func (s *supervisedSpacecraft) installBuild(flags ...string) {
	s.t.Helper()
	s.buildCount++
	job := s.startScriptUpdate("sat-001", s.writeWrapper(fmt.Sprint("# build ", s.buildCount)), flags...)
	s.requireUpdateState(job, api.JobInstalled, "")
	waitUntil(s.ctx, s.t, "status has the new build", func() bool { return strings.HasSuffix(s.getSpacecraftVersion(), job.SHA256[:12]+")") })
}

func TestSpacecraftTakesUpdateAfterFaultOfEachFile(t *testing.T) {
	t.Parallel()
	faults := map[string]fileFault{"removed": moveAway, "damaged": damagePath, "immutable": makeImmutable}
	for faultName, fault := range faults {
		t.Run(faultName, func(t *testing.T) {
			s := startSupervisedSpacecraft(t)
			directory := filepath.Dir(s.getConfigPath("sat-001"))
			// The first fault comes before any update.
			for _, pattern := range []string{
				directory + "/config.json", directory + "/config.slots/supervision", directory + "/config.slots/executable-*", directory + "/config.slots/state-copy",
				s.config.CounterFile, directory + "/config.slots/state", s.resolvePath(s.config.CertificateFile), s.resolvePath(s.config.PrivateKeyFile), directory + "/config.slots",
			} {
				t.Log("the fault is in", pattern)
				var undoFunctions []func()
				s.restartAfter(func() {
					paths, _ := filepath.Glob(pattern)
					if len(paths) == 0 {
						t.Fatalf("no file matches %s", pattern)
					}
					for _, path := range paths {
						undoFunctions = append(undoFunctions, fault(t, path))
					}
				})
				s.installBuild()
				s.requireEcho()
				for _, undo := range undoFunctions {
					undo()
				}
			}
		})
	}
}

func TestSpacecraftWithoutUpdatesIsRepairedInRescueMode(t *testing.T) {
	s := startSupervisedSpacecraft(t)
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer occupied.Close()
	configPath, broken := s.getConfigPath("sat-001"), s.config
	broken.MetricsAddress = occupied.Addr().String()
	var undo func()
	s.restartAfter(func() {
		requireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(configPath), "config.slots"))) // No earlier configuration remains.
		requireSuccess(t, deploy.WriteJSONFile(configPath, broken))
		undo = damagePath(t, s.config.DataDirectory)
	})
	waitUntil(s.ctx, t, "status reports rescue mode", s.isInRescueMode)
	s.runAsOperator(0, "fleet", "customer", "rule", "acme", "9000", "--live-only")
	requireErrorMessage(t, s.runCLI(s.manifest.EngineerProfile, 3, []byte("command"), "send", "sat-001:9000"), "contact")
	requireText(t, s.runAsOperator(0, "route", "explain", "sat-001").stdout.String(), "is not reachable")
	undo()
	requireSuccess(t, deploy.WriteJSONFile(configPath, s.config))
	s.installBuild("--config")
	s.requireEcho()
}
