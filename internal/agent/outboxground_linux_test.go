package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// simulatedGround is a spacecraft and its gateways, for an agent in a synctest bubble.
type simulatedGround struct {
	t         *testing.T
	agent     *agent
	stopAgent func()

	mutex                 sync.Mutex
	isInContact, isUDPCut bool
	// isQueryBlocked delays the answers to queries.
	isQueryBlocked bool
	// isMistranslated gives each stream, behind a NAT, the source port that the agent has for the next.
	isMistranslated bool
	// isTaken is that of each answer.
	isTaken bool
	// keepsAnswers puts the answer to a query in its receipt.
	keepsAnswers bool
	// streams is indexed by the stream's number and source port, less 1.
	streams []*simulatedStream
	// needsKeys is set by a key request, until a restore.
	needsKeys bool
	// generation changes with each restore.
	generation []byte
	// lostPaths has the RemovedFiles of the transfers that the ground has lacked.
	lostPaths map[string]bool
	// completeAt has when the ground last had all of each content.
	completeAt map[protocol.Digest]time.Time
}

type simulatedStream struct {
	net.Conn
	ground  *simulatedGround
	key     receipt.Key
	written bytes.Buffer
	// headers has the files or the part of a stream that the agent has completed.
	headers                                []protocol.Receipt
	isReport, isSaved, isConfirmed, isLost bool
	answer                                 bytes.Buffer
	// isDiscarded says that the spacecraft has no receipt.
	isDiscarded bool
	// ended is closed once Read returns answer, or else an error.
	ended chan struct{}
	end   func()
}

func newSimulatedGround(t *testing.T) *simulatedGround {
	g := &simulatedGround{t: t, agent: newTestOutbox(t).agent, completeAt: map[protocol.Digest]time.Time{}, lostPaths: map[string]bool{}}
	requireSuccess(t, g.agent.root.Mkdir("outbox/expedited", 0o700))
	g.startAgent()
	t.Cleanup(func() { g.stopAgent() })
	return g
}

func (g *simulatedGround) startAgent() {
	g.agent = &agent{root: g.agent.root, Config: Config{Logger: slog.New(slog.DiscardHandler), OutboxSettleTime: defaultSettleTime, Dial: g.dialStream, DialUDP: g.dialUDP}}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { g.agent.watchOutbox(ctx) })
	g.stopAgent = func() {
		cancel()
		group.Wait()
	}
}

// update delivers what the contact allows, after change.
func (g *simulatedGround) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recordCompleteContents()
	change()
	for _, stream := range g.streams { // A report is expedited.
		if g.isInContact && stream.isReport && stream.isSaved && !stream.isConfirmed {
			var report protocol.OutboxReport
			if _, err := wire.Decode(stream.written.Bytes(), &report); err == nil && !protocol.IsTransferQuery(stream.written.Bytes()) {
				g.needsKeys = report.IsKeyRequest || g.needsKeys && report.AcceptsKeys
			}
		}
	}
	for _, stream := range g.streams {
		isQuery := stream.isReport && protocol.IsTransferQuery(stream.written.Bytes())
		if g.isInContact && !stream.isConfirmed && (isQuery && !g.isQueryBlocked || !isQuery && stream.isSaved) {
			stream.isConfirmed = true
			stream.answerQuery()
			stream.end()
		}
	}
	g.recordCompleteContents()
}

func (g *simulatedGround) recordCompleteContents() {
	offsets := map[protocol.Digest]map[int64]bool{}
	for _, stream := range g.streams {
		for _, header := range stream.headers {
			if offsets[header.Digest] == nil {
				offsets[header.Digest] = map[int64]bool{}
			}
			if stream.isConfirmed && !stream.isLost {
				offsets[header.Digest][header.Offset] = true
			}
			if len(offsets[header.Digest]) > int(max(header.Bytes-1, 0)/partBytes) {
				g.completeAt[header.Digest] = time.Now()
			}
		}
	}
}

func (s *simulatedStream) answerQuery() {
	if !s.isReport && s.ground.needsKeys {
		s.answer.Write(protocol.EncodeKeyAnswer(convertStreamKey(s.key)))
		return
	} else if !s.isReport || !protocol.IsTransferQuery(s.written.Bytes()) {
		s.answer.Write(s.ground.generation)
		return
	}
	transfers, _ := protocol.ReadTransferMessage[protocol.Transfer](&s.written) // The agent rejects an empty answer.
	states := make([]protocol.TransferState, len(transfers))
	for transferIndex, transfer := range transfers {
		state := &states[transferIndex]
		for index, key := range transfer.Streams {
			if key.Number == 0 || s.ground.streams[key.Number-1].isLost {
				state.MissingIndexes = append(state.MissingIndexes, index)
			}
		}
		state.IsSaved, state.IsTaken = state.MissingIndexes == nil, s.ground.isTaken
		for _, file := range transfer.RemovedFiles {
			s.ground.lostPaths[file.Path] = !state.IsSaved
		}
	}
	s.answer.Write(protocol.EncodeTransferMessage(states))
}

