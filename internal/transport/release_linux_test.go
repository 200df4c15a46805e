package transport

import "testing"

func TestPathSaysWhetherThePeerRunsAnEarlierRelease(t *testing.T) {
	listener := startNode(t, testAuthority, "a")
	stream := writeToNode(t, listener, hello{minVersion: minGroundVersion, maxVersion: minGroundVersion}.encodeBytes())
	waitUntil(t, func() bool { return listener.GetPath("b").IsEarlierRelease })
	stream.Close()
	waitUntil(t, func() bool { return !listener.isConnected() })
	if !listener.GetPath("b").IsEarlierRelease {
		t.Error("IsEarlierRelease is false after the disconnection, expected true")
	}
	startNode(t, testAuthority, "b").dialNode(listener)
	waitUntil(t, func() bool { return listener.isConnected() && !listener.GetPath("b").IsEarlierRelease })
}
