package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A call, an entry and an fsync each cost as much as dozens of small writes. So while many streams write, a gateway holds their
// small writes until the next tick of cluster time, like a delayed ACK. All gateways then send at once, and a shard
// logs one entry for each tick. See journal/write-ticks.md.

const (
	defaultBusyWriterCount = 9
	// While a tick would give each shard fewer than minTickWriteCount writes, the calls and entries cost more than those. Every second tick is then skipped.
	minTickWriteCount   = 16
	prefetchBatchLength = 64
)

// writeLoad counts the streams that write through a node. It is safe for concurrent use.
type writeLoad struct {
	busyCount int
	// isBusy says that this protocol.LongWriteTick or the previous one has at least busyCount.
	isBusy atomic.Bool

	mutex                       sync.Mutex
	tick                        int64
	currentCount, previousCount int
}

func (l *writeLoad) addWriters(tick int64, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case tick == l.tick+1:
		l.tick, l.currentCount, l.previousCount = tick, 0, l.currentCount
	case tick != l.tick && tick != l.tick-1: // Another loop can be a tick ahead.
		l.tick, l.currentCount, l.previousCount = tick, 0, 0
	}
	l.currentCount += count
	l.isBusy.Store(max(l.currentCount, l.previousCount) >= l.busyCount)
}

// inputList has the handles whose input the loop has yet to read.
type inputList struct {
	host *Host
	// These belong to the loop.
	readPrompt, armTick func()
	tickTimer           loop.Timer
	tickInterval        time.Duration
	spare               []*Handle
	isReadingTick       bool

	mutex sync.Mutex
	// prompt is read at once, and held at the next tick.
	prompt, held []*Handle
	// isTicking says that tickTimer is armed, or is about to be.
	isTicking bool
}

func newInputList(host *Host) *inputList {
	l := &inputList{host: host, tickInterval: protocol.WriteTick}
	l.tickTimer = host.config.Loop.NewTimer(l.runTick)
	l.readPrompt = func() { l.readInputs(&l.prompt) }
	l.armTick = func() {
		l.tickTimer.Reset(l.tickInterval - time.Duration(host.config.Clock.Now())%l.tickInterval)
	}
	return l
}

// addHandle may be called from any goroutine.
func (l *inputList) addHandle(handle *Handle, isHeld bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isHeld {
		l.held = append(l.held, handle)
		l.startTicking()
	} else if l.prompt = append(l.prompt, handle); len(l.prompt) == 1 {
		l.host.config.Loop.Post(l.readPrompt)
	}
}

// startTicking requires the mutex.
func (l *inputList) startTicking() {
	if !l.isTicking {
		l.isTicking = true
		l.host.config.Loop.Post(l.armTick)
	}
}

// runTick repeats while the node is busy, so that a write need not wake the loop, and so that the load is seen to fall.
func (l *inputList) runTick() {
	l.isReadingTick = true
	isSparse := l.readInputs(&l.held) < int(l.tickInterval/protocol.WriteTick)*minTickWriteCount*len(l.host.writes.batchers)
	if l.isReadingTick, l.tickInterval = false, protocol.WriteTick; isSparse {
		l.tickInterval = protocol.LongWriteTick
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isTicking = len(l.held) > 0 || l.host.writeLoad.isBusy.Load(); l.isTicking {
		l.armTick()
	}
}

func (l *inputList) readInputs(list *[]*Handle) (handleCount int) {
	l.mutex.Lock()
	handles := *list
	*list = l.spare
	l.mutex.Unlock()
	tick, writerCount := int64(l.host.config.Clock.Now())/int64(protocol.LongWriteTick), 0
	for batch := range slices.Chunk(handles, prefetchBatchLength) {
		prefetchHandles(batch)
		for _, handle := range batch {
			prefetch.LoadObject(handle.writes.customer)
			handle.prefetchInput()
		}
		for _, handle := range batch {
			if handle.readInput(); handle.writes.lastTick != tick {
				handle.writes.lastTick, writerCount = tick, writerCount+1
			}
		}
	}
	clear(handles)
	if l.spare = handles[:0]; l.host.mayHoldWrites() {
		l.host.writeLoad.addWriters(tick, writerCount)
	}
	if l.host.writeLoad.isBusy.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.startTicking()
	}
	return len(handles)
}
