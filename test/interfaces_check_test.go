package test

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// customerClients holds the long-lived clients of one customer, and the outcome events that they got.
type customerClients struct {
	customer, profilePath, inboxDirectory string
	host                                  *tunnel.Host
	deviceAddress                         netip.Addr
	spareProfiles                         chan *api.Profile

	eventMutex sync.Mutex
	// followedEvents and postedEvents are by stream ID. A repeated Webhook-Id counts once.
	followedEvents, postedEvents map[string][]api.Event
	refusedPorts                 sync.Map
	webhookBodies                map[string]string
}

func (r *interfaceRun) startCustomerClients(name string) *customerClients {
	profile := r.BuildProfile(name + "-engineer")
	clients := &customerClients{
		customer: name, profilePath: filepath.Join(r.directory, name+".json"), inboxDirectory: filepath.Join(r.directory, "inbox-"+name),
		host: connectProfile(r.ctx, r.t, profile, len(r.customers)), deviceAddress: profile.DeviceAddress, spareProfiles: make(chan *api.Profile, spareAccountCount),
		followedEvents: map[string][]api.Event{}, postedEvents: map[string][]api.Event{}, webhookBodies: map[string]string{},
	}
	requireSuccess(r.t, deploy.WriteJSONFile(clients.profilePath, profile))
	for index := range spareAccountCount {
		clients.spareProfiles <- r.BuildProfile(fmt.Sprintf("%s-spare-%d", name, index))
	}
	// A gateway learns the device's endpoint from its first packet.
	connection, err := clients.host.DialTCP(r.ctx, netip.AddrPortFrom(r.GetRegistry().GetPayloadByName(deploy.FormatPayloadName(name, unrestartedCraft)).Address, 7))
	requireSuccess(r.t, err)
	connection.Close()
	return clients
}

func isOutcome(kind string) bool {
	return slices.Contains([]api.State{api.StateDelivered, api.StateTruncated, api.StateExpired, api.StateCancelled, api.StateFailed}, api.State(kind))
}

// startServices starts the event followers, and the webhook and inbox processes, which are killed from time to time.
func (r *interfaceRun) startServices(services *sync.WaitGroup) {
	var endpoints []map[string]any
	for index, name := range interfaceCustomers {
		clients, secret := r.customers[name], generateContent(32)
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { r.receiveWebhook(clients, secret, request) }))
		r.t.Cleanup(server.Close)
		endpoints = append(endpoints, map[string]any{"customer": name, "url": server.URL, "secret": secret})
		services.Go(func() { r.followEvents(clients) })
		services.Go(func() {
			r.restartService(-20-index, clients.profilePath, "receive", clients.inboxDirectory, "--follow", "--remove")
		})
	}
	configPath := filepath.Join(r.directory, "webhooks.json")
	requireSuccess(r.t, deploy.WriteJSONFile(configPath, map[string]any{"state_directory": configPath + ".state", "endpoints": endpoints}))
	services.Go(func() { r.restartService(-30, r.manifest.OperatorProfile, "webhook", "--config", configPath) })
}

// restartService keeps a command running, and kills it at random times until endTime. It must never exit by itself.
func (r *interfaceRun) restartService(streamIndex int, profilePath string, arguments ...string) {
	for random := createRandom(streamIndex); r.ctx.Err() == nil; {
		timeout := workload.ToDuration(drawSeconds(random, 1, 30))
		if timeout > time.Until(r.endTime) {
			timeout = time.Hour
		}
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		if output, err := r.buildCommand(ctx, profilePath, arguments...).CombinedOutput(); ctx.Err() == nil {
			r.t.Errorf("VIOLATION at %s: %q exited with error %v: %s", formatTime(), arguments, err, output[max(0, len(output)-500):])
			time.Sleep(time.Second)
		}
		cancel()
	}
}

func (r *interfaceRun) followEvents(clients *customerClients) {
	var stderr bytes.Buffer
	reader, writer := io.Pipe()
	command := r.buildCommand(r.ctx, clients.profilePath, "events", "--follow", "--all", "--json")
	command.Stdout, command.Stderr = writer, &stderr
	go func() { writer.CloseWithError(fmt.Errorf("exit with error %w: %s", command.Run(), &stderr)) }()
	for decoder := json.NewDecoder(reader); ; {
		var event api.Event
		if err := decoder.Decode(&event); err != nil {
			if r.ctx.Err() == nil {
				r.t.Errorf("VIOLATION at %s: events --follow: %v", formatTime(), err)
			}
			return
		}
		clients.eventMutex.Lock()
		r.recordEvent(clients, clients.followedEvents, event)
		clients.eventMutex.Unlock()
	}
}

