package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/fleetapi"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/jobapi"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/statusapi"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/streamapi"
)

// endpoint is one operation. serve returns the JSON response, or nil if it wrote the response itself.
type endpoint struct {
	method, path string
	access       call.Access
	// parameters lists the query parameters, separated by spaces. Any other is an error.
	parameters string
	serve      func(*call.Request) (any, error)
}

const streamFilterParameters = "target label pending all device_id port state abandoned limit"

var endpoints = []endpoint{
	{"GET", "/v1/health", call.AccessPublic, "", statusapi.GetHealth},
	{"GET", "/v1/openapi.json", call.AccessPublic, "", getDescription},
	{"GET", "/v1/status", call.AccessDiagnostic, "", call.RequireQuorum(statusapi.GetStatus)},
	{"POST", "/v1/cluster/override-recovery", call.AccessOverride, "", statusapi.OverrideRecovery},
	{"GET", "/v1/routes", call.AccessGranted, "target", call.RequireQuorum(statusapi.ListRoutes)},
	{"GET", "/v1/queues", call.AccessGranted, "", statusapi.ListQueues},
	{"GET", "/v1/passes", call.AccessGranted, "target limit next silent", statusapi.ListPasses},
	{"GET", "/v1/events", call.AccessGranted, "cursor all customer limit follow", streamapi.ListEvents},
	{"GET", "/v1/events/latest", call.AccessGranted, "target limit", statusapi.ListLatestEvents},
	{"GET", "/v1/routes/{target}", call.AccessGranted, "", call.RequireQuorum(statusapi.ExplainRoute)},
	{"GET", "/v1/pass-reports", call.AccessGranted, "target from to limit", statusapi.ListPassReports},
	{"GET", "/v1/usage", call.AccessEngineer, "target from to", statusapi.ListUsage},
	{"GET", "/v1/positions", call.AccessGranted, "target", call.RequireQuorum(statusapi.ListPositions)},
	{"GET", "/metrics", call.AccessOperator, "", statusapi.GetMetrics},

	{"POST", "/v1/streams", call.AccessGranted, "", streamapi.OpenStream},
	{"GET", "/v1/streams", call.AccessGranted, streamFilterParameters, streamapi.ListStreams},
	{"POST", "/v1/stream-cancellations", call.AccessGranted, streamFilterParameters + " dry_run", streamapi.CancelStreams},
	{"POST", "/v1/stream-retries", call.AccessGranted, streamFilterParameters + " dry_run", streamapi.RetryStreams},
	{"GET", "/v1/streams/{id}", call.AccessGranted, "wait", streamapi.GetStream},
	{"PATCH", "/v1/streams/{id}", call.AccessGranted, "", streamapi.UpdateStream},
	{"POST", "/v1/streams/{id}/cancel", call.AccessGranted, "", streamapi.CancelStream},
	{"POST", "/v1/streams/{id}/retry", call.AccessGranted, "", streamapi.RetryStream},
	{"POST", "/v1/streams/{id}/abort", call.AccessGranted, "", streamapi.AbortStream},
	{"PUT", "/v1/streams/{id}/data", call.AccessGranted, "offset prefix_crc64 final progress", streamapi.UploadData},
	{"GET", "/v1/streams/{id}/data", call.AccessGranted, "offset", streamapi.ReadUndelivered},
	{"GET", "/v1/streams/{id}/reply", call.AccessGranted, "offset wait", streamapi.ReadReply},
	{"POST", "/v1/streams/{id}/reply/acknowledge", call.AccessGranted, "", streamapi.AcknowledgeReply},

	{"GET", "/v1/jobs", call.AccessGranted, "target path installed search limit", jobapi.ListJobs},
	{"POST", "/v1/jobs", call.AccessGranted, "", jobapi.CreateJob},
	{"GET", "/v1/jobs/{id}", call.AccessGranted, "", jobapi.GetJob},
	{"POST", "/v1/jobs/{id}/retry", call.AccessGranted, "", jobapi.RetryJob},
	{"POST", "/v1/jobs/{id}/cancel", call.AccessGranted, "", jobapi.CancelJob},
	{"POST", "/v1/jobs/{id}/pause", call.AccessGranted, "", jobapi.PauseJob},
	{"POST", "/v1/jobs/{id}/resume", call.AccessGranted, "", jobapi.ResumeJob},
	{"POST", "/v1/jobs/{id}/halt", call.AccessGranted, "", jobapi.HaltJob},
	{"GET", "/v1/jobs/{id}/output/{target}", call.AccessGranted, "", jobapi.GetRunResult},
	{"POST", "/v1/job-matches", call.AccessGranted, "", jobapi.FindJobMatch},
	{"POST", "/v1/job-imports", call.AccessEngineer, "", jobapi.ImportJob},
	{"GET", "/v1/images", call.AccessGranted, "reference", jobapi.GetImage},
	{"GET", "/v1/blobs", call.AccessGranted, "", jobapi.GetBlobUsage},
	{"GET", "/v1/blobs/{sha256}", call.AccessGranted, "", jobapi.GetBlob},
	{"PUT", "/v1/blobs/{sha256}", call.AccessGranted, "offset bytes", jobapi.UploadBlob},
	{"GET", "/v1/targets/{target}/files", call.AccessGranted, "path since", jobapi.GetManifest},
	{"POST", "/v1/targets/{target}/files/refresh", call.AccessGranted, "", jobapi.RefreshManifest},
	{"POST", "/v1/targets/{target}/files/delete", call.AccessGranted, "", jobapi.DeleteFiles},
	{"POST", "/v1/pulls", call.AccessGranted, "", jobapi.OpenPull},
	{"PUT", "/v1/pulls/{id}/request", call.AccessGranted, "", jobapi.SavePullRequest},
	{"POST", "/v1/fleet/customers/{name}/bucket", call.AccessAdministrator, "", fleetapi.SetBucket},
	{"DELETE", "/v1/fleet/customers/{name}/bucket", call.AccessAdministrator, "", fleetapi.RemoveBucket},

	{"GET", "/v1/plan", call.AccessOperator, "version", fleetapi.GetPlan},
	{"POST", "/v1/plan", call.AccessOperator, "", fleetapi.ApplyPlan},
	{"POST", "/v1/plan/diff", call.AccessOperator, "", fleetapi.DiffPlan},
	{"POST", "/v1/plan/rollback", call.AccessOperator, "", fleetapi.RollbackPlan},
	{"GET", "/v1/plan/versions", call.AccessOperator, "", fleetapi.ListPlanVersions},

	{"GET", "/v1/fleet", call.AccessGranted, "", call.RequireQuorum(fleetapi.GetFleet)},
	{"GET", "/v1/targets/{target}", call.AccessGranted, "", fleetapi.GetTarget},
	{"POST", "/v1/fleet/stations", call.AccessOperator, "", fleetapi.AddStation},
	{"DELETE", "/v1/fleet/stations/{name}", call.AccessOperator, "", fleetapi.RemoveStation},
	{"POST", "/v1/fleet/recorders", call.AccessOperator, "", fleetapi.AddRecorder},
	{"DELETE", "/v1/fleet/recorders/{name}", call.AccessOperator, "", fleetapi.RemoveRecorder},
	{"POST", "/v1/fleet/recorders/{name}/stations", call.AccessOperator, "", fleetapi.SetRecorderStations},
	{"POST", "/v1/fleet/updates", call.AccessOperator, "", jobapi.CreateUpdate},
	{"POST", "/v1/fleet/spacecraft", call.AccessOperator, "", fleetapi.AddSpacecraft},
	{"DELETE", "/v1/fleet/spacecraft/{name}", call.AccessOperator, "force", fleetapi.MakeRepeatable(fleetapi.RemoveSpacecraft)},
	{"POST", "/v1/fleet/spacecraft/{name}/tle", call.AccessOperator, "", fleetapi.SetTLE},
	{"POST", "/v1/fleet/stations/{name}/antennas", call.AccessOperator, "", fleetapi.SetAntennas},
	{"POST", "/v1/fleet/payloads", call.AccessOperator, "", fleetapi.AddPayload},
	{"DELETE", "/v1/fleet/payloads/{name}", call.AccessOperator, "", fleetapi.RemovePayload},
	{"POST", "/v1/fleet/customers", call.AccessOperator, "", fleetapi.AddCustomer},
	{"DELETE", "/v1/fleet/customers/{name}", call.AccessOperator, "", fleetapi.MakeRepeatable(fleetapi.RemoveCustomer)},
	{"POST", "/v1/fleet/customers/{name}/port-rules", call.AccessAdministrator, "", fleetapi.SetPortRule},
	{"POST", "/v1/fleet/engineers", call.AccessAdministrator, "", fleetapi.AddEngineer},
	{"DELETE", "/v1/fleet/engineers/{name}", call.AccessAdministrator, "retire", fleetapi.MakeRepeatable(fleetapi.RemoveEngineer)},
	{"DELETE", "/v1/fleet/engineers/{name}/restriction", call.AccessAdministrator, "", fleetapi.ClearRestriction},
	{"POST", "/v1/fleet/grants", call.AccessAdministrator, "", fleetapi.AddGrant},
	{"DELETE", "/v1/fleet/grants/{id}", call.AccessAdministrator, "", fleetapi.MakeRepeatable(fleetapi.RemoveGrant)},
	{"POST", "/v1/fleet/devices", call.AccessAdministrator, "", fleetapi.AddDevice},
	{"DELETE", "/v1/fleet/devices/{id}", call.AccessAdministrator, "retire", fleetapi.RevokeDevice},
	{"POST", "/v1/fleet/tokens", call.AccessAdministrator, "", fleetapi.AddToken},
	{"DELETE", "/v1/fleet/tokens/{id}", call.AccessAdministrator, "", fleetapi.MakeRepeatable(fleetapi.RevokeToken)},
	{"POST", "/v1/fleet/customers/{name}/quota", call.AccessOperator, "", fleetapi.SetQuota},
	{"POST", "/v1/enrollments", call.AccessPublic, "", fleetapi.EnrollDevice},
	{"GET", "/v1/fleet/customers/{name}/oidc", call.AccessAdministrator, "", call.RequireQuorum(fleetapi.ListIdentityProviders)},
	{"POST", "/v1/fleet/customers/{name}/oidc", call.AccessAdministrator, "", fleetapi.SetIdentityProvider},
	{"DELETE", "/v1/fleet/customers/{name}/oidc", call.AccessAdministrator, "ci_account", fleetapi.MakeRepeatable(fleetapi.RemoveIdentityProvider)},
	{"DELETE", "/v1/fleet/customers/{name}/oidc/blocks/{account}", call.AccessAdministrator, "", fleetapi.MakeRepeatable(fleetapi.ReadmitAccount)},
	{"POST", "/v1/sessions", call.AccessPublic, "", fleetapi.CreateSession},
	{"GET", "/v1/audit", call.AccessAdministrator, "limit", call.RequireQuorum(fleetapi.ListAuditEntries)},

	{"GET", "/v1/fleet/gateways", call.AccessGranted, "", call.RequireQuorum(fleetapi.ListGateways)},
	{"POST", "/v1/fleet/gateways", call.AccessOperator, "", fleetapi.AddGateway},
	{"DELETE", "/v1/fleet/gateways/{name}", call.AccessOperator, "", fleetapi.RemoveGateway},
	{"GET", "/v1/cluster", call.AccessRecovery, "", fleetapi.GetClusterState},
	{"POST", "/v1/cluster/drain", call.AccessOperator, "", fleetapi.SetDraining},
	{"GET", "/v1/cluster/backup", call.AccessOperator, "plan", fleetapi.GetBackup},
	{"POST", "/v1/cluster/keys", call.AccessOperator, "", fleetapi.InstallKeys},
	{"POST", "/v1/cluster/stop-replay", call.AccessRecovery, "", fleetapi.StopReplay},
	{"POST", "/v1/cluster/resume-access", call.AccessRecovery, "", fleetapi.ResumeAccess},
}

