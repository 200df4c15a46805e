package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

var otherPayload = deploy.FormatPayloadName(cluster.SecondCustomer, "sat-001")

// tenantFixture has records of the customer demo, which an administrator of the other customer must not reach.
type tenantFixture struct {
	*fixture
	otherProfile *api.Profile
	streams      []api.Stream
	records      api.Fleet
}

func TestNoInterfaceReachesAnotherCustomer(t *testing.T) {
	f := &tenantFixture{fixture: startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft = append(options.Fleet.Spacecraft, deploy.Spacecraft{Name: "sat-002", Customers: []string{cluster.DemoCustomer}})
	})}
	profilePath := filepath.Join(t.TempDir(), "profile.json")
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "engineer", "add", "acme-admin", cluster.SecondCustomer, "--role", "administrator")
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "device", "add", "laptop", "acme-admin", profilePath)
	requireSuccess(t, json.Unmarshal(readFile(t, profilePath), &f.otherProfile))

	privateContact := buildContact("gs-02", time.Now().Add(time.Hour), time.Hour, fastBPS)
	privateContact.Spacecraft = "sat-002"
	content := []byte("content of demo")
	writeFile(t, f.GetPayloadDirectory(demoPayload), "outbox/scene", content)
	for _, destination := range []string{"sat-001:7", "sat-002:2"} { // Delivered with a reply, and queued.
		f.sendStream(destination, content)
	}
	_, listErr := f.createClient(f.BuildProfile(cluster.DemoEngineer)).RefreshManifest(f.ctx, "sat-002")
	requireSuccess(t, listErr)
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, fastBPS), privateContact)
	f.requireOutcome(7, api.StateDelivered)
	f.runCLI(f.manifest.EngineerProfile, 1, content, "send", "sat-001:1", "--wait")
	f.requireOutcome(1, api.StateFailed)
	f.waitForStream("the reply is saved", func(stream api.Stream) bool { return stream.Port == 7 && stream.IsReplyComplete })
	f.waitForStream("the inbox has the file", func(stream api.Stream) bool {
		return stream.IsFromPayload && stream.IsReplyComplete && stream.IsComplete
	})
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "grant", "add", "group:interns", "--customer", cluster.DemoCustomer, "--targets", "*")
	f.streams, f.records = f.readState()

	f.checkReadsHideRecords()
	f.checkRequestsForRecordsFail()
	f.checkFileTransfers(profilePath)
	f.checkBlobs(content)
	f.checkPackets()
	if streams, records := f.readState(); !reflect.DeepEqual(streams, f.streams) || !reflect.DeepEqual(records, f.records) {
		t.Errorf("the state is %+v and %+v, expected %+v and %+v", streams, records, f.streams, f.records)
	}
}

func (f *tenantFixture) readState() (streams []api.Stream, records api.Fleet) {
	list, err := f.operator.ListStreams(f.ctx, client.StreamFilter{})
	requireSuccess(f.t, err)
	for _, stream := range list.Streams {
		if stream.EstimatedDelivery = nil; stream.Customer == cluster.DemoCustomer {
			streams = append(streams, stream)
		}
	}
	records, err = f.operator.GetFleet(f.ctx)
	requireSuccess(f.t, err)
	return streams, records
}

// callGateway sends one request without retries. The status is 0 if the gateway did not answer.
func callGateway(ctx context.Context, profile *api.Profile, gateway api.ProfileGateway, method, path, body string) (status int, content string) {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(profile.CACertificate))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities, ServerName: gateway.Name}, DisableKeepAlives: true}
	request, err := http.NewRequestWithContext(ctx, method, gateway.APIURL+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+profile.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	encoded, _ := io.ReadAll(response.Body) // A cut body is checked as far as it arrived.
	return response.StatusCode, string(encoded)
}

func (f *tenantFixture) callAPI(method, path, body string) (status int, content string) {
	waitUntil(f.ctx, f.t, "the gateway knows the token", func() bool {
		status, content = callGateway(f.ctx, f.otherProfile, f.otherProfile.Gateways[0], method, path, body)
		return status != http.StatusUnauthorized
	})
	return status, content
}

// listEndpoints returns the methods of each path of the OpenAPI description, so that a new endpoint is tested too.
func (f *tenantFixture) listEndpoints() map[string]map[string]json.RawMessage {
	var description struct {
		Paths map[string]map[string]json.RawMessage `json:"paths"`
	}
	_, content := f.callAPI(http.MethodGet, "/v1/openapi.json", "")
	requireSuccess(f.t, json.Unmarshal([]byte(content), &description))
	delete(description.Paths, "/v1/openapi.json")
	return description.Paths
}

