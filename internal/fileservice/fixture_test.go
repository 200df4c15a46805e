package fileservice

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minio-go/v7"

	"github.com/kovarra-orbital/passvpn/internal/bench/objectstore"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

func init() { minio.DefaultRetryUnit = time.Millisecond }

// testPartBytes is the least that a store joins.
const testPartBytes = 5 << 20

var testPayloadAddress = netip.MustParseAddr("10.128.1.2")

// fault is what happens to one request to the store, or to one call to the shards.
type fault int

const (
	faultNone         fault = iota
	faultEarlyError         // 403 before the body is read
	faultLateError          // 500 after the body is read
	faultCutRequest         // the connection ends inside the body
	faultLostResponse       // the request has its effect, and the connection ends
	faultCount
	// A test selects the others by itself.
	faultArchived
	faultThrottled
)

// exportFixture is a gateway's Service between a shard in memory and an S3 server, both of which can fail.
type exportFixture struct {
	Shards
	t       *testing.T
	store   *objectstore.Server
	service *Service
	key     leadertask.Key

	mutex sync.Mutex
	// selectFault, unless nil, gets each request, or nil for a call to the shards. It is called with mutex held.
	selectFault func(*http.Request) fault
	registry    *fleet.Registry
	now         fleet.Time
	streams     []*testStream
	records     recordtable.Table
	events      []custody.Event
	// created has the digest of each object that the store has created, by base name.
	created map[string][]protocol.Digest
}

type testStream struct {
	info    custody.StreamInfo
	content []byte
}

