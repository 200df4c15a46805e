package test

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// keepalivedHost runs deploy/keepalived.conf beside a stand-in for a gateway's /v1/health.
type keepalivedHost struct {
	namespace
	server      *httptest.Server
	lacksQuorum atomic.Bool
	checkCount  atomic.Int32
}

func (h *keepalivedHost) startKeepalived(keepalivedPath string) {
	t, directory := h.t, h.t.TempDir()
	h.server = &httptest.Server{Listener: h.listenTCP("127.0.0.1:7443"), Config: &http.Server{ReadHeaderTimeout: time.Minute}}
	h.server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if h.checkCount.Add(1); h.lacksQuorum.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	h.server.StartTLS()
	t.Cleanup(h.server.Close)
	certificatePath := writeFile(t, directory, "ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: h.server.Certificate().Raw}))
	replacer := strings.NewReplacer("/etc/passvpn/gateway-1/ca.pem", certificatePath, "script_user passvpn", "script_user root")
	configPath := writeFile(t, directory, "keepalived.conf", []byte(replacer.Replace(string(readFile(t, "../deploy/keepalived.conf")))))
	daemon := startChild(t, exec.Command(h.ipPath, "netns", "exec", h.name, keepalivedPath, "--dont-fork", "--log-console", "--no-syslog",
		"--use-file", configPath, "--pid", filepath.Join(directory, "pid"), "--vrrp_pid", filepath.Join(directory, "vrrp-pid")))
	t.Cleanup(func() {
		_ = daemon.Process.Signal(syscall.SIGTERM)
		<-daemon.exited
	})
}

func (h *keepalivedHost) holdsAddress() bool {
	return strings.Contains(runCommand(h.t.Context(), h.t, h.ipPath, "-n", h.name, "address").stdout.String(), "192.0.2.10/")
}

func TestFloatingAddressStaysOnARunningGatewayWithoutQuorum(t *testing.T) {
	t.Parallel()
	ctx, keepalivedPath := createContext(t), findTool(t, "keepalived")
	hosts := []*keepalivedHost{{namespace: createNamespace(t)}, {namespace: createNamespace(t)}}
	hosts[0].runIP("link add eth0 type veth peer name eth0 netns " + hosts[1].name)
	for index, host := range hosts {
		host.runIP("link set lo up", "link set eth0 up", fmt.Sprintf("address add 192.0.2.%d/24 dev eth0", index+1))
		host.lacksQuorum.Store(true)
		host.startKeepalived(keepalivedPath)
	}
	waitUntil(ctx, t, "one gateway without quorum holds the address", func() bool {
		return hosts[0].checkCount.Load() > 4 && hosts[0].holdsAddress() != hosts[1].holdsAddress()
	})
	if hosts[1].holdsAddress() {
		slices.Reverse(hosts)
	}
	waitForHolder := func(description string, index int) {
		startedAt := time.Now()
		waitUntil(ctx, t, description, func() bool { return hosts[index].holdsAddress() && !hosts[1-index].holdsAddress() })
		t.Logf("%s after %v", description, time.Since(startedAt))
	}
	hosts[1].lacksQuorum.Store(false)
	waitForHolder("the healthy gateway takes the address", 1)
	hosts[1].server.Close()
	waitForHolder("the address leaves a stopped gateway", 0)
}

func TestFloatingAddressIsAnnouncedAfterAPartition(t *testing.T) {
	t.Parallel()
	ctx, keepalivedPath, router := createContext(t), findTool(t, "keepalived"), createNamespace(t)
	hosts := []*keepalivedHost{{namespace: createNamespace(t)}, {namespace: createNamespace(t)}}
	// A bridge without an address of its own takes a port's, and forgets its neighbours when that port leaves.
	router.runIP("link add bridge0 address 02:00:00:00:00:64 type bridge", "link set bridge0 up", "address add 192.0.2.100/24 dev bridge0")
	for index, host := range hosts {
		router.runIP(fmt.Sprintf("link add port%d type veth peer name eth0 netns %s", index, host.name), fmt.Sprintf("link set port%d master bridge0 up", index))
		host.runIP("link set lo up", fmt.Sprintf("link set eth0 address 02:00:00:00:00:0%d up", index+1), fmt.Sprintf("address add 192.0.2.%d/24 dev eth0", index+1))
	}
	// The router sends nothing, so only a gratuitous ARP changes this entry.
	router.runIP("neighbour add 192.0.2.10 dev bridge0 lladdr 02:00:00:00:00:09 nud stale")
	waitForNeighbour := func(description string, index int) {
		waitUntil(ctx, t, description, func() bool {
			entry := runCommand(ctx, t, router.ipPath, "-n", router.name, "neighbour", "show", "192.0.2.10").stdout.String()
			return strings.Contains(entry, fmt.Sprintf("02:00:00:00:00:0%d", index+1))
		})
	}
	hosts[1].startKeepalived(keepalivedPath)
	waitForNeighbour("the first holder announces the address", 1)
	hosts[0].startKeepalived(keepalivedPath)
	// There is one check of each kind per second. By then the holder has sent the ARPs that follow its transition by 5 s.
	waitUntil(ctx, t, "both gateways are healthy", func() bool { return hosts[0].checkCount.Load() > 16 })
	router.runIP("link set port1 nomaster")
	waitForNeighbour("the backup announces the address", 0)
	router.runIP("link set port1 master bridge0")
	waitForNeighbour("the remaining holder announces the address", 1)
}
