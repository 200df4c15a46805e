package httpapi_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// listIDs returns the stream_id or job_id of each item of a listing.
func (c caller) listIDs(path, field string) (ids []string) {
	c.t.Helper()
	var items []struct {
		StreamID string `json:"stream_id"`
		JobID    string `json:"job_id"`
	}
	if err := json.Unmarshal(fetchJSON[map[string]json.RawMessage](c, 200, "GET "+path, "")[field], &items); err != nil {
		c.t.Fatal(err)
	}
	for _, item := range items {
		if field == "jobs" {
			item.StreamID = item.JobID
		}
		ids = append(ids, item.StreamID)
	}
	return ids
}

func TestEveryListingFiltersBeforeItLimits(t *testing.T) {
	c, random := newCaller(t), rand.New(rand.NewPCG(1, 2))
	operator, colleague := c.withToken(apitest.Operator), c.newColleague()
	payloads := []string{"radar", "lidar"}
	for _, name := range payloads {
		fetchJSON[api.Payload](operator, 200, "POST /v1/fleet/payloads", fmt.Sprintf(`{"name": %q, "spacecraft": "sat-002", "customer": "demo"}`, name))
	}
	type record struct{ id, token, payload string }
	records := map[bool][]record{} // Those of jobs are under true.
	addRecords := func(isJob bool, create func(sender caller, payload string, index int) string) {
		for index := range 24 {
			sender, payload := []caller{c, colleague}[random.IntN(2)], payloads[random.IntN(2)]
			records[isJob] = append(records[isJob], record{create(sender, payload, index), sender.token, payload})
		}
	}
	checkListing := func(path, field string, reader caller, target string, isNewestFirst bool) {
		var expected []string
		for _, item := range records[field == "jobs"] {
			if (reader.token != c.token || item.token == c.token) && (target == "" || item.payload == strings.TrimSuffix(target, ".passvpn.internal")) {
				expected = append(expected, item.id)
			}
		}
		if isNewestFirst {
			slices.Reverse(expected)
		}
		if target != "" {
			path += "target=" + target + "&"
		}
		for _, limit := range []int{1, 3, 1000} {
			if ids := reader.listIDs(fmt.Sprint(path, "limit=", limit), field); !slices.Equal(ids, expected[:min(limit, len(expected))]) {
				t.Errorf("%s with limit %d lists %v for %s, expected the first of %v", path, limit, ids, reader.token, expected)
			}
		}
	}
	addRecords(false, func(sender caller, payload string, _ int) string {
		path := sender.sendStream(fmt.Sprintf(`{"target": %q, "port": 7}`, payload), "x")
		return fetchJSON[api.Stream](sender, 200, "POST "+path+"/cancel", "").ID
	})
	fetchJSON[api.Grant](c.withToken(apitest.Administrator), 200, "POST /v1/fleet/grants", fmt.Sprintf(`{"account": %q, "targets": ["sat-002"], "ports": ["7"], "write_paths": ["files"]}`, apitest.Engineer))
	targets := []string{"", "radar", "lidar.passvpn.internal"}
	for _, reader := range []caller{c, colleague, operator} {
		checkListing("/v1/events?all=true&", "events", reader, "", false)
		for _, target := range targets {
			checkListing("/v1/events/latest?", "events", reader, target, true)
			checkListing("/v1/streams?all=true&", "streams", reader, target, true)
		}
	}
	checkListing("/v1/events?customer=demo&", "events", operator, "", false)
	if ids := operator.listIDs("/v1/events?customer=other", "events"); len(ids) > 0 {
		t.Errorf("customer other has the events of %v, expected none", ids)
	}
	c.expectError(404, "GET /v1/events?customer=other", "")

	addRecords(true, func(sender caller, payload string, index int) string {
		body := fmt.Sprintf(`{"job_id": "job-%d", "targets": [%q], "path": "files/%d", "content": {"blob": %q}}`, index, payload, index, sender.uploadContent("x"))
		return fetchJSON[api.Job](sender, 200, "POST /v1/jobs", body).ID
	})
	for _, reader := range []caller{c, colleague} {
		for _, target := range targets {
			checkListing("/v1/jobs?", "jobs", reader, target, true)
		}
	}
}
