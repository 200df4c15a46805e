package lifetime

// SlotPool limits the calls in flight. It serves its requests in order.
type SlotPool struct {
	FreeCount  int
	waiting    []slotRequest
	isStarting bool
}

type slotRequest struct {
	owner *Scope
	count int
	start func(free func())
}

// AcquireSlots calls start once count slots are free, unless owner has ended by then. free may be called repeatedly.
func (p *SlotPool) AcquireSlots(owner *Scope, count int, start func(free func())) {
	p.waiting = append(p.waiting, slotRequest{owner, count, start})
	p.startWaiting()
}

func (p *SlotPool) startWaiting() {
	if p.isStarting {
		return
	}
	for p.isStarting = true; len(p.waiting) > 0 && (p.waiting[0].count <= p.FreeCount || p.waiting[0].owner.IsEnded); {
		next := p.waiting[0]
		if p.waiting[0], p.waiting = (slotRequest{}), p.waiting[1:]; next.owner.IsEnded {
			continue
		}
		p.FreeCount -= next.count
		next.start(func() {
			p.FreeCount, next.count = p.FreeCount+next.count, 0
			p.startWaiting()
		})
	}
	p.isStarting = false
}
