package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	exitCodeRefused = 3
	exitCodeExpired = 4
	// maxAttemptCount bounds the repeats of a command that resumes.
	maxAttemptCount = 10
)

var operationKinds = []struct {
	name    string
	execute func(*operation)
}{
	{"send", (*operation).sendAndReadLater},
	{"send --wait", (*operation).sendAndWait},
	{"send --idempotency-key", (*operation).repeatKeyedSend},
	{"interrupted send", (*operation).interruptSend},
	{"send --after", (*operation).sendAfterAnother},
	{"stream cancel", (*operation).cancelStream},
	{"stream retry", (*operation).retryStream},
	{"stream retry without its dependency", (*operation).retryDependentStream},
	{"late service", (*operation).sendToLateService},
	{"proxy", (*operation).runProxy},
	{"push", (*operation).pushVersions},
	{"pull", (*operation).resumePull},
	{"outbox", (*operation).fillOutbox},
	{"payload stream", (*operation).connectFromPayload},
	{"payload datagrams", (*operation).sendDatagramsFromPayload},
	{"vanishing client", (*operation).sendAndVanish},
	{"stalled reader", (*operation).stallReader},
}

func (o *operation) buildSendArguments(flags ...string) []string {
	arguments := []string{"send", fmt.Sprintf("%s:%d", o.spacecraft, o.port), "--priority", []string{"expedited", "normal", "bulk"}[len(o.request)%3]}
	if o.lifetime > 0 {
		arguments = append(arguments, "--lifetime", o.lifetime.String())
	}
	return append(arguments, flags...)
}

func (o *operation) drawLifetime() {
	if o.random.IntN(shortLifetimeChance) == 0 {
		o.lifetime = time.Duration(1+o.random.IntN(5)) * time.Second
	}
}

func (o *operation) supplyRequest(command *exec.Cmd) { command.Stdin = bytes.NewReader(o.request) }

// slowReader returns its content in 20 parts, over 2 s.
type slowReader struct{ *bytes.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer[:min(len(buffer), int(r.Size())/20+1)])
	time.Sleep(2 * time.Second * time.Duration(byteCount) / time.Duration(r.Size()))
	return byteCount, err
}

func (o *operation) supplyRequestSlowly(command *exec.Cmd) {
	command.Stdin = struct{ io.Reader }{slowReader{bytes.NewReader(o.request)}}
}

// runAndInterrupt sends the command SIGKILL or SIGINT at a random time.
func (o *operation) runAndInterrupt(arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(o.run.ctx, workload.ToDuration(drawSeconds(o.random, 0.1, 2.3)))
	defer cancel()
	signal := []os.Signal{os.Kill, os.Interrupt}[o.random.IntN(2)]
	return o.runCommandUntil(ctx, func(command *exec.Cmd) {
		o.supplyRequestSlowly(command)
		command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(signal) }, time.Minute
	}, arguments...)
}

// recordSave notes what the exit status of a `send` without --wait claims, and reports whether it succeeded.
func (o *operation) recordSave(result commandResult) bool {
	o.isRefused = o.isRefused || result.exitCode == exitCodeRefused
	// A refusal says nothing about bytes that an earlier attempt gave to a gateway that failed.
	isRefusedInDoubt := o.lifetime > 0 && bytes.Contains(result.stderr, []byte("may still be saved and delivered: refused: contact_volume"))
	if result.exitCode == 0 {
		o.savedBytes, o.isFINSaved = uint64(len(o.request)), true
	} else if isRefusedInDoubt {
		o.isRefused = true
	} else if stream := o.findStream(); !mayBeRefused() && (o.lifetime == 0 || result.exitCode < exitCodeRefused) && !o.isFailureExpected(stream) {
		o.reportViolation("exit status is %d with quorum, for stream %+v", result.exitCode, stream)
	}
	return result.exitCode == 0
}

func (o *operation) saveRequest(flags ...string) (stream api.Stream, isSaved bool) {
	result := o.runCommand(o.supplyRequest, o.buildSendArguments(append(flags, "--json")...)...)
	if !o.recordSave(result) {
		return stream, false
	}
	if err := json.Unmarshal(result.stdout, &stream); err != nil || stream.SavedBytes != o.savedBytes {
		o.reportViolation("send printed %s (%v)", result.stdout, err)
	}
	return stream, true
}

