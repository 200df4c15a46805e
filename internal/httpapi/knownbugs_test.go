package httpapi

import (
	"flag"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// keyUpdateRecordBytes is the size of a TLS 1.3 record with a KeyUpdate: header, message, content type and tag.
const keyUpdateRecordBytes = 5 + 5 + 1 + 16

// discardingListener's connections discard the server's TLS records while isDiscarding is set.
type discardingListener struct {
	net.Listener
	isDiscarding, hasKeyUpdate atomic.Bool
}

func (l *discardingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &discardingConnection{connection, l}, err
}

type discardingConnection struct {
	net.Conn
	listener *discardingListener
}

func (c *discardingConnection) Write(record []byte) (int, error) {
	if !c.listener.isDiscarding.Load() {
		return c.Conn.Write(record)
	}
	if len(record) == keyUpdateRecordBytes {
		c.listener.hasKeyUpdate.Store(true)
	}
	return len(record), nil
}

func TestConnectionEndsOrChangesItsKeyAtTheCipherLimit(t *testing.T) {
	if !strings.Contains(flag.Lookup("test.run").Value.String(), t.Name()) {
		t.Skip("this expected failure takes minutes, so -run must name it")
	}
	maxKeyBytes := int64(math.Exp2(38.5)) // RFC 8446, section 5.5
	server := httptest.NewUnstartedServer(nil)
	listener, keyBytes := &discardingListener{Listener: server.Listener}, make(chan int64, 1)
	server.Listener, server.Config = listener, NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		err := http.NewResponseController(writer).Flush()
		listener.isDiscarding.Store(true)
		block, byteCount := make([]byte, 1<<20), int64(0)
		for ; err == nil && byteCount <= maxKeyBytes && !listener.hasKeyUpdate.Load(); byteCount += int64(len(block)) {
			_, err = writer.Write(block)
		}
		keyBytes <- byteCount
	}), nil)
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if byteCount := <-keyBytes; byteCount > maxKeyBytes {
		skiptest.SkipKnownBug(t, "one key encrypted %d bytes, expected at most %d", byteCount, maxKeyBytes)
	}
}
