package oidc

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
)

// This file fetches and caches issuers' keys. go-oidc's RemoteKeySet would fetch them for every forged token, and never drop a withdrawn key.

const (
	// keyLifetime is how long a key may be accepted after its issuer has withdrawn it.
	keyLifetime = 5 * time.Minute
	// minFetchInterval separates the end of one fetch from the next, for each issuer.
	minFetchInterval = time.Second
	fetchTimeout     = 10 * time.Second
	maxResponseBytes = 256 << 10
	// maxKeyCount and maxRSABits bound the cost of one verification.
	maxKeyCount, maxRSABits = 32, 8192
)

var (
	errSignature    = errors.New("no key of the issuer has signed the token")
	errKeysOutdated = errors.New("no known key of the issuer has signed the token, and its keys were fetched a moment ago")
)

// guardedTransport applies policy to each request, and so also to a redirect. It uses no proxy, which would hide the address.
type guardedTransport struct{ policy bucket.AddressPolicy }

func (t guardedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	dialer := net.Dialer{Control: bucket.BuildDialControl(t.policy.CheckAddress, request.URL.Scheme == "https")}
	transport := http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, MaxResponseHeaderBytes: maxResponseBytes, TLSHandshakeTimeout: fetchTimeout}
	response, err := transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}

// fetchedKeys is the result of one fetch.
type fetchedKeys struct {
	keys          gooidc.StaticKeySet
	hasDeviceFlow bool
}

// fetchKeys reads the issuer's discovery document and keys. Its errors quote no response, because the server may be in an allowed private network.
func fetchKeys(ctx context.Context, policy bucket.AddressPolicy, issuer string) (fetched fetchedKeys, _ error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	client := &http.Client{Transport: guardedTransport{policy}}
	provider, err := gooidc.NewProvider(gooidc.ClientContext(ctx, client), issuer)
	var metadata struct {
		KeyURL string `json:"jwks_uri"`
	}
	if err != nil || provider.Claims(&metadata) != nil {
		return fetched, describeFetchError("discovery document that names exactly this issuer", issuer, err)
	}
	var keySet struct{ Keys []json.RawMessage }
	if err := fetchJSON(ctx, client, metadata.KeyURL, &keySet); err != nil {
		return fetched, describeFetchError("key set", issuer, err)
	}
	for _, encoded := range keySet.Keys {
		var key jose.JSONWebKey
		if len(fetched.keys.PublicKeys) < maxKeyCount && key.UnmarshalJSON(encoded) == nil && key.Use != "enc" && isUsableKey(key.Key) {
			fetched.keys.PublicKeys = append(fetched.keys.PublicKeys, key.Key)
		}
	}
	if len(fetched.keys.PublicKeys) == 0 {
		return fetched, describeFetchError("signing key", issuer, nil)
	}
	fetched.hasDeviceFlow = provider.Endpoint().DeviceAuthURL != ""
	return fetched, nil
}

func fetchJSON(ctx context.Context, client *http.Client, address string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(target)
}

func describeFetchError(subject, issuer string, cause error) error {
	message := fmt.Sprintf("issuer %s has returned no %s", issuer, subject)
	if failure, isDialError := errors.AsType[*net.OpError](cause); isDialError {
		return fmt.Errorf("%s: %w", message, failure.Err)
	}
	if failure, isCertificateError := errors.AsType[*tls.CertificateVerificationError](cause); isCertificateError {
		return fmt.Errorf("%s: %w", message, failure)
	}
	if failure, isRequestError := errors.AsType[*url.Error](cause); isRequestError && failure.Timeout() {
		return fmt.Errorf("%s within %s", message, fetchTimeout)
	}
	return errors.New(message)
}

func isUsableKey(key any) bool {
	switch key := key.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() >= 2048 && key.N.BitLen() <= maxRSABits
	case *ecdsa.PublicKey, ed25519.PublicKey:
		return true
	default:
		return false
	}
}

// keyCache holds the keys of one issuer. It is safe for concurrent use.
type keyCache struct {
	fetch   func() (fetchedKeys, error)
	getTime func() time.Time
	// current is the last successful fetch, or nil.
	current atomic.Pointer[cachedKeys]
	// pendingCount counts the verifications in progress.
	pendingCount atomic.Int32

	// mutex is held during a fetch.
	mutex       sync.Mutex
	attemptedAt time.Time
	fetchErr    error
}

type cachedKeys struct {
	gooidc.StaticKeySet
	fetchedAt time.Time
}

// verifySignature returns the token's payload. It returns errSignature only for keys that were fetched during the call.
func (c *keyCache) verifySignature(ctx context.Context, token string) ([]byte, error) {
	tried := c.current.Load()
	if tried != nil && c.getTime().Sub(tried.fetchedAt) < keyLifetime {
		if payload, err := tried.VerifySignature(ctx, token); err == nil {
			return payload, nil
		}
	}
	latest, err := c.refreshKeys(tried)
	if err != nil {
		return nil, err
	}
	payload, err := latest.VerifySignature(ctx, token)
	if err != nil {
		return nil, errSignature
	}
	return payload, nil
}

// refreshKeys returns keys that are later than tried.
func (c *keyCache) refreshKeys(tried *cachedKeys) (*cachedKeys, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if latest := c.current.Load(); latest != tried {
		return latest, nil
	}
	if c.getTime().Sub(c.attemptedAt) < minFetchInterval {
		return nil, cmp.Or(c.fetchErr, errKeysOutdated)
	}
	fetched, err := c.fetch()
	if c.attemptedAt, c.fetchErr = c.getTime(), err; err != nil {
		return nil, err
	}
	c.current.Store(&cachedKeys{fetched.keys, c.attemptedAt})
	return c.current.Load(), nil
}
