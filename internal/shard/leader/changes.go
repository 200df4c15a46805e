package leader

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// ChangeNotifier batches notifications, so that the link sees each batch of commands as one change.
type ChangeNotifier struct {
	onStream    func(number uint64)
	onDatagrams func()

	changed, spare                   []uint64
	hasNewDatagrams, isGrowthIgnored bool
	notifyTimer                      loop.Timer
}

func newChangeNotifier(target loop.Loop) *ChangeNotifier {
	n := &ChangeNotifier{onStream: func(uint64) {}, onDatagrams: func() {}}
	n.notifyTimer = target.NewTimer(n.flushNotifications)
	return n
}

func (n *ChangeNotifier) Subscribe(onStream func(number uint64), onDatagrams func()) {
	n.onStream, n.onDatagrams = onStream, onDatagrams
}

func (n *ChangeNotifier) NotifyLink(number uint64) {
	n.changed = append(n.changed, number)
	loop.ArmTimer(n.notifyTimer, 0)
}

// IgnoreBacklogGrowth implements link.Store. It spares most small writes a run of their spacecraft's link.
func (n *ChangeNotifier) IgnoreBacklogGrowth(isIgnored bool) { n.isGrowthIgnored = isIgnored }

// NotifyBacklogGrowth is NotifyLink for a plain append.
func (n *ChangeNotifier) NotifyBacklogGrowth(number uint64) {
	if !n.isGrowthIgnored {
		n.NotifyLink(number)
	}
}

func (n *ChangeNotifier) NotifyDatagrams() {
	n.hasNewDatagrams = true
	loop.ArmTimer(n.notifyTimer, 0)
}

func (n *ChangeNotifier) flushNotifications() {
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
