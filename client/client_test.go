package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

var echoRequest = api.OpenStreamRequest{Target: "sat-001", Port: apitest.EchoPort}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

func sendContent(t *testing.T, c *client.Client, content []byte) string {
	t.Helper()
	stream, err := c.Send(t.Context(), echoRequest, bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	return stream.ID
}

// hookedBuffer calls onWrite, if set, before each write.
type hookedBuffer struct {
	data     []byte
	onWrite  func()
	isClosed bool
}

func (b *hookedBuffer) Write(data []byte) (int, error) {
	if b.onWrite != nil {
		b.onWrite()
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

func (b *hookedBuffer) Close() error {
	b.isClosed = true
	return nil
}

func expectReply(t *testing.T, c *client.Client, id string, expected []byte, onWrite func()) {
	t.Helper()
	reply := &hookedBuffer{onWrite: onWrite}
	if _, err := c.ReadReply(t.Context(), id, 0, reply); err != nil || !bytes.Equal(reply.data, expected) {
		t.Fatalf("ReadReply = %d bytes, %v; expected the %d bytes sent", len(reply.data), err, len(expected))
	}
}

// runWithEachFault runs test once for each way in which the client's gateway can fail.
func runWithEachFault(t *testing.T, test func(t *testing.T, cluster *apitest.Cluster, c *client.Client, injectFault func())) {
	for name, fault := range map[string]func(*testing.T, *apitest.Gateway){
		"kill":  func(_ *testing.T, gateway *apitest.Gateway) { gateway.Kill() },
		"pause": func(t *testing.T, gateway *apitest.Gateway) { t.Cleanup(gateway.Pause()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t)
			var faultTime time.Time
			test(t, cluster, cluster.NewClient(apitest.Engineer), sync.OnceFunc(func() {
				faultTime = time.Now()
				fault(t, cluster.Gateways[0])
			}))
			t.Logf("finished %s after the fault", time.Since(faultTime))
		})
	}
}

func TestUploadResumesOnAnotherGateway(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client, injectFault func()) {
		content := generateContent(6 << 20)
		// The timeout precedes HTTP/2's own, which would also end a blocked socket write.
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		stream, err := c.Send(ctx, echoRequest, bytes.NewBuffer(content), client.WithProgress(func(uint64) { injectFault() }))
		if err != nil || !stream.IsComplete {
			t.Fatalf("Send = %+v, %v", stream, err)
		}
		cluster.SetContact(true)
		expectReply(t, c, stream.ID, content, nil)
	})
}

func TestDownloadResumesOnAnotherGateway(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client, injectFault func()) {
		content := generateContent(6 << 20)
		cluster.SetContact(true)
		expectReply(t, c, sendContent(t, c, content), content, injectFault)
	})
}

func TestFollowResumesWithoutRepeats(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client, injectFault func()) {
		cluster.SetContact(true)
		expected, actual := []string{sendContent(t, c, []byte("x"))}, []string{}
		err := c.FollowEvents(t.Context(), client.EventFilter{}, func(event api.Event) error {
			if actual = append(actual, event.StreamID); len(actual) == 3 {
				return io.EOF
			}
			injectFault()
			expected = append(expected, sendContent(t, c, []byte("x")))
			return nil
		})
		if !errors.Is(err, io.EOF) || !slices.Equal(actual, expected) {
			t.Errorf("events = %v, %v; expected %v", actual, err, expected)
		}
	})
}

func TestInteractiveRelaySurvivesGatewayFault(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, cluster *apitest.Cluster, c *client.Client, injectFault func()) {
		cluster.SetContact(true)
		stream, err := c.OpenStream(t.Context(), echoRequest)
		if err != nil {
			t.Fatal(err)
		}
		// Each byte is sent only after the previous one was echoed.
		content, echoed := generateContent(20), make(chan struct{}, 20)
		source, input := io.Pipe()
		go func() {
			defer input.Close()
			for index := range content {
				if index == len(content)/2 {
					injectFault()
				}
				_, _ = input.Write(content[index : index+1])
				<-echoed
			}
		}()
		reply := &hookedBuffer{onWrite: func() { echoed <- struct{}{} }}
		if err := c.Relay(t.Context(), stream.ID, source, reply); err != nil || !bytes.Equal(reply.data, content) || !reply.isClosed {
			t.Fatalf("Relay = %v, reply %+v", err, reply)
		}
		if stream, _ = c.GetStream(t.Context(), stream.ID); stream.ReplyDeliveredBytes != 20 || stream.State != api.StateDelivered {
			t.Errorf("stream = %+v, expected delivered with its reply released", stream)
		}
	})
}

func TestGatewayWithQuorumIsPreferred(t *testing.T) {
	cluster := apitest.Start(t)
	cluster.Gateways[0].HasNoQuorum.Store(true)
	cluster.Gateways[1].Kill()
	if index, err := cluster.NewClient(apitest.Engineer).SelectGateway(t.Context()); index != 2 || err != nil {
		t.Errorf("SelectGateway = %d, %v; expected 2", index, err)
	}
	cluster.Gateways[2].Kill()
	if _, err := cluster.NewClient(apitest.Operator).GetStatus(t.Context()); err != nil {
		t.Errorf("GetStatus without quorum: %v", err)
	}
	cluster.Gateways[0].Kill()
	if _, err := cluster.NewClient(apitest.Operator).GetStatus(t.Context()); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("GetStatus = %v, expected ErrUnreachable", err)
	}
}

