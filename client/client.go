// Package client is the Go client of the passvpn HTTP API.
//
// A call moves to another gateway when its own fails, is paused or loses quorum.
// Uploads, downloads and event follows continue there by offset or cursor, so
// no byte or event is lost or repeated. A failure that the server reports is an
// *api.Error. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	connectTimeout = 5 * time.Second
	// callTimeout limits one attempt of a call that does not wait for a pass.
	callTimeout   = 3 * time.Minute
	maxErrorBytes = 1 << 20
)

// Client calls the gateways of one profile, and those that join the cluster while it is in use.
type Client struct {
	// RetryTimeout is how long a call is retried without progress; the default
	// is 30 seconds. Set it before the first call. Calls that wait for a pass,
	// such as WaitForOutcome, are retried until their context ends.
	RetryTimeout time.Duration

	token   string
	roots   *x509.CertPool
	probes  singleflight.Group
	streams tunnel.StreamDialer

	mutex sync.Mutex
	// gateways is append-only.
	gateways []*gateway
	// firstNames are the registered gateways at the first discovery.
	firstNames   []string
	discoveredAt time.Time
	current      *gateway
	// confirmedAt is when current last answered a probe. It is zero after a failure.
	confirmedAt, changedAt time.Time
	hasConnected           bool
}

// New returns a client. It makes no connection yet.
func New(profile *api.Profile) (*Client, error) {
	if err := profile.Validate(); err != nil {
		return nil, fmt.Errorf("invalid profile: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.CACertificate))
	client := &Client{RetryTimeout: 30 * time.Second, token: profile.Token, roots: roots, discoveredAt: time.Now()}
	for _, entry := range profile.Gateways {
		client.gateways = append(client.gateways, client.newGateway(entry))
	}
	client.current = client.gateways[mathrand.IntN(len(client.gateways))]
	return client, nil
}

// Close closes all connections.
func (c *Client) Close() {
	for _, server := range c.getGateways() {
		server.closeSockets()
	}
}

// HasCode reports whether err is an *api.Error with the given code.
func HasCode(err error, code api.ErrorCode) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Code == code
}

// operation is one HTTP request. path includes the query.
type operation struct {
	method, path, idempotencyKey string
	body                         io.Reader
	// deviceKey, unless empty, is sent as api.DeviceKeyHeader.
	deviceKey string
	// isProbe selects the connection that never queues behind an upload.
	isProbe bool
}

// sendRequest passes the body of a successful response to readBody.
func (c *Client) sendRequest(ctx context.Context, server *gateway, call operation, readBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, call.method, server.APIURL+call.path, call.body)
	if err != nil {
		return localError{err}
	}
	transport := server.callTransport
	if call.isProbe {
		transport = server.probeTransport
	}
	if call.path != healthPath {
		request.Header.Set("Authorization", "Bearer "+c.token)
		request.Header.Set(api.IdempotencyKeyHeader, call.idempotencyKey)
	}
	if call.deviceKey != "" {
		request.Header.Set(api.DeviceKeyHeader, call.deviceKey)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() && !call.isProbe && ctx.Err() == nil {
			c.streams.SuspendUDP() // A firewall can cut a UDP flow within its TLS handshake.
		}
		return fmt.Errorf("%s: %w", server.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return readBody(response.Body)
	}
	var failure api.Error
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&failure); err != nil {
		return fmt.Errorf("%s: unexpected response %s", server.Name, response.Status)
	}
	return &failure
}

// callJSON makes a call whose repeats have one idempotency key. body may be nil.
// A refusal that follows an attempt without a result has api.CodeOutcomeUnknown, because it covers only the repeat.
func callJSON[Response any](ctx context.Context, c *Client, method, path string, body any) (Response, error) {
	response, isInDoubt, err := retryJSONCall[Response](ctx, c, method, path, body)
	if isInDoubt && method != http.MethodGet && HasCode(err, api.CodeRefused) {
		err = fmt.Errorf("%w: %w", &api.Error{Code: api.CodeOutcomeUnknown, Message: "outcome unknown: an earlier attempt may have taken effect, and its repeat was refused"}, err)
	}
	return response, err
}

// retryJSONCall is callJSON that also reports whether an attempt without a final result may have reached a gateway.
func retryJSONCall[Response any](ctx context.Context, c *Client, method, path string, body any) (response Response, isInDoubt bool, err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return response, false, err
		}
	}
	if strings.HasPrefix(path, statusPath) {
		c.recordFailure() // A gateway without quorum answers this request too, so only a probe shows its failure.
	}
	key := api.TransientKeyPrefix + rand.Text()
	err = c.retryCall(ctx, c.RetryTimeout, func(ctx context.Context, server *gateway, _ func()) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var isConnected atomic.Bool
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
		err := c.sendRequest(ctx, server, operation{method: method, path: path, idempotencyKey: key, body: bytes.NewReader(encoded)}, decodeInto(&response))
		isInDoubt = isInDoubt || isConnected.Load() && !isFinalResult(err)
		return err
	})
	return response, isInDoubt, err
}

// CheckToken fails if the gateways reject the profile's token. It does not wait for a quorum, and returns nil without one.
func (c *Client) CheckToken(ctx context.Context) error {
	return c.retryCall(ctx, c.RetryTimeout, func(ctx context.Context, server *gateway, _ func()) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err := c.sendRequest(ctx, server, operation{method: http.MethodGet, path: statusPath}, decodeInto(&api.Status{}))
		if failure, _ := errors.AsType[*api.Error](err); failure != nil && failure.Reason == api.ReasonNoQuorum {
			return nil
		}
		return err
	})
}

// IsDeviceRevoked reports whether a gateway with a current registry has rejected both the profile's token and the device with publicKey.
func (c *Client) IsDeviceRevoked(ctx context.Context, publicKey string) bool {
	failure, _ := errors.AsType[*api.Error](c.retryCall(ctx, c.RetryTimeout, func(ctx context.Context, server *gateway, _ func()) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return c.sendRequest(ctx, server, operation{method: http.MethodGet, path: statusPath, deviceKey: publicKey}, decodeInto(&api.Status{}))
	}))
	return failure != nil && failure.Reason == api.ReasonDeviceRevoked
}

func decodeInto(target any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(target) }
}
