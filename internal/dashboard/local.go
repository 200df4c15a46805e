package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

const (
	// requestTimeout and the pages' poll interval of 2 s together stay under the 10 s in which an outage shows.
	requestTimeout = 6 * time.Second
	jobsPath       = "/v1/jobs"
)

// readablePaths is all that the token of a LocalServer gives access to. No path returns stream data.
var readablePaths = []string{
	"/v1/status", "/v1/routes", "/v1/routes/{target}", "/v1/queues", "/v1/passes",
	"/v1/pass-reports", "/v1/positions", "/v1/streams", "/v1/events/latest", jobsPath, jobsPath + "/{id}",
}

// Source reads the HTTP API with an account's credentials. *client.Client implements it.
type Source interface {
	GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error)
}

// LocalServer serves the dashboard over plain HTTP on loopback, so that the
// browser needs neither the cluster's CA nor the account's token, and keeps
// working when a gateway fails.
type LocalServer struct {
	// URL has a random read-only token in its fragment, valid until Close.
	URL    string
	server *http.Server
}

// StartLocalServer listens on a loopback port, or on a free one if port is 0.
func StartLocalServer(source Source, port uint16) (*LocalServer, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, fmt.Errorf("start the dashboard: %w", err)
	}
	token, mux := rand.Text(), http.NewServeMux()
	RegisterAssets(mux)
	for _, path := range readablePaths {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			status, body := forwardRequest(source, token, request)
			writer.Header().Set("Content-Type", "application/json")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-store")
			writer.WriteHeader(status)
			_ = json.NewEncoder(writer).Encode(body) // It fails only if the browser has gone.
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: requestTimeout, IdleTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return &LocalServer{URL: fmt.Sprintf("http://%s/#token=%s", listener.Addr(), token), server: server}, nil
}

// Close stops the server.
func (s *LocalServer) Close() error { return s.server.Close() }

func forwardRequest(source Source, token string, request *http.Request) (status int, body any) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
		return http.StatusUnauthorized, &api.Error{Code: api.CodeUnauthenticated, Message: "the token is not the one in this dashboard's URL"}
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	response, err := source.GetJSON(ctx, request.URL.RequestURI())
	if err == nil && request.URL.Path == jobsPath {
		response, err = rewriteResponse(response, func(list *api.JobList) {
			for index := range list.Jobs {
				removeJobContent(&list.Jobs[index])
			}
		})
	} else if err == nil && request.PathValue("id") != "" {
		response, err = rewriteResponse(response, removeJobContent)
	}
	if failure, isAPIError := errors.AsType[*api.Error](err); isAPIError {
		return http.StatusBadGateway, failure
	} else if errors.Is(err, context.DeadlineExceeded) {
		return http.StatusBadGateway, &api.Error{Code: api.CodeUnavailable, Message: fmt.Sprintf("the cluster gave no answer within %s; see Health", requestTimeout)}
	} else if err != nil {
		return http.StatusBadGateway, &api.Error{Code: api.CodeUnavailable, Message: err.Error()}
	}
	return http.StatusOK, response
}

func rewriteResponse[Body any](response json.RawMessage, modify func(*Body)) (json.RawMessage, error) {
	var body Body
	if err := json.Unmarshal(response, &body); err != nil {
		return nil, err
	}
	modify(&body)
	return json.Marshal(body)
}

// removeJobContent keeps only the fields that the pages show, because commands and their output are stream data.
func removeJobContent(job *api.Job) {
	*job = api.Job{ID: job.ID, Operation: job.Operation, Engineer: job.Engineer, CreatedAt: job.CreatedAt, Path: job.Path, Rollout: job.Rollout, Targets: job.Targets}
	for index, target := range job.Targets {
		job.Targets[index] = api.JobTarget{
			Target: target.Target, Stage: target.Stage, State: target.State, Message: target.Message,
			UplinkBytes: target.UplinkBytes, DeliveredBytes: target.DeliveredBytes, EstimatedDelivery: target.EstimatedDelivery,
		}
	}
}
