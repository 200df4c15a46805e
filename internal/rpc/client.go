package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Bodies above this size travel in the bulk class, unless Options.IsUplink is set.
const maxUrgentBodyBytes = 16 << 10

const (
	longPollBatchCount    = 128
	longPollBatchInterval = 10 * time.Millisecond
)

// Method names a call and fixes its request and response types. Values are not
// copied within one node, so neither side may modify one after passing it on.
type Method[Request, Response any] string

// Options are the optional parts of a call.
type Options struct {
	// Body is passed to the handler without being encoded.
	Body []byte
	// IsUplink marks a Body of bulk data. It waits for its customer's turn and for urgent calls, and overtakes downlink data.
	IsUplink bool
	// Timeout fails the call with ErrUnavailable. Each page of a reply restarts it. Zero waits indefinitely.
	Timeout time.Duration
	// SlowLeaderTimeout, if longer, replaces Timeout while the leader and this node hear each other.
	// It does not apply to a call with a token, for which a user waits. With IsUplink it is unlimited, because a repeat would only join the end of the same queues.
	// The caller must then detect a leader that does not commit.
	SlowLeaderTimeout time.Duration
	// IsLongPoll marks a call that may wait for hours, and that needs no order relative to other calls.
	IsLongPoll bool
	// Cost is the call's share of the leader's turn, in which a small write has 1. 0 means the default.
	Cost uint32
	// Credential, if revoked, fails the call with ErrRevoked.
	Credential Credential
	// OnSend, if set, is called each time that the call is sent to a leader. Until then, it can have had no effect.
	OnSend func()
}

// messageContent is a request or response: a value and its body, or their encoding.
type messageContent struct {
	value any
	body  []byte
	// optionalParts follow body on the network only.
	optionalParts [][]byte
	encoded       []byte
	// pages replace encoded in a paged reply. They are joined by the goroutine that decodes them.
	pages    [][]byte
	isUplink bool
}

func (b messageContent) selectClass() transport.Class {
	switch {
	case b.isUplink:
		return transport.ClassUplink
	case b.countBodyBytes() <= maxUrgentBodyBytes:
		return transport.ClassUrgent
	default:
		return transport.ClassBulk
	}
}

func (b messageContent) countBodyBytes() int {
	byteCount := len(b.body)
	for _, part := range b.optionalParts {
		byteCount += len(part)
	}
	return byteCount
}

func decodeContent[T any](content messageContent) (T, []byte, error) {
	if value, isLocal := content.value.(*T); isLocal {
		return *value, content.body, nil
	}
	if content.pages != nil {
		content.encoded = slices.Concat(content.pages...)
	}
	var value T
	body, err := decodeValue(content.encoded, &value)
	return value, body, err
}

type outgoing struct {
	id uint64
	groupMember
	method     string
	credential Credential
	cost       uint32
	request    messageContent
	leader     leader
	timer      loop.Timer
	timeout    time.Duration
	// pages are those received of the reply with replyID.
	replyID uint64
	pages   [][]byte
	done    func(messageContent, error)
	onSend  func()
	// window is set while the call waits in it.
	window *sendWindow

	isLongPoll, isRepeatDue bool
}

// Call sends request to the group's leader. done runs later, exactly once,
// unless the returned function cancels the call first.
func (m Method[Request, Response]) Call(
	router *Router, group fleet.GroupID, request Request, options Options,
	done func(response Response, body []byte, err error),
) (cancel func()) {
	return router.startCall(string(m), group, &request, &options, func(content messageContent, err error) {
		if err != nil {
			done(*new(Response), nil, err)
			return
		}
		done(decodeContent[Response](content))
	})
}

// CallUndecoded is Call for a large response. done gets a function that decodes it on any goroutine.
func (m Method[Request, Response]) CallUndecoded(
	router *Router, group fleet.GroupID, request Request, options Options, done func(decode func() (Response, error)),
) (cancel func()) {
	return router.startCall(string(m), group, &request, &options, func(content messageContent, err error) {
		done(func() (response Response, _ error) {
			if err == nil {
				response, _, err = decodeContent[Response](content)
			}
			return response, err
		})
	})
}