// findStream returns the newest stream of the operation, or the zero value.
func (o *operation) findStream() api.Stream {
	streams := o.run.listStreams(client.StreamFilter{Target: o.payload})
	if index := slices.IndexFunc(streams, func(stream api.Stream) bool { return stream.Port == o.port && !stream.IsFromPayload }); index >= 0 {
		return streams[index]
	}
	return api.Stream{}
}

// checkReply requires a prefix of the reply, all of it after a success, and a cause for a failure.
func (o *operation) checkReply(actual []byte, isSuccess bool) {
	switch {
	case !bytes.HasPrefix(o.reply, actual):
		o.reportViolation("the reply of %d bytes has wrong content", len(actual))
	case isSuccess && len(actual) < len(o.reply):
		o.reportViolation("the reply ended at offset %d without an error", len(actual))
	case !isSuccess && o.lifetime == 0 && !o.mayLoseDisk():
		if stream := o.findStream(); !o.isFailureExpected(stream) && (stream.IsComplete || !mayBeRefused()) {
			o.reportViolation("reading the reply failed at offset %d, for stream %+v", len(actual), stream)
		}
	}
}

// waitForOutcome compares the exit status of `stream show --wait` with the state that it prints.
func (o *operation) waitForOutcome(id string) (stream api.Stream) {
	result := o.runCommand(nil, "stream", "show", id, "--wait", "--json")
	err := json.Unmarshal(result.stdout, &stream)
	expected, isOutcome := map[api.State]int{api.StateDelivered: 0, api.StateTruncated: 1, api.StateFailed: 1, api.StateCancelled: 1, api.StateExpired: exitCodeExpired}[stream.State]
	if err != nil || !isOutcome || result.exitCode != expected {
		o.reportViolation("stream show --wait has exit status %d and printed %s", result.exitCode, result.stdout)
	}
	return stream
}

// stallingWriter blocks in its first write.
type stallingWriter struct {
	content []byte
	delay   time.Duration
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	w.content, w.delay = append(w.content, data...), 0
	return len(data), nil
}

func (o *operation) readStoredReply(id string) {
	output := &stallingWriter{delay: workload.ToDuration(drawSeconds(o.random, 0, 4))}
	result := o.runCommand(func(command *exec.Cmd) { command.Stdout = output }, "stream", "read", id)
	o.checkReply(output.content, result.exitCode == 0)
}

func (o *operation) sendAndReadLater() {
	o.drawLifetime()
	o.startServer(o.getPayloadHost())
	if stream, isSaved := o.saveRequest(); isSaved {
		o.runCommand(nil, "stream", "priority", stream.ID, "expedited")
		sleepRandomly(o.random, 0, 4)
		o.readStoredReply(stream.ID)
		o.waitForOutcome(stream.ID)
	}
}

func (o *operation) sendAndWait() {
	o.drawLifetime()
	o.startServer(o.getPayloadHost())
	o.recordExchange(o.runCommand(o.supplyRequest, o.buildSendArguments("--wait")...))
}

func (o *operation) runProxy() {
	o.startServer(o.getPayloadHost())
	o.recordExchange(o.runCommand(o.supplyRequestSlowly, "proxy", o.spacecraft, fmt.Sprint(o.port)))
}

func (o *operation) recordExchange(result commandResult) {
	if result.exitCode == 0 || result.exitCode == exitCodeRefused {
		o.recordSave(result)
	}
	if result.exitCode != exitCodeRefused {
		o.checkReply(result.stdout, result.exitCode == 0)
	}
}

// repeatCommand runs a command until it succeeds, if the selected faults can make it fail. A refusal lasts until the next pass, so it does not count as an attempt.
func (o *operation) repeatCommand(configure func(*exec.Cmd), arguments ...string) (result commandResult) {
	for failureCount := 0; failureCount < maxAttemptCount; {
		switch result = o.runCommand(configure, arguments...); {
		case result.exitCode == 0 || o.run.ctx.Err() != nil:
			return result
		case result.exitCode == exitCodeRefused && mayBeRefused():
			time.Sleep(time.Second)
		case mayBeRefused() || o.mayLoseDisk():
			failureCount++
		default:
			o.reportViolation("%q has exit status %d with quorum and an intact disk", arguments, result.exitCode)
			return result
		}
	}
	return result
}

