package oidc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/kovarra-orbital/passvpn/api"
)

const (
	requestTimeout             = 30 * time.Second
	defaultPollIntervalSeconds = 5
	maxPollFailureCount        = 5
)

// encryptedTransport keeps a person's token from crossing a network in plain text.
type encryptedTransport struct{}

func (encryptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	host := request.URL.Hostname()
	if address, _ := netip.ParseAddr(host); request.URL.Scheme != "https" && !address.IsLoopback() && host != "localhost" {
		return nil, errors.New("expected HTTPS, or a loopback address")
	}
	return http.DefaultTransport.RoundTrip(request)
}

// RunDeviceFlow gets a person's ID token by RFC 8628. It calls prompt with the page to open and the code to enter, and waits for the approval.
func RunDeviceFlow(ctx context.Context, login api.ProfileLogin, prompt func(pageURL, userCode string)) (idToken string, _ error) {
	return runDeviceFlow(ctx, encryptedTransport{}, login, prompt)
}

func runDeviceFlow(ctx context.Context, transport http.RoundTripper, login api.ProfileLogin, prompt func(pageURL, userCode string)) (idToken string, _ error) {
	ctx = gooidc.ClientContext(ctx, &http.Client{Transport: transport, Timeout: requestTimeout})
	provider, err := gooidc.NewProvider(ctx, login.Issuer)
	if err != nil {
		return "", fmt.Errorf("discover issuer %s: %w", login.Issuer, err)
	}
	config := oauth2.Config{ClientID: login.ClientID, Endpoint: provider.Endpoint(), Scopes: append([]string{gooidc.ScopeOpenID, "profile", "email"}, login.Scopes...)}
	config.Endpoint.AuthStyle = oauth2.AuthStyleInParams // A public client has no secret.
	authorization, err := config.DeviceAuth(ctx)
	if err != nil {
		return "", fmt.Errorf("start the device authorization at %s: %w", login.Issuer, err)
	}
	prompt(cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), authorization.UserCode)
	token, err := config.DeviceAccessToken(ctx, authorization)
	// RFC 8628, section 3.5: after a failed connection, a client polls less often. DeviceAccessToken ends at the code's expiry.
	for failureCount := 1; errors.As(err, new(*url.Error)) && failureCount < maxPollFailureCount && ctx.Err() == nil; failureCount++ {
		authorization.Interval = 2 * cmp.Or(authorization.Interval, defaultPollIntervalSeconds)
		token, err = config.DeviceAccessToken(ctx, authorization)
	}
	if err != nil {
		return "", fmt.Errorf("wait for the approval of code %s: %w", authorization.UserCode, err)
	}
	if idToken, _ = token.Extra("id_token").(string); idToken == "" {
		return "", fmt.Errorf("issuer %s has returned no id_token", login.Issuer)
	}
	return idToken, nil
}
