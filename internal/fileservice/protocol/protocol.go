// Package protocol has the messages and file operations that the file agent and its clients share.
//
// One TCP connection carries one transfer. A message is a big-endian uint16 length and a wire value.
//
//	push    Request, then the body from Request.Offset; the agent answers with a Receipt
//	pull    Request, then a PullRequest; the agent answers with a Receipt, then frames of PullEntry values
//	list    Request; the agent answers with a Receipt, then zstd of a batch without contents
//	delete  Request; the agent answers with a Receipt
//	run     Request; the agent answers with a Receipt, once the program has ended
//	outbox  the agent connects to the inbox, and sends a Receipt, then zstd of a file, a part of one, or a batch
//
// A batch is a Receipt and the content for each file, then a Receipt with StatusEnd.
// The body of a push is zstd of the file, or of its delta from Request.Base.
// The functions keep no state.
package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// Port is the TCP port of the agent and of the inbox.
	Port = 7070
	// RootPath is the agent's directory.
	RootPath = "."
	// StateDirectory, in the agent's directory, cannot be the path of a transfer.
	StateDirectory = ".passvpn"
	// MaxCommandBytes limits a command, and the part of its reply that a receipt has.
	MaxCommandBytes = 16 << 10
	maxPathBytes    = 1024
)

// Digest is a SHA-256 value. The zero value stands for none.
type Digest = fleet.Digest

// HashNames returns a file name that identifies a list of strings.
func HashNames(names ...string) string { return Digest(sha256.Sum256(wire.Encode(names))).String() }

// CopyWithDigest copies input to output, and returns the digest and length of what it copied.
func CopyWithDigest(output io.Writer, input io.Reader) (Digest, int64, error) {
	hash := sha256.New()
	byteCount, err := io.Copy(io.MultiWriter(output, hash), input)
	return Digest(hash.Sum(nil)), byteCount, err
}

// File describes a file's content and where it belongs.
type File struct {
	Path   string      `cbor:",omitempty"`
	Bytes  int64       `cbor:",omitempty"`
	Mode   fs.FileMode `cbor:",omitempty"`
	Digest Digest      `cbor:",omitzero"`
}

// Operation is the type of a Request.
type Operation uint8

// The operations.
const (
	OperationPush          Operation = iota + 1
	OperationPushImage               // the file is a tar archive of an OCI layout
	_                                // the pull of releases 0.1 to 0.3
	OperationPushDirectory           // the file is a batch
	OperationDelete
	OperationList
	OperationPull
	OperationRun
	OperationDeletionQuery // the request of a deletion, which only gets its stored receipt; an agent of release 0.4 rejects it
)

var operationNames = map[Operation]string{
	OperationPush: "push", OperationPushImage: "push_image", OperationPushDirectory: "push_directory", OperationDelete: "delete", OperationList: "list",
	OperationRun: "run", OperationUpdate: "update",
}

// GetName returns "" for an operation that cannot be a job.
func (o Operation) GetName() string { return operationNames[o] }

// ParseOperation reverses GetName, and returns 0 for an unknown name.
func ParseOperation(name string) Operation {
	for operation, candidate := range operationNames {
		if candidate == name {
			return operation
		}
	}
	return 0
}

// IsPush reports whether a body follows the request.
func (o Operation) IsPush() bool {
	return o == OperationPush || o == OperationPushImage || o == OperationPushDirectory || o == OperationUpdate
}

// Request opens a transfer.
type Request struct {
	File
	Operation Operation
	Offset    int64  `cbor:",omitempty"`
	BodyBytes int64  `cbor:",omitempty"`
	Base      Digest `cbor:",omitzero"`
	// Version is the job's creation in cluster time, or above that of every earlier job for its targets. A push never replaces a higher version of its path.
	Version int64   `cbor:",omitempty"`
	Command Command `cbor:",omitzero"`
	Program Program `cbor:",omitzero"`
	Update  Update  `cbor:",omitzero"`
	Check   Check   `cbor:",omitzero"`
	// Cursor and CursorDigest have no effect. A stored job record may have them.
	Cursor       string `cbor:",omitempty"`
	CursorDigest Digest `cbor:",omitzero"`
	// IsRecursive lets a deletion remove a directory.
	IsRecursive bool `cbor:",omitempty"`
	Conditions
}