func (o *operation) repeatKeyedSend() {
	o.startServer(o.getPayloadHost())
	o.isKeyed = true
	arguments := o.buildSendArguments("--idempotency-key", o.getFileName())
	o.runAndInterrupt(arguments...)
	var concurrent sync.WaitGroup
	concurrent.Go(func() { o.runCommand(o.supplyRequest, arguments...) })
	o.recordSave(o.repeatCommand(o.supplyRequest, arguments...))
	concurrent.Wait()
	o.recordExchange(o.runCommand(o.supplyRequest, append(arguments, "--wait")...))
}

func (o *operation) interruptSend() {
	o.isCancelled = true // An abort before the first byte ends as cancelled.
	o.startServer(o.getPayloadHost())
	if result := o.runAndInterrupt(o.buildSendArguments()...); result.exitCode == 0 {
		o.recordSave(result)
	}
}

// sendAfterAnother makes the stream depend on an echo request, which may be cancelled.
func (o *operation) sendAfterAnother() {
	o.startServer(o.getPayloadHost())
	var first api.Stream
	content := o.drawContent(1e5, 2e6)
	result := o.runCommand(func(command *exec.Cmd) { command.Stdin = bytes.NewReader(content) }, "send", o.spacecraft+":7", "--json", "--priority", "bulk")
	if json.Unmarshal(result.stdout, &first) != nil || result.exitCode != 0 {
		return
	}
	stream, isSaved := o.saveRequest("--after", first.ID)
	if o.random.IntN(3) == 0 {
		o.runCommand(nil, "stream", "cancel", first.ID)
	}
	first = o.waitForOutcome(first.ID)
	if o.isFailing = first.State != api.StateDelivered; !isSaved {
		return
	}
	stream = o.waitForOutcome(stream.ID)
	if len(o.listConnections()) > 0 && (o.isFailing || stream.EndedAt.Before(first.EndedAt)) {
		o.reportViolation("stream %+v reached the payload without the delivery of %+v", stream, first)
	}
}

func (o *operation) cancelStream() {
	o.request, o.isCancelled = o.drawContent(1e5, 3e6), true
	o.startServer(o.getPayloadHost())
	if stream, isSaved := o.saveRequest(); isSaved {
		sleepRandomly(o.random, 0, 1)
		o.runCommand(nil, "stream", "cancel", stream.ID)
		o.waitForOutcome(stream.ID)
	}
}

// sendToLateService sends to a port that opens some seconds later.
func (o *operation) sendToLateService() {
	stream, isSaved := o.saveRequest()
	time.Sleep(workload.ToDuration(drawSeconds(o.random, 0.5, 5)))
	if o.startServer(o.getPayloadHost()); isSaved {
		o.readStoredReply(stream.ID)
	}
}

// retryDependentStream fails a stream by cancelling its dependency. No retry may then send it.
func (o *operation) retryDependentStream() {
	o.isFailing = true
	var dependency api.Stream
	if result := o.runCommand(nil, o.buildSendArguments("--json")...); result.exitCode != 0 {
		o.recordSave(result)
		return
	} else if err := json.Unmarshal(result.stdout, &dependency); err != nil {
		o.reportViolation("send printed %s (%v)", result.stdout, err)
	}
	stream, isSaved := o.saveRequest("--after", dependency.ID)
	if o.repeatCommand(nil, "stream", "cancel", dependency.ID); !isSaved {
		return
	}
	o.waitForOutcome(stream.ID)
	if result := o.repeatCommand(nil, "stream", "read", stream.ID, "--undelivered"); !bytes.Equal(result.stdout, o.request) {
		o.reportViolation("stream read --undelivered printed %d bytes", len(result.stdout))
	}
	o.startServer(o.getPayloadHost())
	if o.runCommand(nil, "stream", "retry", stream.ID).exitCode == 0 || o.findStream().ID != stream.ID {
		o.reportViolation("stream retry sent a stream whose dependency is cancelled")
	}
}

