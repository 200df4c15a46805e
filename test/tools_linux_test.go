package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect"
)

// toolFixture runs ordinary tools against a real sshd and an HTTP server that act as sat-001's payload.
type toolFixture struct {
	*fixture
	localDirectory, payloadDirectory string
	commandPrefix, curlOptions       []string
}

func startToolServers(t *testing.T, sshListener, httpListener net.Listener) *toolFixture {
	for _, name := range []string{"ssh", "scp", "rsync", "curl"} {
		findTool(t, name)
	}
	f := &toolFixture{localDirectory: t.TempDir(), payloadDirectory: t.TempDir()}
	sshd, key := findTool(t, "sshd"), filepath.Join(f.localDirectory, "key")
	runCommand(t.Context(), t, findTool(t, "ssh-keygen"), "-q", "-t", "ed25519", "-N", "", "-f", key)
	config := writeFile(t, f.localDirectory, "sshd_config", fmt.Appendf(nil,
		"HostKey %s\nAuthorizedKeysFile %[1]s.pub\nAuthenticationMethods publickey\nStrictModes no\nLoginGraceTime 0\nSubsystem sftp internal-sftp\n", key))
	if os.Geteuid() == 0 {
		requireSuccess(t, os.MkdirAll("/run/sshd", 0o755)) // The privilege separation directory.
	}
	go func() {
		for {
			connection, err := sshListener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				command := exec.CommandContext(t.Context(), sshd, "-i", "-e", "-f", config)
				command.Stdin, command.Stdout, command.WaitDelay = connection, connection, time.Second
				_ = command.Run() // The client reports a failure.
			}()
		}
	}()
	go func() { _ = http.Serve(httpListener, http.HandlerFunc(f.serveFile)) }()
	return f
}

func (f *toolFixture) serveFile(writer http.ResponseWriter, request *http.Request) {
	file := filepath.Join(f.payloadDirectory, path.Base(request.URL.Path))
	if request.Method != http.MethodPut {
		http.ServeFile(writer, request, file)
	} else if content, err := io.ReadAll(request.Body); err != nil || os.WriteFile(file, content, 0o600) != nil {
		writer.WriteHeader(http.StatusInternalServerError)
	}
}