func newExportFixture(t *testing.T) *exportFixture {
	f := &exportFixture{t: t, records: recordtable.New(), created: map[string][]protocol.Digest{}}
	f.store = &objectstore.Server{Directory: t.TempDir(), OnObject: func(key string, content io.Reader) {
		digest, _, _ := protocol.CopyWithDigest(io.Discard, content)
		f.update(func() { f.created[path.Base(key)] = append(f.created[path.Base(key)], digest) })
	}}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.key.Scope = recordtable.RecordScope{Customer: 1, Spacecraft: 1}
	f.setBucket(fleet.Bucket{URL: "s3://imagery/raw", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	f.restartService()
	return f
}

func (f *exportFixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *exportFixture) setBucket(config fleet.Bucket) {
	f.update(func() {
		f.key.Bucket, f.registry = config, fleet.NewRegistry(fleet.Records{
			Customers: []fleet.Customer{{ID: 1, Bucket: config}},
			Payloads:  []fleet.Payload{{Name: "camera", Customer: 1, Spacecraft: 1, Address: testPayloadAddress}},
		})
	})
}

// restartService drops all that a gateway has in memory.
func (f *exportFixture) restartService() {
	f.service = newService(Config{
		Shards: f, Clock: f, Logger: slog.New(slog.DiscardHandler), BucketNetworks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		GetRegistry: func() (registry *fleet.Registry) {
			f.update(func() { registry = f.registry })
			return registry
		},
	})
}

func (f *exportFixture) startExporter(lane inbox.Lane) *exporter {
	shared, _, err := f.service.acquireForwarder(f.key)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(shared.parts.Bucket.Close)
	return f.service.newExporter(shared, shared.parts.Bucket, lane)
}

func (f *exportFixture) setFaults(selectFault func(*http.Request) fault) {
	f.update(func() { f.selectFault = selectFault })
}

func (f *exportFixture) takeFault(request *http.Request) (selected fault) {
	f.update(func() {
		if f.selectFault != nil {
			selected = f.selectFault(request)
		}
	})
	return selected
}

func (f *exportFixture) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch f.takeFault(request) {
	case faultEarlyError:
		response.Header().Set("Connection", "close")
		response.WriteHeader(http.StatusForbidden)
	case faultArchived:
		http.Error(response, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
	case faultThrottled:
		http.Error(response, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	case faultLateError:
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusInternalServerError)
	case faultCutRequest:
		_, _ = io.CopyN(io.Discard, request.Body, request.ContentLength/2)
		panic(http.ErrAbortHandler)
	case faultLostResponse:
		f.store.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	default:
		f.store.ServeHTTP(response, request)
	}
}

// runCall runs call with mutex held, unless the call fails before its effect.
func (f *exportFixture) runCall(call func() error) (err error) {
	selected := f.takeFault(nil)
	if selected == faultNone || selected == faultLostResponse {
		f.update(func() { err = call() })
	}
	if selected != faultNone {
		return shard.ErrUnavailable
	}
	return err
}

// Now advances the time, so that no two steps have the same.
func (f *exportFixture) Now() (now fleet.Time) {
	f.update(func() { now = f.advanceTime() })
	return now
}

func (f *exportFixture) advanceTime() fleet.Time {
	f.now++
	return f.now
}

func (f *exportFixture) PutRecord(_ context.Context, put custody.PutRecord) error {
	return f.runCall(func() error {
		if f.records.StoreRecord(put.Record, put.LimitBytes, fleet.InboxRetention, f.advanceTime()) == recordtable.OutcomeConflict {
			return shard.ErrConflict
		}
		f.events = append(f.events, put.Events...)
		return nil
	})
}

func (f *exportFixture) ListRecords(_ context.Context, filter recordtable.RecordFilter) (records []recordtable.Record, err error) {
	if err = f.runCall(func() error {
		records = f.records.GetView().ListRecords(filter)
		return nil
	}); err != nil {
		return nil, err
	}
	return records, nil
}

// findStream requires mutex.
func (f *exportFixture) findStream(id fleet.StreamID) *testStream {
	if id.Number == 0 || id.Number > uint64(len(f.streams)) {
		return nil
	}
	return f.streams[id.Number-1]
}

func (f *exportFixture) GetStream(_ context.Context, id fleet.StreamID) (info custody.StreamInfo, err error) {
	err = f.runCall(func() error {
		if f.findStream(id) == nil {
			return shard.ErrNotFound
		}
		info = f.findStream(id).info
		return nil
	})
	return info, err
}

func (f *exportFixture) ListStreams(context.Context, shard.StreamFilter) (infos []custody.StreamInfo, err error) {
	err = f.runCall(func() error {
		for _, stream := range slices.Backward(f.streams) {
			if stream.info.State == custody.StateQueued {
				infos = append(infos, stream.info)
			}
		}
		return nil
	})
	return infos, err
}

func (f *exportFixture) ReadReply(_ context.Context, id fleet.StreamID, offset uint64) (data []byte, err error) {
	if err = f.runCall(func() error {
		stream := f.findStream(id)
		if stream.info.State != custody.StateQueued {
			return shard.ErrFreed
		} else if data = stream.content[offset:]; len(data) == 0 {
			return io.EOF
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return data[:min(len(data), 1<<20)], nil
}

type testAttachment struct {
	shard.Attachment
	fixture *exportFixture
	id      fleet.StreamID
}

func (f *exportFixture) Attach(_ context.Context, id fleet.StreamID, _ uint64) (shard.Attachment, error) {
	return testAttachment{fixture: f, id: id}, nil
}

func (testAttachment) GetStatus() (shard.Status, <-chan struct{}) { return shard.Status{}, nil }
func (testAttachment) Close()                                     {}

func (a testAttachment) SaveDelivered(_ context.Context, offset uint64, _ bool) (uint64, error) {
	return offset, a.fixture.runCall(func() error {
		a.fixture.findStream(a.id).markDelivered()
		return nil
	})
}

func (s *testStream) markDelivered() {
	s.info.State, s.info.ReplyDeliveredBytes = custody.StateDelivered, s.info.ReplySavedBytes
}

// addStream puts a complete stream in the inbox. If isOffered, the forwarder gets it first.
func (f *exportFixture) addStream(content []byte, port fleet.InboxPort, isOffered bool) *testStream {
	stream := &testStream{content: content, info: custody.StreamInfo{
		Device: fleet.InboxDevice, State: custody.StateQueued, OpenedAt: f.Now(), ReplyEnd: custody.EndFIN, ReplySavedBytes: uint64(len(content)),
		Spec: custody.Spec{Customer: 1, PayloadAddress: netip.AddrPortFrom(testPayloadAddress, 40000), DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, port.Encode())},
	}}
	f.update(func() {
		stream.info.ID, f.streams = fleet.StreamID{Spacecraft: 1, Number: uint64(len(f.streams) + 1)}, append(f.streams, stream)
	})
	if isOffered {
		f.service.forwardStream(f.t.Context(), shard.BufferedStream{Info: stream.info, Chunks: [][]byte{content}, Finish: func(isExported bool) {
			if isExported {
				f.update(stream.markDelivered)
			}
		}})
	}
	return stream
}

// exportAll has new processes export the inbox without faults.
func (f *exportFixture) exportAll() {
	f.t.Helper()
	f.setFaults(nil)
	f.restartService()
	for _, lane := range inbox.Lanes {
		e := f.startExporter(lane)
		for range 3 {
			if err := e.exportStreams(f.t.Context()); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

// requireFiles fails unless the store has created each of files once, with one event, and nothing else.
func (f *exportFixture) requireFiles(files ...testFile) {
	f.t.Helper()
	expected, eventCounts := map[string][]protocol.Digest{}, map[string]int{}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, event := range f.events {
		if event.Kind == custody.EventStored {
			eventCounts[path.Base(event.Path)]++
		}
	}
	for _, file := range files {
		if expected[file.Path] = []protocol.Digest{file.Digest}; eventCounts[file.Path] != 1 {
			f.t.Errorf("%s has %d stored events, expected 1", file.Path, eventCounts[file.Path])
		}
	}
	if !maps.EqualFunc(f.created, expected, slices.Equal) {
		f.t.Fatalf("the store has created %v, expected %v", f.created, expected)
	}
}

type testFile struct {
	protocol.Receipt
	content []byte
}

func generateFile(name string, byteCount int) (file testFile) {
	if file.content = make([]byte, byteCount); byteCount > testPartBytes {
		file.TransferID = strings.ToUpper(name)
	}
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(file.content)
	file.Status, file.ModifiedAt, file.File = protocol.StatusOK, 1, protocol.File{Path: name, Bytes: int64(byteCount), Digest: sha256.Sum256(file.content)}
	return file
}

func encodeStream(header protocol.Receipt, content ...[]byte) []byte {
	output := bytes.NewBuffer(protocol.EncodeMessage(header))
	_ = protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
		return protocol.CopyFrom(bytes.NewReader(slices.Concat(content...)))(encoder)
	})
	return output.Bytes()
}

func encodeBatch(files ...testFile) []byte {
	var content [][]byte
	for _, file := range files {
		content = append(content, protocol.EncodeMessage(file.Receipt), file.content)
	}
	return encodeStream(protocol.Receipt{Status: protocol.StatusBatch}, append(content, protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))...)
}

// encodeParts returns the streams of a file, as the agent does.
func (f testFile) encodeParts() (streams [][]byte) {
	header, fileHash := f.Receipt, sha256.New()
	header.Status = protocol.StatusPart
	for part := range slices.Chunk(f.content, testPartBytes) {
		fileHash.Write(part)
		if header.PartBytes, header.StartState, header.EndState = int64(len(part)), header.EndState, protocol.EncodeHashState(fileHash); header.Offset+header.PartBytes == f.Bytes {
			header.EndState = nil
		}
		streams = append(streams, encodeStream(header, part))
		header.Offset += header.PartBytes
	}
	return streams
}
