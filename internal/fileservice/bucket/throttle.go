package bucket

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	minThrottleDelay = 200 * time.Millisecond
	maxThrottleDelay = 4 * time.Second
	// maxFruitlessAttemptCount limits the attempts of one part during which no part of its upload succeeds. They take about 10 s.
	maxFruitlessAttemptCount = 7
)

// partRetrier repeats the parts of one multipart upload that a store throttles, because a failure would discard the finished ones.
// Waiting parts also lower the upload's concurrency to what the store allows.
type partRetrier struct{ successCount atomic.Int64 }

func (r *partRetrier) runRequest(ctx context.Context, request func() error) error {
	for delay, attemptCount, successCount := minThrottleDelay, 1, r.successCount.Load(); ; delay, attemptCount = min(2*delay, maxThrottleDelay), attemptCount+1 {
		err := request()
		if err == nil {
			r.successCount.Add(1)
		} else if latestCount := r.successCount.Load(); latestCount != successCount {
			attemptCount, successCount = 0, latestCount
		}
		if !isThrottled(err) || attemptCount == maxFruitlessAttemptCount || sleep.For(ctx, delay/2+rand.N(delay)) != nil {
			return err
		}
	}
}

func isThrottled(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
}
