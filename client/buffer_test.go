package client

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func TestBytesThatAnEarlierAttemptSavedAreFreedOnceResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buffer := newSendBuffer(io.MultiReader(strings.NewReader("command"), iotest.ErrReader(io.ErrNoProgress)), 0, nil)
		synctest.Wait()
		body := &requestBody{buffer: buffer}
		body.markSaved(7)
		if byteCount, err := body.Read(make([]byte, 10)); byteCount != 7 || err != nil {
			t.Fatalf("Read = %d, %v; expected 7 bytes", byteCount, err)
		}
		if err := buffer.getSourceFailure(); err == nil || buffer.savedBytes != 7 {
			t.Errorf("savedBytes is %d and the failure %v, expected 7 and that of the source", buffer.savedBytes, err)
		}
	})
}
