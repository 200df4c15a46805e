package fileservice

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBucketChangeNeedsAnAnswerOfThePresentStore(t *testing.T) {
	const noResponse = 0
	for statusCode, isExpectedToPass := range map[int]bool{
		http.StatusOK: true, http.StatusForbidden: true, http.StatusNotFound: true, http.StatusServiceUnavailable: false, noResponse: false,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		store := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
			if statusCode == noResponse {
				cancel()
				<-request.Context().Done()
			} else if output.WriteHeader(statusCode); statusCode == http.StatusOK {
				_, _ = io.WriteString(output, "<ListBucketResult></ListBucketResult>")
			}
		}))
		service := newExportFixture(t).service
		customer := fleet.Customer{ID: 1, Bucket: fleet.Bucket{URL: "s3://imagery/previous", Endpoint: store.URL, AccessKeyID: "key", SecretAccessKey: "secret"}}
		registry := fleet.NewRegistry(fleet.Records{Customers: []fleet.Customer{customer}, Payloads: []fleet.Payload{{Customer: 1, Spacecraft: 1}}})
		next := customer.Bucket
		next.URL = "s3://imagery/next"
		if err := service.CheckBucketChange(ctx, registry, &customer, next); (err == nil) != isExpectedToPass {
			t.Errorf("with status %d the check gave %v, expected its success to be %t", statusCode, err, isExpectedToPass)
		}
		cancel()
		store.Close()
	}
}
