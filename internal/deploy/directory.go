package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// nodeWriterCount lets the fsync calls of many nodes share a journal commit.
const nodeWriterCount = 32

// Directory is the operator's deployment directory: the secrets in
// secrets.json, one subdirectory of nodes/ for each machine, and profiles/.
// Records is the registry as of the last command. It is not safe for concurrent use.
type Directory struct {
	Version int `json:"version"`
	Deployment
	Settings
	// RadiosByNode names the radios of each station and spacecraft.
	RadiosByNode map[string][]string `json:"radios_by_node"`
	// History belongs to Records.
	History control.RegistryHistory `json:"history,omitzero"`
	// RestoredVersion is the first registry version of the latest restore.
	RestoredVersion uint64 `json:"restored_version,omitempty"`
	// RemovedGateways has each gateway whose removal has begun. The value is true once the keys that it shared are replaced.
	RemovedGateways map[string]bool `json:"removed_gateways,omitempty"`

	path string
	lock *flock.Flock
}

// InitializeDirectory creates a deployment at path, which must be absent or empty.
// An invalid file writes nothing.
func InitializeDirectory(path string, file *FleetFile) (*Directory, error) {
	if entries, err := os.ReadDir(path); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and its keys would be replaced", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	description, err := file.buildDescription()
	if err != nil {
		return nil, err
	}
	deployment, err := Generate(description)
	if err != nil {
		return nil, err
	}
	d := &Directory{Version: fileVersion, Deployment: *deployment, Settings: file.Settings, RadiosByNode: map[string][]string{}, path: path}
	if d.certificateLifetime, err = pki.ParseLifetime(d.CertificateLifetimeSeconds); err != nil {
		return nil, err
	}
	d.Records.Recovery = fleet.Recovery{LogKey: pki.GeneratePrivateKey(), AwaitedStations: listStationNames(&d.Records)}
	for _, entry := range file.Stations {
		if err := d.AssignRadios(entry.Name, entry.Radios); err != nil {
			return nil, err
		}
	}
	for _, entry := range file.Spacecraft {
		if err := d.AssignRadios(entry.Name, strings.Fields(entry.Radio)); err != nil {
			return nil, err
		}
	}
	if err := d.checkFileNames(description.Accounts); err != nil {
		return nil, err
	}
	var writers errgroup.Group
	writers.SetLimit(nodeWriterCount)
	registry, createdAt := fleet.NewRegistry(d.Records), time.Now().UTC().Truncate(time.Second)
	for _, name := range d.ListNodeNames() {
		writers.Go(func() error {
			if index := slices.IndexFunc(file.Recorders, func(entry RecorderEntry) bool { return entry.Name == name }); index >= 0 {
				return d.WriteRecorder(registry.GetRecorder(name), file.Recorders[index].LimitBytes)
			}
			return d.writeNode(registry, name, buildBootstrapWriter(control.Bootstrap{Records: d.Records, CreatedAt: createdAt}))
		})
	}
	for _, account := range description.Accounts {
		writers.Go(func() error { return d.writeProfiles(account) })
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(path, firstStartMarkerFile), nil, 0o600); err != nil {
		return nil, err
	}
	d.Credentials = nil
	return d, d.Save()
}

// OpenDirectory reads a directory that InitializeDirectory created.
func OpenDirectory(path string) (*Directory, error) {
	d := &Directory{path: path}
	if err := node.ReadJSONFile(d.getSecretsPath(), d); err != nil {
		return nil, fmt.Errorf("open the deployment directory: %w", err)
	}
	if d.Version != fileVersion || d.RadiosByNode == nil || d.SpacecraftKeys == nil || d.LinkAuthorityKey == (fleet.Key{}) {
		return nil, fmt.Errorf("%s has version %d, expected %d with radios_by_node, spacecraft_keys and link_authority_key", d.getSecretsPath(), d.Version, fileVersion)
	}
	var err error
	if d.certificateLifetime, err = pki.ParseLifetime(d.CertificateLifetimeSeconds); err != nil {
		return nil, fmt.Errorf("%s: %w", d.getSecretsPath(), err)
	}
	return d, nil
}

// Save writes secrets.json.
func (d *Directory) Save() error { return WriteJSONFile(d.getSecretsPath(), d) }

