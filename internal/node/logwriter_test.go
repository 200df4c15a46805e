package node

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedLogReaderBlocksNoWriterAndLearnsOfDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 7
		const retainedCount = 1 + maxQueuedLogBytes/lineBytes
		source, output := io.Pipe()
		writer, line := &logWriter{output: output}, strings.Repeat("x", lineBytes-1)+"\n"
		for range retainedCount + droppedCount {
			_, _ = writer.Write([]byte(line))
		}
		reader := bufio.NewReader(source)
		for index := range retainedCount {
			if actual, _ := reader.ReadString('\n'); actual != line {
				t.Fatalf("line %d is %q", index, actual)
			}
		}
		if actual, _ := reader.ReadString('\n'); !strings.HasSuffix(actual, "dropped_line_count=7\n") {
			t.Errorf("the last line is %q, expected a count of %d", actual, droppedCount)
		}
	})
}
