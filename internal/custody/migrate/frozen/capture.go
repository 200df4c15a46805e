package frozen

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// streamCapture is copy-on-write for the streams of one snapshot that is being encoded on another
// goroutine. Copying 100,000 streams at once held the loop for longer than an election timeout.
type streamCapture struct {
	mutex sync.Mutex
	// originals has the captured value of each stream that was modified since. It is nil once the snapshot is encoded.
	originals map[*Stream]*Stream
	// current is the encoder's copy, so that it allocates nothing while it holds the mutex.
	current Stream
}

func (m *Machine) startCapture() *streamCapture {
	capture := &streamCapture{originals: map[*Stream]*Stream{}}
	m.preserveStream(&Stream{}) // This removes the finished captures of an idle shard.
	m.captures = append(m.captures, capture)
	return capture
}

// preserveStream copies a stream for the snapshots in progress. Its only callers are loadStream and
// updateStream, through one of which a transaction reaches every stream that it modifies.
func (m *Machine) preserveStream(stream *Stream) {
	m.captures = slices.DeleteFunc(m.captures, func(capture *streamCapture) bool {
		capture.mutex.Lock()
		defer capture.mutex.Unlock()
		if capture.originals != nil && capture.originals[stream] == nil {
			capture.originals[stream] = new(*stream)
		}
		return capture.originals == nil
	})
}

// copyStream returns the captured value of stream, which is valid until the next call.
func (c *streamCapture) copyStream(stream *Stream) *Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current = *cmp.Or(c.originals[stream], stream)
	return &c.current
}

func (c *streamCapture) appendStream(encoded []byte, stream *Stream) []byte {
	return wire.AppendEncoded(encoded, c.copyStream(stream))
}

func (c *streamCapture) finishCapture() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.originals = nil
}
