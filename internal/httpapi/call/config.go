package call

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fileservice"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// Control reads and changes the plan and the registry. *controlplane.Service implements it.
type Control interface {
	GetView() control.View
	// GetPlan returns the latest plan in cluster time.
	GetPlan() *plan.Plan
	// IsCurrent is false until the view has caught up after a restart.
	IsCurrent() bool
	// GetStationWait returns nil unless IsCurrent lacks only the stations' reports. EndStationWait continues without them.
	GetStationWait() *fleet.StationWait
	EndStationWait()
	ChangePlan(ctx context.Context, requestID string, change control.PlanChange) (control.PlanResult, error)
	RollbackPlan(ctx context.Context, requestID string, version uint64, options control.PlanChange) (control.PlanResult, error)
	GetPlanVersion(ctx context.Context, version uint64) (*plan.Plan, error)
	ListPlanVersions(ctx context.Context) ([]control.PlanVersion, error)
	ChangeRegistry(ctx context.Context, requestID string, change control.RegistryChange) (control.Result, error)
	FetchCurrentView(ctx context.Context) (control.View, error)
	ReserveCurrentView(ctx context.Context, author string) (control.View, error)
	WaitForWriteQuorum(ctx context.Context, version uint64) (missingCount int, err error)
	GetNodeVersion(name string) string
	SetRecordedMembership(recorded *control.RecordedMembership)
	ExportRegistry(ctx context.Context) (control.Bootstrap, error)
	ListAuditEntries(ctx context.Context, customer fleet.CustomerID, limit int) ([]control.AuditEntry, error)
}

// Monitor reports the gateway's view of the cluster. It is safe for concurrent use.
type Monitor interface {
	// CheckHealth fails, within about half a second of the cause, while the
	// gateway has no quorum, drains or stops. Clients poll it, so it must be cheap. Its error text is public.
	CheckHealth(ctx context.Context) error
	// HasQuorum is the first condition of CheckHealth.
	HasQuorum() bool
	// GetStatus fills in Problems, Gateways, Groups and Stations. It needs no quorum.
	GetStatus(ctx context.Context) (api.Status, error)
	ListRoutes(ctx context.Context) ([]api.Route, error)
	// ListRecorders and FetchRecordedBytes are as in backhaul.Backhaul.
	ListRecorders() map[string]backhaul.RecorderState
	FetchRecordedBytes(ctx context.Context, stream fleet.StreamID) map[string]uint64
	// ListMembers omits the groups whose leader does not answer.
	ListMembers(ctx context.Context) map[fleet.GroupID]control.GroupMembers
	// OverrideRecovery returns the number of replicas that stopped waiting for lost gateways. It needs no quorum.
	// The parameters are as in api.RecoveryOverrideRequest.
	OverrideRecovery(ctx context.Context, requestedEpoch uint64, isDryRun bool) (count int, epoch uint64, err error)
}

// Shards is custody with its reports. *server.Node implements it.
type Shards interface {
	shard.Service
	shard.Reporter
	shard.FilteredChanger
}

// KeyInstaller verifies and stores new keys, and restarts the gateway if they differ from its own. It is safe for concurrent use.
type KeyInstaller func(api.KeyUpdate) (isRestarting bool, err error)

// Config holds what the API serves.
type Config struct {
	// Gateway is this gateway's name.
	Gateway string
	Shards  Shards
	Blobs   *blob.Store
	Jobs    *job.Service
	Files   *fileservice.Service
	Control Control
	Monitor Monitor
	Clock   fleet.Clock
	// Verifier checks the tokens of customers' identity providers.
	Verifier *oidc.Verifier
	// Limiter, if set, admits new streams and their bytes.
	Limiter *overload.Limiter
	// RequiresRecoveryKey is false only in a local cluster, whose operator owns the machine. A gateway without quorum may not know that a token is revoked.
	RequiresRecoveryKey bool
	// WireGuardPublicKey is the key that profiles should have.
	WireGuardPublicKey fleet.Key
	LinkPublicKey      fleet.Key
	// AuthorityCertificate, in PEM, is the recipient of a backup's secrets.
	AuthorityCertificate []byte
	// InstallKeys is nil on a gateway that has no configuration file.
	InstallKeys KeyInstaller
	// ReadCounters, if set, adds the counters of the process to the metrics. It is safe for concurrent use.
	ReadCounters func(ctx context.Context) (metrics.Set, error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// maxAccountRequestCount limits the concurrent requests of one account on one gateway.
const maxAccountRequestCount = 1024

// Handler holds what all requests share.
type Handler struct {
	Config
	tokenRenewals singleflight.Group
	mutex         sync.Mutex
	requestCounts map[fleet.EngineerID]int
	responses     responseBudget
	barriers      viewBarriers
}

// NewHandler applies the defaults of config.
func NewHandler(config Config) *Handler {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Handler{Config: config, requestCounts: map[fleet.EngineerID]int{}}
}

// changeRequestCount adds delta to an account's requests in progress, and returns the sum.
func (h *Handler) changeRequestCount(account fleet.EngineerID, delta int) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestCounts[account] += delta
	return h.requestCounts[account]
}
