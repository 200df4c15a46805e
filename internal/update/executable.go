package update

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file turns the body of a request into the executable of the second slot.

const (
	// A body is synced after each chunk, so a power loss can damage only the last one.
	chunkBytes = 64 << 10
	// reserveBytes stay free, because the saved data may share the disk.
	reserveBytes = 32 << 20
)

// receiveExecutable returns the zero receipt once the store has request.File, and all of the request has arrived.
func (r *Receiver) receiveExecutable(store Store, current Slot, request protocol.Request, input io.Reader) (receipt protocol.Receipt, err error) {
	if request.Offset < 0 || request.Offset > request.BodyBytes || request.BodyBytes > 2*MaxExecutableBytes {
		return receipt, fmt.Errorf("invalid request: offset %d, body length %d", request.Offset, request.BodyBytes)
	}
	if !store.hasExecutable(request.Digest) {
		if receipt, err = r.buildExecutable(store, current, request, input); err != nil || receipt.Status != 0 {
			return receipt, err
		}
	} else if _, err := io.CopyN(io.Discard, input, request.BodyBytes-request.Offset); err != nil { // The job takes an undelivered request for one without effect.
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: request.BodyBytes}, nil
	}
	return receipt, cmp.Or(store.FS.SyncDirectory(), r.checkArchitecture(store, request.Digest))
}

func (r *Receiver) buildExecutable(store Store, current Slot, request protocol.Request, input io.Reader) (receipt protocol.Receipt, err error) {
	bodyName := "body-" + protocol.HashNames(fmt.Sprint(request.Digest, request.Base, request.BodyBytes))
	store.removeOtherFiles(bodyName, GetExecutableName(current.Executable), GetExecutableName(r.Running.Executable), GetExecutableName(request.Base))
	base := r.openBase(store, request.Base)
	if base != nil {
		defer base.Close()
	} else if !request.Base.IsZero() {
		return protocol.Receipt{Status: protocol.StatusBaseMissing}, nil
	}
	freeBytes, err := store.FS.GetFreeBytes()
	if requiredBytes := uint64(request.BodyBytes - request.Offset + request.Bytes + reserveBytes); err != nil || freeBytes < requiredBytes {
		return receipt, cmp.Or(err, fmt.Errorf("the disk of the slots has %d free bytes, expected at least %d", freeBytes, requiredBytes))
	}
	if err := r.storeBody(store, bodyName, request, input); err != nil || r.bodyBytes < request.BodyBytes {
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: r.bodyBytes}, err
	}
	body, _, err := store.FS.OpenReader(bodyName)
	if err != nil {
		return receipt, err
	}
	defer body.Close()
	err = vfs.AtomicFile{FS: store.FS, Name: GetExecutableName(request.Digest)}.SaveFrom(request.DecodeBody(io.NewSectionReader(body, 0, request.BodyBytes), base))
	if _, isOfDisk := errors.AsType[*fs.PathError](err); err != nil && !isOfDisk {
		receipt, err = protocol.Receipt{Status: protocol.StatusCorrupt, Message: protocol.BuildFailure(err).Message}, nil
	}
	r.bodyName = ""
	_ = store.FS.Remove(bodyName)
	return receipt, err
}

// openBase returns nil unless a slot's or the installed executable has digest.
func (r *Receiver) openBase(store Store, digest fleet.Digest) vfs.Reader {
	if base := store.openExecutable(digest); base != nil || digest.IsZero() {
		return base
	}
	reader, size, err := r.OpenInstalled()
	return verifyReader(reader, size, err, digest)
}

// storeBody writes input at request.Offset until either ends, unless the file is shorter than that. It sets bodyBytes.
func (r *Receiver) storeBody(store Store, name string, request protocol.Request, input io.Reader) error {
	if r.bodyName != name {
		r.bodyName, r.bodyBytes = name, 0
		if reader, size, err := store.FS.OpenReader(name); err == nil {
			r.bodyBytes = max(size-chunkBytes, 0)
			_ = reader.Close()
		}
	}
	if r.bodyBytes < request.Offset {
		return nil
	}
	r.bodyBytes = request.Offset
	writer, err := store.FS.OpenWriter(name, request.Offset)
	if err != nil {
		return err
	}
	err = store.FS.SyncDirectory()
	for chunk, readErr := make([]byte, chunkBytes), error(nil); err == nil && readErr == nil && r.bodyBytes < request.BodyBytes; {
		var byteCount int
		byteCount, readErr = io.ReadFull(input, chunk[:min(chunkBytes, request.BodyBytes-r.bodyBytes)])
		if _, err = writer.Write(chunk[:byteCount]); err == nil {
			err = writer.Sync()
		}
		if err == nil {
			r.bodyBytes += int64(byteCount)
		}
	}
	return cmp.Or(err, writer.Close())
}

// checkArchitecture saves the outage of a trial. Where the kernel emulates the other architecture, that trial would even pass.
func (r *Receiver) checkArchitecture(store Store, digest fleet.Digest) error {
	actual, expected := describeArchitecture(store.FS.OpenReader(GetExecutableName(digest))), describeArchitecture(r.OpenInstalled())
	if actual != "" && expected != "" && actual != expected {
		return fmt.Errorf("the executable is for %s, expected %s", actual, expected)
	}
	return nil
}

// describeArchitecture closes reader. It returns "" unless that has an ELF header.
func describeArchitecture(reader vfs.Reader, _ int64, openErr error) string {
	if openErr != nil {
		return ""
	}
	defer reader.Close()
	var header [elf.EI_NIDENT + 4]byte // It ends with e_type and e_machine.
	if _, err := reader.ReadAt(header[:], 0); err != nil || !bytes.HasPrefix(header[:], []byte(elf.ELFMAG)) {
		return ""
	}
	return fmt.Sprint(elf.Machine(binary.LittleEndian.Uint16(header[elf.EI_NIDENT+2:])), " ", elf.Class(header[elf.EI_CLASS]))
}
