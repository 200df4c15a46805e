package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/oidc/oidctest"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// setUpLogin adds a provider and a grant for account, and returns the login file.
func (f *fixture) setUpLogin(issuer *oidctest.Provider, account string, providerFlags ...string) (loginFile string) {
	loginFile = filepath.Join(f.t.TempDir(), "login.json")
	for _, arguments := range [][]string{
		append([]string{"fleet", "customer", "oidc", cluster.DemoCustomer, "--issuer", issuer.URL, "--client-id", oidctest.ClientID}, providerFlags...),
		{"fleet", "grant", "add", account, "--targets", "sat-001", "--ports", "*", "--write", "firmware"},
		{"fleet", "customer", "oidc", "export", cluster.DemoCustomer, loginFile},
	} {
		f.runCLI(f.manifest.OperatorProfile, 0, nil, arguments...)
	}
	if content := string(readFile(f.t, loginFile)); strings.Contains(content, "pvpn_") || strings.Contains(content, "private") {
		f.t.Errorf("the login file has a secret: %s", content)
	}
	return loginFile
}

func (f *fixture) loadProfile(path string) *api.Profile {
	profile, err := api.LoadProfile(path)
	requireSuccess(f.t, err)
	return profile
}

func TestPersonSignsInByTheDeviceFlow(t *testing.T) {
	f, issuer := startCluster(t, nil), oidctest.Start(t)
	loginFile, profile := f.setUpLogin(issuer, "group:flight"), filepath.Join(t.TempDir(), "profile.json")
	startLogin := func(arguments ...string) (login *child, userCode string) {
		login = startChild(t, f.buildCLICommand(profile, append([]string{"login"}, arguments...)...))
		waitUntil(f.ctx, t, "login prints a code", func() bool {
			userCode = regexp.MustCompile(`\w{4}-\w{4}\n`).FindString(login.stderr.String())
			return userCode != "" || login.hasExited()
		})
		return login, strings.TrimSpace(userCode)
	}
	requireText(t, f.runCLI(loginFile, 1, nil, "status").stderr.String(), "is a login file")
	requireText(t, f.runCLI(f.manifest.EngineerProfile, 1, nil, "login", loginFile).stderr.String(), "another kind of profile")
	claims := oidctest.Claims{"email": "alice@acme.example", "email_verified": true, "groups": []string{"flight"}}
	login, userCode := startLogin(loginFile)
	issuer.ApproveCode(userCode, "subject-1", claims)
	requireText(t, login.requireExitCode(t, 0).stdout.String(), "Signed in as alice@acme.example")
	first := f.loadProfile(profile)

	login, userCode = startLogin()
	issuer.DenyCode(userCode)
	requireText(t, login.requireExitCode(t, 1).stderr.String(), "access_denied")
	requireText(t, f.loadProfile(profile).Token, first.Token)

	issuer.RotateKey()
	login, userCode = startLogin()
	issuer.ApproveCode(userCode, "subject-1", claims)
	if login.requireExitCode(t, 0); f.loadProfile(profile).Token == first.Token {
		t.Error("the second login has kept the first token")
	}
	f.openPass()
	connection := f.dialPayload(connectProfile(f.ctx, t, f.loadProfile(profile), 0), 7)
	writeAndClose(connection, []byte("hello"))
	reply, err := io.ReadAll(connection)
	requireSuccess(t, err)
	requireText(t, string(reply), "hello")
	requireText(t, f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "customer", "oidc", "show", cluster.DemoCustomer).stdout.String(), issuer.URL)
	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "customer", "oidc", "remove", cluster.DemoCustomer)
	f.runCLI(profile, 1, nil, "stream", "list")
}

