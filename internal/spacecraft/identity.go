package spacecraft

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file keeps a second copy of the files with which a slot authenticates to its modem, because no update can arrive without them.

const identityCopyName = "identity"

// locateIdentityCopy returns config with the paths of the copy.
func locateIdentityCopy(config node.Config, storePath string) node.Config {
	directory := filepath.Join(storePath, identityCopyName)
	config.CAFile, config.CertificateFile, config.PrivateKeyFile = filepath.Join(directory, "ca.pem"), filepath.Join(directory, "node.pem"), filepath.Join(directory, "node.key")
	return config
}

// selectIdentity returns config with the paths of the copy if only that is usable.
func selectIdentity(config node.Config, storePath string, logger *slog.Logger) node.Config {
	if _, err := node.LoadIdentity(config, fleet.RoleSpacecraft); err != nil {
		copied := locateIdentityCopy(config, storePath)
		if _, copyErr := node.LoadIdentity(copied, fleet.RoleSpacecraft); copyErr == nil {
			logger.Error("using the copy of the identity", "path", copied.CertificateFile, "error", err)
			return copied
		}
	}
	return config
}

// saveIdentityCopy requires that the identity files of config are usable.
func saveIdentityCopy(config node.Config, storePath string, logger *slog.Logger) {
	copied := locateIdentityCopy(config, storePath)
	if err := cmp.Or(
		vfs.CreateDirectories(filepath.Dir(copied.CAFile)), copyChangedFile(config.CAFile, copied.CAFile),
		copyChangedFile(config.CertificateFile, copied.CertificateFile), copyChangedFile(config.PrivateKeyFile, copied.PrivateKeyFile),
	); err != nil {
		logger.Warn("cannot write the copy of the identity", "error", err)
	}
}

func copyChangedFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if stored, _ := os.ReadFile(targetPath); err != nil || bytes.Equal(stored, content) {
		return err
	}
	return vfs.ReplaceFile(targetPath, content)
}