func (f *tenantFixture) checkReadsHideRecords() {
	markers := []string{cluster.DemoCustomer, "sat-002", f.getPayloadAddress(0).Addr().String(), f.BuildProfile(cluster.DemoEngineer).DeviceAddress.String()}
	for _, stream := range f.streams {
		markers = append(markers, `"`+stream.ID+`"`)
	}
	server, err := dashboard.StartLocalServer(f.createClient(f.otherProfile), 0)
	requireSuccess(f.t, err)
	defer server.Close()
	dashboardURL, dashboardToken, _ := strings.Cut(server.URL, "/#token=")
	deviceID := f.GetRegistry().GetDeviceByAddress(f.BuildProfile(cluster.DemoEngineer).DeviceAddress).ID
	var apiCount, dashboardCount int
	for path := range f.listEndpoints() {
		for _, query := range []string{"", "?all=true", "?target=sat-001", "?all=true&target=sat-001", fmt.Sprint("?all=true&device_id=", deviceID)} {
			url := strings.ReplaceAll(path, "{target}", "sat-001") + query
			_, apiContent := f.callAPI(http.MethodGet, url, "")
			_, dashboardContent := callGateway(f.ctx, &api.Profile{Token: dashboardToken}, api.ProfileGateway{APIURL: dashboardURL}, http.MethodGet, url, "")
			apiCount, dashboardCount = apiCount+strings.Count(apiContent, "sat-001"), dashboardCount+strings.Count(dashboardContent, "sat-001")
			for _, marker := range markers {
				if strings.Contains(apiContent+dashboardContent, marker) {
					f.t.Errorf("GET %s shows %s: %.2000s", url, marker, apiContent+dashboardContent)
				}
			}
		}
	}
	if apiCount == 0 || dashboardCount == 0 {
		f.t.Errorf("the customer's own spacecraft appears %d times in the API and %d in the dashboard", apiCount, dashboardCount)
	}
}

func (f *tenantFixture) requireDenial(method, path, body string) {
	if status, content := f.callAPI(strings.ToUpper(method), path, body); status != http.StatusNotFound && status != http.StatusForbidden {
		f.t.Errorf("%s %s %s returned %d, expected 403 or 404: %s", method, path, body, status, content)
	}
}

func (f *tenantFixture) checkRequestsForRecordsFail() {
	targets := []string{demoPayload, strings.ToUpper(demoPayload), demoPayload + ".passvpn.internal", f.getPayloadAddress(0).Addr().String(), "sat-002"}
	keys := map[string][]string{
		"routes": targets, "targets": targets, "payloads": {demoPayload}, "customers": {cluster.DemoCustomer}, "engineers": {cluster.DemoEngineer, cluster.Operator},
		"spacecraft": {"sat-001", "sat-002"}, "stations": {"gs-01"}, "recorders": {"gs-01-recorder"}, "gateways": allGateways, "grants": {f.records.Grants[0].ID},
	}
	for _, stream := range f.streams {
		keys["streams"] = append(keys["streams"], stream.ID)
		if stream.Label != "" {
			keys["jobs"] = append(keys["jobs"], stream.Label)
		}
		f.requireDenial("post", "/v1/streams", fmt.Sprintf(`{"target": %q, "port": 7, "after": %q}`, stream.Spacecraft, stream.ID))
	}
	keys["pulls"] = keys["streams"]
	for _, token := range f.records.Tokens {
		if !strings.HasPrefix(token.Engineer, cluster.SecondCustomer) {
			keys["tokens"], keys["devices"] = append(keys["tokens"], token.ID), append(keys["devices"], fmt.Sprint(token.DeviceID))
			f.requireDenial("post", "/v1/fleet/tokens", fmt.Sprintf(`{"name": "copy", "engineer": %q}`, token.Engineer))
			f.requireDenial("post", "/v1/fleet/devices", fmt.Sprintf(`{"name": "copy", "engineer": %q, "public_key": %q}`, token.Engineer, f.otherProfile.GatewayPublicKey))
		}
		if token.Engineer == cluster.DemoEngineer {
			f.requireDenial("post", "/v1/fleet/tokens", fmt.Sprintf(`{"name": "copy", "engineer": "acme-admin", "device_id": %d}`, token.DeviceID))
		}
	}
	f.requireDenial("post", "/v1/fleet/engineers", `{"name": "new", "customer": "demo"}`)
	f.requireDenial("post", "/v1/fleet/engineers", `{"name": "new", "role": "operator"}`)
	f.requireDenial("post", "/v1/fleet/grants", fmt.Sprintf(`{"account": %q, "targets": ["*"]}`, cluster.DemoEngineer))
	f.requireDenial("post", "/v1/fleet/payloads", `{"name": "new", "spacecraft": "sat-002", "customer": "acme"}`)
	for _, target := range targets {
		f.requireDenial("post", "/v1/streams", fmt.Sprintf(`{"target": %q, "port": 7}`, target))
		for _, collection := range []string{"routes", "passes", "events/latest", "pass-reports", "usage", "positions", "streams", "jobs"} {
			f.requireDenial("get", "/v1/"+collection+"?target="+target, "")
		}
	}
	parameter := regexp.MustCompile(`(\w+)/(\{\w+\})`)
	for path, methods := range f.listEndpoints() {
		match := parameter.FindStringSubmatch(path)
		if match == nil || match[1] == "blobs" { // Any digest names a blob of the caller's own store.
			continue
		} else if len(keys[match[1]]) == 0 {
			f.t.Errorf("the test has no record for %s", path)
		}
		for method := range methods {
			for _, key := range keys[match[1]] {
				f.requireDenial(method, strings.Replace(path, match[2], key, 1), map[string]string{"patch": `{"priority": "bulk"}`, "post": "{}", "put": `{"sources": ["x"]}`}[method])
			}
		}
	}
}