func (g *simulatedGround) dialStream(_ context.Context, address netip.AddrPort) (net.Conn, error) {
	stream := &simulatedStream{ground: g, isReport: address.Port() == fleet.InboxReportPort.Encode(), ended: make(chan struct{})}
	stream.end = sync.OnceFunc(func() { close(stream.ended) })
	g.update(func() {
		g.streams = append(g.streams, stream)
		stream.key = receipt.Key{Number: uint64(len(g.streams)), Port: uint16(len(g.streams))}
	})
	return stream, nil
}

func (s *simulatedStream) LocalAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, 128, 1, 2), Port: int(s.key.Port)}
}

func (s *simulatedStream) Write(data []byte) (int, error) {
	s.ground.update(func() { s.written.Write(data) })
	return len(data), nil
}

func (s *simulatedStream) CloseWrite() error {
	s.ground.update(func() {
		if s.isSaved = true; !s.isReport {
			s.headers = parseStream(&s.written)
		}
	})
	return nil
}

// parseStream returns nil for an incomplete stream.
func parseStream(input io.Reader) (headers []protocol.Receipt) {
	var mutex sync.Mutex
	header, err := protocol.ReadMessage[protocol.Receipt](input)
	if err != nil || protocol.Decompress(input, func(content io.Reader) error {
		if header.Status != protocol.StatusBatch {
			_, err := io.CopyN(io.Discard, content, header.PartBytes)
			headers = append(headers, header)
			return err
		}
		return protocol.ReadBatch(content, func(entry protocol.Receipt, _ io.Reader) error {
			mutex.Lock()
			defer mutex.Unlock()
			headers = append(headers, entry)
			return nil
		})
	}) != nil {
		return nil
	}
	return headers
}

func (s *simulatedStream) Read(buffer []byte) (byteCount int, err error) {
	<-s.ended
	s.ground.update(func() {
		if byteCount, err = s.answer.Read(buffer); !s.isConfirmed {
			err = net.ErrClosed
		}
	})
	return byteCount, err
}

func (s *simulatedStream) Close() error {
	s.end()
	return nil
}

func (g *simulatedGround) dialUDP(netip.AddrPort) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		buffer := make([]byte, 2048)
		byteCount, _ := server.Read(buffer)
		var query receipt.Query
		_, err := wire.Decode(buffer[:byteCount], &query)
		answer, isCut := receipt.Answer{Nonce: query.Nonce}, err != nil
		g.update(func() {
			if isCut = isCut || g.isUDPCut; query.SourcePort != 0 {
				if answer.Key = g.streams[query.SourcePort-1].key; g.isMistranslated {
					answer.Key = g.findMistranslatedKey(query)
				}
			}
			for _, key := range query.Keys {
				states := map[[2]bool]receipt.State{{true, false}: receipt.StateWaiting, {true, true}: receipt.StateConfirmed}
				stream := g.streams[key.Number-1]
				final := receipt.Receipt{State: states[[2]bool{stream.isSaved, stream.isConfirmed}]}
				if g.keepsAnswers && stream.isSaved {
					final.InboxAnswer = bytes.Clone(stream.answer.Bytes())
				}
				if stream.isDiscarded {
					final = receipt.Receipt{}
				}
				answer.Receipts = append(answer.Receipts, final)
			}
		})
		if !isCut {
			_, _ = server.Write(wire.Encode(answer))
		}
	}()
	return client, nil
}

func (g *simulatedGround) findMistranslatedKey(query receipt.Query) receipt.Key {
	for _, earlier := range slices.Backward(g.streams[:query.SourcePort-1]) {
		if !query.IsLatest && !earlier.isReport {
			return earlier.key
		}
	}
	return receipt.Key{}
}

func (g *simulatedGround) runFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	g.update(func() {})
}

// writeFile replaces a file in place, with a content that starts with text.
func (g *simulatedGround) writeFile(name, text string, byteCount int) protocol.Digest {
	content := make([]byte, byteCount)
	copy(content, text)
	requireSuccess(g.t, g.agent.root.WriteFile(name, content, 0o600))
	return sha256.Sum256(content)
}

