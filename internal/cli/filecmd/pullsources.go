package filecmd

import (
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

type pullRequest struct {
	target, remotePath, localPath string
	// hasOwnDirectory says that localPath is in a directory that is named after the target.
	hasOwnDirectory bool
}

// isTargetList depends only on the syntax, so that the form of a result does not change with a pattern's matches.
func isTargetList(targets []string) bool {
	return len(targets) > 1 || strings.ContainsAny(targets[0], "*?[")
}

// parsePullSources returns requests without localPath. Arguments without a path share that of the next one.
func parsePullSources(arguments []string, resolveTargets func([]string) ([]string, error)) (requests []pullRequest, _ error) {
	startIndex := 0
	for index, argument := range arguments {
		if !strings.Contains(argument, ":") && index < len(arguments)-1 {
			continue
		}
		targets, remotePath, err := parseDestinations(arguments[startIndex:index+1], "")
		if err == nil {
			_, err = protocol.CleanPath(remotePath)
		}
		isList := err == nil && isTargetList(targets)
		if startIndex = index + 1; isList {
			targets, err = resolveTargets(targets)
		}
		if err != nil {
			return nil, err
		}
		for _, target := range targets {
			requests = append(requests, pullRequest{target: target, remotePath: remotePath, hasOwnDirectory: isList})
		}
	}
	return requests, nil
}

func parsePullRequests(arguments []string, resolveTargets func([]string) ([]string, error)) ([]pullRequest, error) {
	sources, destination := arguments, "."
	if len(arguments) > 1 {
		sources, destination = arguments[:len(arguments)-1], arguments[len(arguments)-1]
	}
	info, statErr := os.Stat(destination)
	hasSlash := strings.HasSuffix(filepath.ToSlash(destination), "/")
	isDirectory := statErr == nil && info.IsDir() || hasSlash
	errDestination := session.NewUsageError("the last argument is %q, expected a local directory", destination)
	if firstTarget, _, _ := strings.Cut(sources[0], ":"); strings.HasPrefix(destination, firstTarget+":") || urlPattern.MatchString(destination) {
		return nil, errDestination
	}
	requests, err := parsePullSources(sources, resolveTargets)
	isTaken := map[string]bool{}
	for index, request := range requests {
		localPath, localName := destination, filetransfer.LocalizePath(path.Base(path.Clean(request.remotePath)))
		// The destination is a directory once an unfinished run of the same command has created it.
		isRepeat := len(arguments) == 2 && destination != "." && !hasSlash && filetransfer.HasUnfinishedDirectory(request.target, request.remotePath, destination)
		switch {
		case request.hasOwnDirectory && (isDirectory || statErr != nil && destination != "-"):
			localPath = filepath.Join(destination, filetransfer.LocalizePath(request.target), localName)
		case !isDirectory && (len(requests) > 1 || request.hasOwnDirectory):
			return nil, errDestination
		case isDirectory && !isRepeat:
			localPath = filepath.Join(destination, localName)
		}
		if info, err := os.Lstat(localPath); localPath == "-" || err == nil && !info.Mode().IsRegular() && !info.IsDir() {
			return nil, session.NewUsageError("FILE is %q, expected a regular file or a directory", localPath)
		}
		if isTaken[localPath] {
			return nil, session.NewUsageError("two sources would be written to %q", localPath)
		}
		isTaken[localPath], requests[index].localPath = true, localPath
	}
	return requests, err
}
