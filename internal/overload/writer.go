package overload

import "slices"

// Writer admits the successive writes of one stream. Offsets count a FIN as one byte. It is not safe for concurrent use.
type Writer struct {
	// Limiter may be nil.
	Limiter *Limiter
	// Request is that of the next write. Its Customer, Kind and Notify are set before the first call.
	Request Request

	admittedEnd uint64
	// isWaiting says that Request is not idle.
	isWaiting bool
	// unsaved has the admitted writes that have not been saved, in order.
	unsaved []admittedWrite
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
	verdict := l.submitRequest(&w.Request, ComputeWriteCost(end-w.admittedEnd), now)
	if w.isWaiting = verdict != Admitted; !w.isWaiting {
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

// Close finishes all writes, and withdraws the next one.
func (w *Writer) Close() {
	w.withdrawRequest()
	w.RecordSaved(w.admittedEnd)
}

func (w *Writer) withdrawRequest() {
	if w.isWaiting {
		w.isWaiting = false
		w.Limiter.Finish(&w.Request)
	}
}
