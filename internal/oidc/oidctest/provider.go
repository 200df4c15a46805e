// Package oidctest runs the OpenID provider of github.com/zitadel/oidc on loopback.
package oidctest

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"
)

// ClientID is the provider's only client. It is public, and has the device flow.
const ClientID = "passvpn"

// Claims are those of a token.
type Claims = map[string]any

// Provider is safe for concurrent use.
type Provider struct {
	// URL is the issuer.
	URL string
	// RequestCount counts all HTTP requests, and IsDown makes them fail.
	RequestCount atomic.Int64
	IsDown       atomic.Bool
	t            testing.TB
	store        *providerStorage
}

// providerStorage is the library's example storage with a public client, a replaceable key and any subject.
type providerStorage struct {
	*storage.Storage
	key             atomic.Pointer[signingKey]
	claimsBySubject sync.Map
	// approvalMutex separates an approval from the copy of the example storage's state.
	approvalMutex sync.Mutex
}

type signingKey struct {
	id      string
	private *ecdsa.PrivateKey
}

func (k *signingKey) ID() string                                { return k.id }
func (*signingKey) SignatureAlgorithm() jose.SignatureAlgorithm { return jose.ES256 }
func (k *signingKey) Key() any                                  { return k.private }

type publicKey struct{ *signingKey }

func (publicKey) Algorithm() jose.SignatureAlgorithm { return jose.ES256 }
func (publicKey) Use() string                        { return "sig" }
func (k publicKey) Key() any                         { return &k.private.PublicKey }

type publicClient struct{ op.Client }

func (publicClient) ApplicationType() op.ApplicationType { return op.ApplicationTypeNative }
func (publicClient) AuthMethod() oidc.AuthMethod         { return oidc.AuthMethodNone }

func (s *providerStorage) SigningKey(context.Context) (op.SigningKey, error) {
	return s.key.Load(), nil
}

func (*providerStorage) SignatureAlgorithms(context.Context) ([]jose.SignatureAlgorithm, error) {
	return []jose.SignatureAlgorithm{jose.ES256}, nil
}

func (s *providerStorage) KeySet(context.Context) ([]op.Key, error) {
	return []op.Key{publicKey{s.key.Load()}}, nil
}

func (s *providerStorage) GetClientByClientID(ctx context.Context, id string) (op.Client, error) {
	client, err := s.Storage.GetClientByClientID(ctx, id)
	return publicClient{client}, err
}

func (s *providerStorage) GetDeviceAuthorizatonState(ctx context.Context, clientID, deviceCode string) (*op.DeviceAuthorizationState, error) {
	s.approvalMutex.Lock()
	defer s.approvalMutex.Unlock()
	state, err := s.Storage.GetDeviceAuthorizatonState(ctx, clientID, deviceCode)
	if err != nil {
		return nil, err
	}
	return new(*state), nil
}

func (s *providerStorage) SetUserinfoFromRequest(_ context.Context, info *oidc.UserInfo, request op.IDTokenRequest, _ []string) error {
	info.Subject = request.GetSubject()
	claims, _ := s.claimsBySubject.Load(info.Subject)
	info.Claims, _ = claims.(Claims)
	return nil
}

// Start runs a provider until the test ends.
func Start(t testing.TB) *Provider {
	server := httptest.NewUnstartedServer(nil)
	provider := &Provider{URL: "http://" + server.Listener.Addr().String(), t: t}
	clients := map[string]*storage.Client{ClientID: storage.DeviceClient(ClientID, "")}
	provider.store = &providerStorage{Storage: storage.NewStorageWithClients(storage.NewUserStore(provider.URL), clients)}
	provider.RotateKey()
	config := &op.Config{DeviceAuthorization: op.DeviceAuthorizationConfig{Lifetime: 5 * time.Minute, PollInterval: time.Second, UserFormPath: "/device", UserCode: op.UserCodeBase20}}
	handler, err := op.NewProvider(config, provider.store, op.StaticIssuer(provider.URL), op.WithAllowInsecure())
	provider.requireSuccess(err)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if provider.RequestCount.Add(1); provider.IsDown.Load() {
			http.Error(writer, "the provider is down", http.StatusBadGateway)
			return
		}
		handler.ServeHTTP(writer, request)
	})
	server.Start()
	t.Cleanup(server.Close)
	return provider
}

func (p *Provider) requireSuccess(err error) {

	if err != nil {
		p.t.Fatal(err)
	}
}

// RotateKey withdraws the signing key, and publishes another.
func (p *Provider) RotateKey() {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p.requireSuccess(err)
	p.store.key.Store(&signingKey{rand.Text(), private})
}

// ApproveCode completes a device authorization as subject, whose token gets further claims.
func (p *Provider) ApproveCode(userCode, subject string, claims Claims) {
	p.store.approvalMutex.Lock()
	defer p.store.approvalMutex.Unlock()
	p.store.claimsBySubject.Store(subject, claims)
	p.requireSuccess(p.store.CompleteDeviceAuthorization(context.Background(), userCode, subject))
}

// DenyCode rejects a device authorization.
func (p *Provider) DenyCode(userCode string) {
	p.store.approvalMutex.Lock()
	defer p.store.approvalMutex.Unlock()
	p.requireSuccess(p.store.DenyDeviceAuthorization(context.Background(), userCode))
}

// IssueToken signs a token as a CI service does. It is for ClientID and valid for 5 minutes, unless claims says otherwise.
func (p *Provider) IssueToken(subject string, claims Claims) string {
	now := time.Now()
	merged := Claims{"iss": p.URL, "aud": ClientID, "sub": subject, "iat": now.Unix(), "exp": now.Add(5 * time.Minute).Unix(), "jti": rand.Text()}
	maps.Copy(merged, claims)
	payload, err := json.Marshal(merged)
	p.requireSuccess(err)
	signer, err := op.SignerFromKey(p.store.key.Load())
	p.requireSuccess(err)
	signed, err := signer.Sign(payload)
	p.requireSuccess(err)
	token, err := signed.CompactSerialize()
	p.requireSuccess(err)
	return token
}
