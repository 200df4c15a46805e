package protocol

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"testing"
)

// The blob store finds equal content by the digest of its compressed form.
func TestCompressedFileIsTheSameOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var content []byte
	for index := 0; len(content) < 5*fileWindowBytes; index++ {
		content = append(fmt.Append(content, index*index), make([]byte, 4000)...)
	}
	var outputs [2]bytes.Buffer
	for index, coreCount := range []int{1, maxEncoderCount} {
		runtime.GOMAXPROCS(coreCount)
		if err := CompressFile(&outputs[index], io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(outputs[0].Bytes(), outputs[1].Bytes()) {
		t.Errorf("the outputs have %d and %d bytes, expected equal ones", outputs[0].Len(), outputs[1].Len())
	}
}
