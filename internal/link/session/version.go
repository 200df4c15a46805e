package session

import "cmp"

// Versions is a range of versions of the whole link protocol.
type Versions struct{ Min, Max uint8 }

// SupportedVersions are those that this program implements. Releases 0.2 and 0.3 have version 2.
var SupportedVersions = Versions{3, 3}

// ContainsVersion reports whether version is in the range.
func (v Versions) ContainsVersion(version uint8) bool { return v.Min <= version && version <= v.Max }

// SelectVersion returns the highest version of both ranges, or false if they have none in common.
func (v Versions) SelectVersion(peer Versions) (uint8, bool) {
	version := min(v.Max, peer.Max)
	return version, version >= max(v.Min, peer.Min)
}

// GetVersions returns the range that this end supports.
func (k *Keys) GetVersions() Versions { return cmp.Or(k.Versions, SupportedVersions) }
