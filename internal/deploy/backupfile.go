package deploy

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire/jsonarray"
)

// This file reads and writes the files that have a backup's keys and jobs, with one of those in memory at a time.

// BackupFile is a backup, with the authority of the cluster that made it.
type BackupFile struct {
	api.Backup
	CACertificate string `json:"ca_certificate"`
}

// WriteBackupFile replaces the file at path with the api.Backup that download writes, but only if a restore can read the result.
func WriteBackupFile(path, caCertificate string, download func(*os.File) error) error {
	return writeLargeFile(path, func(file *os.File) error {
		if err := download(file); err != nil {
			return err
		}
		if err := appendCertificate(file, caCertificate); err != nil {
			return err
		}
		if _, _, err := decodeBackupFile(file); err != nil {
			return fmt.Errorf("the gateway's backup is invalid: %w", err)
		}
		return nil
	})
}

// appendCertificate adds BackupFile.CACertificate to the JSON object in file.
func appendCertificate(file *os.File, caCertificate string) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	const maxTailBytes = 16
	tail := make([]byte, min(info.Size(), maxTailBytes))
	tailOffset := info.Size() - int64(len(tail))
	if _, err := file.ReadAt(tail, tailOffset); err != nil {
		return err
	}
	tail, isObject := bytes.CutSuffix(bytes.TrimRight(tail, " \r\n"), []byte("}"))
	if !isObject {
		return fmt.Errorf("the gateway's backup ends with %q, expected a JSON object", tail)
	}
	encoded, _ := json.Marshal(caCertificate) // A string has an encoding.
	_, err = file.WriteAt(fmt.Appendf(tail, ",\"ca_certificate\":%s}\n", encoded), tailOffset)
	return err
}

func checkKeyRecord(element []byte, _ int64) error {
	if isSealedElement(element) {
		return json.Unmarshal(element, &[]byte{})
	}
	return json.Unmarshal(element, &custody.KeyRecord{})
}

// isSealedElement reports whether an element of a backup's keys is a sealed list of records. Releases up to 0.4 wrote each record as an object.
func isSealedElement(element []byte) bool { return element[0] == '"' }

// writeOpenedKeys writes the keys of decodeBackupFile as an array of plain records.
func (d *Deployment) writeOpenedKeys(destination io.Writer, keys *io.SectionReader) error {
	output, separator := bufio.NewWriter(destination), ""
	_ = output.WriteByte('[') // Flush repeats an error.
	_, _, err := jsonarray.SplitDocument(keys, nil, func(element []byte, offset int64) error {
		if isSealedElement(element) {
			var sealed []byte
			if err := json.Unmarshal(element, &sealed); err != nil {
				return err
			}
			list, err := d.Authority.OpenSecrets(sealed)
			if err == nil {
				err = json.Unmarshal(list, &[]custody.KeyRecord{})
			}
			if err != nil {
				return fmt.Errorf("the sealed records at byte %d of idempotency_keys are corrupt: %w", offset, err)
			}
			element = bytes.TrimSuffix(bytes.TrimPrefix(list, []byte("[")), []byte("]"))
		}
		_, _ = output.WriteString(separator)
		_, err := output.Write(element)
		separator = ","
		return err
	})
	_ = output.WriteByte(']')
	return cmp.Or(err, output.Flush())
}

// decodeBackupFile returns the keys and jobs as their text, or nil if the file has no list of them.
func decodeBackupFile(file *os.File) (backup BackupFile, keys *io.SectionReader, err error) {
	remainder, keys, err := jsonarray.SplitDocument(file, control.BackupKeysPath, checkKeyRecord)
	if err == nil {
		err = node.DecodeJSON(remainder, &backup)
	}
	return backup, keys, err
}

// writeRestoredBootstrap writes content with the keys of decodeBackupFile.
func (d *Deployment) writeRestoredBootstrap(path string, content control.Bootstrap, keys *io.SectionReader) error {
	if content.IdempotencyKeys = nil; keys == nil {
		return WriteJSONFile(path, content)
	}
	content.IdempotencyKeys = json.RawMessage("[]")
	document, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return writeLargeFile(path, func(file *os.File) error {
		return jsonarray.WriteDocument(file, append(document, '\n'), control.BootstrapKeysPath, func() error { return d.writeOpenedKeys(file, keys) })
	})
}

// writeLargeFile is WriteFile for the content that writeContent gives an empty file.
func writeLargeFile(path string, writeContent func(*os.File) error) error {
	if err := vfs.CreateDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	return vfs.ReplaceFileWith(path, writeContent)
}
