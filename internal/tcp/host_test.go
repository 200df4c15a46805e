package tcp

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// host models an edge and its custody for one connection. Its record and
// progress are the durable state: everything else is lost in a crash.
type host struct {
	t                testing.TB
	scenario         scenario
	upload, download []byte
	sendToPeer       func([][]byte)
	stack            atomic.Pointer[BlockingStack]
	// crashOffset is the number of transferred bytes at which the running process crashes.
	crashOffset uint64

	mutex    sync.Mutex
	record   Record
	progress Progress
	// ackedBytes is the latest State.Acked, which progress.Delivered lags.
	ackedBytes uint64
	// trace holds the latest packets, for the log of a failed test.
	trace []tracedPacket
}

type tracedPacket struct {
	time   time.Time
	packet []byte
}

func (h *host) tracePackets(packets [][]byte) {
	const traceLength = 60
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for _, packet := range packets {
		h.trace = append(h.trace[max(len(h.trace)-traceLength, 0):], tracedPacket{now, packet})
	}
}

func (h *host) logTrace() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, traced := range h.trace {
		var s segment
		if !s.parsePacket(traced.packet, false) {
			continue
		}
		direction, sourceISN, destinationISN := "out", h.record.LocalISN, h.record.PeerISN
		if s.destination == localAddress {
			direction, sourceISN, destinationISN = "in ", destinationISN, sourceISN
		}
		h.t.Logf("%s %s [%v] offset %d length %d ack %d window %d sack blocks %d timestamp %d echo %d",
			traced.time.Format("05.000"), direction, s.flags, toOffset(sourceISN, s.sequence, 0), len(s.data),
			toOffset(destinationISN, s.ack, 0), s.window, s.sack.count, s.timestamp, s.timestampEcho)
	}
}

func (h *host) getDurableState() (Record, Progress) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.record, h.progress
}