func TestCIDeviceEndsAndItsTrafficOutlivesTheReuseOfItsAddress(t *testing.T) {
	const lifetime, udpPort = 8 * time.Second, 9001
	f, issuer, directory := startCluster(t, nil), oidctest.Start(t), t.TempDir()
	loginFile, profilePath := f.setUpLogin(issuer, "ci", "--ci", "ci", "--claim", "sub=repo:acme/*"), filepath.Join(directory, "profile.json")
	signIn := func(expectedExitCode int, token string, flags ...string) (session api.Session) {
		login := f.runCLI(profilePath, expectedExitCode, []byte(token+"\n"), append([]string{"login", loginFile, "--token-file", "-", "--json"}, flags...)...)
		if expectedExitCode == 0 {
			requireSuccess(t, json.Unmarshal(login.stdout.Bytes(), &session))
		}
		return session
	}
	payload := f.GetPayloadHost(demoPayload)
	payloadSocket, err := payload.ListenUDP(udpPort)
	requireSuccess(t, err)
	signIn(1, issuer.IssueToken("repo:other/fw", nil))
	token := issuer.IssueToken("repo:acme/fw", oidctest.Claims{"exp": time.Now().Add(lifetime).Unix()})
	first := signIn(0, token, "--lifetime", lifetime.String())

	firstProfile, image := f.loadProfile(profilePath), generateContent(50_000)
	f.runCLI(profilePath, 0, nil, "push", writeFile(t, directory, "image", image), "sat-001:firmware/image")
	firstHost := connectProfile(f.ctx, t, firstProfile, 0)
	firstSocket, err := firstHost.ListenUDP(udpPort)
	requireSuccess(t, err)
	f.writeUntilAcked(f.dialPayload(firstHost, sinkPort), []byte("saved by the first"))
	_, err = firstSocket.WriteTo([]byte("datagram of the first"), net.UDPAddrFromAddrPort(f.getPayloadAddress(udpPort)))
	requireSuccess(t, err)
	toFirst, err := payload.DialTCP(f.ctx, netip.AddrPortFrom(first.Address, 8000))
	requireSuccess(t, err)
	writeAndClose(toFirst, []byte("for the first"))
	signIn(1, token)

	waitUntil(f.ctx, t, "the first device has ended, and its address is reusable", func() bool {
		registry, err := f.operator.GetFleet(f.ctx)
		return err == nil && time.Since(first.ExpiresAt) > 11*time.Second &&
			slices.ContainsFunc(registry.Devices, func(device api.Device) bool { return device.ID == first.DeviceID && device.IsRevoked })
	})
	f.runCLI(profilePath, 1, nil, "stream", "list")
	if second := signIn(0, issuer.IssueToken("repo:acme/fw", nil)); second.Address != first.Address || second.DeviceID == first.DeviceID {
		t.Fatalf("the second session is %+v, expected a new device at the address of %+v", second, first)
	}
	dialContext, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	if _, err := firstHost.DialTCP(dialContext, f.getPayloadAddress(sinkPort)); err == nil {
		t.Error("the ended device has opened a connection")
	}
	secondHost := connectProfile(f.ctx, t, f.loadProfile(profilePath), 0)
	secondSocket, err := secondHost.ListenUDP(udpPort)
	requireSuccess(t, err)
	echo := f.dialPayload(secondHost, 7)

	f.openPass()
	buffer := make([]byte, 100)
	requireSuccess(t, payloadSocket.SetReadDeadline(time.Now().Add(time.Minute)))
	length, source, err := payloadSocket.ReadFrom(buffer)
	requireSuccess(t, err)
	requireText(t, string(buffer[:length]), "datagram of the first")
	_, err = payloadSocket.WriteTo([]byte("for the first"), source)
	requireSuccess(t, err)
	waitUntil(f.ctx, t, "the first device's stream and job have arrived", func() bool {
		installed, _ := os.ReadFile(filepath.Join(f.GetPayloadDirectory(demoPayload), "firmware", "image"))
		return bytes.Equal(installed, image) && slices.ContainsFunc(f.sink.listConnections(), func(connection sinkConnection) bool { return string(connection.content) == "saved by the first" })
	})
	f.waitForEvent("the payload's connection is refused", func(event api.Event) bool {
		return event.Reason == "forbidden" && strings.Contains(fmt.Sprint(event), first.Address.String())
	})
	writeAndClose(echo, []byte("second"))
	reply, err := io.ReadAll(echo)
	requireSuccess(t, err)
	requireText(t, string(reply), "second")
	requireSuccess(t, secondSocket.SetReadDeadline(time.Now().Add(time.Second)))
	if length, _, err := secondSocket.ReadFrom(buffer); err == nil {
		t.Errorf("the second device has received %q", buffer[:length])
	}
}

func TestEndOfASessionEndsConnectAndLeavesAnUploadOpen(t *testing.T) {
	f, issuer := startCluster(t, nil), oidctest.Start(t)
	loginFile, profile := f.setUpLogin(issuer, "ci", "--ci", "ci", "--claim", "sub=job"), filepath.Join(t.TempDir(), "profile.json")
	var session api.Session
	requireSuccess(t, json.Unmarshal(f.runCLI(profile, 0, []byte(issuer.IssueToken("job", nil)), "login", loginFile, "--token-file", "-", "--json").stdout.Bytes(), &session))
	f.openPass()
	tunnel := startChild(t, f.buildCLICommand(profile, "connect", "--forward", "0=sat-001:7"))
	var address string
	waitUntil(f.ctx, t, "connect prints its listener", func() bool {
		address = regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(tunnel.stdout.String())
		return address != ""
	})
	connection, err := net.Dial("tcp", address)
	requireSuccess(t, err)
	f.closeAtTimeout(connection)
	_, writeErr := connection.Write([]byte{1})
	_, readErr := connection.Read(make([]byte, 1))
	requireSuccess(t, errors.Join(writeErr, readErr))
	command := f.buildCLICommand(profile, "send", "sat-001:7", "--label", "open", "--idempotency-key", "open")
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	send := startChild(t, command)
	_, err = input.Write([]byte("start"))
	requireSuccess(t, err)
	waitUntil(f.ctx, t, "the upload is echoed", func() bool {
		var list api.StreamList
		requireSuccess(t, json.Unmarshal(f.runCLI(profile, 0, nil, "stream", "list", "--label", "open", "--json").stdout.Bytes(), &list))
		return len(list.Streams) == 1 && list.Streams[0].DeliveredBytes > 0
	})

	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "device", "retire", fmt.Sprint(session.DeviceID))
	if notices := send.requireExitCode(t, 1).stderr.String(); !strings.Contains(notices, "repeat the command to resume") {
		t.Errorf("send printed %q, expected that the stream can be resumed", notices)
	}
	f.waitForStream("the upload stays open", func(stream api.Stream) bool {
		return stream.Label == "open" && !stream.IsComplete && stream.EndedAt.IsZero()
	})
	requireText(t, tunnel.requireExitCode(t, 1).stderr.String(), "passvpn login")
	if _, err := connection.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the tool's read gave %v, expected a reset", err)
	}
}