// Conditions are the fields of a Request that the gateways set when they open its stream.
type Conditions struct {
	// ProtocolVersion is CurrentVersion, or 0 in a job of release 0.3.
	ProtocolVersion uint8 `cbor:",omitempty"`
	// Deadline is the cluster time from which Command is not sent, and neither Program nor Check is started. A job of release 0.3 has none.
	Deadline fleet.Time `cbor:",omitempty"`
	// After is a job that must precede the installation. Unless the agent has finished it, it only stores the body, and answers StatusIncomplete.
	After JobKey `cbor:",omitzero"`
	// JobID is set with Command. It identifies a job that is created again, with another Version, after a restore or an override has lost it.
	JobID string `cbor:",omitempty"`
	// IsRepeat says that an earlier attempt may have started Program or sent Command. An agent whose state is newer than Version then does neither.
	// If Check fails, any agent reports a failure instead of a rollback, unless the restored content rules out an earlier attempt's.
	IsRepeat bool `cbor:",omitempty"`
	// IsConfined says that the sender is restricted, so that no symbolic link may take the request outside its paths.
	IsConfined bool `cbor:",omitempty"`
	// VerifiedStateID is the Receipt.StateID for which the gateways have found no later job on the path that the agent may have forgotten.
	VerifiedStateID int64 `cbor:",omitempty"`
	// Archive is set for an image of the gateways' registry.
	Archive Archive `cbor:",omitzero"`
}

// JobKey has the fields of a Request by which an agent finds its receipt.
type JobKey struct {
	File
	Operation   Operation
	Version     int64
	IsRecursive bool `cbor:",omitempty"`
}

// Command is text that the agent sends to a port of its payload, at most once, after it has installed a push.
type Command struct {
	Port uint16
	Text string
}

// Check, unless zero, must pass after the installation of a push, and before its Command. Otherwise the previous version returns.
type Check struct {
	// Command is for sh -c. A Timeout of 0 is DefaultExecutionTimeout.
	Command string
	Timeout time.Duration `cbor:",omitempty"`
	// Round counts the retries after a rollback. The agent answers a repeat of a round with its receipt.
	Round int `cbor:",omitempty"`
}

// Status is the agent's result for a request.
type Status uint8

// The statuses.
const (
	StatusOK          Status = iota + 1
	StatusIncomplete         // the agent has the body only up to Receipt.Offset
	StatusBaseMissing        // the agent has no file with the digest Request.Base
	StatusCorrupt            // the body did not decode to the digest, and was discarded
	StatusSuperseded         // a later push to the path is installed
	StatusFailed
	StatusCommandFailed   // the file is installed, but its command got no complete reply
	StatusBatch           // a batch follows
	StatusPart            // Receipt.PartBytes of the file follow, from Receipt.Offset
	StatusEnd             // a batch has no more files
	StatusCommandPending  // the file is installed, and its command is still to be sent; only the agent's records have it
	StatusRolledBack      // the check did not pass, and the previous version has returned
	StatusExpired         // the program or the check was not started, because its deadline had passed
	StatusArchiveRejected // Request.Archive is for another platform, or the agent cannot compress its layers
)

// Receipt answers a Request.
type Receipt struct {
	File
	Status       Status
	Offset       int64  `cbor:",omitempty"`
	Message      string `cbor:",omitempty"`
	CommandReply []byte `cbor:",omitempty"`
	PartBytes    int64  `cbor:",omitempty"`
	// ModifiedAt is the file's modification time in Unix nanoseconds. 0 means unknown, unless IsModifiedAtEpoch.
	// In the header of a listing, it is the time of the payload's clock.
	ModifiedAt        int64 `cbor:",omitempty"`
	IsModifiedAtEpoch bool  `cbor:",omitempty"`
	// TransferID, in a part, identifies the agent's record of the file's confirmed parts. In the header of an empty
	// batch, it says that the agent has dropped that record, and that the file's other parts never follow.
	TransferID string `cbor:",omitempty"`
	// IsCommandUnsent, with StatusSuperseded, says that no attempt has sent the push's command. An agent of release 0.2 cannot tell.
	IsCommandUnsent bool `cbor:",omitempty"`
	// StateID, with StatusIncomplete, identifies the agent's state directory, which is newer than the job. If positive, it is the fleet.Time of its creation.
	// The agent changes nothing until Request.VerifiedStateID has it.
	StateID int64 `cbor:",omitempty"`
	// Platform is the payload's, as layout.ParsePlatform returns it.
	Platform string `cbor:",omitempty"`
	// Sequence has no effect.
	Sequence Sequence `cbor:",omitzero"`
	OutboxHeader
}

