package test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// TestOutboxReachesBucketOnceDespiteKills shows that a store accepts the decrypted secret.
func TestDataDirectoriesHaveNoBucketSecret(t *testing.T) {
	f := startCluster(t, nil)
	store := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer store.Close()
	bucket := api.Bucket{URL: "s3://imagery/raw", Endpoint: store.URL, Region: "us-east-1", AccessKeyID: rand.Text(), SecretAccessKey: rand.Text()}
	_, err := f.operator.SetBucket(f.ctx, cluster.DemoCustomer, bucket)
	requireSuccess(t, err)
	settingCount := 0
	for _, node := range f.manifest.Nodes {
		_ = filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return nil
			}
			content, _ := os.ReadFile(path) // A running node may have replaced it.
			if bytes.Contains(content, []byte(bucket.AccessKeyID)) {
				settingCount++
			}
			if bytes.Contains(content, []byte(bucket.SecretAccessKey)) {
				t.Errorf("%s has the secret", path)
			}
			return nil
		})
	}
	if settingCount == 0 {
		t.Error("no file has the access key's ID, so the search shows nothing")
	}
}
