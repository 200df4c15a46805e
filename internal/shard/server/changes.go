package server

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// changeNotifier batches notifications, so that the link sees each batch of commands as one change.
type changeNotifier struct {
	onStream    func(number uint64)
	onDatagrams func()

	changed, spare  []uint64
	hasNewDatagrams bool
	notifyTimer     loop.Timer
}

func newChangeNotifier(target loop.Loop) *changeNotifier {
	n := &changeNotifier{onStream: func(uint64) {}, onDatagrams: func() {}}
	n.notifyTimer = target.NewTimer(n.flushNotifications)
	return n
}

func (n *changeNotifier) Subscribe(onStream func(number uint64), onDatagrams func()) {
	n.onStream, n.onDatagrams = onStream, onDatagrams
}

func (n *changeNotifier) notifyLink(number uint64) {
	n.changed = append(n.changed, number)
	loop.ArmTimer(n.notifyTimer, 0)
}

func (n *changeNotifier) notifyDatagrams() {
	n.hasNewDatagrams = true
	loop.ArmTimer(n.notifyTimer, 0)
}

func (n *changeNotifier) flushNotifications() {
	slices.Sort(n.changed)
	changed, hasNewDatagrams := slices.Compact(n.changed), n.hasNewDatagrams
	n.changed, n.hasNewDatagrams = n.spare[:0], false
	for _, number := range changed {
		n.onStream(number)
	}
	if n.spare = changed; hasNewDatagrams {
		n.onDatagrams()
	}
}
