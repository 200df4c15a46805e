//go:build unix

package login

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var testInfo = Info{Address: "b:1", Addresses: []string{"a:1", "b:1"}, CACertificate: "PEM", Username: "user", Password: "secret"}

// prepareHome returns the path of docker's configuration, which has settings.
func prepareHome(t *testing.T, settings string) string {
	home := t.TempDir()
	for _, name := range []string{"HOME", "DOCKER_CONFIG", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR"} {
		t.Setenv(name, home)
	}
	t.Setenv("REGISTRY_AUTH_FILE", "")
	name := filepath.Join(home, "config.json")
	if err := os.WriteFile(name, []byte(settings), 0o644); err != nil {
		t.Fatal(err)
	}
	return name
}

func requireText(t *testing.T, name string, expected ...string) string {
	t.Helper()
	content, err := os.ReadFile(name)
	for _, text := range expected {
		if !strings.Contains(strings.Join(strings.Fields(string(content)), ""), text) {
			t.Errorf("%s has %q, %v; expected %s", name, content, err, text)
		}
	}
	return string(content)
}

func TestLoginKeepsOtherSettings(t *testing.T) {
	name := prepareHome(t, `{"auths": {"other": {"identitytoken": "x"}, "a:1": {"auth": "old"}}, "psFormat": "table"}`)
	result, err := WriteConfiguration(t.Context(), testInfo)
	if info, _ := os.Stat(name); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the mode is %v, and the error %v", info.Mode(), err)
	}
	requireText(t, name, `"other":{"identitytoken":"x"}`, `"psFormat":"table"`, `"a:1":{"auth":"dXNlcjpzZWNyZXQ="}`, `"b:1":{"auth":"dXNlcjpzZWNyZXQ="}`)
	requireText(t, filepath.Join(result.DockerCADirectory, "b:1", "ca.crt"), "PEM")
}

func TestLoginLeavesAnInvalidFile(t *testing.T) {
	name := prepareHome(t, `{"auths": [`)
	if _, err := WriteConfiguration(t.Context(), testInfo); err == nil {
		t.Error("the file was accepted")
	}
	requireText(t, name, `{"auths":[`)
}

func TestLoginUsesTheCredentialHelper(t *testing.T) {
	name := prepareHome(t, `{"credsStore": "test", "credHelpers": {"other": "cloud"}}`)
	helper := filepath.Join(filepath.Dir(name), "docker-credential-test")
	t.Setenv("PATH", filepath.Dir(name)+":"+os.Getenv("PATH"))
	if err := os.WriteFile(helper, []byte("#!/bin/sh\ncat >>\"$0.$1\"\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := WriteConfiguration(t.Context(), testInfo); err != nil {
		t.Fatal(err)
	}
	requireText(t, helper+".store", `{"Secret":"secret","ServerURL":"a:1","Username":"user"}`)
	requireText(t, name, `"a:1":{}`, `"credHelpers":{"a:1":"test","b:1":"test","other":"cloud"}`)
}

func TestIsConfiguredFollowsWriteConfiguration(t *testing.T) {
	prepareHome(t, "")
	wasConfigured := IsConfigured(testInfo.CACertificate)
	if _, err := WriteConfiguration(t.Context(), testInfo); err != nil || wasConfigured || !IsConfigured(testInfo.CACertificate) || IsConfigured("other") {
		t.Errorf("the error is %v, and IsConfigured was %t before; expected it to become true, only for this cluster", err, wasConfigured)
	}
}
