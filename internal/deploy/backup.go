package deploy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// DecodeBackup returns the content of a backup, with its secrets.
func (d *Deployment) DecodeBackup(backup api.Backup) (content control.Bootstrap, err error) {
	if backup.Version != api.BackupVersion && backup.Version != api.SealedBackupVersion {
		return content, fmt.Errorf("backup version is %d, expected %d or %d", backup.Version, api.BackupVersion, api.SealedBackupVersion)
	}
	if err := json.Unmarshal(backup.Content, &content); err != nil {
		return content, fmt.Errorf("backup content: %w", err)
	}
	if len(backup.SealedSecrets) == 0 {
		return content, nil
	}
	var secrets control.Secrets
	plaintext, err := d.Authority.OpenSecrets(backup.SealedSecrets)
	if err == nil {
		err = json.Unmarshal(plaintext, &secrets)
	}
	if err != nil {
		return content, fmt.Errorf("sealed_secrets of the backup is corrupt: %w", err)
	}
	content.InsertSecrets(secrets)
	return content, nil
}

// readBackup returns the backup in file, with the directory's own registry if that is later, and the text of its keys or nil. A nil file gives no plan.
func (d *Directory) readBackup(file *os.File) (content control.Bootstrap, keys *io.SectionReader, err error) {
	if file != nil {
		var backup BackupFile
		path := file.Name()
		if backup, keys, err = decodeBackupFile(file); err != nil {
			return content, nil, fmt.Errorf("%s: %w", path, err)
		}
		if backup.CACertificate != d.Authority.Certificate {
			return content, nil, fmt.Errorf("%s belongs to another cluster than %s", path, d.path)
		}
		if content, err = d.DecodeBackup(backup.Backup); err == nil && keys != nil {
			err = d.writeOpenedKeys(io.Discard, keys) // A restore changes nothing if it cannot finish.
		}
		if err != nil {
			return content, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	var latestEnd fleet.Time
	for _, contact := range content.Contacts {
		latestEnd = max(latestEnd, contact.End)
	}
	if content.Horizon == latestEnd { // A derived horizon would become a stated one without its contact.
		content.Horizon = 0
	}
	if d.Records.Version > content.Records.Version {
		registry := fleet.NewRegistry(d.Records)
		content.Records, content.History = d.Records, d.History
		content.Contacts = slices.DeleteFunc(content.Contacts, func(contact fleet.Contact) bool {
			return registry.GetStation(contact.Station) == nil || registry.GetSpacecraftByName(contact.Spacecraft) == nil
		})
	}
	return content, keys, nil
}

func listStationNames(records *fleet.Records) (names []string) {
	for _, station := range records.Stations {
		names = append(names, station.Name)
	}
	return names
}

// RestoreBackup writes gateway directories that seed an empty cluster from the backup at path.
// gateways, unless nil, replaces the backup's, also in the directories of the stations and recorders.
func (d *Directory) RestoreBackup(path string, gateways []GatewayEntry) (err error) {
	var file *os.File
	if path != "" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	content, keys, err := d.readBackup(file)
	if err != nil {
		return err
	}
	records, sourceVersion := &content.Records, content.Records.Version
	if err := d.saveSourceMembership(records); err != nil {
		return err
	}
	if gateways != nil {
		if records.Gateways, err = buildGatewayRecords(gateways); err != nil {
			return err
		}
	}
	for index := range records.Gateways {
		records.Gateways[index].IsDraining = false
	}
	unusedEpoch, err := d.readUnusedEpoch()
	if err != nil {
		return err
	}
	generation := max(fleet.GetGeneration(max(sourceVersion, d.RestoredVersion))+1, fleet.ComputeNextGeneration(time.Now()), fleet.ComputeGenerationAbove(unusedEpoch))
	records.Version, records.Groups = fleet.GetBaseVersion(generation), control.BuildZonedPlacement(records.Gateways, len(records.Groups)-1)
	records.Recovery = fleet.Recovery{
		LogKey: records.Recovery.LogKey, Suspension: fleet.SuspensionReplaying, AwaitedStations: listStationNames(records), RestoredAt: fleet.FromTime(time.Now()),
		HasOmittedGroups: records.Recovery.HasOmittedGroups,
	}
	for _, gateway := range records.Gateways {
		records.Recovery.AwaitedGateways = append(records.Recovery.AwaitedGateways, gateway.Name)
	}
	if _, err := control.PrepareSeed(content); err != nil {
		return fmt.Errorf("%s: %w", cmp.Or(path, d.path), err)
	}
	// Records keeps the version of its source, so that a later backup still takes precedence over it.
	d.Records, d.History, d.RestoredVersion = *records, content.History, records.Version
	d.Records.Version = sourceVersion
	if err := d.Save(); err != nil {
		return err
	}
	// Overdue leases start a grace period, for stations that have expired during the outage.
	d.ClockOffset = -d.certificateLifetime / 2
	for _, record := range records.Gateways {
		err = errors.Join(err, d.writeGateway(&record, func(path string) error { return d.writeRestoredBootstrap(path, content, keys) }))
	}
	if gateways != nil {
		err = errors.Join(err, d.UpdateSiteNodes())
	}
	return errors.Join(err, d.UpdateOperatorProfile())
}

// UpdateOperatorProfile makes the operator's profile, if it is still in the directory, list the gateways of Records.
func (d *Directory) UpdateOperatorProfile() error {
	profile, err := api.LoadProfile(d.GetProfilePath(OperatorAccount))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	profile.Gateways = d.BuildProfile(Credential{}).Gateways
	return WriteJSONFile(d.GetProfilePath(OperatorAccount), profile)
}
