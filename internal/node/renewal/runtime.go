package renewal

import (
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// StartOnRuntime completes config for a real node, and makes its transport refuse expired peers once cluster time is known.
func StartOnRuntime(runtime *node.Runtime, dataDirectory string, clusterClock *clock.Clock, config Config) *Service {
	config.Identity, config.Loop, config.Network, config.Logger = runtime.Identity, runtime.Loop, runtime.Network, runtime.Logger
	config.Clock, config.Store = clusterClock.UTC(), getLeaseFile(dataDirectory)
	service := New(config)
	clusterClock.OnReady(func() { runtime.Transport.SetCredentialCheck(service.CheckCredential) })
	return service
}

// CheckStoredLease returns the error of decoding the lease in dataDirectory.
func CheckStoredLease(dataDirectory string) error {
	data, err := getLeaseFile(dataDirectory).Load()
	if err != nil {
		return err
	}
	return wire.DecodeFile(data, &storedLease{})
}

func getLeaseFile(dataDirectory string) vfs.FilePath {
	return vfs.FilePath(filepath.Join(dataDirectory, "lease"))
}
