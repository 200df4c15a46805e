package deploy

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func TestBackupFileIsReplacedOnlyByOneThatRestoresItsKeysUnchanged(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	keys, err := json.Marshal([]custody.KeyRecord{{Key: []byte("first")}, {Stream: custody.StreamInfo{Label: "no-break\u00a0space"}}})
	requireSuccess(t, err)
	content, err := json.Marshal(control.Bootstrap{Records: directory.Records, IdempotencyKeys: keys})
	requireSuccess(t, err)
	response, err := json.Marshal(api.Backup{Version: api.BackupVersion, Content: content})
	requireSuccess(t, err)
	path := filepath.Join(t.TempDir(), "backup.json")
	for index, body := range [][]byte{append(response, '\n'), nil, response[:len(response)-1], bytes.Replace(response, []byte(`"key":null`), []byte(`"key":1`), 1)} {
		err := WriteBackupFile(path, directory.Authority.Certificate, func(file *os.File) error {
			_, err := file.Write(body)
			return err
		})
		if (err == nil) != (index == 0) {
			t.Fatalf("response %d gives the error %v, expected one for all but the first", index, err)
		}
	}
	requireSuccess(t, directory.RestoreBackup(path, nil))
	requireSuccess(t, directory.WriteNodeOffline("gateway-1"))
	for _, gateway := range directory.Records.Gateways {
		bootstrap, err := os.ReadFile(filepath.Join(directory.GetNodePath(gateway.Name), bootstrapFile))
		if requireSuccess(t, err); !json.Valid(bootstrap) || !bytes.Contains(bootstrap, keys) {
			t.Errorf("the bootstrap file of %s is invalid or lacks %s", gateway.Name, keys)
		}
	}
}

func TestRestoreOpensSealedKeysAndRejectsCorruptOnes(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	keys, err := json.Marshal([]custody.KeyRecord{{Key: []byte("first")}, {Key: []byte("second")}})
	requireSuccess(t, err)
	sealed, err := pki.SealSecrets([]byte(directory.Authority.Certificate), keys)
	requireSuccess(t, err)
	restoreKeys := func(sealed []byte) error {
		list, _ := json.Marshal([][]byte{sealed})
		content, _ := json.Marshal(control.Bootstrap{Records: directory.Records, IdempotencyKeys: list})
		path := filepath.Join(t.TempDir(), "backup.json")
		requireSuccess(t, WriteJSONFile(path, BackupFile{api.Backup{Version: api.SealedBackupVersion, Content: content}, directory.Authority.Certificate}))
		return directory.RestoreBackup(path, nil)
	}
	if err := restoreKeys(sealed[:len(sealed)-1]); err == nil || directory.RestoredVersion != 0 {
		t.Errorf("corrupt keys give the error %v and the restored version %d, expected an error and no change", err, directory.RestoredVersion)
	}
	requireSuccess(t, restoreKeys(sealed))
	bootstrap, err := os.ReadFile(filepath.Join(directory.GetNodePath("gateway-1"), bootstrapFile))
	if requireSuccess(t, err); !json.Valid(bootstrap) || !bytes.Contains(bootstrap, keys) {
		t.Errorf("the bootstrap file is invalid or lacks %s", keys)
	}
}
