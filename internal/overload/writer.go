package overload

import "slices"

// Writer admits the successive writes of one stream. Offsets count a FIN as one byte. It is not safe for concurrent use, and must not be copied after its first write.
type Writer struct {
	// Limiter may be nil.
	Limiter *Limiter
	// Request is that of the next write. Its Customer, Kind and Notify are set before the first call.
	Request Request

	admittedEnd uint64
	// isWaiting says that Request is not idle.
	isWaiting bool
	// unsaved has the admitted writes that have not been saved, in order. It starts in firstUnsaved, which saves a cache miss.
	unsaved      []admittedWrite
	firstUnsaved [1]admittedWrite
	// reopening is nil until the first CloseWindow. isClosed says that it is not idle.
	reopening *Request
	isClosed  bool
}

type admittedWrite struct {
	end uint64
	charge
}

// AdmitBytes returns the verdict on writing the stream up to end. The caller repeats the call after each Request.Notify.
func (w *Writer) AdmitBytes(end uint64) Verdict {
	l := w.Limiter
	if l == nil || end <= w.admittedEnd {
		w.withdrawRequest()
		return Admitted
	}
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.isClosed && w.reopening.verdict == Admitted { // The bytes take over its charge.
		w.isClosed, w.reopening.verdict = false, Idle
		finishedCost := l.window.finishedCost
		if l.removeCharge(w.reopening.charge, now); w.Request.verdict == Idle {
			l.window.finishedCost = finishedCost
			w.Request.charge = charge{owner: l.getCustomer(w.Request.Customer), cost: ComputeWriteCost(end - w.admittedEnd)}
			l.admitRequest(&w.Request, now)
		}
	}
	verdict := l.submitRequest(&w.Request, ComputeWriteCost(end-w.admittedEnd), now)
	if w.isWaiting = verdict != Admitted; !w.isWaiting {
		if len(w.unsaved) == 0 {
			w.unsaved = w.firstUnsaved[:0]
		}
		w.admittedEnd, w.unsaved, w.Request.verdict = end, append(w.unsaved, admittedWrite{end, w.Request.charge}), Idle
	}
	return verdict
}

// RecordSaved finishes the writes that end at or below saved.
func (w *Writer) RecordSaved(saved uint64) {
	if w.admittedEnd = max(w.admittedEnd, saved); len(w.unsaved) == 0 || w.unsaved[0].end > saved {
		return
	}
	l := w.Limiter
	now, count := l.readTime(), 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; count < len(w.unsaved) && w.unsaved[count].end <= saved; count++ {
		l.releaseCharge(w.unsaved[count].charge, now)
	}
	w.unsaved = slices.Delete(w.unsaved, 0, count)
}

// CloseWindow precedes an ACK, and reports whether that starts a pause, because the customer's next bytes would be refused.
// They then wait in their sender, which merges them and retransmits nothing.
func (w *Writer) CloseWindow() (isClosed bool) {
	l := w.Limiter
	if l == nil || w.isClosed || !l.mayThrottle.Load() {
		return false
	}
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.customersByID[w.Request.Customer]
	if c == nil || !l.isThrottled(c, now) {
		return false
	}
	if w.reopening == nil {
		w.reopening = &Request{Customer: c.id, Kind: KindDeferrable, Notify: w.Request.Notify}
	}
	l.submitRequest(w.reopening, 1, now)
	w.isClosed = true
	l.throttleCustomer(c, now)
	l.counters.RefusedRequests++
	return true
}

// GetWindowVerdict is Queued after CloseWindow, and then Admitted until the next bytes or ReleaseWindow. Those bytes do not wait.
func (w *Writer) GetWindowVerdict() Verdict {
	if !w.isClosed {
		return Idle
	}
	w.Limiter.mutex.Lock()
	defer w.Limiter.mutex.Unlock()
	return w.reopening.verdict
}

// ReleaseWindow withdraws a reopening, or frees the charge of one that has brought no bytes.
func (w *Writer) ReleaseWindow() {
	if !w.isClosed {
		return
	}
	l := w.Limiter
	now := l.readTime()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasAdmitted := w.reopening.verdict == Admitted
	w.reopening.leaveQueue()
	if w.isClosed, w.reopening.verdict = false, Idle; wasAdmitted {
		l.releaseCharge(w.reopening.charge, now)
	}
}

// Close finishes all writes, and withdraws the next one.
func (w *Writer) Close() {
	w.withdrawRequest()
	w.ReleaseWindow()
	w.RecordSaved(w.admittedEnd)
}

func (w *Writer) withdrawRequest() {
	if w.isWaiting {
		w.isWaiting = false
		w.Limiter.Finish(&w.Request)
	}
}
