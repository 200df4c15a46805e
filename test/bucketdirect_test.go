package test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/bench/objectstore"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// mockBucket is the demo customer's bucket. It keeps the digest of each object.
type mockBucket struct {
	*fixture
	directory string
	// intercept, unless nil, gets each request, and the store's handler.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
	mutex     sync.Mutex
	// expected has the digest of each outbox file, and created those of the objects with its name.
	expected map[string][sha256.Size]byte
	created  map[string][][sha256.Size]byte
}

func startMockBucket(f *fixture) *mockBucket {
	b := &mockBucket{fixture: f, directory: f.t.TempDir(), expected: map[string][sha256.Size]byte{}, created: map[string][][sha256.Size]byte{}}
	store := &objectstore.Server{Directory: b.directory, OnObject: func(key string, content io.Reader) {
		hash := sha256.New()
		_, _ = io.Copy(hash, content) // An error gives another digest.
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.created[path.Base(key)] = append(b.created[path.Base(key)], [sha256.Size]byte(hash.Sum(nil)))
	}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if intercept := b.intercept.Load(); intercept != nil {
			(*intercept)(response, request, store)
		} else {
			store.ServeHTTP(response, request)
		}
	}))
	f.t.Cleanup(server.Close)
	_, err := f.operator.SetBucket(f.ctx, cluster.DemoCustomer, api.Bucket{URL: "s3://imagery", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	requireSuccess(f.t, err)
	return b
}

func (b *mockBucket) addFiles(lengths ...int) (totalBytes int) {
	for _, length := range lengths {
		name, content := fmt.Sprint("scene-", len(b.expected)), generateContent(length)
		b.expected[name], totalBytes = sha256.Sum256(content), totalBytes+length
		b.addOutboxFile(name, content, time.Hour)
	}
	return totalBytes
}

func (b *mockBucket) countObjects() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.created)
}

// requireEachFileOnce returns once the outbox and the inbox are empty, and each file has its one object and event.
func (b *mockBucket) requireEachFileOnce() {
	b.t.Helper()
	var eventCounts map[string]int
	waitUntil(b.ctx, b.t, "all files are stored and freed", func() bool {
		entries, _ := os.ReadDir(b.getOutboxPath(""))
		list, listErr := b.operator.ListStreams(b.ctx, client.StreamFilter{IsPending: true})
		page, err := b.operator.ListEvents(b.ctx, client.EventFilter{Limit: 10_000})
		eventCounts = map[string]int{}
		for _, event := range page.Events {
			if event.Kind == "stored" && event.AgeSeconds > 3590 {
				eventCounts[path.Base(event.Path)]++
			}
		}
		return len(entries) == 0 && listErr == nil && err == nil && len(list.Streams) == 0 && len(eventCounts) >= len(b.expected)
	})
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, digests := range b.created {
		if len(digests) != 1 || digests[0] != b.expected[name] || eventCounts[name] != 1 {
			b.t.Errorf("%s has the digests %x and %d events, expected only %x and one", name, digests, eventCounts[name], b.expected[name])
		}
	}
	if len(b.created) != len(b.expected) {
		b.t.Errorf("the bucket has %d objects, expected %d", len(b.created), len(b.expected))
	}
}

// sumGatewayCounter takes a name without passvpn_. It omits the gateways that do not answer.
func (f *fixture) sumGatewayCounter(name string) (total float64) {
	profile := f.BuildProfile(deploy.OperatorAccount)
	for _, gateway := range profile.Gateways {
		_, metrics := callGateway(f.ctx, profile, gateway, http.MethodGet, "/metrics", "")
		if match := regexp.MustCompile(`\npassvpn_` + name + ` (\S+)`).FindStringSubmatch(metrics); match != nil {
			value, err := strconv.ParseFloat(match[1], 64)
			requireSuccess(f.t, err)
			total += value
		}
	}
	return total
}

func TestFilesReachARealBucketWithoutTheReplicas(t *testing.T) {
	f := startOutboxCluster(t, 0)
	store, files := startObjectStore(f), map[string][]byte{"scene": generateContent(40 << 20), "preview": generateContent(3 << 20), "empty.raw": make([]byte, 33<<20)}
	copy(files["empty.raw"][20<<20:], generateContent(1<<20)) // Only its second part is large on the link.
	store.runCLI(f.manifest.OperatorProfile, bucketSecret, 0, "bucket", "set", cluster.DemoCustomer, "s3://imagery/direct")
	for name, content := range files {
		f.addOutboxFile(name, content, 0)
	}
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	for name := range files {
		f.waitForEvent(name, func(event api.Event) bool { return event.Kind == "stored" && path.Base(event.Path) == name })
	}
	waitUntil(f.ctx, t, "the parts are removed", func() bool { return store.countObjects() == len(files) })
	store.requireObjects("direct", files)
	if f.sumGatewayCounter("shard_passed_through_bytes_total") == 0 {
		t.Error("all bytes went to the replicas")
	}
}

