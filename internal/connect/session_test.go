package connect

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func expectText(t *testing.T, source io.Reader, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(source, actual); err != nil || string(actual) != expected {
		t.Fatalf("read %.40q, %v; expected %.40q", actual, err, expected)
	}
}

func expectEnd(t *testing.T, source io.Reader, expected error) {
	t.Helper()
	if _, err := source.Read(make([]byte, 1)); !errors.Is(err, expected) {
		t.Fatalf("Read = %v, expected %v", err, expected)
	}
}

func transferText(t *testing.T, source io.Writer, destination io.Reader, text string) {
	t.Helper()
	go func() { _, _ = io.WriteString(source, text) }()
	expectText(t, destination, text)
}

func TestProxiesResolveNames(t *testing.T) {
	f := startFixture(t)
	go func() {
		_ = http.Serve(f.listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = writer.Write(requireValue(io.ReadAll(request.Body)))
		}))
	}()
	content := strings.Repeat("imagery", 30_000)
	for scheme, address := range map[string]string{"socks5h": f.session.GetSOCKSAddress(), "http": f.session.GetListeners().HTTPAddress} {
		proxied := &http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: scheme, Host: address})}, Timeout: testTimeout}
		for target, isReachable := range map[string]bool{
			"sat-001": true, "Demo-Payload": true, "10.128.1.2": true, "sat-001:81": false, "other-payload": false,
			f.cluster.Gateways[0].Listener.Addr().String(): false,
		} {
			var body []byte
			if response, err := proxied.Post("http://"+target+"/", "text/plain", strings.NewReader(content)); err == nil {
				body, _ = io.ReadAll(response.Body)
				_ = response.Body.Close()
			}
			if (string(body) == content) != isReachable {
				t.Errorf("%s through %s: body %.80q, expected reachable = %t", target, scheme, body, isReachable)
			}
		}
	}
	f.waitForNotice(errOutsideVPN.Error())
}

func TestConnectMethodKeepsEarlyBytesAndHalfClose(t *testing.T) {
	f := startFixture(t)
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	requireValue(io.WriteString(local, "CONNECT sat-001:80 HTTP/1.1\r\nHost: sat-001:80\r\n\r\nrequest"))
	_ = local.CloseWrite()
	remote := requireValue(f.listener.Accept())
	expectText(t, remote, "request")
	expectEnd(t, remote, io.EOF)
	expectText(t, local, "HTTP/1.1 200 Connection established\r\n\r\n")
	transferText(t, remote, local, strings.Repeat("reply", 100_000))
	_ = remote.Close()
	expectEnd(t, local, io.EOF)
}

func TestResetIsNeverCleanEOF(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, remote, local, "prefix")
	remote.Abort()
	expectEnd(t, local, syscall.ECONNRESET)

	// During a download, the relay's write can get the socket's error before its read does.
	for range 20 {
		local, remote := f.openConnection()
		transferText(t, local, remote, "prefix")
		go func() { _, _ = remote.Write(make([]byte, 1<<20)) }()
		expectText(t, local, "\x00")
		_, _ = local.SetLinger(0), local.Close()
		expectEnd(t, remote, syscall.ECONNRESET)
	}

	local, remote = f.openConnection()
	transferText(t, local, remote, "prefix")
	_ = f.session.Close()
	expectEnd(t, local, syscall.ECONNRESET)
}

func TestConnectionSurvivesGatewayChanges(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, local, remote, "before")
	// A delayed packet from the previous gateway would make the client roam back. So its last ACK arrives first, and it sends no more.
	transferText(t, remote, local, "acknowledged")
	device, first := f.session.config.Profile.DeviceAddress, f.activeIndex.Load()
	successor, endpoint := (first+1)%3, f.servers[first].GetEndpoint(device)
	f.servers[first].Disconnect(device)
	f.activeIndex.Store(successor)
	f.servers[successor].Connect(device, endpoint)
	f.waitForNotice("took the tunnel over")
	transferText(t, local, remote, strings.Repeat("after the takeover", 100_000))

	faultTime := time.Now()
	t.Cleanup(f.cluster.Gateways[successor].Pause())
	f.servers[successor].SetReceiver(func([][]byte) {})
	transferText(t, local, remote, strings.Repeat("after the pause", 100_000))
	t.Logf("1.5 MB arrived %s after the pause", time.Since(faultTime))
	transferText(t, remote, local, "reply")
}

