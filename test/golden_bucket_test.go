package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file writes and checks a second archive for each release from 0.4 on, whose customer has a bucket.
// The file divided.raw has its first part in the bucket and the others in the inbox, and on-board.raw waits on the spacecraft.

const goldenBucketName, goldenFileBytes = "bucket.json", 40 << 20

type goldenBucket struct {
	// Address is that of the endpoint in the gateways' registry.
	Address string
	Objects []goldenObject
}

type goldenObject struct {
	Key      string
	Metadata map[string]string
	Content  []byte
}

// serveProxy passes the requests that isAllowed accepts to the store. It waits while another test run has address.
func (s *objectStore) serveProxy(address string, isAllowed func(*http.Request) bool) {
	var listener net.Listener
	waitUntil(s.fixture.ctx, s.fixture.t, address+" is free", func() bool {
		listener, _ = net.Listen("tcp", address)
		return listener != nil
	})
	proxy := httputil.NewSingleHostReverseProxy(s.EndpointURL())
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isAllowed(request) {
			proxy.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})}
	go server.Serve(listener) //nolint:errcheck // It ends with the test.
	s.fixture.t.Cleanup(func() { _ = server.Close() })
}

func (s *objectStore) putObject(object goldenObject) {
	waitUntil(s.fixture.ctx, s.fixture.t, "the store has "+object.Key, func() bool {
		_, err := s.PutObject(s.fixture.ctx, bucketName, object.Key, bytes.NewReader(object.Content), int64(len(object.Content)), minio.PutObjectOptions{UserMetadata: object.Metadata})
		return err == nil
	})
}

func (s *objectStore) readObjects() (objects []goldenObject) {
	for listed := range s.ListObjects(s.fixture.ctx, bucketName, minio.ListObjectsOptions{Recursive: true}) {
		object, err := s.GetObject(s.fixture.ctx, bucketName, listed.Key, minio.GetObjectOptions{})
		requireSuccess(s.fixture.t, errors.Join(listed.Err, err))
		info, statErr := object.Stat()
		content, err := io.ReadAll(object)
		requireSuccess(s.fixture.t, errors.Join(statErr, err, object.Close()))
		objects = append(objects, goldenObject{Key: listed.Key, Metadata: info.UserMetadata, Content: content})
	}
	return objects
}

func writeGoldenBucketArchive(t *testing.T, path string) {
	w := newGoldenWriter(t)
	for _, name := range goldenGateways {
		w.setNodeSetting(name, "bucket_networks", []string{"127.0.0.0/8"})
	}
	w.engineer = w.startGroundNodes()
	stopPayload, store := w.startSpacecraftWithAgent("sat-001"), startObjectStore(w.fixture)
	bucket := goldenBucket{Address: fmt.Sprintf("127.252.%d.%d:8333", 1+rand.IntN(250), 1+rand.IntN(250))}
	store.putObject(goldenObject{Key: "unrelated", Content: []byte("The first upload creates the store's volumes.")})
	var isFailing atomic.Bool
	var firstPartPath atomic.Value
	store.serveProxy(bucket.Address, func(request *http.Request) bool {
		if request.Method == http.MethodPut && request.ContentLength > 1<<20 && strings.Contains(request.URL.Path, ".passvpn-parts/") {
			firstPartPath.CompareAndSwap(nil, request.URL.Path)
		}
		return !isFailing.Load() || request.Method != http.MethodPut || firstPartPath.Load() == request.URL.Path
	})
	command := w.buildCLICommand(w.getProfilePath("operator"), "bucket", "set", "acme", "s3://imagery/exported", "--endpoint", "http://"+bucket.Address)
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID="+bucketAccessKey, "AWS_SECRET_ACCESS_KEY="+bucketSecret, "AWS_SESSION_TOKEN=")
	startChild(t, command).requireExitCode(t, 0)
	isFailing.Store(true)
	outbox := filepath.Join(w.getPayloadDirectory("sat-001"), "outbox")
	w.runPass("sat-001", 10*fastBPS, func() {
		writeFile(t, outbox, "divided.raw", buildGoldenContent("divided.raw", goldenFileBytes))
		waitUntil(w.ctx, t, "the inbox has the other two parts of divided.raw", func() bool {
			list, _ := w.operator.ListStreams(w.ctx, client.StreamFilter{IsPending: true})
			return len(slices.DeleteFunc(list.Streams, func(stream api.Stream) bool {
				return !stream.IsReplyComplete || stream.DevicePort != fleet.DefaultInboxPort
			})) == 2
		})
	})
	writeFile(t, outbox, "on-board.raw", buildGoldenContent("on-board.raw", goldenFileBytes))
	time.Sleep(20 * time.Second) // No interface shows the bytes on board.
	requireSuccess(t, store.RemoveObject(w.ctx, bucketName, "unrelated", minio.RemoveObjectOptions{}))
	if bucket.Objects = store.readObjects(); len(bucket.Objects) != 1 {
		t.Fatalf("the bucket has %d objects, expected one part", len(bucket.Objects))
	}
	requireSuccess(t, deploy.WriteJSONFile(filepath.Join(w.root, goldenBucketName), bucket))
	w.writeArchive(path, stopPayload)
}

