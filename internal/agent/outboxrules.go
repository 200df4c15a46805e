package agent

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// OutboxRule says how the files that match Glob are sent. The first matching rule applies.
type OutboxRule struct {
	// Glob matches a path relative to the outbox or, if it has no slash, a file's name in any directory.
	Glob string
	// Priority, unless nil, replaces that of the file's directory.
	Priority      *fleet.Priority
	IsNewestFirst bool
	// Lifetime, unless 0, is the age from which a file is no longer sent.
	Lifetime time.Duration
}

// Validate fails for a rule that can match no file, or whose lifetime is out of range.
func (r OutboxRule) Validate() error {
	switch {
	case r.Glob == "" || !doublestar.ValidatePattern(r.Glob) || path.IsAbs(r.Glob) || path.Clean(r.Glob) != r.Glob:
		return fmt.Errorf("glob is %q, expected a pattern relative to the outbox, such as \"*.jpg\" or \"scenes/**\"", r.Glob)
	case r.Lifetime < 0 || r.Lifetime > fleet.MaxLifetime:
		return fmt.Errorf("lifetime is %s, expected at most %s", r.Lifetime, fleet.MaxLifetime)
	}
	return nil
}

// fileRule is what the rules say about one file.
type fileRule struct {
	priority      fleet.Priority
	isNewestFirst bool
	lifetime      time.Duration
}

// getClassDirectory returns the directory whose files have a priority.
func getClassDirectory(priority fleet.Priority) string {
	if priority == fleet.PriorityNormal {
		return outboxDirectory
	}
	return outboxDirectory + "/" + priority.String()
}

// findDirectoryPriority takes a name that starts with outboxDirectory.
func findDirectoryPriority(name string) fleet.Priority {
	for _, priority := range []fleet.Priority{fleet.PriorityExpedited, fleet.PriorityBulk} {
		if strings.HasPrefix(name, getClassDirectory(priority)+"/") {
			return priority
		}
	}
	return fleet.PriorityNormal
}

// findRule takes a name that starts with outboxDirectory.
func (a *agent) findRule(name string) fileRule {
	relativeName, found := strings.TrimPrefix(name, outboxDirectory+"/"), fileRule{priority: findDirectoryPriority(name)}
	for _, rule := range a.OutboxRules {
		matchedName := relativeName
		if !strings.Contains(rule.Glob, "/") {
			matchedName = path.Base(name)
		}
		if doublestar.MatchUnvalidated(rule.Glob, matchedName) {
			if found.isNewestFirst, found.lifetime = rule.IsNewestFirst, rule.Lifetime; rule.Priority != nil {
				found.priority = *rule.Priority
			}
			break
		}
	}
	return found
}

// hasRuleFor reports whether files outside the directory of a priority can have it.
func (a *agent) hasRuleFor(priority fleet.Priority) bool {
	return slices.ContainsFunc(a.OutboxRules, func(rule OutboxRule) bool { return rule.Priority != nil && *rule.Priority == priority })
}
