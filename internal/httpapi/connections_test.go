package httpapi

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func TestConnectionsWithoutATokenEvictOnlyEachOther(t *testing.T) {
	const maxCount = 4
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(http.HandlerFunc(func(_ http.ResponseWriter, incoming *http.Request) { call.RetainConnection(incoming.Context()) }), nil)
	server.Config.ReadHeaderTimeout, server.Config.TLSConfig = 0, &tls.Config{}
	limitConnections(server.Config, maxCount)
	server.TLS = server.Config.TLSConfig
	server.StartTLS()
	defer server.Close()
	sendRequest := func() (isReused bool) {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
		outgoing, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		response, err := server.Client().Do(outgoing)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		return isReused
	}
	sendRequest()
	var idle []net.Conn
	for index := range 4 * maxCount {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil && index%2 == 1 {
			err = tls.Client(connection, &tls.Config{InsecureSkipVerify: true}).Handshake()
		}
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		idle = append(idle, connection)
	}
	for index, connection := range idle[:2*maxCount] {
		_ = connection.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("reading idle connection %d returned %v, expected its end", index, err)
		}
	}
	if !sendRequest() {
		t.Error("the authenticated connection was evicted")
	}
	if server.Client().CloseIdleConnections(); sendRequest() {
		t.Error("the last request opened no connection")
	}
}