// restoreModificationTimes takes them from the agent's records of progress. An archive rounds them, and a file with another time is another file.
func restoreModificationTimes(t *testing.T, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, ".passvpn", "partial", "[0-9a-f]*"))
	for _, path := range paths {
		var progress struct {
			File       struct{ Path string }
			ModifiedAt int64
		}
		_, err := wire.Decode(readFile(t, path), &progress)
		requireSuccess(t, errors.Join(err, os.Chtimes(filepath.Join(directory, "outbox", progress.File.Path), time.Time{}, time.Unix(0, progress.ModifiedAt))))
	}
}

func TestGoldenPartsAreJoinedInBucket(t *testing.T) {
	if *goldenRelease != "" {
		t.Run("write", func(t *testing.T) { writeGoldenBucketArchive(t, "testdata/golden/bucket/"+*goldenRelease+".zip") }) // Its end frees the address.
	}
	forEachArchive(t, "testdata/golden/bucket", func(d *deployment, golden goldenManifest) {
		var bucket goldenBucket
		requireSuccess(d.t, json.Unmarshal(readFile(d.t, filepath.Join(d.root, goldenBucketName)), &bucket))
		store := startObjectStore(d.fixture)
		for _, object := range bucket.Objects {
			store.putObject(object)
		}
		store.serveProxy(bucket.Address, func(*http.Request) bool { return true })
		restoreModificationTimes(d.t, d.getPayloadDirectory("sat-001"))
		d.startGroundNodes()
		d.startSpacecraftWithAgent("sat-001")
		d.openGoldenPasses(golden)
		names := []string{"divided.raw", "on-board.raw"}
		for _, name := range names {
			d.waitForEvent(name, func(event api.Event) bool { return event.Kind == "stored" && strings.HasSuffix(event.Path, name) })
		}
		waitUntil(d.ctx, d.t, "the parts, the inbox's streams and the outbox's files are removed", func() bool {
			list, err := d.operator.ListStreams(d.ctx, client.StreamFilter{IsPending: true})
			paths, _ := filepath.Glob(filepath.Join(d.getPayloadDirectory("sat-001"), "outbox", "*.raw"))
			return err == nil && len(list.Streams) == 0 && len(paths) == 0 && store.countObjects() == len(names)
		})
		objects := store.readObjects()
		for _, name := range names {
			index := slices.IndexFunc(objects, func(object goldenObject) bool { return object.Key == "exported/acme.sat-001/"+name })
			if index < 0 {
				d.t.Fatalf("the bucket has no object for %s", name)
			}
			requireEqualBytes(d.t, name, objects[index].Content, buildGoldenContent(name, goldenFileBytes))
		}
	})
}
