// Package apitest serves the real HTTP API on loopback for tests: three
// gateways that can fail separately, over one in-memory custody cluster.
// Its methods are safe for concurrent use.
package apitest

import (
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fileservice"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// The accounts. Each one's name is also its token.
const (
	Engineer      = "demo-engineer"
	OtherCustomer = "other-engineer"
	Colleague     = "demo-colleague"
	Administrator = "demo-administrator"
	Operator      = "operator"
)

// QueueLimitBytes is the queue limit of sat-001.
const QueueLimitBytes = 16 << 20

// Cluster has the fleet of shardtest.NewRecords, the station gs-01, and sat-002,
// which only the customer "other" uses. It starts out of contact.
type Cluster struct {
	// Control commits changes that the API cannot make.
	Control httpapi.Control
	// Limiter is that of all gateways. Its clock is LimiterTime, and nothing ticks it.
	Limiter     *overload.Limiter
	LimiterTime atomic.Int64
	// OpenErrors has the errors that the next opens return.
	OpenErrors chan error
	// StreamLookupDelay is the time.Duration that each GetStream of the shards takes.
	StreamLookupDelay atomic.Int64
	// CurrentLookupCount counts those calls with shard.LookupCurrent.
	CurrentLookupCount atomic.Int64
	// Passes, unless nil, replaces the records of the shards.
	Passes atomic.Pointer[[]passlog.PassRecord]
	// KeyExporter, unless nil, replaces the ExportKeys of the shards.
	KeyExporter atomic.Pointer[func(writePage func([]custody.KeyRecord) error) error]
	*shardtest.Cluster
	Gateways []*Gateway
	Blobs    *blob.Store
	// EncodingCount counts the bodies of pushes that the gateways have computed.
	EncodingCount atomic.Int64
	// EventListingCount counts the queries of the shards that found events.
	EventListingCount atomic.Int64
	// IsRegistryStale makes the gateways act as if they had not caught up since their start.
	IsRegistryStale atomic.Bool
	t               testing.TB
}

// Start runs a cluster until the test ends.
func Start(t testing.TB) *Cluster {
	state := control.NewState()
	seed, err := control.PrepareSeed(control.Bootstrap{Records: buildRecords()})
	if err == nil {
		_, err = state.Apply(control.Command{Seed: seed})
	}
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{OpenErrors: make(chan error, 8), Cluster: shardtest.Start(t, state.GetView().Registry.Records), t: t}
	cluster.Limiter = overload.NewLimiter(func() time.Duration { return time.Duration(cluster.LimiterTime.Load()) })
	controlGroup := &localControl{state: state, cluster: cluster.Cluster, isStale: &cluster.IsRegistryStale}
	cluster.Control = controlGroup
	cluster.Plan.Store(state.GetView().Plan)
	startPayload(t, cluster.Space[1])
	workDirectory := filepath.Join(os.TempDir(), fmt.Sprint("passvpn-encoding-", rand.Uint64())) // An example's t has no TempDir.
	t.Cleanup(func() { _ = os.RemoveAll(workDirectory) })
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	authority, err := pki.GenerateAuthority()
	if err != nil {
		t.Fatal(err)
	}
	blobs := blob.Start(ctx, blob.Config{Shards: cluster.Ground.Node, Limiter: cluster.Limiter, GetRegistry: cluster.Registry.Load, Clock: cluster, Logger: slog.Default()})
	cluster.Blobs = blobs
	bodies, err := encoder.Start(encoder.Config{
		Store: blobs, Directory: workDirectory, GetFreeBytes: func() uint64 { return 1 << 40 }, Logger: slog.New(slog.DiscardHandler),
		RunWorker: func(_ context.Context, directory string) error {
			cluster.EncodingCount.Add(1)
			return encoder.RunTask(directory)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		// All clusters share a certificate and tokens, so on a common address a client could reach another at a killed gateway's port.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)))
		if err != nil {
			t.Fatal(err)
		}
		gateway := &Gateway{Server: &httptest.Server{Listener: listener}}
		gateway.Config = httpapi.NewServer(httpapi.NewHandler(httpapi.Config{
			Gateway: shardtest.GatewayName, Shards: failingService{cluster.Ground, cluster}, Control: controlGroup, Monitor: gateway, Clock: cluster, Limiter: cluster.Limiter,
			Verifier:             oidc.NewVerifier([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, slog.Default()),
			AuthorityCertificate: []byte(authority.Certificate), WireGuardPublicKey: pki.DerivePublicKey(WireGuardPrivateKey),
			Blobs: blobs, Jobs: job.Start(ctx, job.Config{Shards: cluster.Ground, Limiter: cluster.Limiter, Blobs: blobs, Encoder: bodies, GetRegistry: cluster.Registry.Load, Clock: cluster, Logger: slog.Default()}),
			Files: fileservice.Start(ctx, fileservice.Config{
				Shards: cluster.Ground, GetRegistry: cluster.Registry.Load, Clock: cluster, Logger: slog.Default(),
			}),
		}), nil)
		gateway.Listener, gateway.EnableHTTP2 = pausableListener{gateway.Listener, gateway}, true
		gateway.StartTLS()
		gateway.Client().Transport.(*http.Transport).TLSClientConfig.ServerName = gateway.Certificate().DNSNames[0]
		t.Cleanup(gateway.Kill)
		cluster.Gateways = append(cluster.Gateways, gateway)
	}
	return cluster
}

// WireGuardPrivateKey belongs to the public key that the gateways report.
var WireGuardPrivateKey = pki.GeneratePrivateKey()

func buildRecords() fleet.Records {
	records := shardtest.NewRecords()
	records.Gateways[0].NodeAddress, records.Gateways[0].APIAddress, records.Gateways[0].WireGuardAddress = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"
	records.Groups = control.BuildPlacement([]string{shardtest.GatewayName}, 1)
	records.Stations = []fleet.Station{{Name: "gs-01"}, {Name: "gs-02"}}
	records.Spacecraft[0].QueueLimitBytes, records.Spacecraft[0].LinkPublicKey = QueueLimitBytes, fleet.Key{1}
	records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{ID: 2, Name: "sat-002", LinkPublicKey: fleet.Key{2}})
	records.Payloads = append(records.Payloads, fleet.Payload{Name: "other-camera", Spacecraft: 2, Customer: 2})
	records.Engineers = append(records.Engineers,
		fleet.Engineer{ID: 3, Name: Colleague, Customer: 1, Role: fleet.AccessEngineer},
		fleet.Engineer{ID: 4, Name: Administrator, Customer: 1, Role: fleet.AccessAdministrator},
		fleet.Engineer{ID: 5, Name: Operator, Role: fleet.AccessOperator})
	for index, engineer := range records.Engineers {
		token := fleet.Token{Hash: api.HashToken(engineer.Name), Name: engineer.Name, Engineer: engineer.ID}
		if index < len(records.Devices) {
			token.Device = records.Devices[index].ID
		}
		token.Renew(fleet.FromTime(time.Now()))
		records.Tokens = append(records.Tokens, token)
	}
	return records
}

// NewProfile returns a profile without WireGuard keys.
func (c *Cluster) NewProfile(token string) *api.Profile {
	certificate := c.Gateways[0].Certificate()
	profile := &api.Profile{
		Version: api.ProfileVersion, Token: token, Prefixes: []netip.Prefix{control.SpacecraftRange},
		CACertificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})),
	}
	for _, gateway := range c.Gateways {
		profile.Gateways = append(profile.Gateways, api.ProfileGateway{Name: certificate.DNSNames[0], APIURL: gateway.URL})
	}
	return profile
}

