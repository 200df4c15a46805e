package update

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const runningConfig = `{"data_dir":"/data","id":1,"link_private_key":"secret","radio":"first"}`

var authorityKey, linkPublicKey = fleet.Key{1}, fleet.Key{2}

// faultyFS calls beforeChange before each operation that changes the disk, and returns its error.
type faultyFS struct {
	*vfs.Memory
	beforeChange func() error
}

type faultyWriter struct {
	vfs.Writer
	owner *faultyFS
}

func (f *faultyFS) runChange(change func() error) error {
	if err := f.beforeChange(); err != nil {
		return &fs.PathError{Op: "change", Err: err}
	}
	return change()
}

func (f *faultyFS) OpenWriter(name string, size int64) (writer vfs.Writer, err error) {
	err = f.runChange(func() error {
		writer, err = f.Memory.OpenWriter(name, size)
		return err
	})
	return faultyWriter{writer, f}, err
}

func (f *faultyFS) Remove(name string) error {
	return f.runChange(func() error { return f.Memory.Remove(name) })
}

func (f *faultyFS) Rename(oldName, newName string) error {
	return f.runChange(func() error { return f.Memory.Rename(oldName, newName) })
}

func (f *faultyFS) SyncDirectory() error { return f.runChange(f.Memory.SyncDirectory) }

func (w faultyWriter) Write(data []byte) (byteCount int, err error) {
	err = w.owner.runChange(func() error {
		byteCount, err = w.Writer.Write(data)
		return err
	})
	return byteCount, err
}

func (w faultyWriter) Sync() error { return w.owner.runChange(w.Writer.Sync) }

// machine is a spacecraft whose processes are function calls.
type machine struct {
	t         *testing.T
	disk      *faultyFS
	installed []byte
	files     InstalledFiles
	// found is what the supervisor reads of the installed files.
	found Installation
	// behaviorsByConfigText applies to each configuration that contains the key.
	behaviorsByConfigText map[string]behavior
	// trialErr and checkErr are the results of Selector.RunTrial and CheckData.
	trialErr, checkErr error
	trialCount         int
	receiver           *Receiver
	// history has the executable of each process that could write the saved data.
	history []fleet.Digest
}

func generateBytes(seed uint64, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, disk: &faultyFS{vfs.NewMemory(), func() error { return nil }}, installed: generateBytes(0, 100_000)}
	m.files = InstalledFiles{sha256.Sum256(m.installed), fleet.Digest{1}}
	m.found = Installation{"executable", "config", runningConfig}
	m.startProcess(CauseStart)
	return m
}

func (m *machine) startProcess(cause Cause) {
	store, logger := Store{m.disk}, slog.New(slog.DiscardHandler)
	slot := (&Selector{
		Store: store, Installed: m.files, Logger: logger, CheckData: func(Slot, time.Duration) error { return m.checkErr },
		RunTrial: func(candidate Slot, _ time.Duration) error {
			if m.trialCount++; !store.hasExecutable(candidate.Executable) {
				m.t.Fatal("the candidate's executable is damaged")
			}
			_ = m.disk.beforeChange() // The power can fail during the trial too.
			return m.trialErr
		},
	}).SelectSlot(cause).Current
	m.startReceiver(slot)
}

func (m *machine) startReceiver(slot Slot) {
	store, logger := Store{m.disk}, slog.New(slog.DiscardHandler)
	if m.history = append(m.history, slot.Executable); slot.Config == "" {
		slot.Config = runningConfig
	}
	m.receiver = &Receiver{
		Identity: Identity{linkPublicKey, session.DeriveAuthorityPublicKey(authorityKey)}, Running: slot, Logger: logger,
		OpenStore: func() (Store, error) { return store, nil }, HashInstalled: func() InstalledFiles { return m.files },
		WaitForPass: func(context.Context, fleet.Time, time.Duration) error { return nil },
		OpenInstalled: func() (vfs.Reader, int64, error) {
			return struct {
				io.ReaderAt
				io.Closer
			}{bytes.NewReader(m.installed), io.NopCloser(nil)}, int64(len(m.installed)), nil
		},
	}
}

