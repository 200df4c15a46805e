package httpapi_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// addGrant gives apitest.Engineer a grant on sat-001 with further JSON fields, and returns its path.
func (c caller) addGrant(fields string) string {
	c.t.Helper()
	body := fmt.Sprintf(`{"account": %q, "targets": ["sat-001"], %s}`, apitest.Engineer, fields)
	return "/v1/fleet/grants/" + fetchJSON[api.Grant](c.withToken(apitest.Administrator), 200, "POST /v1/fleet/grants", body).ID
}

func (c caller) removeGrant(grantPath string) {
	c.t.Helper()
	fetchJSON[api.Removal](c.withToken(apitest.Administrator), 200, "DELETE "+grantPath, "")
}

func (c caller) uploadContent(content string) (digest string) {
	c.t.Helper()
	digest = fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	fetchJSON[api.Blob](c, 200, "PUT /v1/blobs/"+digest, content)
	return digest
}

func buildPushBody(id, digest, remotePath, fields string) string {
	return fmt.Sprintf(`{"job_id": %q, "targets": ["sat-001"], "path": %q, "content": {"blob": %q}%s}`, id, remotePath, digest, fields)
}

// newColleague returns a caller for apitest.Colleague, with a device.
func (c caller) newColleague() caller {
	administrator := c.withToken(apitest.Administrator)
	device := fetchJSON[api.Device](administrator, 200, "POST /v1/fleet/devices", `{"name": "hidden", "engineer": "demo-colleague", "public_key": "`+strings.Repeat("B", 42)+`A="}`)
	return c.withToken(fetchJSON[api.Token](administrator, 200, "POST /v1/fleet/tokens", fmt.Sprintf(`{"name": "hidden", "engineer": "demo-colleague", "device_id": %d}`, device.ID)).Secret)
}

