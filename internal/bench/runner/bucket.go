package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/bench/objectstore"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	bucketName = "files"
	// agentPartBytes is the most of a file that the agent puts into one stream.
	agentPartBytes = 16 << 20
	// bucketPort is free in every new network namespace.
	bucketPort = 9000
)

func (r *row) getFileName() string { return fmt.Sprint("row-", r.number) }

// listAgentParts returns the streams in which the agent would send the file of row.
func listAgentParts(row *row) (parts []*filePart) {
	hash, states := sha256.New(), map[int64][]byte{}
	for writer := (contentWriter{content: history.NewContent(row.number, history.Downlink), output: hash}); writer.offset < row.Bytes; {
		if _ = writer.writeChunks(min(writer.offset+agentPartBytes, row.Bytes)); writer.offset < row.Bytes { // A hash takes every write.
			states[writer.offset] = protocol.EncodeHashState(hash)
		}
	}
	header := protocol.Receipt{File: protocol.File{Path: row.getFileName(), Bytes: row.Bytes, Digest: protocol.Digest(hash.Sum(nil))}, Status: protocol.StatusOK}
	if header.SetModificationTime(time.Now()); row.Bytes > agentPartBytes {
		header.Status, header.TransferID = protocol.StatusPart, rand.Text()
	}
	for ; header.Offset < row.Bytes || len(parts) == 0; header.Offset += agentPartBytes {
		header.PartBytes = min(agentPartBytes, row.Bytes-header.Offset)
		header.StartState, header.EndState = states[header.Offset], states[header.Offset+agentPartBytes]
		partHeader := header
		parts = append(parts, &filePart{row: row, byteCount: header.PartBytes, write: func(output io.Writer) error { return writeAgentPart(output, row, partHeader) }})
	}
	return parts
}

// writeAgentPart uses an encoder of little memory, because hundreds of rows can wait in one.
func writeAgentPart(output io.Writer, row *row, header protocol.Receipt) error {
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxChunkBytes), zstd.WithNoEntropyCompression(true))
	if err == nil {
		_, err = output.Write(protocol.EncodeMessage(header))
	}
	if err != nil {
		return err
	}
	writer := contentWriter{content: history.NewContent(row.number, history.Downlink), output: encoder, offset: header.Offset}
	return cmp.Or(writer.writeChunks(header.Offset+header.PartBytes), encoder.Close())
}

// startBucket serves the bucket until stop is called, and gives it to each customer that has files.
func (r *runner) startBucket(ctx context.Context) (stop func(), err error) {
	directory, err := createTemporaryDirectory(r.DataDirectory, "bucket-")
	if err != nil {
		return nil, err
	}
	rowsByKey, customers := map[string]*row{}, map[string]bool{}
	for _, row := range r.rows.byStart {
		if row.Kind == workload.KindFile {
			rowsByKey[path.Join(bucketName, row.Customer, row.getPayloadName(), row.getFileName())], customers[row.Customer] = row, true
		}
	}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: &objectstore.Server{Directory: directory, OnObject: func(key string, content io.Reader) {
		r.verifyObject(rowsByKey[key], key, content)
	}}}
	stop = func() {
		if err := errors.Join(server.Close(), os.RemoveAll(directory)); err != nil {
			r.Logger.Warn("cannot remove the bucket", "error", err)
		}
	}
	address, err := r.listenForGateways(func(listener net.Listener) { _ = server.Serve(listener) }) // It returns only after Close.
	for customer := range customers {
		if err == nil {
			_, err = r.cluster.GetOperatorClient().SetBucket(ctx, customer, api.Bucket{
				URL: "s3://" + path.Join(bucketName, customer), Endpoint: "http://" + address, AccessKeyID: "benchmark", SecretAccessKey: "benchmark",
			})
		}
	}
	if err != nil {
		stop()
		return nil, fmt.Errorf("start the bucket: %w", err)
	}
	return stop, nil
}

// listenForGateways returns the one address at which every gateway reaches a listener, each of which it passes to serve on a new goroutine.
// The bucket is on each gateway's own host, unless they are on other machines.
func (r *runner) listenForGateways(serve func(net.Listener)) (address string, err error) {
	hosts, address := []string{workload.Engineers}, "127.0.0.1:0"
	if r.network != nil && r.Part != nil {
		address = netip.AddrPortFrom(r.network.GetAddress(workload.Engineers), bucketPort).String()
	} else if r.network != nil {
		hosts, address = r.Workload.ListGateways(), fmt.Sprint("127.0.0.1:", bucketPort)
	}
	for _, host := range hosts {
		err = errors.Join(err, r.cluster.RunOnHost(host, func() error {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				address = listener.Addr().String()
				go serve(listener)
			}
			return err
		}))
	}
	return address, err
}

func (r *recorder) verifyObject(row *row, key string, content io.Reader) {
	if row == nil {
		r.recordRow(history.TypeMismatch, nil, 0, "the bucket got the unknown object "+key)
		return
	}
	readBytes, err := r.verifyContent(context.Background(), row.describeReply(), content, history.TypeReceived, new(atomic.Int64))
	r.recordInvalid(row, err)
	r.recordRow(history.TypeObject, row, readBytes, "")
	row.markSettled()
}