// retryStream fails a stream at a closed port, and retries twice at once. A stream that is saved in a gap waits for the port instead.
func (o *operation) retryStream() {
	o.isRetried, o.isFailing, o.request = true, true, o.drawContent(1, 4000)
	startServer := sync.OnceFunc(func() { o.startServer(o.getPayloadHost()) })
	defer time.AfterFunc(2*time.Second, startServer).Stop()
	result := o.runCommand(o.supplyRequest, o.buildSendArguments("--wait")...)
	startServer()
	stream := o.findStream()
	if o.recordExchange(result); stream.Reason != "connection_refused" || !stream.IsComplete {
		return
	}
	o.savedBytes, o.isFINSaved, o.hasRetriedTwice = uint64(len(o.request)), true, true
	var concurrent sync.WaitGroup
	var results [2]commandResult
	for index := range results {
		concurrent.Go(func() { results[index] = o.runCommand(nil, "stream", "retry", stream.ID) })
	}
	concurrent.Wait()
	if retried := o.findStream(); results[0].exitCode == 0 || results[1].exitCode == 0 {
		if retried.ID == stream.ID {
			o.reportViolation("stream retry succeeded without a new stream")
		}
		o.readStoredReply(retried.ID)
	} else if !mayBeRefused() {
		o.reportViolation("both retries failed")
	}
}

// pushVersions pushes a file, and then a changed version with a command.
func (o *operation) pushVersions() {
	content := o.request
	o.request, o.reply = []byte("activate\n"), []byte("done")
	o.startServer(o.getPayloadHost())
	arguments := []string{"push", o.getLocalPath(), o.spacecraft + ":", "--wait"}
	var result commandResult
	for _, flags := range [][]string{nil, {"--then", fmt.Sprint(o.port, "=activate")}} {
		content = slices.Concat(content[:len(content)/2], o.drawContent(10, 1e5), content[len(content)/2:])
		o.writeFile(o.getLocalPath(), content)
		if o.random.IntN(2) == 0 {
			o.runAndInterrupt(arguments...)
		}
		if result = o.runCommand(nil, slices.Concat(arguments, flags)...); result.exitCode == 0 {
			o.compareFile(filepath.Join(o.run.GetPayloadDirectory(o.payload), o.getFileName()), content)
		} else if result.exitCode != exitCodeRefused || !mayBeRefused() {
			o.reportViolation("push --wait has exit status %d: %s", result.exitCode, result.stdout)
		}
	}
	o.checkAfterDrain = func() {
		if count := len(o.listConnections()); count > 1 || count == 0 && result.exitCode == 0 {
			o.reportViolation("the --then command ran %d times", count)
		} else if count == 1 {
			o.compareFile(filepath.Join(o.run.GetPayloadDirectory(o.payload), o.getFileName()), content)
		}
	}
}

func (o *operation) writeFile(path string, content []byte) {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+o.getFileName())
	if err := errors.Join(os.WriteFile(temporaryPath, content, 0o644), os.Rename(temporaryPath, path)); err != nil {
		o.reportViolation("%v", err)
	}
}

func (o *operation) compareFile(path string, expected []byte) {
	if actual, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
		o.reportViolation("%s has %d bytes (%v) that differ from the expected %d", path, len(actual), err, len(expected))
	}
}

func (o *operation) resumePull() {
	o.reply = o.drawContent(1e4, 8e6)
	o.writeFile(filepath.Join(o.run.GetPayloadDirectory(o.payload), o.getFileName()), o.reply)
	arguments := []string{"pull", o.spacecraft + ":" + o.getFileName(), o.getLocalPath()}
	o.runAndInterrupt(arguments...)
	if _, err := os.Stat(o.getLocalPath()); err != nil {
		o.repeatCommand(nil, arguments...)
	}
	o.compareFile(o.getLocalPath(), o.reply)
}