func (g *simulatedGround) isInOutbox(name string) bool {
	_, err := g.agent.root.Lstat(name)
	return err == nil
}

// loseStreams makes the ground lose the confirmed streams for which isLost is true. As with an expiry or a cancellation, its answers do not change.
func (g *simulatedGround) loseStreams(isLost func(*simulatedStream) bool) {
	g.update(func() {
		for _, stream := range g.streams {
			stream.isLost = stream.isLost || stream.isConfirmed && isLost(stream)
		}
	})
}

// discardAnswers is what a spacecraft does when it hears of a restore.
func (g *simulatedGround) discardAnswers() {
	g.update(func() {
		for _, stream := range g.streams {
			stream.isDiscarded = stream.isConfirmed
		}
	})
}

func (g *simulatedGround) restoreGateways() {
	g.loseStreams(func(*simulatedStream) bool { return true })
	g.update(func() { g.generation, g.needsKeys = append(g.generation, 0xff), false })
}

func (g *simulatedGround) setContact(isInContact bool) {
	g.update(func() { g.isInContact = isInContact })
}

func (g *simulatedGround) getCompleteTime(digest protocol.Digest) (completeAt time.Time) {
	g.update(func() { completeAt = g.completeAt[digest] })
	return completeAt
}

// countCopies returns the number of streams with all or part of a content.
func (g *simulatedGround) countCopies(digest protocol.Digest) (count int) {
	g.update(func() {
		for _, stream := range g.streams {
			if slices.ContainsFunc(stream.headers, func(header protocol.Receipt) bool { return header.Digest == digest }) {
				count++
			}
		}
	})
	return count
}

func TestNoFileOfAPayloadThatIsOftenOffIsLost(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			g, random := newSimulatedGround(t), rand.New(rand.NewPCG(seed, 0))
			var digests []protocol.Digest
			for step := range 16 {
				digests = append(digests, g.writeFile(fmt.Sprint("outbox/", step), fmt.Sprint(step), []int{10, 1 << 19}[random.IntN(2)]))
				if g.runGapAndPass(func(*simulatedStream) bool { return random.IntN(4) == 0 }); random.IntN(3) == 0 {
					g.runFor(time.Duration(random.IntN(20)) * time.Second)
					g.stopAgent()
					g.startAgent()
				}
			}
			g.runFor(time.Minute)
			contactAt := time.Now()
			g.setContact(true)
			g.runFor(5 * time.Minute)
			for step, digest := range digests {
				if !g.getCompleteTime(digest).After(contactAt) || g.isInOutbox(fmt.Sprint("outbox/", step)) || countSentFiles(g.agent) > 0 {
					t.Errorf("with seed %d, the ground lacks file %d, or files remain on board", seed, step)
				}
			}
		})
	}
}

func TestFileIsRemovedOnlyWhileTheGroundHasAllOfIt(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runOutboxFaults(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runOutboxFaults(t *testing.T, random *rand.Rand) {
	const stepDuration = 7*time.Second + time.Millisecond // No step coincides with a scan.
	g, digests := newSimulatedGround(t), map[string]protocol.Digest{}
	runStep := func() {
		g.runFor(stepDuration)
		for name, digest := range digests {
			if g.isInOutbox(name) {
				continue
			}
			if delete(digests, name); time.Since(g.getCompleteTime(digest)) > confirmationLifetime+stepDuration {
				t.Fatalf("%s is removed at %s, but the ground last had all of it at %s", name, time.Now(), g.getCompleteTime(digest))
			}
		}
	}
	for step := range 40 {
		switch name := []string{"outbox/a", "outbox/b", "outbox/expedited/c"}[random.IntN(3)]; random.IntN(7) {
		case 0, 1:
			digests[name] = g.writeFile(name, fmt.Sprint(step), []int{10, 11, 1 << 19, partBytes + 1}[random.IntN(4)])
		case 2:
			g.setContact(random.IntN(2) == 0)
		case 3:
			g.update(func() { g.isUDPCut = random.IntN(4) == 0 })
		case 4: // The ground gets some streams of a gap, and loses some, while the payload may be off.
			isOff := random.IntN(2) == 0
			if isOff {
				g.stopAgent()
			}
			g.setContact(true)
			g.setContact(false)
			if g.loseStreams(func(*simulatedStream) bool { return random.IntN(2) == 0 }); step%4 == 0 {
				g.restoreGateways()
			}
			if isOff {
				g.runFor(time.Hour)
				g.startAgent()
			}
		case 5:
			g.stopAgent()
			g.startAgent()
		}
		runStep()
	}
	g.update(func() { g.isInContact, g.isUDPCut = true, false })
	for range 20 {
		runStep()
	}
	if len(digests) > 0 {
		t.Errorf("%v remain in the outbox after the last fault", digests)
	}
}

func TestOnlyTheMissingPartIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		digest := g.writeFile("outbox/scene", "", 2*partBytes+1)
		g.runFor(time.Minute)
		g.setContact(true)
		g.setContact(false)
		g.loseStreams(func(stream *simulatedStream) bool {
			return len(stream.headers) > 0 && stream.headers[0].Offset == partBytes
		})
		if g.runFor(time.Minute); !g.isInOutbox("outbox/scene") {
			t.Fatal("the file is removed without an answer for all its parts")
		}
		g.setContact(true)
		if g.runFor(time.Minute); g.isInOutbox("outbox/scene") || g.countCopies(digest) != 4 {
			t.Errorf("the file has %d streams, expected 4 and its removal", g.countCopies(digest))
		}
	})
}

