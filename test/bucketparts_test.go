package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// countObjects includes the parts.
func (s *objectStore) countObjects() (count int) {
	for info := range s.ListObjects(s.fixture.ctx, bucketName, minio.ListObjectsOptions{Recursive: true}) {
		if info.Err == nil && info.Size > 0 {
			count++
		}
	}
	return count
}

func TestFileAboveTheDownlinkShareReachesBucketAcrossLeaders(t *testing.T) {
	f := startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft[0].DownlinkLimitBytes = 16 << 30
		for index := range 200 { // The share is then about 80 MiB.
			name := fmt.Sprint("customer-", index)
			options.Fleet.Customers = append(options.Fleet.Customers, fleet.Customer{Name: name})
			options.Fleet.Spacecraft[0].Customers = append(options.Fleet.Spacecraft[0].Customers, name)
		}
	})
	store, files := startObjectStore(f), map[string][]byte{"strip.raw": generateContent(120 << 20)}
	store.runCLI(f.manifest.OperatorProfile, bucketSecret, 0, "bucket", "set", cluster.DemoCustomer, "s3://imagery/exported")
	writeFile(t, filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "outbox"), "strip.raw", files["strip.raw"])
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	waitUntil(f.ctx, t, "a part is in the bucket", func() bool { return store.countObjects() > 0 })
	f.applyToNodes(f.KillNode, f.findShardLeader())
	f.waitForEvent("the file is stored", func(event api.Event) bool { return event.Kind == "stored" })
	waitUntil(f.ctx, t, "the parts are removed", func() bool { return store.countObjects() == 1 })
	store.requireObjects("exported", files)
}

func TestBucketChangeNeedsTheMovedParts(t *testing.T) {
	f := startCluster(t, nil)
	store := startObjectStore(f)
	setBucket := func(prefix string, expectedExitCode int) {
		store.runCLI(f.manifest.OperatorProfile, bucketSecret, expectedExitCode, "bucket", "set", cluster.DemoCustomer, "s3://imagery/"+prefix)
	}
	createPart := func(prefix string) {
		waitUntil(f.ctx, t, "the store has the part", func() bool {
			_, err := store.PutObject(f.ctx, bucketName, prefix+"/.passvpn-parts/1-1/1-3.A@demo.sat-001", strings.NewReader("part"), 4, minio.PutObjectOptions{})
			return err == nil
		})
	}
	setBucket("previous", 0)
	createPart("previous")
	setBucket("previous", 0)
	setBucket("next", 1)
	createPart("next")
	setBucket("next", 0)
}

func TestCopiedPartsCompleteAFileWhoseOtherPartsHaveLeftTheInbox(t *testing.T) {
	f := startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft[0].DownlinkLimitBytes = 16 << 30
		for index := range 200 { // The share is then about 80 MiB.
			name := fmt.Sprint("customer-", index)
			options.Fleet.Customers = append(options.Fleet.Customers, fleet.Customer{Name: name})
			options.Fleet.Spacecraft[0].Customers = append(options.Fleet.Spacecraft[0].Customers, name)
		}
	})
	store, content := startObjectStore(f), generateContent(120<<20)
	files, outbox := map[string][]byte{"first.raw": content, "second.raw": content[1:]}, filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "outbox")
	listParts := func() (keys []string) {
		for info := range store.ListObjects(f.ctx, bucketName, minio.ListObjectsOptions{Prefix: "previous/.passvpn-parts/", Recursive: true}) {
			if info.Err == nil && info.Size > 0 {
				keys = append(keys, info.Key)
			}
		}
		return keys
	}
	waitForFile := func(name string) {
		f.waitForEvent(name, func(event api.Event) bool { return event.Kind == "stored" && strings.HasSuffix(event.Path, name) })
	}
	// The first parts move in a gap, so that the file cannot complete before the bucket changes.
	firstPath := writeFile(t, outbox, "first.raw", files["first.raw"])
	waitUntil(f.ctx, t, "the agent has written all eight parts", func() bool {
		records, _ := filepath.Glob(filepath.Join(outbox, "..", ".passvpn", "partial", "stream-*"))
		return len(records) == 8
	})
	requireSuccess(t, os.Remove(firstPath)) // The agent would send the parts of the previous bucket again.
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	waitUntil(f.ctx, t, "the inbox is paused", func() bool {
		list, _ := f.operator.ListStreams(f.ctx, client.StreamFilter{})
		return slices.ContainsFunc(list.Streams, func(listed api.Stream) bool {
			stream, err := f.operator.GetStream(f.ctx, listed.ID)
			return err == nil && stream.IsReplyPaused
		})
	})
	f.replacePlan(buildContact("gs-01", time.Now().Add(2*time.Hour), time.Hour, 10*fastBPS))
	waitUntil(f.ctx, t, "the pass has ended", func() bool {
		list, err := f.operator.ListRoutes(f.ctx, "")
		return err == nil && len(list.Routes) == 0
	})
	store.runCLI(f.manifest.OperatorProfile, bucketSecret, 0, "bucket", "set", cluster.DemoCustomer, "s3://imagery/previous")
	waitUntil(f.ctx, t, "a part has left the inbox", func() bool {
		list, _ := f.operator.ListStreams(f.ctx, client.StreamFilter{})
		return slices.ContainsFunc(list.Streams, func(stream api.Stream) bool { return stream.ReplyDeliveredBytes > 0 })
	})
	startChild(t, f.buildCLICommand(f.manifest.OperatorProfile, "bucket", "remove", cluster.DemoCustomer)).requireExitCode(t, 0)
	store.runCLI(f.manifest.OperatorProfile, bucketSecret, 0, "bucket", "set", cluster.DemoCustomer, "s3://imagery/next")
	writeFile(t, outbox, "second.raw", files["second.raw"]) // It pauses the inbox, which moves the rest of first.raw.
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	waitForFile("second.raw")
	time.Sleep(3 * time.Second) // An exporter that depends on the inbox has then ended.
	for _, key := range listParts() {
		_, err := store.CopyObject(f.ctx, minio.CopyDestOptions{Bucket: bucketName, Object: "next" + strings.TrimPrefix(key, "previous")}, minio.CopySrcOptions{Bucket: bucketName, Object: key})
		requireSuccess(t, err)
	}
	waitForFile("first.raw")
	waitUntil(f.ctx, t, "the parts are removed", func() bool {
		isEmpty := true
		for range store.ListObjects(f.ctx, bucketName, minio.ListObjectsOptions{Prefix: "next/.passvpn-parts/", Recursive: true}) {
			isEmpty = false
		}
		return isEmpty
	})
	store.requireObjects("next", files)
}
