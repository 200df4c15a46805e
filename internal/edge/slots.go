package edge

// slotPool limits the calls in flight. It serves its requests in order.
type slotPool struct {
	freeCount  int
	waiting    []slotRequest
	isStarting bool
}

type slotRequest struct {
	owner *lifetime
	count int
	start func(free func())
}

// acquireSlots calls start once count slots are free, unless owner has ended by then. free may be called repeatedly.
func (p *slotPool) acquireSlots(owner *lifetime, count int, start func(free func())) {
	p.waiting = append(p.waiting, slotRequest{owner, count, start})
	p.startWaiting()
}

func (p *slotPool) startWaiting() {
	if p.isStarting {
		return
	}
	for p.isStarting = true; len(p.waiting) > 0 && (p.waiting[0].count <= p.freeCount || p.waiting[0].owner.isEnded); {
		next := p.waiting[0]
		if p.waiting[0], p.waiting = (slotRequest{}), p.waiting[1:]; next.owner.isEnded {
			continue
		}
		p.freeCount -= next.count
		next.start(func() {
			p.freeCount, next.count = p.freeCount+next.count, 0
			p.startWaiting()
		})
	}
	p.isStarting = false
}
