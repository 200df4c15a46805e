package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	healthPath   = "/v1/health"
	statusPath   = "/v1/status"
	gatewaysPath = "/v1/fleet/gateways"
	// probeInterval is how often the gateway of a call in progress is probed.
	probeInterval = 400 * time.Millisecond
	// probeHeadStart is how long the current gateway has before the others are
	// probed too. The first healthy answer wins, so a slow network causes no change.
	probeHeadStart = 400 * time.Millisecond
	// For settleDuration after a change, the head start is settlingHeadStart. Otherwise
	// clients would keep moving between overloaded gateways, and each move adds load.
	settleDuration      = 20 * time.Second
	settlingHeadStart   = 2 * time.Second
	failureCheckTimeout = 300 * time.Millisecond
	failureRetention    = 5 * time.Second
	maxRetryDelay       = 500 * time.Millisecond
	// requestLimitDelay is the Retry-After of api.CodeTooManyRequests.
	requestLimitDelay = time.Second

	retryForever time.Duration = math.MaxInt64
)

// ErrUnreachable reports that no gateway of the profile answered.
var ErrUnreachable = errors.New("no gateway is reachable")

// localError wraps a failure of the caller's own reader, writer or callback. It is never retried.
type localError struct{ error }

// CheckGateway returns nil if the gateway at index in the profile can save traffic.
func (c *Client) CheckGateway(ctx context.Context, index int) error {
	ctx, cancel := withConnectTimeout(ctx)
	defer cancel()
	server := c.getGateways()[index]
	err := c.sendRequest(ctx, server, operation{method: http.MethodGet, path: healthPath, isProbe: true}, decodeInto(&api.Health{}))
	if err == nil {
		server.failedAt.Store(nil)
	} else if ctx.Err() == nil {
		server.failedAt.Store(new(time.Now()))
	}
	return err
}

// IsGatewayFailing reports whether the gateway at index in the profile refuses connections, or says that it
// is unhealthy. It waits for 0.3 s at most, and returns false for a gateway that is slow or silent.
// On a longer path, the result is that of a probe within the last 5 s.
func (c *Client) IsGatewayFailing(ctx context.Context, index int) bool {
	ctx, cancel := context.WithTimeout(ctx, failureCheckTimeout)
	defer cancel()
	_ = c.CheckGateway(ctx, index) // It sets failedAt.
	failedAt := c.getGateways()[index].failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < failureRetention
}

// SelectGateway returns the index in GetGateways of the gateway to use: the previous
// one while it is healthy, else another healthy one, else any that answers.
// A result is reused for a fraction of a second.
func (c *Client) SelectGateway(ctx context.Context) (int, error) {
	server, err := c.findGateway(ctx, probeInterval/2)
	if err != nil {
		return 0, err
	}
	return server.index, nil
}

// PreferGateway makes the gateway at index in the profile the current one, for as long as it is healthy.
func (c *Client) PreferGateway(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.index != index {
		c.current, c.confirmedAt = c.gateways[index], time.Time{}
	}
}

func (c *Client) findGateway(ctx context.Context, maxAge time.Duration) (*gateway, error) {
	c.mutex.Lock()
	current, isConfirmed := c.current, time.Since(c.confirmedAt) < maxAge
	headStart := probeHeadStart
	if time.Since(c.changedAt) < settleDuration {
		headStart = settlingHeadStart
	}
	c.mutex.Unlock()
	if isConfirmed {
		return current, nil
	}
	results := c.probes.DoChan("", func() (any, error) {
		server, err := c.raceProbes(context.WithoutCancel(ctx), current, headStart)
		if err == nil {
			c.mutex.Lock()
			if server != current && c.hasConnected {
				c.changedAt = time.Now()
			}
			c.current, c.confirmedAt, c.hasConnected = server, time.Now(), true
			c.scheduleDiscovery(server)
			c.mutex.Unlock()
		}
		return server, err
	})
	select {
	case result := <-results:
		return result.Val.(*gateway), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *Client) raceProbes(ctx context.Context, preferred *gateway, headStartDuration time.Duration) (*gateway, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, headStartDuration)
	defer endHeadStart()
	gateways := c.getGateways()
	errs, finished := make([]error, len(gateways)), make(chan *gateway, len(gateways))
	for _, server := range gateways {
		go func() {
			if server != preferred {
				<-headStart.Done()
			}
			errs[server.index] = c.CheckGateway(ctx, server.index)
			finished <- server
		}()
	}
	var unhealthy *gateway
	for range gateways {
		server := <-finished
		if errs[server.index] == nil {
			cancel()
			return server, nil
		}
		endHeadStart()
		if HasCode(errs[server.index], api.CodeUnavailable) && unhealthy == nil {
			unhealthy = server
			time.AfterFunc(time.Second, cancel)
		}
	}
	if unhealthy == nil {
		return nil, fmt.Errorf("%w:\n%w", ErrUnreachable, errors.Join(errs...))
	}
	return unhealthy, nil
}