func TestCertificateOfAnotherNameIsRejected(t *testing.T) {
	profile := apitest.Start(t).NewProfile(apitest.Engineer)
	profile.Gateways = []api.ProfileGateway{{Name: "another-name", APIURL: profile.Gateways[0].APIURL}}
	c, _ := client.New(profile)
	if _, err := c.GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("GetStatus = %v, expected a certificate error", err)
	}
}

func TestFailedSourceNeverEndsWithFIN(t *testing.T) {
	source := io.MultiReader(strings.NewReader("prefix"), iotest.ErrReader(io.ErrUnexpectedEOF))
	stream, err := apitest.Start(t).NewClient(apitest.Engineer).Send(t.Context(), echoRequest, source)
	if !errors.Is(err, io.ErrUnexpectedEOF) || stream.IsComplete || !stream.IsDetached {
		t.Errorf("Send = %+v, %v; expected an aborted stream", stream, err)
	}
}

func TestIdempotencyKeyResumesOnlyTheSameContent(t *testing.T) {
	cluster := apitest.Start(t)
	c, content, request := cluster.NewClient(apitest.Engineer), generateContent(1<<20), echoRequest
	request.IdempotencyKey = "firmware-7"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stalled, _ := io.Pipe()
	defer stalled.Close()
	first, err := c.Send(ctx, request, io.MultiReader(bytes.NewReader(content[:1000]), stalled), client.WithProgress(func(uint64) { cancel() }))
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Send = %+v, %v", first, err)
	}
	for _, different := range [][]byte{content[1:], content[:10]} {
		if _, err := c.Send(t.Context(), request, bytes.NewReader(different)); !errors.Is(err, client.ErrContentMismatch) {
			t.Errorf("Send of other content = %v", err)
		}
	}
	for range 2 {
		var reportedID string
		report := client.WithRepeatReport(func(earlier api.Stream) { reportedID = earlier.ID })
		if resumed, err := c.Send(t.Context(), request, bytes.NewReader(content), report); err != nil || resumed.ID != first.ID || reportedID != first.ID {
			t.Fatalf("repeated Send = %+v, %v", resumed, err)
		}
		cluster.SetContact(true)
		expectReply(t, c, first.ID, content, nil)
	}
}

func TestUploadCanWaitAfterRefusal(t *testing.T) {
	cluster := apitest.Start(t)
	c, content := cluster.NewClient(apitest.Engineer), generateContent(apitest.QueueLimitBytes+1)
	stream, err := c.Send(t.Context(), echoRequest, bytes.NewReader(content), client.WithRefusalWait(func(*api.Error) { cluster.SetContact(true) }))
	if err != nil {
		t.Fatal(err)
	}
	expectReply(t, c, stream.ID, content, nil)
}

func TestOpenReportsOnlyATrueRefusal(t *testing.T) {
	cluster, noQuorum := apitest.Start(t), &shard.RefusalError{Reason: shard.ReasonNoQuorum}
	for expected, openErrors := range map[api.ErrorCode][]error{
		api.CodeRefused:         {noQuorum},
		api.CodeOutcomeUnknown:  {shard.ErrOutcomeUnknown, noQuorum},
		api.CodeKeyUnverifiable: {&shard.KeyLossError{LostUntil: 1}},
	} {
		for _, err := range openErrors {
			cluster.OpenErrors <- err
		}
		if _, err := cluster.NewClient(apitest.Engineer).OpenStream(t.Context(), echoRequest); !client.HasCode(err, expected) {
			t.Errorf("OpenStream gave %v after %v, expected the code %s", err, openErrors, expected)
		}
	}
}

func TestSendSavesContentAtEachBufferBoundary(t *testing.T) {
	cluster := apitest.Start(t)
	cluster.SetContact(true)
	c := cluster.NewClient(apitest.Engineer)
	for _, byteCount := range []int{1, 1<<10 - 1, 1 << 10, 1<<10 + 1, 64 << 10, 65 << 10, 65<<10 + 1} {
		content := generateContent(byteCount)
		for _, source := range []io.Reader{bytes.NewReader(content), iotest.DataErrReader(bytes.NewReader(content))} {
			stream, err := c.Send(t.Context(), echoRequest, source)
			if err != nil || !stream.IsComplete {
				t.Fatalf("Send of %d bytes = %+v, %v", byteCount, stream, err)
			}
			expectReply(t, c, stream.ID, content, nil)
		}
	}
}

func TestCheckTokenDoesNotWaitForAQuorum(t *testing.T) {
	cluster := apitest.Start(t)
	if err := cluster.NewClient("unknown").CheckToken(t.Context()); !client.HasCode(err, api.CodeUnauthenticated) {
		t.Errorf("an unknown token returned %v, expected the code %s", err, api.CodeUnauthenticated)
	}
	for _, gateway := range cluster.Gateways {
		gateway.HasNoQuorum.Store(true)
	}
	engineer := cluster.NewClient(apitest.Engineer)
	engineer.RetryTimeout = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := engineer.CheckToken(ctx); err != nil {
		t.Errorf("CheckToken returned %v without a quorum, expected nil", err)
	}
}