func (r *interfaceRun) recordEvent(clients *customerClients, events map[string][]api.Event, event api.Event) {
	if event.Customer != clients.customer {
		r.t.Errorf("VIOLATION: customer %s got the event %+v", clients.customer, event)
	}
	if isOutcome(event.Kind) {
		events[event.StreamID] = append(events[event.StreamID], event)
	} else if event.Kind == "refused" {
		clients.refusedPorts.Store(event.Port, true)
	}
}

func (r *interfaceRun) receiveWebhook(clients *customerClients, secret []byte, request *http.Request) {
	var event api.Event
	body, err := io.ReadAll(request.Body)
	if err != nil { // The sender was killed.
		return
	}
	id, signer := request.Header.Get("Webhook-Id"), hmac.New(sha256.New, secret)
	fmt.Fprintf(signer, "%s.%s.%s", id, request.Header.Get("Webhook-Timestamp"), body)
	if json.Unmarshal(body, &event) != nil || request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(signer.Sum(nil)) {
		r.t.Errorf("VIOLATION: the webhook %s has a wrong signature or body: %s", id, body)
	}
	clients.eventMutex.Lock()
	defer clients.eventMutex.Unlock()
	if earlier, isRepeat := clients.webhookBodies[id]; !isRepeat {
		clients.webhookBodies[id] = string(body)
		r.recordEvent(clients, clients.postedEvents, event)
	} else if earlier != string(body) && isOutcome(event.Kind) {
		r.t.Errorf("VIOLATION: the Webhook-Id %s stands for both %s and %s", id, earlier, body)
	}
}

// pollUntil is waitUntil for any goroutine. The caller's next check reports a timeout.
func (r *interfaceRun) pollUntil(condition func() bool) {
	for !condition() && r.ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
}

func (r *interfaceRun) listStreams(filter client.StreamFilter) []api.Stream {
	var list api.StreamList
	filter.Limit = 10000
	r.pollUntil(func() (isAnswered bool) {
		var err error
		list, err = r.operator.ListStreams(r.t.Context(), filter)
		return err == nil
	})
	return list.Streams
}

// isSettled reports whether stream has an outcome that both readers got, or waits only for a sender that has gone.
func (r *interfaceRun) isSettled(stream api.Stream) bool {
	if !isOutcome(string(stream.State)) {
		return !stream.IsComplete && stream.State != api.StateUnconfirmed && stream.DeliveredBytes == stream.SavedBytes
	}
	clients := r.customers[stream.Customer]
	clients.eventMutex.Lock()
	defer clients.eventMutex.Unlock()
	return len(clients.followedEvents[stream.ID]) > 0 && len(clients.postedEvents[stream.ID]) > 0
}

func (r *interfaceRun) checkHistory() {
	var streams []api.Stream
	r.pollUntil(func() bool {
		previous := streams
		time.Sleep(time.Second) // A duplicate would arrive meanwhile.
		streams = r.listStreams(client.StreamFilter{})
		return slices.EqualFunc(previous, streams, func(a, b api.Stream) bool { return a.State == b.State && r.isSettled(a) && r.isSettled(b) })
	})
	byPort := map[uint16][]api.Stream{}
	for _, stream := range streams {
		r.checkEvents(stream)
		if !stream.IsFromPayload || stream.Engineer != "" {
			byPort[stream.Port] = append(byPort[stream.Port], stream)
		}
	}
	for _, current := range r.operations {
		current.checkRefusalEvent()
		if current.checkAfterDrain != nil {
			current.checkAfterDrain()
		} else {
			current.checkStreams(byPort[current.port])
		}
	}
	r.t.Logf("TOTALS of %d operations and %d streams: %v", len(r.operations), len(streams), r.totals)
	if r.totals[string(api.StateDelivered)] == 0 {
		r.t.Error("no stream was delivered")
	}
}

func (r *interfaceRun) checkEvents(stream api.Stream) {
	r.totals[string(stream.State)]++
	if !r.isSettled(stream) {
		r.t.Errorf("VIOLATION: stream %+v has no outcome, or no event for it", stream)
	}
	if stream.Reason == reasonStateLost && !r.wasWiped(stream.Spacecraft) {
		r.t.Errorf("VIOLATION: stream %+v failed although its spacecraft has a counter and an intact disk", stream)
	}
	if !isOutcome(string(stream.State)) {
		return
	}
	clients := r.customers[stream.Customer]
	clients.eventMutex.Lock()
	defer clients.eventMutex.Unlock()
	for source, events := range map[string][]api.Event{"events --follow": clients.followedEvents[stream.ID], "the webhook": clients.postedEvents[stream.ID]} {
		if len(events) != 1 || events[0].Kind != string(stream.State) ||
			!stream.IsFromPayload && (events[0].DeliveredBytes != stream.DeliveredBytes || events[0].InDoubtBytes != stream.InDoubtBytes) {
			r.t.Errorf("VIOLATION: %s gave the outcomes %+v for stream %+v", source, events, stream)
		}
	}
}