func (f *tenantFixture) checkBlobs(content []byte) {
	digest := fmt.Sprintf("%x", sha256.Sum256(content))
	_, err := f.createClient(f.BuildProfile(cluster.DemoEngineer)).UploadBlob(f.ctx, digest, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil)
	requireSuccess(f.t, err)
	if stored, err := f.createClient(f.otherProfile).GetBlob(f.ctx, digest); err != nil || stored != (api.Blob{SHA256: digest}) {
		f.t.Errorf("the other customer sees the blob %+v with error %v, expected nothing of it", stored, err)
	}
	job := fmt.Sprintf(`{"job_id": "copy", "targets": ["sat-001"], "path": "copy", "content": {"blob": %q}}`, digest)
	if status, response := f.callAPI(http.MethodPost, "/v1/jobs", job); status != http.StatusConflict {
		f.t.Errorf("the other customer's push of the blob returned %d, expected 409: %s", status, response)
	}
}

func (f *tenantFixture) checkFileTransfers(profilePath string) {
	directory, content := f.t.TempDir(), []byte("file of demo")
	privatePath := writeFile(f.t, f.GetPayloadDirectory(demoPayload), "private", content)
	requireSuccess(f.t, os.Symlink(filepath.Dir(privatePath), filepath.Join(f.GetPayloadDirectory(otherPayload), "link")))
	requireSuccess(f.t, os.Symlink(privatePath, filepath.Join(f.GetPayloadDirectory(otherPayload), "outbox/link")))
	runTransfer := func(arguments ...string) error {
		command := f.buildCLICommand(profilePath, arguments...)
		command.Dir, command.Env = directory, append(command.Env, "PASSVPN_STATE_DIR="+profilePath+".state")
		return command.Run()
	}
	requireSuccess(f.t, runTransfer("push", profilePath, "sat-001:private", "--wait"))
	for _, remote := range []string{demoPayload + ":private", "sat-002:private", "demo*:private", "sat-001:../" + demoPayload + "/private", "sat-001:link/private"} {
		if runTransfer("pull", remote) == nil || runTransfer("push", profilePath, remote, "--wait") == nil {
			f.t.Errorf("a transfer of %s succeeded", remote)
		}
	}
	requireSuccess(f.t, runTransfer("receive", "."))
	requireSuccess(f.t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && len(readFile(f.t, path)) > 0 {
			f.t.Errorf("the other customer got %s", path)
		}
		return err
	}))
	requireEqualBytes(f.t, "the private file", readFile(f.t, privatePath), content)
}

// checkPackets sends TCP, UDP and ICMP from the other customer's device and payload to those of demo.
func (f *tenantFixture) checkPackets() {
	const port = 5000
	destinations := map[netip.Addr]*tunnel.Host{
		f.getPayloadAddress(0).Addr():                      f.GetPayloadHost(demoPayload),
		f.BuildProfile(cluster.DemoEngineer).DeviceAddress: f.connectHost(cluster.DemoEngineer, 0),
	}
	otherDevice := connectProfile(f.ctx, f.t, f.otherProfile, 0)
	_, err := otherDevice.Ping(f.ctx, f.GetRegistry().GetPayloadByName(otherPayload).Address)
	requireSuccess(f.t, err)
	_, err = destinations[f.BuildProfile(cluster.DemoEngineer).DeviceAddress].Ping(f.ctx, f.getPayloadAddress(0).Addr())
	requireSuccess(f.t, err)

	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	var attempts sync.WaitGroup
	for address, host := range destinations {
		listener := f.listenOnHost(host, port)
		socket, err := host.ListenUDP(port)
		requireSuccess(f.t, err)
		context.AfterFunc(ctx, func() { listener.Close(); socket.Close() })
		expectFailure := func(description string, attempt func() error) {
			attempts.Go(func() {
				if attempt() == nil {
					f.t.Errorf("%s succeeded for %s", description, address)
				}
			})
		}
		expectFailure("an accept", func() error { _, err := listener.Accept(); return err })
		expectFailure("a UDP read", func() error { _, _, err := socket.ReadFrom(make([]byte, 100)); return err })
		for _, source := range []*tunnel.Host{otherDevice, f.GetPayloadHost(otherPayload)} {
			expectFailure("a ping", func() error { _, err := source.Ping(ctx, address); return err })
			sender, err := source.DialUDP(netip.AddrPortFrom(address, port))
			requireSuccess(f.t, err)
			_, err = sender.Write([]byte("datagram"))
			requireSuccess(f.t, err)
			attempts.Go(func() {
				// A spacecraft has no list of devices, so it accepts the connection, and the ground cuts it.
				if connection, err := source.DialTCP(ctx, netip.AddrPortFrom(address, port)); err == nil {
					writeAndClose(connection, []byte("stream"))
				}
			})
		}
	}
	attempts.Wait()
}