func TestFilesReachTheBucketOnceDespiteStoreFaultsAndKills(t *testing.T) {
	b := startMockBucket(startOutboxCluster(t, 0))
	b.addFiles(40<<20, 1<<20, 17<<20, 100_000, 100_000, 5<<20, 35<<20, 9<<20, 33<<20, 2<<20, 20<<20, 3<<20)
	var mutex sync.Mutex
	random, isFailing := rand.New(rand.NewPCG(1, 1)), atomic.Bool{}
	b.intercept.Store(new(func(response http.ResponseWriter, request *http.Request, store http.Handler) {
		mutex.Lock()
		fault := random.IntN(8)
		mutex.Unlock()
		switch {
		case fault == 0 && isFailing.Load():
			response.WriteHeader(http.StatusInternalServerError)
		case fault == 1 && isFailing.Load(): // The request has its effect, and its response is lost.
			store.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			store.ServeHTTP(response, request)
		}
	}))
	b.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	for round, objectCount := range []int{1, 4, 8} {
		waitUntil(b.ctx, t, "more files are stored", func() bool { return b.countObjects() >= objectCount })
		isFailing.Store(round == 1)
		leader := b.findShardLeader()
		b.applyToNodes(b.KillNode, leader)
		b.applyToNodes(b.RestartNode, leader)
		requireSuccess(t, b.WaitUntilReady(b.ctx))
	}
	b.requireEachFileOnce()
}

func TestLeaderThatDiesBeforeTheEventOfAJoinedFileLosesNoEvent(t *testing.T) {
	b := startMockBucket(startOutboxCluster(t, 0))
	var killLeader sync.Once
	b.intercept.Store(new(func(response http.ResponseWriter, request *http.Request, store http.Handler) {
		if store.ServeHTTP(response, request); request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
			killLeader.Do(func() { b.applyToNodes(b.KillNode, b.findShardLeader()) }) // The response is still buffered.
		}
	}))
	b.addFiles(20 << 20)
	b.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	b.requireEachFileOnce()
	waitUntil(b.ctx, t, "the parts are removed", func() bool {
		entries, err := os.ReadDir(b.directory)
		return err == nil && len(entries) == 0
	})
}

func TestStoreThatMayNotDeleteOrCopyGetsWholeFiles(t *testing.T) {
	t.Parallel()
	for name, isRefused := range map[string]func(*http.Request) bool{
		"delete": func(request *http.Request) bool { return request.Method == http.MethodDelete },
		"copy":   func(request *http.Request) bool { return request.Header.Get("X-Amz-Copy-Source") != "" },
	} {
		t.Run(name, func(t *testing.T) {
			b := startMockBucket(startOutboxCluster(t, 0))
			var partCount atomic.Int64
			b.intercept.Store(new(func(response http.ResponseWriter, request *http.Request, store http.Handler) {
				if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/.passvpn-parts/") {
					partCount.Add(1)
				}
				if isRefused(request) {
					response.WriteHeader(http.StatusForbidden)
				} else {
					store.ServeHTTP(response, request)
				}
			}))
			b.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
			for range 2 {
				b.addFiles(17 << 20)
				b.requireEachFileOnce()
			}
			if maxCount := map[string]int64{"copy": 2}[name]; partCount.Load() > maxCount {
				t.Errorf("the store got %d parts, expected at most %d", partCount.Load(), maxCount)
			}
		})
	}
}

func TestRemovalOfABucketWithPartsIsReportedAndLosesNoFile(t *testing.T) {
	b := startMockBucket(startOutboxCluster(t, 0))
	var hasTriedJoin atomic.Bool
	b.intercept.Store(new(func(response http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Method == http.MethodPost { // No file can be joined.
			hasTriedJoin.Store(true)
			response.WriteHeader(http.StatusInternalServerError)
		} else {
			store.ServeHTTP(response, request)
		}
	}))
	b.addFiles(17 << 20)
	b.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 10*fastBPS))
	waitUntil(b.ctx, t, "the ground has all parts", hasTriedJoin.Load)
	startChild(t, b.buildCLICommand(b.manifest.OperatorProfile, "bucket", "remove", cluster.DemoCustomer)).requireExitCode(t, 0)
	b.waitForEvent("the parts", func(event api.Event) bool {
		return event.Kind == "store_failed" && strings.Contains(event.Reason, "the former bucket s3://imagery")
	})
	b.waitForOutboxRemoval("scene-0")
	if files := b.receiveFiles(); len(files) != 1 {
		t.Errorf("the inbox has %+v, expected the file that the agent has removed", files)
	}
}
