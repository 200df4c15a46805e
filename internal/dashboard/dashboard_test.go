package dashboard_test

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

const markupLabel = `<img src=x onerror="alert(1)">`

// startCluster returns a cluster with a future pass, and a saved and a cancelled stream of each customer.
func startCluster(t *testing.T) *apitest.Cluster {
	cluster, start := apitest.Start(t), time.Now().Add(10*time.Minute).Truncate(time.Second)
	_, err := cluster.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{Contacts: []api.Contact{
		{Station: "gs-01", Spacecraft: "sat-001", Start: start, End: start.Add(5 * time.Minute), UplinkBPS: 1e6, DownlinkBPS: 1e6},
		{Station: "gs-02", Spacecraft: "sat-002", Start: start, End: start.Add(5 * time.Minute), UplinkBPS: 1e6, DownlinkBPS: 1e6},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for account, label := range map[string]string{apitest.Engineer: markupLabel, apitest.OtherCustomer: "secret-label"} {
		sender := cluster.NewClient(account)
		for _, isCancelled := range []bool{false, true} {
			stream, err := sender.Send(t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: 7, Label: label}, strings.NewReader(strings.Repeat("x", 321)))
			if err == nil && isCancelled {
				_, err = sender.CancelStream(t.Context(), stream.ID)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return cluster
}

func TestOperatorVisitsEveryPage(t *testing.T) {
	cluster := startCluster(t)
	tab := startBrowser(t, startLocalServer(t, cluster.NewClient(apitest.Operator)))
	tab.waitForPanelText("Live links", "sat-002")
	tab.waitForPanelText("Queues", "642 B")
	tab.waitForPanelText("Queues", ", in 9 min")
	if url := evaluateScript[string](tab, "location.href"); strings.Contains(url, "token") {
		t.Errorf("the token remains in %s", url)
	}
	tab.clickElement("a.pass")
	tab.waitForText("h1", "sat-001 over gs-01 planned")
	tab.clickElement("h1 a")
	tab.waitForText(".explanation", "sat-001 is reachable")
	tab.clickElement(`nav a[href="#/events"]`)
	tab.waitForPanelText("Latest events", apitest.OtherCustomer)

	cluster.Gateways[0].Kill()
	tab.clickElement(`nav a[href="#/health"]`)
	tab.waitForPanelText("Problems", "plan_ending")
	tab.waitForPanelText("Stations", "gs-01 unreachable")
	cluster.Gateways[1].Kill()
	cluster.Gateways[2].Kill()
	tab.waitForText("#failure:not([hidden])", "not up to date")
}

func TestEngineerSignsInAndSeesOnlyOwnCustomer(t *testing.T) {
	gateway := startCluster(t).Gateways[0]
	keyHash := sha256.Sum256(gateway.Certificate().RawSubjectPublicKeyInfo)
	tab := startBrowser(t, gateway.URL, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	tab.typeText("wrong\r")
	tab.waitForText("form", "The token is unknown")
	tab.typeText(apitest.Engineer + "\r")
	for title, text := range map[string]string{"Live links": "sat-001", "Passes, planned": "sat-001", "Queues": "321 B", "Latest events": apitest.Engineer} {
		tab.waitForPanelText(title, text)
	}
	tab.waitForPanelText("Queues", ", in 9 min")
	tab.expectNoText("sat-002", apitest.OtherCustomer, "642 B")

	tab.clickElement(`a[href="#/spacecraft/sat-001"]`)
	tab.waitForPanelText("Pending streams", markupLabel)
	tab.expectNoText("secret-label")
	if urls := evaluateScript[[]string](tab, `performance.getEntriesByType("resource").map(entry => entry.name).filter(url => !url.startsWith(origin + "/"))`); len(urls) > 0 {
		t.Errorf("requests to other origins: %v", urls)
	}
	tab.clickElement("#sign-out")
	tab.waitForText("h1", "Sign in")
	tab.expectNoText("sat-001")
}

func TestSpacecraftPageResolvesItsTarget(t *testing.T) {
	engineer := startCluster(t).NewClient(apitest.Engineer)
	payload, err := engineer.ResolveTarget(t.Context(), "sat-001")
	if err != nil {
		t.Fatal(err)
	}
	tab := startBrowser(t, startLocalServer(t, engineer))
	tab.waitForPanelText("Queues", "321 B")
	evaluateScript[string](tab, `location.hash = "#/spacecraft/sat-999"`)
	tab.waitForText("#failure:not([hidden])", "sat-999")
	tab.expectNoText("Unknown", "Nothing is waiting")
	evaluateScript[string](tab, fmt.Sprintf(`location.hash = "#/spacecraft/%s"`, payload.Name))
	tab.waitForPanelText("Queues", "321 B")
}

func TestLocalServerTokenIsRequiredAndReadOnly(t *testing.T) {
	origin, token, _ := strings.Cut(startLocalServer(t, apitest.Start(t).NewClient(apitest.Operator)), "/#token=")
	for _, testCase := range []struct {
		method, path, token string
		expectedStatus      int
	}{
		{"GET", "/v1/status", token, 200},
		{"GET", "/v1/status", "", 401},
		{"POST", "/v1/streams", token, 405},
		{"GET", "/v1/streams/1-1/data", token, 404},
		{"GET", "/v1/fleet", token, 404},
	} {
		request, err := http.NewRequestWithContext(t.Context(), testCase.method, origin+testCase.path, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+testCase.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != testCase.expectedStatus {
			t.Errorf("%+v: status %d", testCase, response.StatusCode)
		}
	}
}
