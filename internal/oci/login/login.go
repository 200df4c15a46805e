// Package login writes a registry's credential and certificate authority into the configuration of container tools.
package login

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Info is what container tools need for the gateways' registry.
type Info struct {
	// Address is the HOST:PORT of a healthy gateway. Addresses has those of all, which serve the same repositories.
	Address       string   `json:"address"`
	Addresses     []string `json:"addresses"`
	CACertificate string   `json:"ca_certificate"`
	Username      string   `json:"username"`
	Password      string   `json:"password"`
}

// Result lists what WriteConfiguration has changed.
type Result struct {
	Address   string   `json:"address"`
	AuthFiles []string `json:"auth_files"`
	// CADirectory is for SSL_CERT_DIR. DockerCADirectory has the layout of /etc/docker/certs.d.
	CADirectory       string `json:"ca_directory"`
	DockerCADirectory string `json:"docker_ca_directory"`
}

// WriteConfiguration changes only the current user's files, and keeps their other settings.
// Every tool reads docker's file of credentials. Podman and skopeo prefer their own, so it also changes one that exists or that their variable names.
func WriteConfiguration(ctx context.Context, info Info) (Result, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return Result{}, err
	}
	dockerDirectory, configDirectory := cmp.Or(os.Getenv("DOCKER_CONFIG"), filepath.Join(home, ".docker")), getConfigDirectory(home)
	result := Result{Address: info.Address, AuthFiles: []string{filepath.Join(dockerDirectory, "config.json")}}
	if name := os.Getenv("REGISTRY_AUTH_FILE"); name != "" {
		result.AuthFiles = append(result.AuthFiles, name)
	}
	for _, directory := range []string{os.Getenv("XDG_RUNTIME_DIR"), configDirectory} {
		name := filepath.Join(directory, "containers", "auth.json")
		if _, err := os.Stat(name); err == nil && directory != "" {
			result.AuthFiles = append(result.AuthFiles, name)
		}
	}
	for _, name := range result.AuthFiles {
		if err := addCredential(ctx, name, info); err != nil {
			return result, fmt.Errorf("%s: %w", name, err)
		}
	}
	// These are for Docker Desktop, for rootless docker, and for podman and skopeo.
	for _, directory := range []string{dockerDirectory, filepath.Join(configDirectory, "docker"), filepath.Join(home, ".config", "containers")} {
		for _, address := range info.Addresses {
			if err := replaceFile(getCAPath(directory, address), []byte(info.CACertificate)); err != nil {
				return result, err
			}
		}
	}
	// SSL_CERT_DIR is split at colons, which those directories have.
	certificatePath := getCertificatePath(home, info.CACertificate)
	result.CADirectory, result.DockerCADirectory = filepath.Dir(certificatePath), filepath.Join(dockerDirectory, "certs.d")
	return result, replaceFile(certificatePath, []byte(info.CACertificate))
}

func getConfigDirectory(home string) string {
	return cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config"))
}

func getCertificatePath(home, caCertificate string) string {
	return filepath.Join(getConfigDirectory(home), "passvpn", "certs", protocol.HashNames(caCertificate)[:16]+".crt")
}

// IsConfigured reports whether the current user has run WriteConfiguration for the cluster of caCertificate.
func IsConfigured(caCertificate string) bool {
	home, homeErr := os.UserHomeDir()
	_, err := os.Stat(getCertificatePath(home, caCertificate))
	return homeErr == nil && err == nil
}

func getCAPath(directory, address string) string {
	if runtime.GOOS == "windows" { // Its file names have no colon, so docker omits it.
		address = strings.ReplaceAll(address, ":", "")
	}
	return filepath.Join(directory, "certs.d", address, "ca.crt")
}

// addCredential gives the password to the file's credential helper if it names one, because the tools then ignore the file's own.
// It names that helper for each address, because skopeo and podman read credHelpers, but not credsStore.
func addCredential(ctx context.Context, name string, info Info) error {
	var settings map[string]json.RawMessage
	var known struct {
		Auths       map[string]json.RawMessage `json:"auths"`
		CredsStore  string                     `json:"credsStore"`
		CredHelpers map[string]string          `json:"credHelpers"`
	}
	encoded, err := os.ReadFile(name)
	if len(bytes.TrimSpace(encoded)) > 0 {
		err = cmp.Or(err, json.Unmarshal(encoded, &settings), json.Unmarshal(encoded, &known))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	auths, updated := map[string]any{}, map[string]any{}
	for address, entry := range known.Auths {
		auths[address] = entry
	}
	for key, value := range settings {
		updated[key] = value
	}
	helpers := map[string]string{}
	maps.Copy(helpers, known.CredHelpers)
	for _, address := range info.Addresses {
		entry := map[string]string{}
		if helper := cmp.Or(known.CredHelpers[address], known.CredsStore); helper == "" {
			entry["auth"] = base64.StdEncoding.EncodeToString([]byte(info.Username + ":" + info.Password))
		} else if err := storeInHelper(ctx, helper, address, info); err != nil {
			return err
		} else {
			helpers[address], updated["credHelpers"] = helper, helpers
		}
		auths[address] = entry
	}
	updated["auths"] = auths
	if encoded, err = json.MarshalIndent(updated, "", "\t"); err != nil {
		return err
	}
	return replaceFile(name, append(encoded, '\n'))
}

func storeInHelper(ctx context.Context, helper, address string, info Info) error {
	request, _ := json.Marshal(map[string]string{"ServerURL": address, "Username": info.Username, "Secret": info.Password}) // It has only strings.
	command := exec.CommandContext(ctx, "docker-credential-"+helper, "store")
	command.Stdin = bytes.NewReader(request)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("credential helper %q: %w: %.500s", helper, err, output)
	}
	return nil
}

// replaceFile is atomic, follows a symbolic link, and lets only the owner read the file.
func replaceFile(name string, content []byte) error {
	if target, err := filepath.EvalSymlinks(name); err == nil {
		name = target
	}
	if err := vfs.CreateDirectories(filepath.Dir(name)); err != nil {
		return err
	}
	return vfs.ReplaceFile(name, content)
}
