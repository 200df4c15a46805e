// Package bucket stores files in an S3-compatible object store. It uses only the
// endpoint and the credentials that it is given. A Bucket is safe for concurrent use.
package bucket

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	defaultRegion = "us-east-1"
	// The keys of an object's metadata. rclone and s3fs read modificationTimeKey.
	digestKey           = "Sha256"
	modificationTimeKey = "Mtime"
	originKey           = "Stream"
	transferKey         = "Transfer"

	// maxResponseBytes bounds a response's header and its body, which the S3 client reads into memory.
	maxResponseBytes = 256 << 10

	maxSettingBytes = 512
	dialTimeout     = 10 * time.Second
	// idleTimeout fails a connection that carries no byte, such as one to a paused server.
	idleTimeout        = time.Minute
	maxConnectionCount = 64
	maxAttemptCount    = 2
)

// Bucket is an inbox.Destination.
type Bucket struct {
	// Logger gets the failures that no caller does. Set it before the first request.
	Logger *slog.Logger

	client       *minio.Core
	transport    *http.Transport
	name, prefix string
	// isSinglePart says that a file of any size is sent in one request, because the store's multipart uploads take no precondition.
	isSinglePart  bool
	isCopyRefused *atomic.Bool
	// hasFlatKeys says that the store is known to keep a key beside those that it is a prefix of.
	hasFlatKeys bool
	// isUnbuffered is set by OmitBuffers.
	isUnbuffered bool
}

// New validates config, and makes no connection. checkAddress, unless nil, approves each address before it is dialled.
func New(config fleet.Bucket, sessionToken string, checkAddress func(address netip.Addr, isTLS bool) error) (*Bucket, error) {
	location, isS3 := strings.CutPrefix(config.URL, "s3://")
	name, prefix, _ := strings.Cut(strings.TrimRight(location, "/"), "/")
	endpoint, err := url.Parse(strings.TrimSuffix(config.Endpoint, "/"))
	switch {
	case max(len(config.URL), len(config.Endpoint), len(config.Region), len(config.AccessKeyID), len(config.SecretAccessKey)) > maxSettingBytes:
		return nil, fmt.Errorf("a bucket setting exceeds %d bytes", maxSettingBytes)
	case !isS3 || s3utils.CheckValidBucketName(name) != nil || prefix != "" && !fs.ValidPath(prefix):
		return nil, fmt.Errorf("bucket URL is %q, expected s3://BUCKET or s3://BUCKET/PREFIX", config.URL)
	case err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Hostname() == "" || *endpoint != url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}:
		return nil, fmt.Errorf("endpoint is %q, expected https://HOST or https://HOST:PORT", config.Endpoint)
	case config.AccessKeyID == "" || config.SecretAccessKey == "":
		return nil, errors.New("the access key ID or the secret access key is missing")
	}
	isTLS := endpoint.Scheme == "https"
	dialer := net.Dialer{Timeout: dialTimeout}
	if checkAddress != nil {
		dialer.Control = BuildDialControl(checkAddress, isTLS)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: maxConnectionCount, MaxConnsPerHost: maxConnectionCount, IdleConnTimeout: idleTimeout / 2, DisableCompression: true}
	transport.MaxResponseHeaderBytes = maxResponseBytes
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleTimeoutConnection{connection}, nil
	}
	var roundTripper http.RoundTripper = revokingTransport{limitedTransport{transport}}
	isGoogle := strings.HasSuffix(strings.ToLower(endpoint.Hostname()), ".googleapis.com")
	if isGoogle {
		roundTripper = googleTransport{roundTripper, config.AccessKeyID, config.SecretAccessKey}
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, sessionToken),
		Secure: isTLS, Region: cmp.Or(config.Region, s3utils.GetRegionFromURL(*endpoint), defaultRegion), Transport: roundTripper, MaxRetries: maxAttemptCount,
	})
	return &Bucket{
		Logger: slog.Default(), client: client, transport: transport, name: name, prefix: prefix,
		isSinglePart: isGoogle, hasFlatKeys: isGoogle || s3utils.IsAmazonEndpoint(*endpoint), isCopyRefused: new(atomic.Bool),
	}, err
}

// limitedTransport fails a response body beyond maxResponseBytes, or beyond the length of the object that was requested.
type limitedTransport struct{ http.RoundTripper }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		limitBytes := int64(maxResponseBytes)
		if length, isObject := request.Context().Value(contentLengthKey{}).(int64); isObject && response.StatusCode == http.StatusOK {
			limitBytes = length
		}
		response.Body = http.MaxBytesReader(nil, response.Body, limitBytes)
	}
	return response, err
}

type idleTimeoutConnection struct{ net.Conn }

func (c idleTimeoutConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Write(data)
}

