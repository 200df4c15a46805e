package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/keylimit"
)

func TestConnectionEndsBeforeTheCipherLimit(t *testing.T) {
	if maxKeyBytes := int64(math.Exp2(38.5)); keyLimits.MaxBytes > maxKeyBytes { // RFC 8446, section 5.5
		t.Fatalf("one key may encrypt %d bytes, expected at most %d", keyLimits.MaxBytes, maxKeyBytes)
	}
	const unitBytes = 1 << 20
	defer func(limits keylimit.Limits) { keyLimits = limits }(keyLimits)
	keyLimits = keylimit.Limits{ReuseBytes: 2 * unitBytes, MaxBytes: 8 * unitBytes}
	for _, isHTTP2 := range []bool{false, true} {
		template := httptest.NewUnstartedServer(nil) // for its certificate and client
		template.EnableHTTP2 = isHTTP2
		template.StartTLS()
		defer template.Close()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
			byteCount, _ := strconv.Atoi(incoming.URL.Query().Get("bytes"))
			if _, err := io.Copy(io.Discard, incoming.Body); err == nil {
				writer.Header().Set("Peer", incoming.RemoteAddr)
				_, _ = writer.Write(make([]byte, byteCount))
			}
		}), template.TLS)
		stopped := make(chan error)
		go func() { stopped <- Serve(server, listener) }()
		defer func() { _, _ = server.Close(), <-stopped }()
		exchange := func(requestBytes, responseBytes int) (peer string, _ error) {
			response, err := template.Client().Post(fmt.Sprintf("https://%s/?bytes=%d", listener.Addr(), responseBytes), "", bytes.NewReader(make([]byte, requestBytes)))
			if err != nil {
				return "", err
			}
			defer response.Body.Close()
			if (response.ProtoMajor == 2) != isHTTP2 {
				t.Errorf("the protocol is %s, with isHTTP2 %t", response.Proto, isHTTP2)
			}
			_, err = io.CopyN(io.Discard, response.Body, int64(responseBytes))
			_, _ = io.Copy(io.Discard, response.Body)
			return response.Header.Get("Peer"), err
		}
		for _, sizes := range [][2]int{{unitBytes, 0}, {0, unitBytes}} {
			requestCounts := map[string]int{}
			for range 20 {
				peer, err := exchange(sizes[0], sizes[1])
				if requestCounts[peer]++; err != nil || requestCounts[peer] > 4 {
					t.Fatalf("request %d of %v bytes on one connection gives %v, expected a new connection and no error", requestCounts[peer], sizes, err)
				}
			}
			if len(requestCounts) == 20 {
				t.Errorf("no connection was reused for %v bytes", sizes)
			}
			if _, err := exchange(9*sizes[0], 9*sizes[1]); err == nil {
				t.Errorf("one key has encrypted 9 times %v bytes, expected at most %d", sizes, keyLimits.MaxBytes)
			}
		}
	}
}
