package cli

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func newVersionCommand() *cobra.Command {
	var s session.Session
	command := &cobra.Command{Use: "version", Short: "Print the version of this executable", Args: cobra.NoArgs}
	command.Flags().BoolVar(&s.IsJSON, "json", false, "print the result as JSON")
	command.RunE = func(*cobra.Command, []string) error {
		s.Context, s.Stdout = command.Context(), command.OutOrStdout()
		version, platform := fleet.GetSoftwareVersion(), runtime.GOOS+"/"+runtime.GOARCH
		return s.PrintResult(map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}, func(output *session.Table) {
			output.AddRow("passvpn " + version + " " + runtime.Version() + " " + platform)
		})
	}
	return command
}

// addVersionRows lists the nodes that run each version. It shortens only the longest list, so the version of every node follows.
func addVersionRows(output *session.Table, versionsByNode map[string]string) {
	const maxNameCount = 8
	namesByVersion := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(versionsByNode)) {
		namesByVersion[versionsByNode[name]] = append(namesByVersion[versionsByNode[name]], name)
	}
	versions := slices.Sorted(maps.Keys(namesByVersion))
	for _, version := range versions {
		names := namesByVersion[version]
		isLongest := !slices.ContainsFunc(versions, func(other string) bool { return other != version && len(namesByVersion[other]) >= len(names) })
		if len(names) > maxNameCount && isLongest {
			names = append(names[:maxNameCount:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
		}
		output.AddRow("version", version+": "+strings.Join(names, ", "))
	}
}
