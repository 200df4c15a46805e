package test

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/node"
)

var largePassMiB = flag.Int("largepass.mib", 96, "the volume of TestLargePassWithoutABackhaulReachesTheBucket, which needs twice that in TMPDIR; 9216 exceeds 512 parts")

func TestLargePassWithoutABackhaulReachesTheBucket(t *testing.T) {
	const fileBytes = 48 << 20
	fileCount := *largePassMiB << 20 / fileBytes
	totalBytes := int64(fileCount) * fileBytes
	f := startRecorderCluster(t, 2*totalBytes)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+time.Duration(fileCount)*5*time.Second)
	defer cancel()
	f.ctx = ctx
	b := startMockBucket(f)
	f.startPassWithoutBackhaul(80 * fastBPS)
	content := generateContent(fileBytes)
	digest := sha256.Sum256(content)
	f.addOutboxFile("../original", content, time.Hour)
	for index := range fileCount {
		name := fmt.Sprint("scene-", index)
		b.expected[name] = digest
		requireSuccess(t, os.Link(f.getOutboxPath("../original"), f.getOutboxPath(name)))
	}
	start, recordedBytes, changedAt := time.Now(), int64(0), time.Now()
	waitUntil(ctx, t, "the recorder has all files", func() bool {
		if _, sizeBytes := f.listSegmentFiles(); sizeBytes != recordedBytes {
			recordedBytes, changedAt = sizeBytes, time.Now()
		}
		return recordedBytes > totalBytes && time.Since(changedAt) > 3*time.Second
	})
	t.Logf("the recorder has %d bytes after %s", recordedBytes, changedAt.Sub(start))
	if b.countObjects() > 0 || !f.isInOutbox("scene-0") {
		t.Fatal("a file was stored or confirmed without a backhaul")
	}

	f.applyToNodes(f.KillNode, "gs-01") // Only the recorder can deliver the files now.
	start = time.Now()
	requireSuccess(t, f.SetPartition(ctx, firstRecorder, node.Partition{}))
	waitUntil(ctx, t, "the bucket has all files", func() bool { return b.countObjects() == fileCount })
	t.Logf("the bucket has them after %s, of which %.0f bytes went to the replicas", time.Since(start), f.sumGatewayCounter("shard_stored_received_bytes_total"))
	f.waitForEmptyRecorder()
	f.replacePlan(buildContact("gs-02", time.Now(), time.Hour, fastBPS))
	b.requireEachFileOnce()
}