func (f *toolFixture) buildToolCommand(arguments ...string) *exec.Cmd {
	arguments = slices.Concat(f.commandPrefix, arguments)
	command := exec.CommandContext(f.ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = f.localDirectory, []string{"PATH=" + os.Getenv("PATH")}
	return command
}

type transfer struct {
	*child
	content     []byte
	destination string
}

// startTransfers starts an upload and a download with each tool.
func (f *toolFixture) startTransfers(byteCount int) (transfers []transfer) {
	curl := append([]string{"curl", "-q", "-sSf", "-H", "Expect:"}, f.curlOptions...)
	for _, tool := range [][]string{curl, {"scp", "-F", "ssh_config"}, {"rsync", "-e", "ssh -F ssh_config"}} {
		for _, isUpload := range []bool{true, false} {
			name, content := fmt.Sprintf("%s-%d-%t", tool[0], byteCount, isUpload), generateContent(byteCount)
			url, remotePath := fmt.Sprintf("http://%s/%s", f.getPayloadAddress(80), name), "payload:"+filepath.Join(f.payloadDirectory, name)
			source, destination := f.payloadDirectory, f.localDirectory
			operands, curlOperands := []string{remotePath, name}, []string{"-o", name, url}
			if isUpload {
				source, destination = destination, source
				operands, curlOperands = []string{name, remotePath}, []string{"-T", name, url}
			}
			if tool[0] == "curl" {
				operands = curlOperands
			}
			writeFile(f.t, source, name, content)
			started := startChild(f.t, f.buildToolCommand(slices.Concat(tool, operands)...))
			transfers = append(transfers, transfer{started, content, filepath.Join(destination, name)})
		}
	}
	return transfers
}

func (f *toolFixture) verifyTransfers(transfers []transfer) {
	for _, transfer := range transfers {
		transfer.requireExitCode(f.t, 0)
		requireEqualBytes(f.t, transfer.destination, readFile(f.t, transfer.destination), transfer.content)
	}
}

func (f *toolFixture) writeSSHConfig(proxyCommand string) {
	t := f.t
	writeFile(t, f.localDirectory, "known_hosts", append([]byte("* "), readFile(t, filepath.Join(f.localDirectory, "key.pub"))...))
	writeFile(t, f.localDirectory, "ssh_config", fmt.Appendf(nil,
		"HostName %s\nIdentityFile key\nUserKnownHostsFile known_hosts\nBatchMode yes\nProxyCommand %s\n", f.getPayloadAddress(22).Addr(), proxyCommand))
}

// runToolScenario uses each tool within a pass, then across a gap and an overlapping handover.
func (f *toolFixture) runToolScenario(proxyCommand string) {
	// At slowBPS, a file of largeFileBytes alone takes 42 s.
	const slowBPS, largeFileBytes = 400_000, 2 << 20
	t := f.t
	f.writeSSHConfig(proxyCommand)
	f.verifyTransfers(f.startTransfers(200_000))
	session := f.buildToolCommand("ssh", "-F", "ssh_config", "payload", "cat")
	sessionInput, err := session.StdinPipe()
	requireSuccess(t, err)
	sessionOutput, err := session.StdoutPipe()
	requireSuccess(t, err)
	sessionChild := startChild(t, session)
	requireRoundTrip(t, sessionInput, sessionOutput)

	f.replacePlan(buildContact("gs-02", time.Now(), time.Hour, slowBPS))
	f.waitForRoutes("gs-02")
	startTime := time.Now().Add(-10 * time.Millisecond)
	transfers := f.startTransfers(largeFileBytes)
	waitUntil(f.ctx, t, "every transfer has reached the payload", func() bool {
		list, _ := f.operator.ListStreams(f.ctx, client.StreamFilter{})
		return len(transfers) <= len(slices.DeleteFunc(list.Streams, func(stream api.Stream) bool {
			return stream.OpenedAt.Before(startTime) || stream.DeliveredBytes == 0
		}))
	})
	f.replacePlan()
	f.waitForRoutes()
	time.Sleep(3 * time.Second)
	for handoverEnd := f.scheduleHandover(slowBPS); time.Now().Before(handoverEnd); {
		if index := slices.IndexFunc(transfers, transfer.hasExited); index >= 0 {
			t.Fatalf("%q ended with %s before the handover", transfers[index].Args, transfers[index].ProcessState)
		}
		requireRoundTrip(t, sessionInput, sessionOutput)
	}
	f.verifyTransfers(transfers)
	requireRoundTrip(t, sessionInput, sessionOutput)
	sessionInput.Close()
	sessionChild.requireExitCode(t, 0)
}

func TestToolsWithoutRootThroughConnectAndProxy(t *testing.T) {
	t.Parallel()
	sshListener, httpListener, directory := listenOnLoopback(t), listenOnLoopback(t), createUnprivilegedDirectory(t)
	f := startToolServers(t, sshListener, httpListener)
	writeFile(t, directory, "scenario.json", []byte(`{"duration_s": 600, "gateways": 3, "backhaul_delay_ms": 10}`))
	writeFile(t, directory, "contacts.csv", []byte("station,spacecraft,start_s,end_s,uplink_bps,downlink_bps\n"+
		"gs-01,sat-001,0,500,20000000,50000000\ngs-02,sat-001,500,600,20000000,50000000\n"))
	f.fixture, _ = runUp(t, filepath.Join(directory, "cluster"), "--workload", directory,
		"--forward", "sat-001:22="+sshListener.Addr().String(), "--forward", "sat-001:80="+httpListener.Addr().String())

	command := f.buildCLICommand(f.manifest.EngineerProfile, "connect", "--socks", "127.0.0.1:0", "--json")
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	startUnprivileged(t, command)
	var listeners connect.Listeners
	requireSuccess(t, json.NewDecoder(output).Decode(&listeners))
	f.curlOptions = []string{"--proxy", "socks5h://" + listeners.SOCKSAddress}
	f.runToolScenario(f.buildProxyCommand())
	waitUntil(f.ctx, t, "every proxy has ended its stream and exited", func() bool { return len(f.listRunningProxies()) == 0 })
}

// buildProxyCommand returns a ProxyCommand whose processes end with the test. A proxy outlives its ssh, and waits for stopped gateways for 72 hours.
func (f *toolFixture) buildProxyCommand() string {
	writeFile(f.t, f.localDirectory, "proxy.pid", nil)
	f.t.Cleanup(func() {
		for _, pid := range f.listRunningProxies() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	})
	return fmt.Sprintf("sh -c 'echo $$ >>proxy.pid; exec %s proxy --profile %s %%h %%p'", getExecutable(f.t), f.manifest.EngineerProfile)
}

func (f *toolFixture) listRunningProxies() (pids []int) {
	for _, text := range strings.Fields(string(readFile(f.t, filepath.Join(f.localDirectory, "proxy.pid")))) {
		if commandLine, _ := os.ReadFile("/proc/" + text + "/cmdline"); strings.Contains(string(commandLine), f.manifest.EngineerProfile) {
			pid, err := strconv.Atoi(text)
			requireSuccess(f.t, err)
			pids = append(pids, pid)
		}
	}
	return pids
}