func (h *host) commitRecord(record Record) {
	time.Sleep(h.scenario.commitDelay)
	decoded, err := DecodeRecord(record.Encode())
	if err != nil {
		h.t.Error(err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.record = decoded
}

// updateProgress applies update, and calls crash if the transfer has reached crashOffset.
func (h *host) updateProgress(crash func(), update func(*Progress)) Progress {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update(&h.progress)
	if h.progress.Saved+h.ackedBytes >= h.crashOffset {
		crash()
	}
	return h.progress
}

func (h *host) injectPackets(packets [][]byte) {
	if stack := h.stack.Load(); stack != nil {
		h.tracePackets(packets)
		stack.Input(packets)
	}
}

// checkOutput verifies each outbound packet against the durable state.
func (h *host) checkOutput(packets [][]byte) {
	record, progress := h.getDurableState()
	committed := countFIN(progress.Saved, progress.IsFINSaved)
	for _, packet := range packets {
		var outbound segment
		if !outbound.parsePacket(packet, false) {
			continue // ICMP
		}
		ack, window := toOffset(record.PeerISN, outbound.ack, committed), int64(outbound.window)
		if !outbound.hasFlag(flagSYN) {
			window <<= record.LocalWindowScale
		}
		switch {
		case len(packet) > h.scenario.mtu:
			h.t.Errorf("packet of %d bytes exceeds MTU %d", len(packet), h.scenario.mtu)
		case outbound.flags == flagSYN && record.IsActive:
		case outbound.flags == flagRST && h.scenario.restartsHandshake && !record.IsEstablished:
		case !record.IsEstablished || outbound.hasFlag(flagRST):
			h.t.Errorf("unexpected flags %v with record %+v", outbound.flags, record)
		case ack > committed:
			h.t.Errorf("acknowledged offset %d, but committed only %d", ack, committed)
		case window > 0 && ack+window > int64(progress.Credit):
			h.t.Errorf("window ends at %d, beyond credit %d", ack+window, progress.Credit)
		}
	}
	h.tracePackets(packets)
	h.sendToPeer(clonePackets(packets))
}

// runProcess serves the connection with a new Stack until crashOffset, or until
// ctx ends. It calls onComplete when the connection is complete.
func (h *host) runProcess(ctx context.Context, onComplete func()) {
	ctx, crash := context.WithCancel(ctx)
	defer crash()
	requests := make(chan BlockingRequest, 1)
	stack, err := NewBlocking(Config{MTU: h.scenario.mtu, MemoryBudgetBytes: h.scenario.memoryBudgetBytes, Output: h.checkOutput}, BlockingHandlers{
		OnSYN:         func(request BlockingRequest) { requests <- request },
		OnUnknownFlow: func(BlockingRequest) {},
	})
	if err != nil {
		h.t.Error(err)
		return
	}
	h.stack.Store(stack)
	var group sync.WaitGroup
	if conn, err := h.openConn(ctx, stack, requests); err != nil {
		h.t.Errorf("open connection: %v", err)
	} else {
		commits := make(chan pendingCommit, 1<<14)
		group.Go(func() { h.readUpload(ctx, conn, commits) })
		group.Go(func() { h.applyCommits(ctx, conn, commits, crash) })
		group.Go(func() { h.writeDownload(ctx, conn) })
		h.watchState(ctx, conn, crash, onComplete)
	}
	stack.Close()
	group.Wait()
	if counters := stack.GetCounters(); counters.BufferedBytes != 0 || counters.OpenConnections != 0 || counters.TimeWaitConnections != 0 {
		h.t.Errorf("counters after Close: %+v", counters)
	}
}

func (h *host) openConn(ctx context.Context, stack *BlockingStack, requests <-chan BlockingRequest) (*BlockingConn, error) {
	record, progress := h.getDurableState()
	if record.IsEstablished {
		return stack.Rebuild(record, progress)
	}
	if !h.scenario.isActive {
		select {
		case request := <-requests:
			h.commitRecord(request.request.Record)
			return request.Accept(progress.Credit)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	record = stack.NewDialRecord(testFlow)
	record.LocalISN = 1<<32 - 100_000 // the sequence numbers wrap during the transfer
	h.commitRecord(record)
	conn, err := stack.Dial(record, progress.Credit)
	if err != nil {
		return nil, err
	}
	if record, err = conn.WaitForHandshake(ctx); err == nil && h.scenario.restartsHandshake {
		conn.RestartHandshake()
		record, err = conn.WaitForHandshake(ctx)
	}
	if err != nil {
		return nil, err
	}
	h.commitRecord(record)
	if h.crashOffset > 0 { // otherwise the process crashes between the commit and the ACK
		conn.Establish()
	}
	return conn, nil
}

type pendingCommit struct {
	saved       uint64
	hasFIN      bool
	completesAt time.Time
}

func (h *host) readUpload(ctx context.Context, conn *BlockingConn, commits chan<- pendingCommit) {
	defer close(commits)
	_, progress := h.getDurableState()
	for expectedOffset := progress.Saved; ; {
		offset, data, err := conn.Read(ctx)
		hasFIN := errors.Is(err, io.EOF)
		if err != nil && !hasFIN {
			return
		}
		if offset != expectedOffset || !bytes.HasPrefix(h.upload[offset:], data) || hasFIN && int(offset) != len(h.upload) {
			h.t.Errorf("Read returned %d wrong bytes at offset %d (FIN %t), expected offset %d", len(data), offset, hasFIN, expectedOffset)
			return
		}
		expectedOffset += uint64(len(data))
		commits <- pendingCommit{expectedOffset, hasFIN, time.Now().Add(h.scenario.commitDelay)}
		if hasFIN {
			return
		}
	}
}

func (h *host) applyCommits(ctx context.Context, conn *BlockingConn, commits <-chan pendingCommit, crash func()) {
	for commit := range commits {
		if time.Sleep(time.Until(commit.completesAt)); ctx.Err() != nil {
			continue
		}
		progress := h.updateProgress(crash, func(p *Progress) {
			p.Saved, p.IsFINSaved = commit.saved, commit.hasFIN
			if !h.scenario.exhaustsCredit || p.Credit-p.Saved < 2048 {
				p.Credit = p.Saved + h.scenario.creditBytes
			}
		})
		if ctx.Err() == nil {
			conn.Commit(progress.Saved, progress.IsFINSaved, progress.Credit)
		}
	}
}

func (h *host) writeDownload(ctx context.Context, conn *BlockingConn) {
	// Write continues at the Progress.Delivered with which conn was built.
	conn.stack.mutex.Lock()
	remaining := h.download[min(int(conn.conn.machine.sender.written), len(h.download)):]
	conn.stack.mutex.Unlock()
	for h.scenario.isUploadFirst && ctx.Err() == nil {
		if _, progress := h.getDurableState(); progress.IsFINSaved {
			break
		}
		time.Sleep(time.Millisecond)
	}
	var err error
	if len(remaining) > 0 {
		_, err = conn.Write(ctx, remaining)
	}
	if err == nil {
		err = conn.CloseWrite(ctx)
	}
	if err != nil && ctx.Err() == nil {
		h.t.Errorf("write download: %v", err)
	}
}

func (h *host) watchState(ctx context.Context, conn *BlockingConn, crash, onComplete func()) {
	for ctx.Err() == nil {
		state, changed := conn.GetState()
		if state.Err != nil || state.Acked > state.Sent || int(state.Sent) > len(h.download) {
			h.t.Errorf("state %+v in a download of %d bytes", state, len(h.download))
		}
		h.updateProgress(crash, func(p *Progress) {
			h.ackedBytes = max(h.ackedBytes, state.Acked)
			p.Delivered = h.ackedBytes - h.ackedBytes%100_000
		})
		if state.IsComplete {
			onComplete()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
