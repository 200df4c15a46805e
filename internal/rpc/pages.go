package rpc

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// A reply above pageBytes stays with the leader, and the caller repeats its call for each page, so that one is in flight at a time.

const (
	pageBytes = 4 << 20
	// pagedReplyTimeout frees a reply whose caller has died, or whose cancellation was lost.
	pagedReplyTimeout = time.Minute
)

// pageID names the reply too, because a call that is handled again may get another.
type pageID struct{ reply, index uint64 }

type pagedReply struct {
	id      uint64
	encoded []byte
	timer   loop.Timer
}

func (r *Router) startPagedReply(key callKey, encodedValue []byte, content messageContent) {
	reply := &pagedReply{id: r.config.Random.Uint64(), encoded: content.body}
	if len(encodedValue)+len(content.optionalParts) > 0 { // Otherwise ReplyInBackground has done the copying, off the loop.
		reply.encoded = slices.Concat(append([][]byte{encodedValue, content.body}, content.optionalParts...)...)
	}
	reply.timer, r.pagedReplies[key] = r.config.Loop.NewTimer(func() { r.dropPagedReply(key) }), reply
	r.sendPage(key, pageID{})
}

// sendPage starts again if page is not of the reply to key.
func (r *Router) sendPage(key callKey, page pageID) {
	reply := r.pagedReplies[key]
	if page.reply != reply.id || page.index > uint64(len(reply.encoded)/pageBytes) {
		page = pageID{reply: reply.id}
	}
	head, rest := header{Kind: kindPage, CallID: key.id, Page: page}, reply.encoded[page.index*pageBytes:]
	if reply.timer.Reset(pagedReplyTimeout); len(rest) <= pageBytes {
		head.Kind = kindLastPage
		r.dropPagedReply(key)
	}
	r.sendMessage(key.from, head, messageContent{body: rest[:min(len(rest), pageBytes)]})
}

func (r *Router) dropPagedReply(key callKey) {
	if reply := r.pagedReplies[key]; reply != nil {
		reply.timer.Stop()
		delete(r.pagedReplies, key)
	}
}

func (c *outgoing) getNextPage() pageID { return pageID{c.replyID, uint64(len(c.pages))} }

func (r *Router) receivePage(head *header, page []byte) {
	call := r.outgoing[head.CallID]
	if call != nil && head.Page.index == 0 && head.Page.reply != call.replyID {
		call.replyID, call.pages = head.Page.reply, nil
	}
	if call == nil || head.Page != call.getNextPage() {
		return
	}
	if call.pages = append(call.pages, page); head.Kind == kindLastPage {
		r.finishCall(call.id, messageContent{pages: call.pages}, nil)
		return
	}
	if call.timer != nil {
		call.timer.Reset(call.timeout)
	}
	r.sendCall(call)
}
