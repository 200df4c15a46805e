package rpc

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const defaultCallCost = 4

type callKey struct {
	from string
	id   uint64
}

type incoming struct {
	router *Router
	key    callKey
	groupMember
	onCancel  func()
	isRemoved atomic.Bool
}

// Incoming is a call that awaits its response.
type Incoming[Request, Response any] struct {
	Group   fleet.GroupID
	Request Request
	Body    []byte

	call *incoming
}

// Handle sets the method's handler. It runs only for groups that this node
// serves. A handler that loses leadership resigns instead of replying.
func (m Method[Request, Response]) Handle(router *Router, handler func(*Incoming[Request, Response])) {
	router.handlers[string(m)] = func(call *incoming, content messageContent) {
		request, body, err := decodeContent[Request](content)
		if err != nil || call == nil {
			router.MalformedCount.Add(1)
			call.cancelCall()
			return
		}
		handler(&Incoming[Request, Response]{Group: call.group, Request: request, Body: body, call: call})
	}
}

// Reply answers the call. It does nothing after an earlier reply or a cancellation.
func (i *Incoming[Request, Response]) Reply(response Response, body []byte) {
	i.sendReply(messageContent{value: &response, body: body})
}

// ReplyWithPrefix is Reply for a caller that accepts any prefix of the body, which is the concatenation
// of one or more parts. No part is copied: a caller on this node gets only the first.
func (i *Incoming[Request, Response]) ReplyWithPrefix(response Response, parts [][]byte) {
	i.sendReply(messageContent{value: &response, body: parts[0], optionalParts: parts[1:]})
}

// ReplyInBackground is Reply for a large response. It calls build, and encodes the result, off the loop.
func (i *Incoming[Request, Response]) ReplyInBackground(build func() Response) {
	var content messageContent
	router := i.call.router
	router.config.Loop.RunInBackground(func() {
		if !i.IsPending() {
			return
		}
		if content.value = new(build()); i.call.key.from != router.config.Name {
			content = messageContent{body: appendValue(nil, content.value)}
		}
	}, func() { i.sendReply(content) })
}

func (i *Incoming[Request, Response]) sendReply(content messageContent) {
	if !i.call.removeCall() {
		return
	}
	router, key := i.call.router, i.call.key
	if key.from == router.config.Name {
		router.config.Loop.Post(func() { router.finishCall(key.id, content, nil) })
	} else {
		router.sendMessage(key.from, header{Kind: kindReply, CallID: key.id}, content)
	}
}

// IsPending reports whether the call has been neither answered nor cancelled. It may be called from any goroutine.
func (i *Incoming[Request, Response]) IsPending() bool {
	return i.call != nil && !i.call.isRemoved.Load()
}

// OnCancel sets a callback for when the caller cancels or dies, or the group is resigned, before Reply.
func (i *Incoming[Request, Response]) OnCancel(callback func()) { i.call.onCancel = callback }

func (c *incoming) removeCall() bool {
	if c == nil || c.isRemoved.Swap(true) {
		return false
	}
	delete(c.router.incoming, c.key)
	c.router.incomingByGroup.removeCall(c)
	return true
}

func (c *incoming) cancelCall() {
	if c.removeCall() && c.onCancel != nil {
		c.onCancel()
	}
}

func (r *Router) acceptCall(from string, head header, request messageContent) {
	key, group := callKey{from, head.CallID}, head.Group
	if _, isServed := r.served[group]; !isServed || r.incoming[key] != nil {
		return
	}
	if rejection, isRejected := r.findRejection(head.Credential); isRejected {
		r.rejectCall(key, rejection)
		return
	}
	if r.pagedReplies[key] != nil {
		r.sendPage(key, head.Page)
		return
	}
	handler := r.handlers[head.Method]
	if handler == nil {
		r.MalformedCount.Add(1)
		return
	}
	call := &incoming{router: r, key: key}
	r.incoming[key] = call
	r.incomingByGroup.addCall(group, call)
	if head.Credential.Customer == 0 {
		handler(call, request)
		return
	}
	r.accepted.Add(head.Credential.Customer, int(cmp.Or(head.Cost, defaultCallCost)), func() {
		if !call.isRemoved.Load() {
			handler(call, request)
		}
	})
}

func (r *Router) rejectCall(key callKey, rejection messageKind) {
	if key.from == r.config.Name {
		r.finishCall(key.id, messageContent{}, rejectionErrors[rejection])
	} else {
		r.sendMessage(key.from, header{Kind: rejection, CallID: key.id}, messageContent{})
	}
}

func (r *Router) cancelCallsFrom(name string) {
	var calls []*incoming
	for key, call := range r.incoming {
		if key.from == name {
			calls = append(calls, call)
		}
	}
	cancelCallsInOrder(calls)
}

func cancelCallsInOrder(calls []*incoming) {
	slices.SortFunc(calls, func(a, b *incoming) int {
		return cmp.Or(cmp.Compare(a.key.from, b.key.from), cmp.Compare(a.key.id, b.key.id))
	})
	for _, call := range calls {
		call.cancelCall()
	}
}
