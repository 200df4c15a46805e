package gateway

import (
	"fmt"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/node/renewal"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func getViewFile(directory vfs.FS) vfs.AtomicFile { return vfs.AtomicFile{FS: directory, Name: "view"} }

func getRefusalFile(directory vfs.FS) vfs.AtomicFile {
	return vfs.AtomicFile{FS: directory, Name: "refusals"}
}

func (c *Config) openHistoryTable(shard fleet.GroupID) history.Table {
	return history.NewFileTable(filepath.Join(c.DataDirectory, fmt.Sprintf("history-%d", shard)))
}

// checkFileFormats covers the files beside the log, which checks its own.
func checkFileFormats(directory vfs.FS, path string) error {
	_, refusalErr := client.ReadRefusals(getRefusalFile(directory))
	return node.FindUnknownFormats(map[string]error{
		"view": controlplane.CheckStoredView(getViewFile(directory)), "refusals": refusalErr, "lease": renewal.CheckStoredLease(path),
	})
}
