package test

import (
	"io"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

func TestOpenProxyConnectionDoesNotDelayTheStop(t *testing.T) {
	const connectDrainTimeout = 30 * time.Second
	f := startCluster(t, nil)
	f.openPass()
	dialer, err := proxy.SOCKS5("tcp", f.manifest.SOCKSAddress, nil, nil)
	requireSuccess(t, err)
	connection, err := dialer.Dial("tcp", "sat-001:7")
	requireSuccess(t, err)
	defer connection.Close()
	_, err = connection.Write([]byte("x"))
	requireSuccess(t, err)
	_, err = io.ReadFull(connection, make([]byte, 1))
	requireSuccess(t, err)
	startedAt := time.Now()
	if f.Close(); time.Since(startedAt) >= connectDrainTimeout {
		t.Errorf("the stop took %s, expected that the proxy waits for no stopped gateway", time.Since(startedAt))
	}
}