// OmitBuffers returns the bucket for a caller that repeats a failed upload by itself, of files that fit one request. It streams each body,
// and computes no MD5, which takes a third of a gateway's time. A store with Object Lock refuses such uploads.
func (b *Bucket) OmitBuffers() *Bucket {
	unbuffered := *b
	unbuffered.isUnbuffered = true
	return &unbuffered
}

// Close closes the idle connections.
func (b *Bucket) Close() { b.transport.CloseIdleConnections() }

// GetLocation returns the URL of the object for name.
func (b *Bucket) GetLocation(name string) string { return "s3://" + path.Join(b.name, b.prefix, name) }

func (b *Bucket) wrapError(name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case "ConditionalRequestConflict":
		err = fmt.Errorf("%w: %w", inbox.ErrConcurrentChange, err)
	case "InvalidObjectState":
		err = fmt.Errorf("%w: %w", inbox.ErrArchived, err)
	case "PreconditionFailed":
		err = fmt.Errorf("%w: %w", fs.ErrExist, err)
	case "KeyTooLongError", "InvalidObjectName", "XMinioInvalidObjectName", "XMinioObjectExistsAsDirectory", "XMinioParentIsObject", "ExistingObjectIsDirectory", "ExistingObjectIsFile":
		err = fmt.Errorf("%w: %w", fs.ErrInvalid, err)
	}
	return fmt.Errorf("%s: %w", b.GetLocation(name), err)
}

// IsAccessRefused reports whether the store has answered that the bucket does not exist, or that the credentials may not use it.
func IsAccessRefused(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}, response.StatusCode)
}

// CheckAccess fails unless the bucket exists and accepts the credentials.
func (b *Bucket) CheckAccess(ctx context.Context) error {
	isPresent, err := b.client.BucketExists(ctx, b.name)
	if err == nil && !isPresent {
		err = errors.New("the bucket does not exist")
	}
	return b.wrapError("", err)
}

// FindDigest returns the digest in an object's metadata.
func (b *Bucket) FindDigest(ctx context.Context, name string) (digest protocol.Digest, isPresent bool, err error) {
	// SeaweedFS reads a backslash as a slash. For a key that ends with one, it creates a directory, drops the content and answers 200.
	if !fs.ValidPath(strings.ReplaceAll(name, `\`, "/")) {
		return digest, false, b.wrapError(name, fmt.Errorf("%w: a store may take the key's backslash for a separator", fs.ErrInvalid))
	}
	info, err := b.client.StatObject(ctx, b.name, b.getKey(name), minio.StatObjectOptions{})
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotFound:
		if err = b.checkAncestors(ctx, name); err == nil {
			err = b.checkDescendants(ctx, name)
		}
		return digest, false, b.wrapError(name, err)
	case http.StatusBadRequest: // The response to HEAD has no error code.
		err = fmt.Errorf("%w: %w", fs.ErrInvalid, err)
	}
	decoded, _ := hex.DecodeString(info.UserMetadata[digestKey]) // Another program's object has none.
	copy(digest[:], decoded)
	return digest, err == nil, b.wrapError(name, err)
}

// checkAncestors fails with fs.ErrInvalid if name runs through a stored file, below the payload's directory.
// SeaweedFS would turn that file into a directory, and remove it with its last entry. MinIO would omit name from listings.
func (b *Bucket) checkAncestors(ctx context.Context, name string) error {
	for name = path.Dir(name); !b.hasFlatKeys && strings.Contains(name, "/"); name = path.Dir(name) {
		info, err := b.client.StatObject(ctx, b.name, b.getKey(name), minio.StatObjectOptions{})
		if status := minio.ToErrorResponse(err).StatusCode; err != nil && status != http.StatusNotFound && status != http.StatusBadRequest {
			return err
		} else if info.UserMetadata[digestKey] != "" {
			return fmt.Errorf("%w: %s is a file", fs.ErrInvalid, name)
		}
	}
	return nil
}

// checkDescendants fails with fs.ErrInvalid if name is the directory of a stored file, which MinIO would then omit from listings.
// A key that may not list, or a store that cannot, still takes the file.
func (b *Bucket) checkDescendants(ctx context.Context, name string) error {
	if b.hasFlatKeys {
		return nil
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.getKey(name) + "/", Recursive: true, MaxKeys: 1}) {
		if object.Err == nil {
			return fmt.Errorf("%w: it is the directory of %s", fs.ErrInvalid, object.Key)
		} else if !isListingRefused(object.Err) {
			return object.Err
		}
	}
	return ctx.Err()
}

// isListingRefused reports whether a repeat would get the same answer.
func isListingRefused(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return IsAccessRefused(err) || slices.Contains([]int{http.StatusBadRequest, http.StatusMethodNotAllowed, http.StatusNotImplemented}, status)
}