func buildMux(h *call.Handler) *http.ServeMux {
	mux, methodsByPath := http.NewServeMux(), map[string][]string{}
	for _, operation := range endpoints {
		methodsByPath[operation.path] = append(methodsByPath[operation.path], operation.method)
		mux.HandleFunc(operation.method+" "+operation.path, func(writer http.ResponseWriter, incoming *http.Request) {
			serveEndpoint(h, operation, writer, incoming)
		})
	}
	mux.HandleFunc("/v2/", func(writer http.ResponseWriter, incoming *http.Request) { jobapi.ServeOCI(h, writer, incoming) })
	dashboard.RegisterAssets(mux)
	for path, methods := range methodsByPath {
		allowed := strings.Join(methods, ", ")
		mux.HandleFunc(path, func(writer http.ResponseWriter, incoming *http.Request) {
			writer.Header().Set("Allow", allowed)
			h.WriteError(writer, call.NewError(api.CodeMethodNotAllowed, "method %s is not one of %s", incoming.Method, allowed))
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, incoming *http.Request) {
		h.WriteError(writer, call.NewError(api.CodeNotFound, "no endpoint has the path %q; see /v1/openapi.json", incoming.URL.Path))
	})
	return mux
}

func getDescription(r *call.Request) (any, error) { return json.RawMessage(api.OpenAPI), nil }
