package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestVersionFileOfAnUnknownFormatFailsThePush(t *testing.T) {
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	request := protocol.Request{Operation: protocol.OperationPush, Version: 1}
	request.Path = "firmware.bin"
	path, expected := filepath.Join(config.Directory, getVersionName(request)), []byte{wire.Version + 1, 0}
	expected = binary.LittleEndian.AppendUint32(expected, crc32.ChecksumIEEE(expected))
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, expected, 0o600)); err != nil {
		t.Fatal(err)
	}
	receipt := pushToNewAgent(t, config, request, nil)
	if actual, _ := os.ReadFile(path); receipt.Status != protocol.StatusFailed || !strings.Contains(receipt.Message, "unknown format") || !bytes.Equal(actual, expected) {
		t.Errorf("the receipt is %+v and the file has %v, expected an unknown format and %v", receipt, actual, expected)
	}
}
