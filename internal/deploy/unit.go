package deploy

import (
	"cmp"
	_ "embed"
	"net"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

// unitTemplate has no PrivateTmp, which deletes everything under /tmp and /var/tmp at each stop.
//
//go:embed node.service
var unitTemplate string

// homePattern matches the paths that ProtectHome=true hides.
var homePattern = regexp.MustCompile(`^/(home|root|run/user)(/|$)`)

// writeUnit writes the systemd unit with the paths and capabilities that config needs.
func (d *Directory) writeUnit(name string, role fleet.Role, config any) error {
	roots, capabilities, protectHome := []string{path.Clean(cmp.Or(d.DataRoot, defaultDataRoot))}, "", "true"
	command := "passvpn " + string(role)
	var listenAddresses, mountPaths, writablePaths []string
	switch config := config.(type) {
	case *gateway.Config:
		listenAddresses = []string{config.ListenAddress, config.APIListenAddress, config.WireGuardListenAddress}
	case *node.SimulatedRadioConfig:
		listenAddresses = []string{config.ListenAddress}
	case *recorder.Config:
		listenAddresses = []string{config.ListenAddress}
	case *spacecraft.Config:
		if command, capabilities = "passvpn-spacecraft", "CAP_NET_ADMIN"; path.IsAbs(d.CounterRoot) {
			roots = append(roots, path.Clean(d.CounterRoot))
		}
		if path.IsAbs(config.CounterFile) {
			roots = append(roots, path.Dir(config.CounterFile))
		}
	}
	if slices.ContainsFunc(listenAddresses, hasPrivilegedPort) {
		capabilities = "CAP_NET_BIND_SERVICE"
	}
	for _, root := range roots {
		if homePattern.MatchString(root) {
			protectHome = "read-only"
		}
		root = strings.NewReplacer("%", "%%", `\`, `\\`, `"`, `\"`).Replace(root)
		mountPaths, writablePaths = append(mountPaths, `"`+root+`"`), append(writablePaths, `"-`+root+`"`)
	}
	unit := strings.NewReplacer("{command}", command, "{role}", string(role), "{name}", name, "{capabilities}", capabilities, "{protect_home}", protectHome,
		"{mount_paths}", strings.Join(mountPaths, " "), "{writable_paths}", strings.Join(writablePaths, " ")).Replace(unitTemplate)
	return WriteFile(filepath.Join(d.GetNodePath(name), "passvpn-"+string(role)+".service"), []byte(unit))
}

func hasPrivilegedPort(address string) bool {
	_, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return 0 < port && port < 1024
}