// NewClient returns a client that starts on Gateways[0].
func (c *Cluster) NewClient(token string) *client.Client {
	apiClient, err := client.New(c.NewProfile(token))
	if err != nil {
		c.t.Fatal(err)
	}
	apiClient.PreferGateway(0)
	c.t.Cleanup(apiClient.Close)
	return apiClient
}

// Gateway is one API server, and its httpapi.Monitor.
type Gateway struct {
	// Members, unless nil, is the result of ListMembers.
	Members atomic.Pointer[map[fleet.GroupID]control.GroupMembers]
	*httptest.Server
	// HasNoQuorum makes the health endpoint fail.
	HasNoQuorum atomic.Bool
	// Routes, if set, replaces the default result of ListRoutes.
	Routes atomic.Pointer[[]api.Route]
	// Recorders, unless nil, is the result of ListRecorders.
	Recorders atomic.Pointer[map[string]backhaul.RecorderState]
	pauseLock sync.RWMutex
}

// Kill closes the listener and all connections.
func (g *Gateway) Kill() { _ = g.Config.Close() }

// Pause stops all reads and writes, as SIGSTOP does, until resume is called.
func (g *Gateway) Pause() (resume func()) {
	g.pauseLock.Lock()
	return sync.OnceFunc(g.pauseLock.Unlock)
}

func (g *Gateway) waitUntilResumed() {
	g.pauseLock.RLock()
	defer g.pauseLock.RUnlock()
}