func waitForCondition(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// The description has every endpoint, as TestOpenAPIMatchesEndpoints shows. So a new one must deny the account, or be listed here.
func TestEveryEndpointDeniesOrFiltersForARestrictedAccount(t *testing.T) {
	filtered := []string{
		"/v1/health", "/v1/openapi.json", "/v1/status", "/v1/routes", "/v1/queues", "/v1/passes", "/v1/events", "/v1/events/latest", "/v1/pass-reports",
		"/v1/positions", "/v1/streams", "/v1/jobs", "/v1/fleet", "/v1/fleet/gateways",
	}
	var description struct {
		Paths map[string]map[string]struct {
			Role       string `json:"x-role"`
			Parameters []struct{ Name string }
		}
	}
	if err := json.Unmarshal([]byte(api.OpenAPI), &description); err != nil {
		t.Fatal(err)
	}
	c := newCaller(t)
	colleague, administrator := c.newColleague(), c.withToken(apitest.Administrator)
	streamID, digest := path.Base(colleague.sendStream(`{"target": "sat-001", "port": 7, "label": "hidden"}`, "hidden")), colleague.uploadContent("hidden")
	fetchJSON[api.Job](colleague, 200, "POST /v1/jobs", buildPushBody("hidden", digest, "hidden", ""))
	fetchJSON[api.Stream](colleague, 200, "POST "+colleague.sendStream(echoRequest, "hidden")+"/cancel", "")
	fetchJSON[api.Grant](c.withToken(apitest.Operator), 200, "POST /v1/fleet/grants", `{"account": "group:hidden", "customer": "demo", "targets": ["*"]}`)
	bodies := map[string]string{
		"/v1/streams": echoRequest, "/v1/streams/{id}": `{"priority": "bulk"}`, "/v1/streams/{id}/reply/acknowledge": `{"offset": 0}`,
		"/v1/jobs": buildPushBody("new", digest, "hidden", ""), "/v1/job-matches": buildPushBody("new", digest, "hidden", ""), "/v1/targets/{target}/files/delete": `{"path": "hidden"}`,
		"/v1/pulls": `{"target": "sat-001", "sources": ["hidden"]}`, "/v1/pulls/{id}/request": `{"sources": ["hidden"]}`,
	}
	before := colleague.sendRequest("GET /v1/streams", "").body + colleague.sendRequest("GET /v1/jobs/hidden", "").body
	walkEndpoints := func(c caller, viewable, secrets []string) {
		for pattern, operations := range description.Paths {
			for method, operation := range operations {
				id := map[bool]string{true: "hidden", false: streamID}[strings.HasPrefix(pattern, "/v1/jobs")]
				line := strings.ToUpper(method) + " " + strings.NewReplacer("{id}", id, "{target}", "sat-001", "{sha256}", digest, "{name}", "demo").Replace(pattern)
				if slices.ContainsFunc(operation.Parameters, func(parameter struct{ Name string }) bool { return parameter.Name == "all" }) {
					line += map[bool]string{true: "?all=true", false: "?all=true&pending=true"}[method == "get"]
				}
				if pattern == "/v1/images" {
					line += "?reference=hidden:1"
				}
				body := map[bool]string{false: bodies[pattern]}[method == "get"]
				switch received := c.sendRequest(line, body); {
				case operation.Role == "none" && method != "get": // It takes no token.
				case method != "get" || !slices.Contains(filtered, pattern) && !slices.Contains(viewable, pattern):
					if received.status != http.StatusForbidden {
						t.Errorf("%s has status %d, expected 403: %.200s", line, received.status, received.body)
					}
				case received.status != http.StatusOK || pattern != "/v1/openapi.json" && slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(received.body, secret) }):
					t.Errorf("%s has status %d, expected 200 and none of %q: %s", line, received.status, secrets, received.body)
				}
			}
		}
		for _, line := range []string{"GET /v2/hidden/tags/list", "GET /v2/hidden/blobs/sha256:" + digest, "GET /v2/hidden/manifests/latest", "POST /v2/hidden/blobs/uploads/"} {
			if received := c.sendRequest(line, ""); received.status != http.StatusForbidden {
				t.Errorf("%s has status %d, expected 403: %.200s", line, received.status, received.body)
			}
		}
	}
	// The walk's own denials name its requests, so a secret is a whole JSON value.
	secrets := []string{`:"hidden"`, "group:hidden", "demo-colleague", streamID + `"`, digest}
	grantPath := c.addGrant(`"ports": ["9"]`)
	walkEndpoints(c, []string{"/v1/routes/{target}", "/v1/targets/{target}"}, secrets)
	c.removeGrant(grantPath)
	walkEndpoints(c, nil, secrets)
	if records := c.sendRequest("GET /v1/fleet", "").body + c.sendRequest("GET /v1/queues", "").body + c.sendRequest("GET /v1/positions", "").body; strings.Contains(records, "sat-001") {
		t.Errorf("an account without grants sees sat-001: %s", records)
	}
	administrator.expectError(409, "POST /v1/fleet/grants", `{"account": "demo-administrator", "targets": ["none"]}`)
	fetchJSON[api.Grant](c.withToken(apitest.Operator), 200, "POST /v1/fleet/grants", `{"account": "demo-administrator", "targets": ["none"]}`)
	for _, line := range []string{"DELETE /v1/fleet/engineers/demo-administrator/restriction", "POST /v1/fleet/tokens", "GET /v1/streams/" + streamID + "/data", "POST /v1/jobs/hidden/cancel"} {
		administrator.expectError(403, line, "")
	}
	if after := colleague.sendRequest("GET /v1/streams", "").body + colleague.sendRequest("GET /v1/jobs/hidden", "").body; after != before {
		t.Errorf("the colleague's records have changed from %s to %s", before, after)
	}
	fetchJSON[api.Engineer](c.withToken(apitest.Operator), 200, "DELETE /v1/fleet/engineers/demo-engineer/restriction", "")
	fetchJSON[api.Job](c, 200, "GET /v1/jobs/hidden", "")
}

