package httpapi_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestFollowerReadsABacklogInFewQueriesAndEachPageHasItsCursor(t *testing.T) {
	const pageLength, pageCount, maxListingCount = 2, 15, 4
	c := newCaller(t)
	for range pageLength * pageCount {
		fetchJSON[any](c, 200, "POST "+c.sendStream(echoRequest, "x")+"/cancel", "")
	}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.cluster.Gateways[0].URL+"/v1/events?follow=true&limit=2", nil)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.cluster.Gateways[0].Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	pages, decoder := make([]api.EventPage, pageCount), json.NewDecoder(response.Body)
	for index := range pages {
		if err := decoder.Decode(&pages[index]); err != nil {
			t.Fatal(err)
		}
	}
	if count := c.cluster.EventListingCount.Load(); count > maxListingCount {
		t.Errorf("%d pages took %d queries of the shards, expected at most %d", pageCount, count, maxListingCount)
	}
	cursor := ""
	for index, page := range pages {
		expected := fetchJSON[api.EventPage](c, 200, "GET /v1/events?limit=2&cursor="+cursor, "").Events
		if cursor = page.Cursor; len(expected) != pageLength || !slices.Equal(page.Events, expected) {
			t.Fatalf("page %d has the events %+v, expected those after the previous cursor: %+v", index, page.Events, expected)
		}
	}
}
