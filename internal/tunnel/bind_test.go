package tunnel

import (
	"testing"
	"time"
)

func TestSocketIsBackloggedWhileItsReadsStayFull(t *testing.T) {
	var detector backlogDetector
	p, start := newPort(), time.Now()
	for index, read := range []struct {
		elapsed              time.Duration
		isFull, isBacklogged bool
	}{{0, false, false}, {time.Minute, true, false}, {time.Minute + backlogTimeout, true, true}, {2 * time.Minute, true, true}, {2 * time.Minute, false, false}} {
		if detector.recordRead(p, start.Add(read.elapsed), read.isFull); p.IsBacklogged() != read.isBacklogged {
			t.Errorf("IsBacklogged is %t after read %d", p.IsBacklogged(), index)
		}
	}
}
