package test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

const bucketName, bucketAccessKey, bucketSecret = "imagery", "test-access-key", "test-secret-key"

// objectStore is a SeaweedFS server on loopback.
type objectStore struct {
	*minio.Client
	fixture   *fixture
	arguments []string
	process   *child
}

func startObjectStore(f *fixture) *objectStore {
	directory := f.t.TempDir()
	identities := fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, bucketAccessKey, bucketSecret)
	// On an address of its own, the server's default ports are free, also across a restart.
	address := fmt.Sprintf("127.251.%d.%d", 1+rand.IntN(250), 1+rand.IntN(250))
	store := &objectStore{fixture: f, arguments: []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=" + address, "-master.peers=none", "-master.electionTimeout=1s", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=" + filepath.Join(directory, "f"),
		"-s3", "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(directory, "s"), "-s3.config=" + writeFile(f.t, directory, "s3.json", identities),
	}}
	// The server names a Unix socket in /tmp after each gRPC port, whatever its address, so concurrent servers need different ones.
	var firstPort int
	waitUntil(f.ctx, f.t, "a UDP socket reserves the first gRPC port", func() bool {
		firstPort = 20_000 + 4*rand.IntN(3000)
		reservation, err := net.ListenPacket("udp4", fmt.Sprint("127.251.0.1:", firstPort))
		if err == nil {
			f.t.Cleanup(func() { _ = reservation.Close() })
		}
		return err == nil
	})
	for index, component := range []string{"master", "volume", "filer", "s3"} {
		store.arguments = append(store.arguments, fmt.Sprintf("-%s.port.grpc=%d", component, firstPort+index))
		f.t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", component, firstPort+index)) })
	}
	var err error
	store.Client, err = minio.New(address+":8333", &minio.Options{
		Creds: credentials.NewStaticV4(bucketAccessKey, bucketSecret, ""), Region: "us-east-1", MaxRetries: 1, Transport: &http.Transport{},
	})
	requireSuccess(f.t, err)
	store.startProcess()
	waitUntil(f.ctx, f.t, "the bucket exists", func() bool {
		_ = store.MakeBucket(f.ctx, bucketName, minio.MakeBucketOptions{})
		isPresent, _ := store.BucketExists(f.ctx, bucketName)
		return isPresent
	})
	return store
}

func (s *objectStore) startProcess() {
	s.process = startChild(s.fixture.t, exec.Command(findTool(s.fixture.t, "weed"), s.arguments...))
}

func (s *objectStore) killProcess() {
	requireSuccess(s.fixture.t, s.process.Process.Kill())
	<-s.process.exited
}

func (s *objectStore) runCLI(profile, secret string, expectedExitCode int, arguments ...string) {
	command := s.fixture.buildCLICommand(profile, append(arguments, "--endpoint", s.EndpointURL().String())...)
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID="+bucketAccessKey, "AWS_SECRET_ACCESS_KEY="+secret, "AWS_SESSION_TOKEN=", "PASSVPN_STATE_DIR="+s.fixture.t.TempDir())
	if output := startChild(s.fixture.t, command).requireExitCode(s.fixture.t, expectedExitCode).stdout.String(); strings.Contains(output, secret) {
		s.fixture.t.Errorf("the output has the secret key: %s", output)
	}
}

func (s *objectStore) requireObjects(prefix string, expected map[string][]byte) {
	f, objectCount := s.fixture, 0
	for info := range s.ListObjects(f.ctx, bucketName, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		object, err := s.GetObject(f.ctx, bucketName, info.Key, minio.GetObjectOptions{})
		requireSuccess(f.t, errors.Join(info.Err, err))
		content, err := io.ReadAll(object)
		requireSuccess(f.t, errors.Join(err, object.Close()))
		requireEqualBytes(f.t, info.Key, content, expected[strings.TrimPrefix(info.Key, prefix+"/demo.sat-001/")])
		objectCount++
	}
	if objectCount != len(expected) {
		f.t.Fatalf("%s has %d objects, expected %d", prefix, objectCount, len(expected))
	}
}

func TestOutboxReachesBucketOnceDespiteKills(t *testing.T) {
	f := startCluster(t, nil)
	store, outbox, files := startObjectStore(f), filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "outbox"), map[string][]byte{}
	for index, byteCount := range append([]int{0, 1 << 20, 17 << 20, 33 << 20}, slices.Repeat([]int{4096}, 600)...) {
		name := fmt.Sprintf("scene %d+é.raw", index)
		files[name] = generateContent(byteCount + index)
		writeFile(t, outbox, name, files[name])
	}
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	waitUntil(f.ctx, t, "the outbox is empty", func() bool {
		entries, _ := os.ReadDir(outbox)
		return len(entries) == 0
	})
	store.runCLI(f.manifest.EngineerProfile, bucketSecret, 0, "receive", "s3://imagery/received")
	store.requireObjects("received", files)

	arguments := []string{"bucket", "set", cluster.DemoCustomer, "s3://imagery/exported", "--json"}
	store.runCLI(f.manifest.OperatorProfile, "wrong-secret", 1, arguments...)
	leader := f.findShardLeader()
	store.runCLI(f.manifest.OperatorProfile, bucketSecret, 0, arguments...)
	store.killProcess()
	files["later"] = generateContent(100)
	writeFile(t, outbox, "later", files["later"])
	f.waitForEvent("the failure is reported", func(event api.Event) bool { return event.Kind == "store_failed" })
	store.startProcess()
	f.waitForEvent("a file is stored", func(event api.Event) bool { return event.Kind == "stored" })
	f.applyToNodes(f.KillNode, leader)
	store.killProcess()
	store.startProcess()

	var storedCount int
	waitUntil(f.ctx, t, "all files are stored and released", func() bool {
		list, listErr := f.operator.ListStreams(f.ctx, client.StreamFilter{IsPending: true})
		page, err := f.operator.ListEvents(f.ctx, client.EventFilter{Limit: 10_000})
		storedCount = len(slices.DeleteFunc(page.Events, func(event api.Event) bool { return event.Kind != "stored" }))
		return listErr == nil && err == nil && len(list.Streams) == 0 && storedCount >= len(files)
	})
	if store.requireObjects("exported", files); storedCount != len(files) {
		t.Errorf("there are %d stored events, expected %d", storedCount, len(files))
	}
}
