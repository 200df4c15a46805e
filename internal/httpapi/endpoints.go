package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
)

// access is the least privilege that an endpoint requires.
type access int

const (
	accessPublic access = iota
	// accessDiagnostic accepts a token even if the registry may be out of date.
	accessDiagnostic
	// accessGranted is the only level besides those above that admits a restricted account. The handler calls checkGrant, or filters by it.
	accessGranted
	accessEngineer
	accessAdministrator
	accessOperator
	// accessRecovery is accessOperator on a registry that may be out of date, since no quorum can confirm it.
	accessRecovery
	// accessOverride is accessRecovery, except that a gateway without a registry checks only the recovery key.
	accessOverride
)

// endpoint is one operation. serve returns the JSON response, or nil if it wrote the response itself.
type endpoint struct {
	method, path string
	access       access
	// parameters lists the query parameters, separated by spaces. Any other is an error.
	parameters string
	serve      func(*request) (any, error)
}

const streamFilterParameters = "target label pending all device_id port state abandoned limit"

var endpoints = []endpoint{
	{"GET", "/v1/health", accessPublic, "", (*request).getHealth},
	{"GET", "/v1/openapi.json", accessPublic, "", (*request).getDescription},
	{"GET", "/v1/status", accessDiagnostic, "", requireQuorum((*request).getStatus)},
	{"POST", "/v1/cluster/override-recovery", accessOverride, "", (*request).overrideRecovery},
	{"GET", "/v1/routes", accessGranted, "target", requireQuorum((*request).listRoutes)},
	{"GET", "/v1/queues", accessGranted, "", (*request).listQueues},
	{"GET", "/v1/passes", accessGranted, "target limit next silent", (*request).listPasses},
	{"GET", "/v1/events", accessGranted, "cursor all limit follow", (*request).listEvents},
	{"GET", "/v1/events/latest", accessGranted, "target limit", (*request).listLatestEvents},
	{"GET", "/v1/routes/{target}", accessGranted, "", requireQuorum((*request).explainRoute)},
	{"GET", "/v1/pass-reports", accessGranted, "target from to limit", (*request).listPassReports},
	{"GET", "/v1/usage", accessEngineer, "target from to", (*request).listUsage},
	{"GET", "/v1/positions", accessGranted, "target", requireQuorum((*request).listPositions)},
	{"GET", "/metrics", accessOperator, "", (*request).getMetrics},

	{"POST", "/v1/streams", accessGranted, "", (*request).openStream},
	{"GET", "/v1/streams", accessGranted, streamFilterParameters, (*request).listStreams},
	{"POST", "/v1/stream-cancellations", accessGranted, streamFilterParameters + " dry_run", (*request).cancelStreams},
	{"POST", "/v1/stream-retries", accessGranted, streamFilterParameters + " dry_run", (*request).retryStreams},
	{"GET", "/v1/streams/{id}", accessGranted, "wait", (*request).getStream},
	{"PATCH", "/v1/streams/{id}", accessGranted, "", (*request).updateStream},
	{"POST", "/v1/streams/{id}/cancel", accessGranted, "", (*request).cancelStream},
	{"POST", "/v1/streams/{id}/retry", accessGranted, "", (*request).retryStream},
	{"POST", "/v1/streams/{id}/abort", accessGranted, "", (*request).abortStream},
	{"PUT", "/v1/streams/{id}/data", accessGranted, "offset prefix_crc64 final progress", (*request).uploadData},
	{"GET", "/v1/streams/{id}/data", accessGranted, "offset", (*request).readUndelivered},
	{"GET", "/v1/streams/{id}/reply", accessGranted, "offset wait", (*request).readReply},
	{"POST", "/v1/streams/{id}/reply/acknowledge", accessGranted, "", (*request).acknowledgeReply},

	{"GET", "/v1/jobs", accessGranted, "target path installed search limit", (*request).listJobs},
	{"POST", "/v1/jobs", accessGranted, "", (*request).createJob},
	{"GET", "/v1/jobs/{id}", accessGranted, "", (*request).getJob},
	{"POST", "/v1/jobs/{id}/retry", accessGranted, "", (*request).retryJob},
	{"POST", "/v1/jobs/{id}/cancel", accessGranted, "", (*request).cancelJob},
	{"POST", "/v1/jobs/{id}/pause", accessGranted, "", (*request).pauseJob},
	{"POST", "/v1/jobs/{id}/resume", accessGranted, "", (*request).resumeJob},
	{"POST", "/v1/jobs/{id}/halt", accessGranted, "", (*request).haltJob},
	{"GET", "/v1/jobs/{id}/output/{target}", accessGranted, "", (*request).getRunResult},
	{"POST", "/v1/job-imports", accessEngineer, "", (*request).importJob},
	{"GET", "/v1/images", accessGranted, "reference", (*request).getImage},
	{"GET", "/v1/blobs", accessGranted, "", (*request).getBlobUsage},
	{"GET", "/v1/blobs/{sha256}", accessGranted, "", (*request).getBlob},
	{"PUT", "/v1/blobs/{sha256}", accessGranted, "offset bytes", (*request).uploadBlob},
	{"GET", "/v1/targets/{target}/files", accessGranted, "path", (*request).getManifest},
	{"POST", "/v1/targets/{target}/files/refresh", accessGranted, "", (*request).refreshManifest},
	{"POST", "/v1/targets/{target}/files/delete", accessGranted, "", (*request).deleteFiles},
	{"POST", "/v1/pulls", accessGranted, "", (*request).openPull},
	{"PUT", "/v1/pulls/{id}/request", accessGranted, "", (*request).savePullRequest},
	{"POST", "/v1/fleet/customers/{name}/bucket", accessAdministrator, "", (*request).setBucket},
	{"DELETE", "/v1/fleet/customers/{name}/bucket", accessAdministrator, "", (*request).removeBucket},

	{"GET", "/v1/plan", accessOperator, "version", (*request).getPlan},
	{"POST", "/v1/plan", accessOperator, "", (*request).applyPlan},
	{"POST", "/v1/plan/diff", accessOperator, "", (*request).diffPlan},
	{"POST", "/v1/plan/rollback", accessOperator, "", (*request).rollbackPlan},
	{"GET", "/v1/plan/versions", accessOperator, "", (*request).listPlanVersions},

	{"GET", "/v1/fleet", accessGranted, "", requireQuorum((*request).getFleet)},
	{"GET", "/v1/targets/{target}", accessGranted, "", (*request).getTarget},
	{"POST", "/v1/fleet/stations", accessOperator, "", (*request).addStation},
	{"DELETE", "/v1/fleet/stations/{name}", accessOperator, "", (*request).removeStation},
	{"POST", "/v1/fleet/recorders", accessOperator, "", (*request).addRecorder},
	{"DELETE", "/v1/fleet/recorders/{name}", accessOperator, "", (*request).removeRecorder},
	{"POST", "/v1/fleet/recorders/{name}/stations", accessOperator, "", (*request).setRecorderStations},
	{"POST", "/v1/fleet/updates", accessOperator, "", (*request).createUpdate},
	{"POST", "/v1/fleet/spacecraft", accessOperator, "", (*request).addSpacecraft},
	{"DELETE", "/v1/fleet/spacecraft/{name}", accessOperator, "force", makeRepeatable((*request).removeSpacecraft)},
	{"POST", "/v1/fleet/spacecraft/{name}/tle", accessOperator, "", (*request).setTLE},
	{"POST", "/v1/fleet/stations/{name}/antennas", accessOperator, "", (*request).setAntennas},
	{"POST", "/v1/fleet/payloads", accessOperator, "", (*request).addPayload},
	{"DELETE", "/v1/fleet/payloads/{name}", accessOperator, "", (*request).removePayload},
	{"POST", "/v1/fleet/customers", accessOperator, "", (*request).addCustomer},
	{"DELETE", "/v1/fleet/customers/{name}", accessOperator, "", makeRepeatable((*request).removeCustomer)},
	{"POST", "/v1/fleet/customers/{name}/port-rules", accessAdministrator, "", (*request).setPortRule},
	{"POST", "/v1/fleet/engineers", accessAdministrator, "", (*request).addEngineer},
	{"DELETE", "/v1/fleet/engineers/{name}", accessAdministrator, "retire", makeRepeatable((*request).removeEngineer)},
	{"DELETE", "/v1/fleet/engineers/{name}/restriction", accessAdministrator, "", (*request).clearRestriction},
	{"POST", "/v1/fleet/grants", accessAdministrator, "", (*request).addGrant},
	{"DELETE", "/v1/fleet/grants/{id}", accessAdministrator, "", makeRepeatable((*request).removeGrant)},
	{"POST", "/v1/fleet/devices", accessAdministrator, "", (*request).addDevice},
	{"DELETE", "/v1/fleet/devices/{id}", accessAdministrator, "retire", (*request).revokeDevice},
	{"POST", "/v1/fleet/tokens", accessAdministrator, "", (*request).addToken},
	{"DELETE", "/v1/fleet/tokens/{id}", accessAdministrator, "", makeRepeatable((*request).revokeToken)},
	{"POST", "/v1/fleet/customers/{name}/quota", accessOperator, "", (*request).setQuota},
	{"POST", "/v1/enrollments", accessPublic, "", (*request).enrollDevice},
	{"GET", "/v1/fleet/customers/{name}/oidc", accessAdministrator, "", requireQuorum((*request).listIdentityProviders)},
	{"POST", "/v1/fleet/customers/{name}/oidc", accessAdministrator, "", (*request).setIdentityProvider},
	{"DELETE", "/v1/fleet/customers/{name}/oidc", accessAdministrator, "ci_account", makeRepeatable((*request).removeIdentityProvider)},
	{"DELETE", "/v1/fleet/customers/{name}/oidc/blocks/{account}", accessAdministrator, "", makeRepeatable((*request).readmitAccount)},
	{"POST", "/v1/sessions", accessPublic, "", (*request).createSession},
	{"GET", "/v1/audit", accessAdministrator, "limit", requireQuorum((*request).listAuditEntries)},

	{"GET", "/v1/fleet/gateways", accessGranted, "", requireQuorum((*request).listGateways)},
	{"POST", "/v1/fleet/gateways", accessOperator, "", (*request).addGateway},
	{"DELETE", "/v1/fleet/gateways/{name}", accessOperator, "", (*request).removeGateway},
	{"GET", "/v1/cluster", accessRecovery, "", (*request).getClusterState},
	{"POST", "/v1/cluster/drain", accessOperator, "", (*request).setDraining},
	{"GET", "/v1/cluster/backup", accessOperator, "plan", (*request).getBackup},
	{"POST", "/v1/cluster/keys", accessOperator, "", (*request).installKeys},
	{"POST", "/v1/cluster/stop-replay", accessRecovery, "", (*request).stopReplay},
	{"POST", "/v1/cluster/resume-access", accessRecovery, "", (*request).resumeAccess},
}

func (h *handler) buildMux() *http.ServeMux {
	mux, methodsByPath := http.NewServeMux(), map[string][]string{}
	for _, operation := range endpoints {
		methodsByPath[operation.path] = append(methodsByPath[operation.path], operation.method)
		mux.HandleFunc(operation.method+" "+operation.path, func(writer http.ResponseWriter, incoming *http.Request) {
			h.serveEndpoint(operation, writer, incoming)
		})
	}
	mux.HandleFunc("/v2/", h.serveOCI)
	dashboard.RegisterAssets(mux)
	for path, methods := range methodsByPath {
		allowed := strings.Join(methods, ", ")
		mux.HandleFunc(path, func(writer http.ResponseWriter, incoming *http.Request) {
			writer.Header().Set("Allow", allowed)
			h.writeError(writer, newError(api.CodeMethodNotAllowed, "method %s is not one of %s", incoming.Method, allowed))
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, incoming *http.Request) {
		h.writeError(writer, newError(api.CodeNotFound, "no endpoint has the path %q; see /v1/openapi.json", incoming.URL.Path))
	})
	return mux
}

func (r *request) getDescription() (any, error) { return json.RawMessage(api.OpenAPI), nil }