func TestFileIsSentOnceAndRemovedWhileTheSpacecraftNamesNoStream(t *testing.T) {
	for name, byteCount := range map[string]int{"outbox/scene": partBytes + 1, "outbox/expedited/.hidden": 1} {
		for _, isLost := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				g := newSimulatedGround(t)
				g.update(func() { g.isUDPCut = true })
				digest, expectedCount := g.writeFile(name, "", byteCount), byteCount/partBytes+1
				g.runFor(time.Minute)
				g.setContact(true)
				g.setContact(false)
				g.runFor(time.Minute)
				if g.stopAgent(); isLost {
					g.loseStreams(func(*simulatedStream) bool { return true })
					expectedCount *= 2
				}
				g.startAgent()
				g.setContact(true)
				if g.runFor(delayedRemovalAge + time.Minute); g.isInOutbox(name) || g.countCopies(digest) != expectedCount {
					t.Errorf("%s has %d streams, expected %d and its removal", name, g.countCopies(digest), expectedCount)
				}
				g.update(func() {
					if len(g.streams) > 15 {
						t.Errorf("the agent has opened %d streams, expected at most 15 with its reports and queries", len(g.streams))
					}
				})
			})
		}
	}
}

func TestPartThatTheSpacecraftHasNotNamedIsSentAgainAfterItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		g.update(func() { g.isUDPCut = true })
		digest := g.writeFile("outbox/scene", "", 2*partBytes+1)
		g.runFor(time.Minute)
		g.update(func() { g.isInContact, g.isQueryBlocked = true, true })
		g.runFor(time.Minute)
		g.loseStreams(func(stream *simulatedStream) bool { return len(stream.headers) > 0 && stream.headers[0].Offset == 0 })
		g.update(func() { g.isQueryBlocked = false })
		if g.runFor(time.Minute); g.isInOutbox("outbox/scene") || g.countCopies(digest) != 4 {
			t.Errorf("the file has %d streams, expected 4 and its removal", g.countCopies(digest))
		}
	})
}

func TestKeysAreRequestedAgainAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		g.update(func() { g.isInContact, g.isUDPCut = true, true })
		for _, name := range []string{"outbox/before", "outbox/after"} {
			digest := g.writeFile(name, name, partBytes+1)
			if g.runFor(time.Minute); g.isInOutbox(name) || g.countCopies(digest) > 4 {
				t.Errorf("%s has %d streams, expected at most 4 and its removal", name, g.countCopies(digest))
			}
			g.restoreGateways()
		}
	})
}

// runGapAndPass has the agent run only in the gap. The ground loses the streams for which isLost is true after the pass.
func (g *simulatedGround) runGapAndPass(isLost func(*simulatedStream) bool) {
	g.runFor(time.Minute)
	g.stopAgent()
	g.update(func() { g.isInContact, g.keepsAnswers = true, true })
	g.setContact(false)
	g.loseStreams(isLost)
	g.startAgent()
}

func isNeverLost(*simulatedStream) bool { return false }