// CheckHealth implements httpapi.Monitor.
func (g *Gateway) CheckHealth(context.Context) error {
	if g.HasNoQuorum.Load() {
		return errors.New("no quorum")
	}
	return nil
}

// HasQuorum implements httpapi.Monitor.
func (g *Gateway) HasQuorum() bool { return !g.HasNoQuorum.Load() }

// GetStatus implements httpapi.Monitor with one warning about sat-002.
func (g *Gateway) GetStatus(context.Context) (api.Status, error) {
	return api.Status{
		Problems: []api.Problem{{Code: "no_route", Severity: api.SeverityWarning, Message: "sat-002 has no route", Remedy: "check gs-01"}},
		Stations: []api.NodeStatus{{Name: "gs-01"}, {Name: "gs-02", IsReachable: !g.HasNoQuorum.Load()}},
	}, nil
}

// OverrideRecovery implements httpapi.Monitor for a gateway with no waiting replica.
func (g *Gateway) OverrideRecovery(context.Context, uint64, bool) (int, uint64, error) {
	return 0, 0, nil
}

// ListRoutes implements httpapi.Monitor with one route for each spacecraft.
func (g *Gateway) ListRoutes(context.Context) ([]api.Route, error) {
	if routes := g.Routes.Load(); routes != nil {
		return *routes, nil
	}
	return []api.Route{{Spacecraft: "sat-001", Station: "gs-01", IsSelected: true, UplinkBPS: fleet.DefaultUplinkBPS}, {Spacecraft: "sat-002", Station: "gs-02"}}, nil
}

// ListRecorders implements httpapi.Monitor.
func (g *Gateway) ListRecorders() map[string]backhaul.RecorderState {
	return *cmp.Or(g.Recorders.Load(), new(map[string]backhaul.RecorderState))
}

// FetchRecordedBytes implements httpapi.Monitor as if each recorder's first Held were all of the stream.
func (g *Gateway) FetchRecordedBytes(context.Context, fleet.StreamID) map[string]uint64 {
	heldBytes := map[string]uint64{}
	for name, state := range g.ListRecorders() {
		if len(state.Held) > 0 {
			heldBytes[name] = state.Held[0].ByteCount
		}
	}
	return heldBytes
}

type pausableListener struct {
	net.Listener
	gateway *Gateway
}

func (l pausableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &pausableConnection{socket, l.gateway}, err
}

type pausableConnection struct {
	net.Conn
	gateway *Gateway
}

func (c *pausableConnection) Read(buffer []byte) (int, error) {
	defer c.gateway.waitUntilResumed()
	return c.Conn.Read(buffer)
}

func (c *pausableConnection) Write(data []byte) (int, error) {
	c.gateway.waitUntilResumed()
	return c.Conn.Write(data)
}

// failingService implements Cluster.OpenErrors, Cluster.StreamLookupDelay, Cluster.CurrentLookupCount, Cluster.Passes, Cluster.EventListingCount and Cluster.KeyExporter.
type failingService struct {
	*server.Host
	cluster *Cluster
}

func (s failingService) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	select {
	case err := <-s.cluster.OpenErrors:
		return nil, err
	default:
		return s.Host.OpenStream(ctx, request)
	}
}

func (s failingService) GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	if shard.GetLookupMode(ctx) == shard.LookupCurrent {
		s.cluster.CurrentLookupCount.Add(1)
	}
	if delay := time.Duration(s.cluster.StreamLookupDelay.Load()); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return custody.StreamInfo{}, ctx.Err()
		}
	}
	return s.Host.GetStream(ctx, id)
}

func (s failingService) ListPasses(ctx context.Context, filter shard.ReportFilter) ([]passlog.PassRecord, error) {
	if passes := s.cluster.Passes.Load(); passes != nil {
		return slices.Clone(*passes), nil
	}
	return s.Host.ListPasses(ctx, filter)
}

func (s failingService) ListEventPages(ctx context.Context, filter shard.EventFilter, maxPageCount int) ([]shard.EventPage, error) {
	pages, err := s.Host.ListEventPages(ctx, filter, maxPageCount)
	if len(pages[0].Events) > 0 {
		s.cluster.EventListingCount.Add(1)
	}
	return pages, err
}

func (s failingService) ExportKeys(ctx context.Context, writePage func([]custody.KeyRecord) error) error {
	if exportKeys := s.cluster.KeyExporter.Load(); exportKeys != nil {
		return (*exportKeys)(writePage)
	}
	return s.Host.ExportKeys(ctx, writePage)
}
