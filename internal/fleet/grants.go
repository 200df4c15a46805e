package fleet

import (
	"iter"
	"slices"
	"strings"
)

// Grant allows something to a restricted account, or to the restricted accounts of a group. Package grant interprets it.
type Grant struct {
	// ID is a digest of the other fields, so a grant exists at most once, and has the same ID after a restore.
	ID       string     `json:"id"`
	Customer CustomerID `json:"customer"`
	// Exactly one of Engineer and Group is set.
	Engineer EngineerID `json:"engineer,omitempty"`
	Group    string     `json:"group,omitempty"`
	// Targets are patterns for a payload's name or address, or its spacecraft's name.
	Targets []string    `json:"targets,omitempty"`
	Ports   []PortRange `json:"ports,omitempty"`
	// ReadPaths and WritePaths are patterns for a path, or for a repository. Each also covers what is below it.
	ReadPaths  []string `json:"read_paths,omitempty"`
	WritePaths []string `json:"write_paths,omitempty"`
	AllowsExec bool     `json:"allows_exec,omitempty"`
}

// PortRange includes both ends, for TCP and UDP.
type PortRange struct {
	First uint16 `json:"first"`
	Last  uint16 `json:"last"`
}

// GroupSet holds the names of an account's groups at its identity provider. It is a string, so that an Engineer is comparable.
type GroupSet string

const groupSeparator = "\n"

// NewGroupSet omits a name that is empty or has a line feed, because no grant can have it.
func NewGroupSet(names ...string) GroupSet {
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return name == "" || strings.Contains(name, groupSeparator) })
	return GroupSet(strings.Join(slices.Compact(names), groupSeparator))
}

// ListNames returns the names in ascending order.
func (s GroupSet) ListNames() []string {
	if s == "" {
		return nil
	}
	return strings.Split(string(s), groupSeparator)
}

// grantSubject identifies the account or the group that has a grant.
type grantSubject struct {
	customer CustomerID
	engineer EngineerID
	group    string
}

// GrantRevision is equal in two registries only if they have the same grants and restricted accounts.
type GrantRevision struct{ identity *byte }

// GetGrantRevision lets a caller skip the check of all its streams after other changes.
func (r *Registry) GetGrantRevision() GrantRevision { return r.grantRevision }

func (r *Registry) indexGrants(previous *Registry) {
	hasChanged := !IsSameSlice(previous.Grants, r.Grants)
	if hasChanged {
		r.grantsBySubject = map[grantSubject][]*Grant{}
		for index := range r.Grants {
			row := &r.Grants[index]
			subject := grantSubject{row.Customer, row.Engineer, row.Group}
			r.grantsBySubject[subject] = append(r.grantsBySubject[subject], row)
		}
	}
	VisitChangedRows(previous.Engineers, r.Engineers, func(row *Engineer) EngineerID { return row.ID }, func(a, b *Engineer) bool { return *a == *b }, func(old, next *Engineer) {
		hasChanged = hasChanged || old != nil && old.IsRestricted || next != nil && next.IsRestricted
	})
	if hasChanged {
		r.grantRevision = GrantRevision{new(byte)}
	}
}

// CountSubjectGrants returns the number of grants that have the account or group of row.
func (r *Registry) CountSubjectGrants(row *Grant) int {
	return len(r.grantsBySubject[grantSubject{row.Customer, row.Engineer, row.Group}])
}

// IterateGrants yields the grants of account, and then those of its groups.
func (r *Registry) IterateGrants(account *Engineer) iter.Seq[*Grant] {
	return func(yield func(*Grant) bool) {
		subject := grantSubject{customer: account.Customer, engineer: account.ID}
		for groups := string(account.Groups); ; {
			for _, row := range r.grantsBySubject[subject] {
				if !yield(row) {
					return
				}
			}
			if groups == "" {
				return
			}
			subject.engineer = 0
			subject.group, groups, _ = strings.Cut(groups, groupSeparator)
		}
	}
}
