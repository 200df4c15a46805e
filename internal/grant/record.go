package grant

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file parses, validates and describes a fleet.Grant.

// GroupPrefix starts the name of a group where an account's name may stand.
const GroupPrefix = "group:"

const (
	// maxItemCount limits each list of a grant, and maxTextBytes each pattern and the group.
	maxItemCount = 64
	maxTextBytes = 256
	// maxDescriptionBytes keeps a grant small in the change log that stations store.
	maxDescriptionBytes = 2048
	idBytes             = 8
)

// targetPattern has the characters of names and addresses, and those of path.Match.
var targetPattern = regexp.MustCompile(`^[-\w.@+*?\[\]^\\]+$`)

// ParsePorts parses a port, a range such as 8000-8099, or * for all ports.
func ParsePorts(text string) (fleet.PortRange, error) {
	if text == "*" {
		return fleet.PortRange{First: 1, Last: 65535}, nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return fleet.PortRange{}, fmt.Errorf("ports has %.40q, expected a port from 1 to 65535, a range such as 8000-8099, or *", text)
	}
	return fleet.PortRange{First: uint16(first), Last: uint16(last)}, nil
}

// FormatPorts returns the text of each range, which ParsePorts accepts.
func FormatPorts(ranges []fleet.PortRange) (texts []string) {
	for _, ports := range ranges {
		text := strconv.Itoa(int(ports.First))
		if ports.Last != ports.First {
			text += "-" + strconv.Itoa(int(ports.Last))
		}
		texts = append(texts, text)
	}
	return texts
}

// Normalize returns row with clean and sorted lists, and its ID. As in a remote path, a leading slash stands for the agent's directory.
func Normalize(row fleet.Grant) (fleet.Grant, error) {
	row.Targets = slices.Compact(slices.Sorted(slices.Values(row.Targets)))
	row.Ports = slices.Compact(slices.SortedFunc(slices.Values(row.Ports), func(a, b fleet.PortRange) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
	}))
	row.ReadPaths, row.WritePaths = cleanPatterns(row.ReadPaths), cleanPatterns(row.WritePaths)
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %q %s", row.Customer, row.Engineer, row.Group, Describe(&row)))
	row.ID = hex.EncodeToString(digest[:idBytes])
	for _, pattern := range row.Targets { // Validate cannot, because logged grants may have such a pattern.
		if !targetPattern.MatchString(pattern) {
			return row, fmt.Errorf("targets has %.80q, which no name can match; expected a name, an address or a pattern such as sat-*, without spaces", pattern)
		}
	}
	return row, Validate(&row)
}

// cleanPatterns keeps an empty pattern and each "..", which would widen the grant, for Validate to reject.
func cleanPatterns(patterns []string) (cleaned []string) {
	for _, pattern := range patterns {
		name := strings.TrimPrefix(pattern, RepositoryPrefix)
		if name != "" && !slices.Contains(strings.Split(name, "/"), "..") {
			pattern = strings.TrimSuffix(pattern, name) + path.Clean(strings.TrimLeft(name, "/"))
		}
		cleaned = append(cleaned, pattern)
	}
	slices.Sort(cleaned)
	return slices.Compact(cleaned)
}

// Validate checks the fields that do not refer to other records.
func Validate(row *fleet.Grant) error {
	paths := slices.Concat(row.ReadPaths, row.WritePaths)
	isForPayload := len(row.Ports) > 0 || row.AllowsExec || slices.ContainsFunc(paths, isFilePattern)
	switch {
	case (row.Engineer == 0) == (row.Group == ""):
		return errors.New("expected either an account or a group's name")
	case !isPrintable(row.Group):
		return fmt.Errorf("the group is %.80q, expected UTF-8 of at most %d bytes without control characters", row.Group, maxTextBytes)
	case len(row.Targets) == 0 && (isForPayload || len(paths) == 0):
		return errors.New("targets is empty, expected a pattern such as sat-*")
	case max(len(row.Targets), len(row.Ports), len(row.ReadPaths), len(row.WritePaths)) > maxItemCount || len(Describe(row)) > maxDescriptionBytes:
		return fmt.Errorf("the grant is too large, expected at most %d items in each list, and %d bytes; split it", maxItemCount, maxDescriptionBytes)
	}
	for _, pattern := range row.Targets {
		if !isValidPattern(pattern) {
			return fmt.Errorf("targets has %.80q, expected a name, an address or a pattern such as sat-*", pattern)
		}
	}
	for _, ports := range row.Ports {
		if ports.First == ports.Last && IsAgentPort(ports.First) {
			return fmt.Errorf("port %d belongs to the agent, and no grant opens it; grant paths to read or write instead", ports.First)
		}
	}
	for _, pattern := range paths {
		name := strings.TrimPrefix(pattern, RepositoryPrefix)
		if !fs.ValidPath(name) || slices.ContainsFunc(strings.Split(name, "/"), func(element string) bool { return !isValidPattern(element) }) {
			return fmt.Errorf("the path is %.80q, expected a path or pattern inside the agent's directory, / for all of it, or %sREPOSITORY", pattern, RepositoryPrefix)
		}
		if !isFilePattern(pattern) && strings.ContainsAny(name, ":@") {
			return fmt.Errorf("the path is %.80q, expected a repository without a tag or digest", pattern)
		}
	}
	return nil
}

func isPrintable(text string) bool {
	return len(text) <= maxTextBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func isValidPattern(pattern string) bool {
	_, err := path.Match(pattern, "")
	return err == nil && pattern != "" && isPrintable(pattern)
}

// Describe returns what row allows, for the audit log. Different lists have different descriptions.
func Describe(row *fleet.Grant) string {
	return fmt.Sprintf("targets %q, ports %s, read %q, write %q, exec %t", row.Targets, FormatPorts(row.Ports), row.ReadPaths, row.WritePaths, row.AllowsExec)
}
