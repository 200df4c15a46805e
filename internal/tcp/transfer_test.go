package tcp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const transferBytes = 600_000

var faultSeed = flag.Uint64("seed", 1, "seed of packet loss, reordering and crash offsets")

// scenario is a transfer between a host and a peer. An upload goes from the peer to the host.
type scenario struct {
	uploadBytes, downloadBytes int
	// isActive makes the host dial, and restartsHandshake makes it do so twice.
	isActive, restartsHandshake bool
	// isUploadFirst and isDownloadFirst delay the other direction until the connection is half-closed.
	isUploadFirst, isDownloadFirst bool
	// exhaustsCredit grants credit only when it is used up, so the window closes repeatedly.
	exhaustsCredit bool
	// peerDelay is how long the peer neither reads nor writes at first.
	peerDelay         time.Duration
	creditBytes       uint64
	mtu               int
	memoryBudgetBytes int64

	commitDelay time.Duration
	path        pathConditions
	// crashOffsets are totals of transferred bytes.
	crashOffsets []uint64
}

// addFaults adds loss, reordering, a commit delay, and crashes at random offsets.
func addFaults(s scenario) scenario {
	s.commitDelay, s.path = 2*time.Millisecond, pathConditions{delay: time.Millisecond, lossRate: 0.01, reorderRate: 0.01}
	random := rand.New(rand.NewPCG(*faultSeed, 1))
	for range 4 {
		// A peer that has closed answers a rebuild with a RST, so no crash is near the end.
		s.crashOffsets = append(s.crashOffsets, random.Uint64N(uint64(s.uploadBytes+s.downloadBytes/2)))
	}
	slices.Sort(s.crashOffsets)
	return s
}

func runScenarios(t *testing.T, startPeer peerFactory) {
	const size = transferBytes
	for name, s := range map[string]scenario{
		"both directions":      {uploadBytes: size, downloadBytes: size},
		"dialled":              {uploadBytes: size, downloadBytes: size, isActive: true},
		"restarted handshake":  {uploadBytes: size / 10, downloadBytes: size / 10, isActive: true, restartsHandshake: true},
		"half-closed upload":   {uploadBytes: size, downloadBytes: 10, isDownloadFirst: true},
		"half-closed download": {uploadBytes: 10, downloadBytes: 2 * size, isUploadFirst: true},
		"zero window":          {uploadBytes: size / 4, exhaustsCredit: true, creditBytes: 20_000},
		"idle peer":            {uploadBytes: size, downloadBytes: size, peerDelay: time.Second, crashOffsets: []uint64{0, 0}},
		"crash before ACK":     {uploadBytes: size, downloadBytes: size, isActive: true, crashOffsets: []uint64{0}},
		"large MTU":            {uploadBytes: 4 * size, downloadBytes: 4 * size, isActive: true, mtu: 65535},
		"exhausted budget":     {uploadBytes: size, downloadBytes: size, memoryBudgetBytes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, startPeer, addFaults(s))
		})
	}
}

func TestTransfersWithNetstackPeer(t *testing.T) {
	t.Parallel()
	runScenarios(t, startNetstackPeer)
}

// runScenario checks that both directions arrive byte-exact, and returns the transfer's duration.
func runScenario(t testing.TB, startPeer peerFactory, s scenario) time.Duration {
	s.mtu, s.creditBytes = cmp.Or(s.mtu, tunnelMTU), cmp.Or(s.creditBytes, 256<<10)
	h := &host{
		t: t, scenario: s, upload: generateBytes(1, s.uploadBytes), download: generateBytes(2, s.downloadBytes),
		progress: Progress{Credit: s.creditBytes, Sent: uint64(s.downloadBytes)},
	}
	peer := startPeer(t, s.mtu, startPath(t, s.path, 2**faultSeed, h.injectPackets))
	h.sendToPeer = startPath(t, s.path, 2**faultSeed+1, peer.injectPackets)
	ctx := newTestContext(t)
	openPeerConn := func() (net.Conn, error) { return peer.dialLocal(ctx) }
	if s.isActive {
		listener, err := peer.openListener()
		requireNoError(t, err)
		closeWithContext(ctx, listener)
		openPeerConn = listener.Accept
	}

	completed := make(chan struct{})
	onComplete := sync.OnceFunc(func() { close(completed) })
	startGoroutine(t, func() {
		for _, h.crashOffset = range append(s.crashOffsets, math.MaxUint64) {
			h.runProcess(ctx, onComplete)
			// A restart without delay meets segments that are still in flight.
			time.Sleep(time.Duration(h.crashOffset%2) * 20 * time.Millisecond)
		}
	})
	conn, err := openPeerConn()
	requireNoError(t, err)
	closeWithContext(ctx, conn)
	halfCloser, _ := conn.(peerConn)
	startedAt := time.Now()
	if err = exchangeData(halfCloser, h); err == nil {
		select {
		case <-completed:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if _, progress := h.getDurableState(); err != nil || int(progress.Saved) != s.uploadBytes {
		h.logTrace()
		t.Fatalf("transfer stopped at %+v: %v", progress, err)
	}
	return time.Since(startedAt)
}

// exchangeData is the peer's application.
func exchangeData(conn peerConn, h *host) error {
	time.Sleep(h.scenario.peerDelay)
	var group errgroup.Group
	group.Go(func() error {
		chunk := make([]byte, 256<<10)
		for offset := 0; ; {
			length, err := conn.Read(chunk)
			if !bytes.HasPrefix(h.download[offset:], chunk[:length]) {
				return fmt.Errorf("peer read %d wrong bytes at offset %d", length, offset)
			}
			if offset += length; errors.Is(err, io.EOF) && offset == len(h.download) {
				return nil
			} else if err != nil {
				return fmt.Errorf("peer read at offset %d: %w", offset, err)
			}
		}
	})
	if h.scenario.isDownloadFirst {
		if err := group.Wait(); err != nil {
			return err
		}
	}
	_, err := conn.Write(h.upload)
	return errors.Join(err, conn.CloseWrite(), group.Wait())
}
