package statemachine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// streamCapture is copy-on-write for the streams of one snapshot that is being encoded on another
// goroutine. Copying 100,000 streams at once held the loop for longer than an election timeout.
type streamCapture struct {
	mutex sync.Mutex
	// originals has the captured value of each stream that was modified since. It is nil once the snapshot is encoded.
	originals map[*custody.Stream]*custody.Stream
}

func (m *Machine) startCapture() *streamCapture {
	capture := &streamCapture{originals: map[*custody.Stream]*custody.Stream{}}
	m.preserveStream(&custody.Stream{}) // This removes the finished captures of an idle shard.
	m.captures = append(m.captures, capture)
	return capture
}

// preserveStream copies a stream for the snapshots in progress. Its only callers are loadStream and
// updateStream, through one of which a transaction reaches every stream that it modifies.
func (m *Machine) preserveStream(stream *custody.Stream) {
	m.captures = slices.DeleteFunc(m.captures, func(capture *streamCapture) bool {
		capture.mutex.Lock()
		defer capture.mutex.Unlock()
		if capture.originals != nil && capture.originals[stream] == nil {
			capture.originals[stream] = new(*stream)
		}
		return capture.originals == nil
	})
}

// copyStream stores the captured value of stream in destination, and returns that.
func (c *streamCapture) copyStream(destination, stream *custody.Stream) *custody.Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*destination = *cmp.Or(c.originals[stream], stream)
	return destination
}

func (c *streamCapture) finishCapture() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.originals = nil
}