// sender resumes as package job does.
type sender struct {
	request   protocol.Request
	body      []byte
	sentBytes int64
}

// newSender takes nil for an update without an executable, and for a body that is no delta.
func newSender(t *testing.T, serial int64, executable, base []byte, config string) *sender {
	t.Helper()
	s, manifest := &sender{}, Manifest{LinkPublicKey: linkPublicKey, Serial: serial, TrialTimeout: time.Minute}
	var body bytes.Buffer
	var configErr, bodyErr, err error
	if config != "" {
		configErr = json.Unmarshal([]byte(config), &manifest.Config)
	}
	if executable != nil {
		manifest.SHA256, manifest.ExecutableBytes = fleet.Digest(sha256.Sum256(executable)).String(), int64(len(executable))
		bodyErr = protocol.Compress(&body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
			if base == nil {
				return protocol.CopyFrom(bytes.NewReader(executable))(encoder)
			}
			s.request.Base = sha256.Sum256(base)
			return delta.Encode(encoder, base, executable, func(parts ...[]byte) ([]byte, error) { return slices.Concat(parts...), nil })
		})
	}
	s.body, s.request.Operation, s.request.BodyBytes = body.Bytes(), protocol.OperationUpdate, int64(body.Len())
	if s.request.Update, err = manifest.Sign(authorityKey); errors.Join(configErr, bodyErr, err) != nil {
		t.Fatal(configErr, bodyErr, err)
	}
	return s
}

// sendAttempt restarts the process if the receiver asks for that. It then returns the zero receipt.
func (m *machine) sendAttempt(s *sender) protocol.Receipt {
	request := s.request
	s.request.Offset, s.sentBytes = request.BodyBytes, s.sentBytes+request.BodyBytes-request.Offset
	receipt := m.receiver.AnswerRequest(m.t.Context(), bytes.NewReader(append(protocol.EncodeMessage(request), s.body[request.Offset:]...)))
	switch receipt.Status {
	case 0:
		m.startProcess(CauseSwitch)
	case protocol.StatusIncomplete:
		s.request.Offset = receipt.Offset
	}
	return receipt
}

func (m *machine) finishUpdate(s *sender) protocol.Receipt {
	m.t.Helper()
	for range 10 {
		if receipt := m.sendAttempt(s); receipt.Status != 0 && receipt.Status != protocol.StatusIncomplete {
			return receipt
		}
	}
	m.t.Fatal("10 attempts gave no outcome")
	return protocol.Receipt{}
}

func (m *machine) requireOutcome(s *sender, expected protocol.Status, expectedExecutable []byte) {
	m.t.Helper()
	var digest fleet.Digest
	if expectedExecutable != nil {
		digest = sha256.Sum256(expectedExecutable)
	}
	if receipt := m.finishUpdate(s); receipt.Status != expected || m.receiver.Running.Executable != digest {
		m.t.Fatalf("the status is %d (%s) with executable %s, expected %d with %s", receipt.Status, receipt.Message, m.receiver.Running.Executable, expected, digest)
	}
}

var errPowerLoss, errDisk = errors.New("power loss"), syscall.EIO

// losePowerAt runs action, and cuts the power before the change of the disk with index changeIndex. It reports whether action got that far.
func (m *machine) losePowerAt(changeIndex int, random *rand.Rand, action func()) (hasLostPower bool) {
	m.disk.beforeChange = func() error {
		if changeIndex--; changeIndex < 0 {
			panic(errPowerLoss)
		}
		return nil
	}
	defer func() {
		cause := recover()
		if hasLostPower = cause != nil; hasLostPower && cause != any(errPowerLoss) {
			panic(cause)
		}
		if m.disk.beforeChange = func() error { return nil }; hasLostPower {
			m.disk.Memory = m.disk.CloneAfterCrash(random)
		}
	}()
	action()
	return false
}