func (r *Router) startCall(method string, group fleet.GroupID, request any, options *Options, done func(messageContent, error)) (cancel func()) {
	r.lastCallID++
	call := &outgoing{
		id: r.lastCallID, method: method, isLongPoll: options.IsLongPoll, credential: options.Credential, cost: options.Cost, timeout: options.Timeout,
		request: messageContent{value: request, body: options.Body, isUplink: options.IsUplink}, onSend: options.OnSend, done: done,
	}
	if options.Timeout > 0 {
		deadline := r.config.Loop.Now() + options.SlowLeaderTimeout
		call.timer = r.config.Loop.NewTimer(func() {
			mayWait := call.request.isUplink || r.config.Loop.Now() < deadline && call.credential.TokenHash == ""
			if mayWait && slices.Contains(r.ListTwoWayGateways(), r.GetLeader(group)) {
				call.timer.Reset(time.Second)
				return
			}
			r.sendCancel(call)
			r.finishCall(call.id, messageContent{}, ErrUnavailable)
		})
		call.timer.Reset(options.Timeout)
	}
	r.outgoing[call.id] = call
	r.outgoingByGroup.addCall(group, call)
	r.sendCall(call)
	return func() {
		if r.removeCall(call.id) != nil {
			r.sendCancel(call)
		}
	}
}

// Invoke is Call for goroutines other than the loop's. It blocks until the response arrives.
func (m Method[Request, Response]) Invoke(
	ctx context.Context, router *Router, group fleet.GroupID, request Request, options Options,
) (Response, error) {
	options.Credential = GetCredential(ctx)
	return loop.Await(ctx, router.config.Loop, func(done func(Response, error)) func() {
		return m.Call(router, group, request, options, func(response Response, _ []byte, err error) { done(response, err) })
	})
}

func (r *Router) sendCall(call *outgoing) {
	if call.leader.name != r.leaders[call.group].name {
		r.sendCancel(call)
	}
	if call.leader = r.leaders[call.group]; call.request.isUplink && call.leader.name != "" && call.leader.name != r.config.Name {
		r.getSendWindow(call.leader.name).addCall(call)
		return
	}
	call.window = nil
	r.transmitCall(call)
}

func (r *Router) transmitCall(call *outgoing) {
	if call.leader.name != "" && call.onSend != nil {
		call.onSend()
	}
	head := header{Kind: kindCall, CallID: call.id, Group: call.group, Method: call.method, Credential: call.credential, Cost: call.cost}
	head.Page = call.getNextPage()
	switch call.leader.name {
	case "":
	case r.config.Name:
		r.config.Loop.Post(func() { r.acceptCall(r.config.Name, head, call.request) })
	default:
		r.sendMessage(call.leader.name, head, call.request)
	}
}

func (r *Router) sendCancel(call *outgoing) {
	switch call.leader.name {
	case "":
	case r.config.Name:
		r.config.Loop.Post(func() { r.incoming[callKey{r.config.Name, call.id}].cancelCall() })
	default:
		r.sendMessage(call.leader.name, header{Kind: kindCancel, CallID: call.id}, messageContent{})
	}
}

// repeatCalls sends the calls of the selected groups again, in their original order except for long polls.
func (r *Router) repeatCalls(isSelected func(fleet.GroupID) bool) {
	var ids []uint64
	dueCount := len(r.dueLongPolls)
	for group, calls := range r.outgoingByGroup {
		if !isSelected(group) {
			continue
		}
		for _, call := range calls {
			switch id := call.id; {
			case call.isRepeatDue:
			case call.isLongPoll:
				call.isRepeatDue, r.dueLongPolls = true, append(r.dueLongPolls, id)
			default:
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		r.sendCall(r.outgoing[id])
	}
	r.areLongPollsUnsorted = r.areLongPollsUnsorted || len(r.dueLongPolls) > dueCount
	if len(r.dueLongPolls) > 0 && !r.longPollTimer.IsArmed() {
		r.longPollTimer.Reset(0)
	}
}

// repeatLongPolls sends one batch, newest first. There is a long poll for each open stream, and tens
// of thousands at once would block both loops for longer than the liveness timeout.
func (r *Router) repeatLongPolls() {
	if r.areLongPollsUnsorted {
		slices.Sort(r.dueLongPolls)
		r.areLongPollsUnsorted = false
	}
	remainingCount := max(len(r.dueLongPolls)-longPollBatchCount, 0)
	for _, id := range r.dueLongPolls[remainingCount:] {
		if call := r.outgoing[id]; call != nil {
			call.isRepeatDue = false
			r.sendCall(call)
		}
	}
	if r.dueLongPolls = r.dueLongPolls[:remainingCount]; remainingCount > 0 {
		r.longPollTimer.Reset(longPollBatchInterval)
	}
}

func (r *Router) removeCall(id uint64) *outgoing {
	call := r.outgoing[id]
	if call == nil {
		return nil
	}
	if call.timer != nil {
		call.timer.Stop()
	}
	if call.window != nil {
		call.window, call.request = nil, messageContent{}
	}
	delete(r.outgoing, id)
	r.outgoingByGroup.removeCall(call)
	return call
}

func (r *Router) finishCall(id uint64, response messageContent, err error) {
	if call := r.removeCall(id); call != nil {
		call.done(response, err)
	}
}
