package deploy

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

// getSourceMembershipPath names a separate file, because earlier releases refuse unknown fields in secrets.json.
func (d *Directory) getSourceMembershipPath() string {
	return filepath.Join(d.path, "membership.json")
}

// saveSourceMembership must precede a restore's changes to records. Suspended records can be those of an earlier restore, whose file stays.
func (d *Directory) saveSourceMembership(records *fleet.Records) error {
	if records.Recovery.IsSuspended() {
		return nil
	}
	return WriteJSONFile(d.getSourceMembershipPath(), control.ExtractRecordedMembership(records))
}

// ReadMembership returns the latest membership that the cluster is known to have had, or nil.
// That of a restore does not count, because it may not have been installed.
func (d *Directory) ReadMembership() (membership *control.RecordedMembership, err error) {
	if !d.Records.Recovery.IsSuspended() {
		return new(control.ExtractRecordedMembership(&d.Records)), nil
	}
	if err := node.ReadJSONFile(d.getSourceMembershipPath(), &membership); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if membership != nil && membership.Version < d.Records.Version {
		membership = nil
	}
	return membership, nil
}
