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
	start := time.Now()
	waitUntil(ctx, t, "the recorder has all files", func() bool {
		_, sizeBytes := f.listSegmentFiles()
		return sizeBytes > totalBytes
	})
	t.Logf("the recorder has %d bytes after %s", totalBytes, time.Since(start))
	if b.countObjects() > 0 || !f.isInOutbox("scene-0") {
		t.Fatal("a file was stored or confirmed without a backhaul")
	}

	start = time.Now() // The station stays cut off, so only the recorder can deliver the files.
	requireSuccess(t, f.SetPartition(ctx, firstRecorder, node.Partition{}))
	waitUntil(ctx, t, "the bucket has all files", func() bool { return b.countObjects() == fileCount })
	t.Logf("the bucket has them after %s, of which %.0f bytes went to the replicas", time.Since(start), f.sumGatewayCounter("shard_stored_received_bytes_total"))
	f.applyToNodes(f.KillNode, "gs-01")
	f.waitForEmptyRecorder()
	f.replacePlan(buildContact("gs-02", time.Now(), time.Hour, fastBPS))
	b.requireEachFileOnce()
}