func (o *operation) fillOutbox() {
	o.writeFile(filepath.Join(o.run.GetPayloadDirectory(o.payload), "outbox", o.getFileName()), o.reply)
	path := filepath.Join(o.inboxDirectory, o.payload, o.getFileName())
	o.run.pollUntil(func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	o.compareFile(path, o.reply)
	o.checkAfterDrain = func() {
		if copies, _ := filepath.Glob(filepath.Join(o.run.directory, "inbox-*", "*", o.getFileName()+"*")); len(copies) != 1 {
			o.reportViolation("the inboxes have the copies %q, expected one", copies)
		}
	}
}

// sendOverTCP connects and writes the request. It returns nil after a refusal.
func (o *operation) sendOverTCP(host *tunnel.Host, remote netip.AddrPort) *tunnel.TCPConn {
	o.recordLine("dialling %s", remote)
	connection, err := host.DialTCPFrom(o.run.ctx, o.port, remote)
	if o.recordLine("the dial ended with error %v", err); err != nil {
		if o.run.ctx.Err() != nil || !mayBeRefused() {
			o.reportViolation("the connection was not accepted")
		}
		return nil
	}
	o.run.closeAtTimeout(connection)
	connection.EnableKeepAlive(30 * time.Second) // A spacecraft that has lost its disk answers only a segment.
	_, err = connection.Write(o.request)
	o.run.pollUntil(func() bool {
		o.savedBytes = uint64(countAckedBytes(connection))
		return o.savedBytes >= uint64(len(o.request)) || connection.IsReset()
	})
	o.recordLine("%d bytes are acknowledged, with error %v", o.savedBytes, err)
	return connection
}

func (o *operation) finishOverTCP(connection *tunnel.TCPConn) {
	_ = connection.CloseWrite() // The read detects a reset.
	actual, err := io.ReadAll(connection)
	o.recordLine("the sender read %d bytes, with error %v", len(actual), err)
	o.checkReply(actual, err == nil)
}

func (o *operation) connectFromPayload() {
	o.request, o.reply, o.isFromPayload = o.reply, o.request, true
	o.startServer(o.host)
	if connection := o.sendOverTCP(o.getPayloadHost(), netip.AddrPortFrom(o.deviceAddress, o.port)); connection != nil {
		o.finishOverTCP(connection)
	}
}

func (o *operation) stallReader() {
	o.reply = o.drawContent(2e6, stalledBytes)
	o.startServer(o.getPayloadHost())
	if connection := o.sendOverTCP(o.host, o.getPayloadEndpoint()); connection != nil {
		sleepRandomly(o.random, 0, min(20, interfaceDuration.Seconds()/3))
		o.finishOverTCP(connection)
	}
}

// sendAndVanish ends the client's tunnel without a FIN or a RST. A later operation uses the device again.
func (o *operation) sendAndVanish() {
	o.reply = o.drawContent(100, 1e6) // The RST of that later host would cut a reply of over 1 MiB.
	o.startServer(o.getPayloadHost())
	profile := <-o.spareProfiles
	host := connectProfile(o.run.ctx, o.run.t, profile, o.random.IntN(len(allGateways)))
	o.sendOverTCP(host, o.getPayloadEndpoint())
	host.Close()
	o.spareProfiles <- profile
}

func (o *operation) sendDatagramsFromPayload() {
	const datagramCount = 200
	receiver, listenErr := o.host.ListenUDP(o.port)
	sender, dialErr := o.getPayloadHost().DialUDP(netip.AddrPortFrom(o.deviceAddress, o.port))
	if err := errors.Join(listenErr, dialErr); err != nil {
		o.reportViolation("%v", err)
		return
	}
	o.run.closeAtTimeout(receiver)
	var arrivals []string
	var receiving sync.WaitGroup
	receiving.Go(func() {
		for buffer := make([]byte, 2000); ; {
			length, _, err := receiver.ReadFrom(buffer)
			if err != nil {
				return
			}
			arrivals = append(arrivals, string(buffer[:length]))
		}
	})
	isPending := map[string]bool{}
	for index := range uint32(datagramCount) {
		datagram := binary.BigEndian.AppendUint32(o.drawContent(10, 1300), index)
		isPending[string(datagram)] = true
		_, _ = sender.Write(datagram) // A datagram may be lost.
		time.Sleep(10 * time.Millisecond)
	}
	o.checkAfterDrain = func() {
		receiver.Close()
		receiving.Wait()
		for _, datagram := range arrivals {
			if !isPending[datagram] {
				o.reportViolation("a datagram of %d bytes arrived twice, or was never sent", len(datagram))
			}
			delete(isPending, datagram)
		}
		o.run.totals["datagrams sent by "+o.spacecraft] += datagramCount
		o.run.totals["datagrams arrived from "+o.spacecraft] += len(arrivals)
	}
}