func (d *Directory) getSecretsPath() string { return filepath.Join(d.path, "secrets.json") }

// GetNodePath returns the directory that is copied to a node's machine.
func (d *Directory) GetNodePath(name string) string { return filepath.Join(d.path, "nodes", name) }

// GetProfilePath returns the path of the profile ACCOUNT or ACCOUNT.DEVICE.
func (d *Directory) GetProfilePath(name string) string {
	return filepath.Join(d.path, "profiles", name+".json")
}

// ListNodeNames returns the gateways, radios, stations, recorders and spacecraft.
func (d *Directory) ListNodeNames() (names []string) {
	for _, record := range d.Records.Gateways {
		names = append(names, record.Name)
	}
	for _, radio := range d.Radios {
		names = append(names, radio.Name)
	}
	for _, record := range d.Records.Stations {
		names = append(names, record.Name)
	}
	for _, record := range d.Records.Recorders {
		names = append(names, record.Name)
	}
	for _, record := range d.Records.Spacecraft {
		names = append(names, record.Name)
	}
	return names
}

// AssignRadios sets the radios of a station or spacecraft. Without names it assigns the simulated ones.
func (d *Directory) AssignRadios(nodeName string, names []string) error {
	if len(names) == 0 {
		for _, radio := range d.Radios {
			if radio.IsSimulated {
				names = append(names, radio.Name)
			}
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("%q names no radio, and the deployment has no simulated one", nodeName)
	}
	for _, name := range names {
		if d.findRadio(name) == nil {
			return fmt.Errorf("%q has radio %q, which is not in radios", nodeName, name)
		}
	}
	d.RadiosByNode[nodeName] = names
	return nil
}

func listProfileNames(account Account) (names []string) {
	for _, device := range account.Devices {
		names = append(names, account.Name+"."+device)
	}
	if len(names) == 0 {
		return []string{account.Name}
	}
	return names
}

// checkFileNames ignores letter case, as the operator's file system may.
func (d *Directory) checkFileNames(accounts []Account) error {
	var profileNames []string
	for _, account := range accounts {
		for _, device := range account.Devices {
			if !namePattern.MatchString(device) {
				return fmt.Errorf("account %q has device %q, expected ASCII letters, digits and - _ . only", account.Name, device)
			}
		}
		profileNames = append(profileNames, listProfileNames(account)...)
	}
	for _, names := range [][]string{d.ListNodeNames(), profileNames} {
		isUsed := map[string]bool{}
		for _, name := range names {
			if isUsed[strings.ToLower(name)] {
				return fmt.Errorf("the name %q is used twice, ignoring letter case", name)
			}
			isUsed[strings.ToLower(name)] = true
		}
	}
	return nil
}

func (d *Directory) writeProfiles(account Account) (err error) {
	for index, name := range listProfileNames(account) {
		profile, path := d.BuildProfile(d.Credentials[account.Name][index]), d.GetProfilePath(name)
		profile.FloatingEndpoint = d.FloatingAddress
		if err = errors.Join(err, WriteJSONFile(path, profile)); profile.DevicePrivateKey != "" {
			err = errors.Join(err, WriteFile(strings.TrimSuffix(path, ".json")+".conf", FormatWireGuardConfig(profile)))
		}
	}
	return err
}

// CheckNewName fails if a node has or had the name, because that node's certificate would be valid for the new one.
func (d *Directory) CheckNewName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name is %q, expected ASCII letters, digits and - _ . only", name)
	}
	if _, err := os.Stat(d.GetNodePath(name)); err == nil {
		return fmt.Errorf("%s exists: a node has or had the name %q, so choose another", d.GetNodePath(name), name)
	}
	return nil
}

// AddRadio makes a radio available to new stations and spacecraft.
func (d *Directory) AddRadio(radio Radio) error {
	err := errors.Join(d.CheckNewName(radio.Name), checkAddress("address", radio.Address))
	if err == nil {
		d.Radios = append(d.Radios, radio)
	}
	return err
}

// RecordGatewayRemoval saves an entry of RemovedGateways.
func (d *Directory) RecordGatewayRemoval(name string, isComplete bool) error {
	if d.RemovedGateways == nil {
		d.RemovedGateways = map[string]bool{}
	}
	d.RemovedGateways[name] = isComplete
	return d.Save()
}