func TestGapsAndExpiriesAreReported(t *testing.T) {
	f := startFixture(t)
	start := time.Now().Add(time.Hour).Truncate(time.Second).UTC()
	requireValue(f.cluster.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{
		Contacts: []api.Contact{{Station: "gs-01", Spacecraft: "sat-001", Start: start, End: start.Add(time.Minute), UplinkBPS: 1e6, DownlinkBPS: 1e6}},
		Horizon:  time.Now(),
	}))
	f.openConnection()
	f.waitForNotice("next pass at " + start.Format(time.RFC3339))
	request := api.OpenStreamRequest{Target: "sat-001", Port: 7, LifetimeSeconds: 2}
	requireValue(f.cluster.NewClient(apitest.Engineer).Send(t.Context(), request, strings.NewReader("x")))
	f.waitForNotice("expired demo-payload:7")
}

func TestSOCKSRelaysDatagrams(t *testing.T) {
	f := startFixture(t)
	echo := requireValue(f.payload.ListenUDP(7))
	go func() {
		buffer := make([]byte, 100)
		byteCount, sender, _ := echo.ReadFrom(buffer)
		_, _ = echo.WriteTo(buffer[:byteCount], sender)
	}()
	socket := f.openUDPAssociation()
	requireValue(io.WriteString(socket, "\x00"))
	f.waitForNotice("dropped a datagram")
	requireValue(io.WriteString(socket, "\x00\x00\x00\x03\x07sat-001\x00\x07ping"))
	expectText(t, socket, "\x00\x00\x00\x01\x0a\x80\x01\x02\x00\x07ping")
}

func FuzzSOCKSParsers(f *testing.F) {
	f.Add([]byte("\x05\x01\x00\x05\x01\x00\x03\x07sat-001\x00\x50"))
	f.Add([]byte("\x00\x00\x00\x01\x0a\x80\x01\x02\x00\x07ping"))
	f.Add([]byte("GET / HTTP/1.1\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, err := negotiateSOCKS(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
		if err == nil && (len(data) < 10 || data[0] != socksVersion) {
			t.Errorf("accepted the handshake %q", data)
		}
		if _, payload, isValid := parseSOCKSDatagram(data); isValid && !bytes.HasSuffix(data[7:], payload) {
			t.Errorf("datagram %q has the payload %q", data, payload)
		}
	})
}

func TestCloseWaitsForUnsavedBytesOrReportsThem(t *testing.T) {
	for isReading, expectedErr := range map[bool]error{true: nil, false: ErrUnsavedBytes} {
		f := startFixture(t)
		local, remote := f.openConnection()
		transferText(t, local, remote, "start")
		content := make([]byte, 64<<20) // On a busy machine, the allocation can outlast the deadline.
		_ = local.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		writtenBytes, _ := local.Write(content)
		receivedBytes := make(chan int64, 1)
		if isReading {
			go func() {
				byteCount, _ := io.Copy(io.Discard, remote)
				receivedBytes <- byteCount
			}()
		} else {
			f.session.drainTimeout = remoteDrainTimeout
			f.servers[f.activeIndex.Load()].SetReceiver(func([][]byte) {})
		}
		if err := f.session.Close(); !errors.Is(err, expectedErr) {
			t.Fatalf("Close = %v, expected %v", err, expectedErr)
		}
		if isReading && <-receivedBytes != int64(writtenBytes) {
			t.Errorf("the payload did not receive all %d bytes", writtenBytes)
		}
	}
}

func TestCloseReportsUnsavedBytesAfterBothFINs(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	_ = remote.CloseWrite()
	requireValue(io.ReadAll(local))
	for _, server := range f.servers {
		server.SetReceiver(func([][]byte) {})
	}
	requireValue(io.WriteString(local, "command"))
	_ = local.CloseWrite()
	f.session.drainTimeout = remoteDrainTimeout
	time.Sleep(500 * time.Millisecond) // The relay reads the bytes and the FIN.
	if err := f.session.Close(); !errors.Is(err, ErrUnsavedBytes) {
		t.Fatalf("Close = %v, expected %v", err, ErrUnsavedBytes)
	}
}
