// Package webhook posts each customer's events to the URLs that the operator
// lists, signed as the Standard Webhooks specification describes.
//
// Delivery is at least once: an endpoint's cursor is saved only once each event of a page
// has been answered with 2xx or is in the endpoint's backlog on disk. A repeat has the same webhook-id.
// Each endpoint has a goroutine, so one that fails delays no other.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	minSecretBytes = 24
	postTimeout    = 15 * time.Second
	pollInterval   = 500 * time.Millisecond
	maxRetryDelay  = time.Minute
)

// Config is the operator's list of endpoints.
type Config struct {
	// StateDirectory holds each endpoint's cursor.
	StateDirectory string     `json:"state_directory"`
	Endpoints      []Endpoint `json:"endpoints"`
}

// Endpoint receives the events of one customer.
type Endpoint struct {
	Customer string `json:"customer"`
	URL      string `json:"url"`
	Secret   Secret `json:"secret"`
}

// isRecipientOf is true of every endpoint for a restore, which has no customer.
func (e Endpoint) isRecipientOf(event api.Event) bool {
	return event.Customer == e.Customer || event.Kind == "restored"
}

// getStateName names the cursor and the backlog. It omits the secret, so that they outlast its replacement.
func (e Endpoint) getStateName() string { return protocol.HashNames(e.Customer, e.URL) }

// Secret is a signing key. Its text form is base64, with or without the prefix whsec_.
type Secret []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) (err error) {
	if *s, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimPrefix(text, []byte("whsec_"))); err != nil {
		return fmt.Errorf("secret is invalid, expected base64 with an optional whsec_ prefix: %w", err)
	}
	return nil
}

// Validate reports the first missing or invalid setting.
func (c Config) Validate() error {
	if c.StateDirectory == "" || len(c.Endpoints) == 0 {
		return errors.New("expected a state_directory and at least one of endpoints")
	}
	indexByStateName := map[string]int{}
	for index, endpoint := range c.Endpoints {
		switch parsed, err := url.Parse(endpoint.URL); {
		case err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !net.ParseIP(parsed.Hostname()).IsLoopback()):
			return fmt.Errorf("endpoints[%d].url is %q, expected https, or http to a loopback address", index, endpoint.URL)
		case len(endpoint.Secret) < minSecretBytes:
			return fmt.Errorf("endpoints[%d].secret has %d bytes, expected at least %d", index, len(endpoint.Secret), minSecretBytes)
		case endpoint.Customer == "":
			return fmt.Errorf("endpoints[%d].customer is missing", index)
		}
		if firstIndex, isRepeated := indexByStateName[endpoint.getStateName()]; isRepeated {
			return fmt.Errorf("endpoints[%d] has the customer and url of endpoints[%d], expected each pair once; to change a secret, replace it", index, firstIndex)
		}
		indexByStateName[endpoint.getStateName()] = index
	}
	return nil
}

// Run posts events until ctx ends. A new endpoint starts at the oldest retained event.
func Run(ctx context.Context, apiClient *client.Client, config Config, logger *slog.Logger) error {
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return err
	}
	state, err := os.OpenRoot(config.StateDirectory)
	if err != nil {
		return err
	}
	defer state.Close()
	group, groupContext := errgroup.WithContext(ctx)
	for _, endpoint := range config.Endpoints {
		sender := &eventSender{Endpoint: endpoint, api: apiClient, state: state, logger: logger.With("customer", endpoint.Customer)}
		group.Go(func() error { return sender.followEvents(groupContext) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

type eventSender struct {
	Endpoint
	api     *client.Client
	state   *os.Root
	logger  *slog.Logger
	backlog backlog
}

func (s *eventSender) followEvents(ctx context.Context) error {
	cursorName := s.getStateName()
	cursor, err := s.state.ReadFile(cursorName)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = s.loadBacklog(cursorName + ".backlog")
	}
	for err == nil {
		var page api.EventPage
		if page, err = s.fetchPage(ctx, string(cursor)); err == nil {
			err = s.retryBacklog(ctx)
		}
		for _, event := range page.Events {
			if err == nil && s.isRecipientOf(event) {
				err = s.deliverEvent(ctx, event)
			}
		}
		if cursor = []byte(page.Cursor); err == nil && len(page.Events) > 0 {
			err = protocol.WriteAtomically(s.state, ".", cursorName, 0, protocol.CopyFrom(bytes.NewReader(cursor)))
		} else if err == nil {
			err = sleep.For(ctx, pollInterval)
		}
	}
	return err
}

// fetchPage returns the events after cursor, and retries the backlog while no gateway answers.
func (s *eventSender) fetchPage(ctx context.Context, cursor string) (api.EventPage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var page api.EventPage
	fetched := make(chan error, 1)
	go func() {
		fetched <- s.retryUntilSuccess(ctx, func() (err error) {
			page, err = s.api.ListEvents(ctx, client.EventFilter{Cursor: cursor, IncludesAll: true, Customer: s.Customer})
			if client.HasCode(err, api.CodeNotFound) { // The customer may be added later.
				page, err = api.EventPage{Cursor: cursor}, nil
			}
			return err
		})
	}()
	for {
		select {
		case err := <-fetched:
			return page, err
		case <-time.After(pollInterval):
			if err := s.retryBacklog(ctx); err != nil {
				return api.EventPage{}, err
			}
		}
	}
}

func (s *eventSender) retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for delay := pollInterval; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil || ctx.Err() != nil || client.HasCode(err, api.CodeUnauthenticated) {
			return err
		}
		s.logger.Warn("webhook delivery failed", "error", err, "retry_delay", delay)
		if err := sleep.For(ctx, delay); err != nil {
			return err
		}
	}
}

// getWebhookID returns the event's ID. A body in a backlog of release 0.4 has none, and keeps the hash with which that release posted it.
func getWebhookID(body []byte) string {
	var event api.Event
	if json.Unmarshal(body, &event) != nil || event.ID == "" {
		return "evt_" + protocol.HashNames(string(body))[:32]
	}
	return event.ID
}

func (s *eventSender) postEvent(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	id, timestamp := getWebhookID(body), strconv.FormatInt(time.Now().Unix(), 10)
	signature := hmac.New(sha256.New, s.Secret)
	fmt.Fprintf(signature, "%s.%s.%s", id, timestamp, body)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {id}, "Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(signature.Sum(nil))},
	}
	// RoundTrip follows no redirect, so a request goes only to the listed URL.
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil
	}
	return fmt.Errorf("%s answered %s with %s, expected 2xx", request.URL.Host, id, response.Status)
}