// attemptFunc is one attempt of a call. It calls markProgress, on its own goroutine, to restart the retry timeout.
type attemptFunc func(ctx context.Context, server *gateway, markProgress func()) error

// retryCall repeats attempt until it has a final result, or has failed for timeout without progress.
// A gateway's request limit refuses only new work. A call that is a repeat, or has no timeout, tries the gateways in turn.
func (c *Client) retryCall(ctx context.Context, timeout time.Duration, attempt attemptFunc) error {
	var failingSince time.Time
	// gatewayOffset leads from the current gateway to that of the next attempt.
	for gatewayOffset, mayWait := 0, timeout == retryForever; ; mayWait = true {
		server, err := c.findGateway(ctx, time.Minute)
		if err == nil {
			gateways, isUsable := c.getGateways(), c.isSelected
			if gatewayOffset %= len(gateways); gatewayOffset != 0 {
				server, isUsable = gateways[(server.index+gatewayOffset)%len(gateways)], c.isHealthy
			}
			err = c.runAttempt(ctx, server, isUsable, func(ctx context.Context) error {
				return attempt(ctx, server, func() { failingSince = time.Time{} })
			})
		}
		if local, ok := errors.AsType[localError](err); ok {
			return local.error
		}
		isAtLimit := mayWait && HasCode(err, api.CodeTooManyRequests)
		if isFinalResult(err) && !isAtLimit {
			return err
		}
		failingSince = cmp.Or(failingSince, time.Now())
		elapsed := time.Since(failingSince)
		if hasConnected := c.recordFailure(); !hasConnected || elapsed >= timeout {
			return cmp.Or(context.Cause(ctx), err)
		}
		delay := min(elapsed, maxRetryDelay)
		if isAtLimit {
			delay = requestLimitDelay
		}
		if isAtLimit || gatewayOffset != 0 {
			gatewayOffset++
		}
		if err := sleep.For(ctx, delay); err != nil {
			return err
		}
	}
}

// isFinalResult reports whether a gateway has said what became of a request.
func isFinalResult(err error) bool {
	failure, isReported := errors.AsType[*api.Error](err)
	return err == nil || isReported && failure.Code != api.CodeUnavailable && failure.Code != api.CodeOutcomeUnknown
}

// recordFailure makes the next attempt probe first, and reports whether any gateway ever answered.
func (c *Client) recordFailure() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedAt = time.Time{}
	return c.hasConnected
}

func (c *Client) isSelected(ctx context.Context, server *gateway) bool {
	index, err := c.SelectGateway(ctx)
	return err == nil && index == server.index
}

// isHealthy shares one probe among concurrent calls.
func (c *Client) isHealthy(ctx context.Context, server *gateway) bool {
	_, err, _ := c.probes.Do(server.Name, func() (any, error) {
		time.Sleep(probeInterval) // More calls join meanwhile.
		return nil, c.CheckGateway(context.WithoutCancel(ctx), server.index)
	})
	return err == nil
}

// runAttempt makes attempt fail as soon as isUsable returns false.
func (c *Client) runAttempt(ctx context.Context, server *gateway, isUsable func(context.Context, *gateway) bool, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probeCtx, stopProbes := context.WithCancel(context.WithoutCancel(ctx))
	defer stopProbes()
	probeTimer := time.AfterFunc(probeInterval, func() {
		for isRunning := true; isRunning; isRunning = sleep.For(probeCtx, probeInterval) == nil {
			if !isUsable(probeCtx, server) && probeCtx.Err() == nil {
				cancel(fmt.Errorf("%s stopped answering or lost quorum", server.Name))
				server.closeSockets()
			}
		}
	})
	defer probeTimer.Stop()
	err := attempt(ctx)
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return err
}