func TestGrantsBelongToTheirCustomer(t *testing.T) {
	c := newCaller(t)
	administrator, operator := c.withToken(apitest.Administrator), c.withToken(apitest.Operator)
	foreign := fetchJSON[api.Grant](operator, 200, "POST /v1/fleet/grants", `{"account": "other-engineer", "targets": ["*"]}`)
	administrator.expectError(404, "DELETE /v1/fleet/grants/"+foreign.ID, "")
	administrator.expectError(404, "DELETE /v1/fleet/engineers/other-engineer/restriction", "")
	administrator.expectError(404, "POST /v1/fleet/grants", `{"account": "other-engineer", "targets": ["*"]}`)
	administrator.expectError(404, "POST /v1/fleet/grants", `{"account": "group:x", "customer": "other", "targets": ["*"]}`)
	for _, body := range []string{
		`{"account": "group:x", "targets": ["*"]}`, `{"account": "group:", "customer": "demo", "targets": ["*"]}`, `{"account": "operator", "targets": ["*"]}`,
		`{"account": "demo-engineer"}`, `{"account": "demo-engineer", "targets": ["*"], "ports": ["7070"]}`, `{"account": "demo-engineer", "targets": ["*"], "ports": ["ssh"]}`,
	} {
		operator.expectError(400, "POST /v1/fleet/grants", body)
	}
	if first, second := c.addGrant(`"ports": ["7", "8"]`), c.addGrant(`"ports": ["8", "7"]`); first != second || len(fetchJSON[api.Fleet](administrator, 200, "GET /v1/fleet", "").Grants) != 1 {
		t.Errorf("equal grants are %s and %s, expected one", first, second)
	}
	c.withToken(apitest.OtherCustomer).expectError(404, "GET /v1/targets/demo-payload", "")
}

func TestRestrictedAccountSendsNoBytesOfItsOwnToTheAgent(t *testing.T) {
	c := newCaller(t)
	colleague := c.newColleague()
	foreignID, foreignDigest := path.Base(colleague.sendStream(echoRequest, "x")), colleague.uploadContent("firmware")
	c.addGrant(`"ports": ["7", "5000-7070"], "read_paths": ["logs"], "write_paths": ["apps"]`)
	for _, body := range []string{`{"target": "sat-001", "port": 7070}`, `{"target": "sat-001", "port": 5000}`, `{"target": "sat-001", "port": 7, "after": "` + foreignID + `"}`} {
		c.expectError(403, "POST /v1/streams", body)
	}
	for _, source := range []string{"firmware", "logs/../firmware", "logs2", "apps"} {
		c.expectError(403, "POST /v1/pulls", `{"target": "sat-001", "sources": ["logs", "`+source+`"]}`)
	}
	pullID := fetchJSON[api.Stream](c, 200, "POST /v1/pulls", `{"target": "sat-001", "sources": ["/logs/a"]}`).ID
	c.expectError(403, "PUT /v1/streams/"+pullID+"/data", "raw")
	c.expectError(403, "PUT /v1/pulls/"+pullID+"/request", `{"sources": ["firmware"]}`)
	fetchJSON[api.Stream](c, 200, "PUT /v1/pulls/"+pullID+"/request", `{"sources": ["logs/a"]}`)

	listing := fetchJSON[api.Job](c, 200, "POST /v1/targets/sat-001/files/refresh", "")
	for _, line := range []string{"GET /v1/streams/%s/reply?wait=false", "GET /v1/streams/%s/data", "PUT /v1/streams/%s/data"} {
		c.expectError(403, fmt.Sprintf(line, listing.StreamID), "")
	}
	c.expectError(403, "PUT /v1/pulls/"+listing.StreamID+"/request", `{"sources": ["logs"]}`)

	if fetchJSON[api.Blob](c, 200, "GET /v1/blobs/"+foreignDigest, "").IsComplete {
		t.Error("the account sees another's blob")
	}
	c.expectError(409, "PUT /v1/blobs/"+foreignDigest, "guessed!")
	c.expectError(409, "POST /v1/jobs", buildPushBody("copy", foreignDigest, "apps/copy", ""))
	digest := c.uploadContent("firmware")
	for _, body := range []string{
		buildPushBody("a", digest, "apps/../firmware", ""), buildPushBody("a", digest, "apps2", `, "is_dry_run": true`), buildPushBody("a", digest, "/", `, "operation": "push_directory"`),
		buildPushBody("a", digest, "apps/a", `, "command": {"port": 8, "text": "x"}`), buildPushBody("a", digest, "apps/a", `, "command": {"port": 7070, "text": "x"}`),
		buildPushBody("a", digest, "apps/a", `, "check": {"command": "true"}`), buildPushBody("a", digest, "apps/a", `, "after": "`+foreignID+`"`),
	} {
		c.expectError(403, "POST /v1/jobs", body)
	}
	fetchJSON[api.Job](c, 200, "POST /v1/jobs", buildPushBody("a", digest, "apps/a", `, "command": {"port": 7, "text": "x"}`))
}

