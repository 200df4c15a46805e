package fleetapi

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/wire/jsonarray"
)

// A client must read backupChunkBytes in each backupWriteTimeout.
const (
	backupChunkBytes   = 1 << 20
	backupWriteTimeout = 3 * time.Minute
)

// maxSealedRecordCount records share one key exchange, and are in memory together during a restore.
const maxSealedRecordCount = 128

// GetBackup streams the keys and jobs as it reads them, so an error after the first chunk aborts the response.
func GetBackup(r *call.Request) (any, error) {
	includesPlan := r.ParseBool("plan", true)
	if err := cmp.Or(r.ParameterErr, refreshView(r)); err != nil {
		return nil, err
	}
	backup, records, err := buildBackup(r, includesPlan)
	if err != nil || !includesPlan {
		return backup, err
	}
	document, err := json.Marshal(backup)
	if err != nil {
		return nil, err
	}
	output := bufio.NewWriterSize(backupWriter{r}, backupChunkBytes)
	if err = jsonarray.WriteDocument(output, document, control.BackupKeysPath, func() error { return writeKeys(r, records, output) }); err == nil {
		err = output.Flush()
	} else if r.IsStreaming {
		r.Logger.Warn("a backup ended early", "error", err)
	}
	return nil, err
}

type backupWriter struct{ *call.Request }

func (w backupWriter) Write(data []byte) (int, error) {
	if err := w.Context.Err(); err != nil {
		return 0, err
	}
	_ = http.NewResponseController(w.Writer).SetWriteDeadline(time.Now().Add(backupWriteTimeout)) // A connection that has failed fails the write too.
	return len(data), w.WriteChunk("application/json", data)
}

// buildBackup returns a backup whose list of keys is empty, and its records.
func buildBackup(r *call.Request, includesPlan bool) (backup api.Backup, records *fleet.Records, err error) {
	if r.Registry.Recovery.LogKey == (fleet.Key{}) { // Without this key, a restore could replay nothing.
		if _, err := changeRegistry(r, "", control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: new(pki.GeneratePrivateKey())}}); err != nil {
			return backup, nil, err
		}
	}
	content, err := r.Control.ExportRegistry(r.Context)
	if err != nil {
		return backup, nil, err
	}
	backup = api.Backup{Version: api.BackupVersion, Time: r.ConvertTime(r.Clock.Now())}
	if includesPlan {
		backup.Version = api.SealedBackupVersion
		registry := fleet.NewRegistry(content.Records) // It may be later than r.UTCPlan.
		content.Horizon, content.IdempotencyKeys = r.UTCPlan.GetStatedHorizon(), json.RawMessage("[]")
		for _, contact := range r.UTCPlan.ListContacts(fleet.FromTime(backup.Time), plan.MaxTime) {
			if registry.GetStation(contact.Station) != nil && registry.GetSpacecraftByName(contact.Spacecraft) != nil {
				content.Contacts = append(content.Contacts, *contact)
			}
		}
	}
	secrets, err := json.Marshal(content.RemoveSecrets())
	if err == nil {
		backup.SealedSecrets, err = pki.SealSecrets(r.AuthorityCertificate, secrets)
	}
	if err == nil {
		backup.Content, err = json.Marshal(content)
	}
	return backup, &content.Records, err
}

// writeKeys writes a JSON array of sealed lists of records, because jobs have customers' commands and output, and a key's CRC reveals a short stream.
// It holds one page of keys, or the jobs of one spacecraft, at a time.
func writeKeys(r *call.Request, records *fleet.Records, output *bufio.Writer) error {
	encoder, separator := json.NewEncoder(output), ""
	writePage := func(page []custody.KeyRecord) error {
		for part := range slices.Chunk(page, maxSealedRecordCount) {
			plaintext, err := json.Marshal(part)
			if err != nil {
				return err
			}
			sealed, err := pki.SealSecrets(r.AuthorityCertificate, plaintext)
			if err != nil {
				return err
			}
			_, _ = output.WriteString(separator) // The next write repeats an error.
			if err := encoder.Encode(sealed); err != nil {
				return err
			}
			separator = ","
		}
		return nil
	}
	if err := output.WriteByte('['); err != nil {
		return err
	}
	if err := r.Shards.ExportKeys(r.Context, writePage); err != nil {
		return err
	}
	for _, id := range listSpacecraftIDs(records) {
		jobs, err := r.Jobs.ExportJobs(r.Context, id)
		if err == nil {
			err = writePage(jobs)
		}
		if err != nil {
			return err
		}
	}
	return output.WriteByte(']')
}

// listSpacecraftIDs includes the removed spacecraft, whose jobs are still kept.
func listSpacecraftIDs(records *fleet.Records) (ids []fleet.SpacecraftID) {
	for index := range records.Spacecraft {
		ids = append(ids, records.Spacecraft[index].ID)
	}
	for _, tombstone := range records.Tombstones {
		if id := tombstone.Key.Spacecraft; id != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
