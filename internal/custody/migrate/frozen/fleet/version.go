package fleet

import (
	"runtime/debug"
	"sync"
)

// GetSoftwareVersion returns the module version that the Go toolchain recorded in this executable, or "devel".
func GetSoftwareVersion() string { return readSoftwareVersion() }

var readSoftwareVersion = sync.OnceValue(func() string {
	if info, isPresent := debug.ReadBuildInfo(); isPresent && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
})
