package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

func TestFileAboveTheDownlinkShareReachesBucketAcrossLeaders(t *testing.T) {
	f := startCluster(t, func(options *cluster.Options) {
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
	countObjects := func() (count int) {
		for info := range store.ListObjects(f.ctx, bucketName, minio.ListObjectsOptions{Recursive: true}) {
			if info.Err == nil && info.Size > 0 {
				count++
			}
		}
		return count
	}
	waitUntil(f.ctx, t, "a part is in the bucket", func() bool { return countObjects() > 0 })
	f.applyToNodes(f.KillNode, f.findShardLeader())
	f.waitForEvent("the file is stored", func(event api.Event) bool { return event.Kind == "stored" })
	waitUntil(f.ctx, t, "the parts are removed", func() bool { return countObjects() == 1 })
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