func (o *operation) checkRefusalEvent() {
	if !o.isRefused {
		return
	}
	o.run.totals["refused"]++
	// A gateway without quorum keeps its events on a disk that may be wiped.
	if _, hasEvent := o.refusedPorts.Load(o.port); !hasEvent && !o.run.wasWiped(allGateways[0]) {
		o.reportViolation("the refusal has no event")
	}
}

// checkStreams compares the streams of the operation's port, newest first, with what its sender and receiver saw.
func (o *operation) checkStreams(streams []api.Stream) {
	o.recordLine("the final streams are %+v", streams)
	// A SYN or an open request that is repeated across a failover can leave a stream without bytes.
	streams = slices.DeleteFunc(streams, func(stream api.Stream) bool { return stream.SavedBytes+stream.ReplySavedBytes == 0 })
	connections := slices.DeleteFunc(o.listConnections(), func(c receivedConnection) bool { return len(c.content) == 0 && !errors.Is(c.endCause, io.EOF) })
	if len(connections) > 1 || len(streams) > 2 || len(streams) == 2 && !o.isRetried {
		o.reportViolation("%d streams and %d connections carried bytes", len(streams), len(connections))
	}
	// Only a restart of the receiver's node repeats a handshake.
	if count := len(o.listConnections()); count > 1 && o.spacecraft == unrestartedCraft && !o.isFromPayload && !o.isKeyed {
		o.reportViolation("the payload accepted %d connections", count)
	}
	stream, received := append(streams, api.Stream{})[0], append(connections, receivedConnection{})[0]
	if stream.IsFromPayload {
		stream.SavedBytes, stream.DeliveredBytes = stream.ReplySavedBytes, stream.ReplyDeliveredBytes
	}
	readBytes, hasFIN := uint64(len(received.content)), errors.Is(received.endCause, io.EOF)
	switch {
	case !bytes.HasPrefix(o.request, received.content):
		o.reportViolation("the receiver read wrong content")
	case hasFIN && len(received.content) < len(o.request):
		o.reportViolation("a stream that was cut at offset %d ended with a FIN", readBytes)
	case o.isFromPayload && o.mayLoseDisk():
	case stream.SavedBytes < o.savedBytes || o.isFINSaved && !stream.IsComplete:
		o.reportViolation("%d bytes were acknowledged, but the stream lacks some or its FIN", o.savedBytes)
	case readBytes > stream.DeliveredBytes+stream.InDoubtBytes:
		o.reportViolation("the receiver read %d bytes, more than were delivered or in doubt", readBytes)
	case readBytes < stream.DeliveredBytes: // A tunnel.TCPConn returns every received byte before it reports a RST.
		o.reportViolation("the receiver read %d bytes, fewer than were delivered", readBytes)
	case stream.State == api.StateDelivered && o.isFINSaved && !hasFIN && o.lifetime == 0 && !o.isCancelled && !o.mayLoseDisk():
		o.reportViolation("the stream is delivered, but the receiver got no FIN")
	case stream.State == api.StateExpired && (o.lifetime == 0 || stream.EndedAt.Sub(stream.OpenedAt) < o.lifetime),
		stream.State == api.StateCancelled && !o.isCancelled,
		stream.State == api.StateFailed && !o.isFailureExpected(stream):
		o.reportViolation("the outcome %s has no cause", stream.State)
	case isOutcome(string(stream.State)) && readBytes > 0 && received.endCause == nil && !o.mayLoseDisk():
		o.reportViolation("the receiver got neither a FIN nor a RST")
	}
}

func TestOnlyAWipeExplainsLostSpacecraftState(t *testing.T) {
	current := &operation{run: &interfaceRun{}, spacecraft: interfaceSpacecraft[0], isFailing: true}
	stream := api.Stream{State: api.StateFailed, Reason: reasonStateLost}
	if current.isFailureExpected(stream) {
		t.Errorf("%s is expected with an intact disk", reasonStateLost)
	}
	if current.run.wipedNodes.Store(current.spacecraft, true); !current.isFailureExpected(stream) {
		t.Errorf("%s is not expected after a wipe", reasonStateLost)
	}
}