// SetModificationTime sets what GetModificationTime returns.
func (r *Receipt) SetModificationTime(modifiedAt time.Time) {
	r.ModifiedAt, r.IsModifiedAtEpoch = modifiedAt.UnixNano(), modifiedAt.UnixNano() == 0
}

// GetModificationTime returns the zero time if it is unknown.
func (r Receipt) GetModificationTime() time.Time {
	if r.ModifiedAt == 0 && !r.IsModifiedAtEpoch {
		return time.Time{}
	}
	return time.Unix(0, r.ModifiedAt).UTC()
}

// BuildFailure returns the receipt for an error.
func BuildFailure(err error) Receipt {
	return Receipt{Status: StatusFailed, Message: strings.ToValidUTF8(fmt.Sprintf("%.2000s", err), "?")}
}

// BuildError returns the error of a receipt whose status is not the expected one.
func (r Receipt) BuildError() error { return errors.New("the payload reports: " + r.Message) }

// EncodeMessage returns a Request or Receipt with its length.
func EncodeMessage(message any) []byte {
	encoded := wire.Encode(message)
	if request, isRequest := message.(Request); isRequest && request.ProtocolVersion != 0 {
		encoded[0] = request.ProtocolVersion
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)
}

// ReadMessage reads one message, and nothing after it.
func ReadMessage[Message Request | Receipt](input io.Reader) (message Message, err error) {
	var length uint16
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return message, err
	}
	encoded := make([]byte, length)
	if _, err = io.ReadFull(input, encoded); err != nil {
		return message, err
	}
	if length > 0 && encoded[0] == CurrentVersion {
		encoded[0] = wire.Version
	}
	_, err = wire.Decode(encoded, &message)
	if receipt, isReceipt := any(&message).(*Receipt); isReceipt {
		receipt.explainOldAgent()
	}
	return message, err
}

// EncodePath percent-encodes the bytes of a payload's path that are not UTF-8, which a message cannot carry.
func EncodePath(name string) string {
	var encoded strings.Builder
	for name != "" {
		character, byteCount := utf8.DecodeRuneInString(name)
		if character == utf8.RuneError && byteCount == 1 {
			fmt.Fprintf(&encoded, "%%%02X", name[0])
		} else {
			encoded.WriteRune(character)
		}
		name = name[byteCount:]
	}
	return encoded.String()
}

// IsRootPath reports whether a remote path stands for the agent's directory.
func IsRootPath(remotePath string) bool {
	return path.Clean(strings.TrimLeft(remotePath, "/")) == RootPath
}

// CleanPath returns a remote path relative to the agent's directory, for which a leading slash stands.
func CleanPath(remotePath string) (string, error) {
	cleaned := path.Clean(strings.TrimLeft(remotePath, "/"))
	firstElement, _, _ := strings.Cut(cleaned, "/")
	switch {
	case len(remotePath) > maxPathBytes:
		return "", fmt.Errorf("path has %d bytes, expected at most %d", len(remotePath), maxPathBytes)
	case cleaned == "." || !fs.ValidPath(cleaned) || strings.ContainsRune(cleaned, 0):
		return "", fmt.Errorf("path is %q, expected a file inside the agent's directory", remotePath)
	case strings.EqualFold(firstElement, StateDirectory):
		return "", fmt.Errorf("path %q is reserved for the agent's state", remotePath)
	}
	return cleaned, nil
}