func TestPayloadThatIsOffInEachPassFreesItsOutbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		small, large := g.writeFile("outbox/small", "", 1), g.writeFile("outbox/large", "", partBytes+1)
		g.runGapAndPass(func(stream *simulatedStream) bool {
			return len(stream.headers) > 0 && stream.headers[0].Offset == partBytes
		})
		for range 2 {
			g.runGapAndPass(isNeverLost)
		}
		if g.runFor(time.Minute); g.isInOutbox("outbox/small") || !g.isInOutbox("outbox/large") {
			t.Fatal("expected only the file with a lost part to remain")
		}
		g.runGapAndPass(isNeverLost)
		if g.runFor(time.Minute); g.isInOutbox("outbox/large") || g.countCopies(small) != 1 || g.countCopies(large) != 3 {
			t.Errorf("the files have %d and %d streams, expected 1 and 3, and their removal", g.countCopies(small), g.countCopies(large))
		}
	})
}

func TestPresentAnswerPrecedesAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		digest := g.writeFile("outbox/small", "", 1)
		g.runGapAndPass(isNeverLost)
		g.runGapAndPass(func(*simulatedStream) bool { return true })
		g.setContact(true)
		if g.runFor(time.Minute); g.countCopies(digest) != 2 {
			t.Errorf("the file has %d streams, expected 2", g.countCopies(digest))
		}
	})
}

func TestFileThatIsLostAfterAnEarlierAnswerIsSentAgain(t *testing.T) {
	for byteCount, partCount := range map[int]int{1: 1, 1 << 20: 1, partBytes + 1: 2} {
		for _, laterPassCount := range []int{0, 3} {
			synctest.Test(t, func(t *testing.T) {
				g := newSimulatedGround(t)
				digest := g.writeFile("outbox/scene", "", byteCount)
				for range 1 + laterPassCount {
					g.runGapAndPass(isNeverLost)
				}
				g.runGapAndPass(func(*simulatedStream) bool { return true })
				if g.runFor(time.Minute); g.isInOutbox("outbox/scene") {
					t.Error("the file has not left the outbox on the earlier answer")
				}
				g.runGapAndPass(isNeverLost)
				if g.runFor(time.Minute); g.countCopies(digest) != 2*partCount {
					t.Errorf("a file of %d bytes has %d streams, expected %d", byteCount, g.countCopies(digest), 2*partCount)
				}
			})
		}
	}
}

func TestUnverifiedFileIsRemovedOnAPresentAnswerOrOnceItIsTaken(t *testing.T) {
	for _, isTaken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newSimulatedGround(t)
			digest := g.writeFile("outbox/small", "", 1)
			for range 3 {
				g.runGapAndPass(isNeverLost)
			}
			if g.runFor(time.Minute); countSentFiles(g.agent) != 1 {
				t.Fatal("the file is not kept while only the inbox has it")
			}
			if g.update(func() { g.isTaken, g.isInContact = isTaken, !isTaken }); isTaken {
				g.runGapAndPass(isNeverLost)
			}
			g.runFor(time.Minute)
			records, _ := fs.ReadDir(g.agent.root.FS(), sentTransferDirectory)
			if countSentFiles(g.agent)+len(records) != 0 || g.isInOutbox("outbox/small") || g.countCopies(digest) != 1 {
				t.Errorf("with isTaken %t the file has %d streams, expected 1 and nothing on board", isTaken, g.countCopies(digest))
			}
		})
	}
}

func TestEachVersionOfAGapArrives(t *testing.T) {
	for _, byteCount := range []int{10, partBytes + 1} {
		synctest.Test(t, func(t *testing.T) {
			g := newSimulatedGround(t)
			var digests []protocol.Digest
			for index := range 4 {
				digests = append(digests, g.writeFile("outbox/expedited/alert", fmt.Sprint(index), byteCount+index))
				g.runFor(3 * time.Second)
			}
			g.setContact(true)
			g.runFor(time.Minute)
			for index, digest := range digests {
				if g.getCompleteTime(digest).IsZero() || g.isInOutbox("outbox/expedited/alert") {
					t.Errorf("version %d of %d bytes has not arrived, or the last is not removed", index, byteCount)
				}
			}
		})
	}
}

func TestRestartedAgentTakesNoOtherStreamForItsFileBehindANAT(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		g.update(func() { g.isMistranslated = true })
		g.writeFile("outbox/first", "first", 10)
		g.runFor(time.Minute)
		digest := g.writeFile("outbox/second", "second", 10)
		g.runGapAndPass(func(stream *simulatedStream) bool {
			return len(stream.headers) > 0 && stream.headers[0].Digest == digest
		})
		g.setContact(true)
		if g.runFor(time.Minute); g.countCopies(digest) != 2 {
			t.Errorf("the lost file has %d streams, expected 2", g.countCopies(digest))
		}
	})
}