func TestChangeOfGrantsEndsOnlyWhatItDenies(t *testing.T) {
	c := newCaller(t)
	digest := c.uploadContent("content")
	kept, earlier := c.sendStream(echoRequest, "kept"), c.sendStream(`{"target": "sat-001", "port": 8}`, "earlier")
	for _, name := range []string{"kept", "earlier"} {
		fetchJSON[api.Job](c, 200, "POST /v1/jobs", buildPushBody(name, digest, name, ""))
	}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.cluster.Gateways[0].URL+"/v1/events?all=true&follow=true", nil)
	request.Header.Set("Authorization", "Bearer "+c.token)
	following, err := c.cluster.Gateways[0].Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer following.Body.Close()
	c.addGrant(`"ports": ["7"], "write_paths": ["kept"]`)
	grantPath := c.addGrant(`"ports": ["10"], "read_paths": ["logs"], "write_paths": ["later"]`)
	later, pull := c.sendStream(`{"target": "sat-001", "port": 10}`, "later"), "/v1/streams/"+fetchJSON[api.Stream](c, 200, "POST /v1/pulls", `{"target": "sat-001", "sources": ["logs"]}`).ID
	fetchJSON[api.Stream](c, 200, "PUT /v1/pulls/"+path.Base(pull)+"/request", `{"sources": ["logs"]}`)
	fetchJSON[api.Job](c, 200, "POST /v1/jobs", buildPushBody("later", c.uploadContent("content"), "later", ""))
	c.removeGrant(grantPath)

	for _, stream := range []string{earlier, later, pull} {
		if actual := fetchJSON[api.Stream](c, 200, "GET "+stream+"?wait=true", ""); actual.State != api.StateFailed || actual.Reason != "forbidden" || actual.DeliveredBytes+actual.InDoubtBytes > 0 {
			t.Errorf("a denied stream is %+v, expected failed and forbidden", actual)
		}
		c.expectError(403, "POST "+stream+"/retry", "")
	}
	c.expectError(403, "POST /v1/stream-retries?port=10", "")
	for _, name := range []string{"earlier", "later"} {
		waitForCondition(t, "job "+name+" is cancelled with its cause", func() bool {
			target := fetchJSON[api.Job](c, 200, "GET /v1/jobs/"+name, "").Targets[0]
			return target.State == api.JobCancelled && strings.HasPrefix(target.Message, "forbidden: ")
		})
		c.expectError(403, "POST /v1/jobs/"+name+"/retry", "")
	}
	if _, err := io.Copy(io.Discard, following.Body); err == nil {
		t.Error("the unfiltered request for events has ended without an error, expected a cut")
	}
	if state := fetchJSON[api.Job](c, 200, "GET /v1/jobs/kept", "").Targets[0].State; state != api.JobQueued {
		t.Errorf("the granted job is %s, expected queued", state)
	}
	c.addGrant(`"ports": ["8"], "write_paths": ["earlier"]`)
	retried := fetchJSON[api.Stream](c, 200, "POST "+earlier+"/retry", "")
	if state := fetchJSON[api.Job](c, 200, "POST /v1/jobs/earlier/retry", "").Targets[0].State; state != api.JobQueued {
		t.Errorf("the job that is granted again is %s, expected queued", state)
	}
	c.cluster.SetContact(true)
	for _, stream := range []string{kept, "/v1/streams/" + retried.ID} {
		if actual := fetchJSON[api.Stream](c, 200, "GET "+stream+"?wait=true", ""); actual.State != api.StateDelivered {
			t.Errorf("a granted stream is %+v, expected delivered", actual)
		}
	}
}
