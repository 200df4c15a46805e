package runner

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const (
	// outboxRetryDelay and outboxKeepAliveInterval are those of the file agent.
	outboxRetryDelay        = 5 * time.Second
	outboxKeepAliveInterval = 5 * time.Second
	// The inbox is listed so that one answer arrives just before the workload's end. The delay of expedited files needs the finer interval.
	inboxPollLeadSeconds                   = 0.1
	inboxPollSeconds, fineInboxPollSeconds = 1.0, 0.25
	maxCollectorCount                      = 4
)

// outbox is the IP host from which one payload sends its files.
type outbox struct {
	host      *tunnel.Host
	address   netip.Addr
	dialCount atomic.Int64
}

// filePart is the content of one stream to the inbox: a whole file, or with a bucket a range of it in the agent's format.
type filePart struct {
	row       *row
	byteCount int64
	write     func(io.Writer) error
	// savedBytes requires fileTable.mutex.
	savedBytes int64
}

// fileCopy is one attempt to send a part.
type fileCopy struct {
	*filePart
	// streamID gets one value, when the inbox first lists the copy.
	streamID chan string
}

// fileTable holds the state of the rows of kind file.
type fileTable struct {
	outboxes       sync.Map // *outbox by payload name.
	copies         sync.Map // *fileCopy by its source netip.AddrPort.
	collectorSlots chan struct{}
	mutex          sync.Mutex
}

// runFile sends the file of row. It then waits for its object, or collects it from the inbox once pacingCtx has ended.
func (r *runner) runFile(ctx, pacingCtx context.Context, row *row) {
	r.recordRow(history.TypeStart, row, 0, "")
	parts := []*filePart{{row: row, byteCount: row.Bytes, write: func(output io.Writer) error { return row.describeReply().writeContent(ctx, output) }}}
	if r.HasBucket {
		parts = listAgentParts(row)
	}
	var confirmations sync.WaitGroup
	confirmed := make([]*fileCopy, len(parts))
	for index, part := range parts {
		written := make(chan struct{})
		confirmations.Go(func() { confirmed[index] = r.sendUntilConfirmed(ctx, part, sync.OnceFunc(func() { close(written) })) })
		<-written
	}
	if confirmations.Wait(); ctx.Err() != nil {
		return
	}
	r.recordRow(history.TypePayloadFIN, row, 0, "")
	<-pacingCtx.Done()
	listed := confirmed[0].streamID
	if r.HasBucket {
		listed = nil
	}
	select {
	case <-ctx.Done():
	case <-row.settled:
	case streamID := <-listed:
		r.files.collectorSlots <- struct{}{}
		defer func() { <-r.files.collectorSlots }()
		if err := r.collectFile(ctx, row, streamID); err != nil {
			r.recordRow(history.TypeClientReset, row, 0, err.Error())
		}
	}
}

// sendUntilConfirmed sends part again until the inbox has answered its FIN, or ctx ends. It calls markWritten once the next part may follow.
func (r *runner) sendUntilConfirmed(ctx context.Context, part *filePart, markWritten func()) *fileCopy {
	defer markWritten()
	for {
		sent := &fileCopy{part, make(chan string, 1)}
		if r.sendCopy(ctx, sent, markWritten) == nil {
			r.recordSavedBytes(part, part.byteCount)
			return sent
		} else if sleep.For(ctx, outboxRetryDelay) != nil {
			return nil
		}
	}
}

func (r *runner) sendCopy(ctx context.Context, sent *fileCopy, markWritten func()) error {
	value, _ := r.files.outboxes.Load(sent.row.getPayloadName())
	sender := value.(*outbox)
	port := uint16(math.MaxUint16 - sender.dialCount.Add(1)%maxPortCount)
	r.files.copies.Store(netip.AddrPortFrom(sender.address, port), sent)
	connection, err := sender.host.DialTCPFrom(ctx, port, netip.AddrPortFrom(fleet.InboxAddress, sent.row.destination.Port()))
	if err != nil {
		return err
	}
	defer connection.Close()
	connection.EnableKeepAlive(outboxKeepAliveInterval)
	if err := sent.write(connection); err != nil {
		return err
	}
	if err := connection.CloseWrite(); err != nil {
		return err
	}
	markWritten()
	_, err = io.Copy(io.Discard, connection)
	return err
}

// recordSavedBytes counts the longest copy of each part.
func (r *runner) recordSavedBytes(part *filePart, savedBytes int64) {
	r.files.mutex.Lock()
	defer r.files.mutex.Unlock()
	if growth := min(savedBytes, part.byteCount) - part.savedBytes; growth > 0 {
		part.savedBytes += growth
		r.recordRow(history.TypeStored, part.row, part.row.receivedBytes.Add(growth), "")
	}
}

func (r *runner) collectFile(ctx context.Context, row *row, streamID string) error {
	engineer, err := client.New(r.cluster.BuildProfile(row.Engineer))
	if err != nil {
		return err
	}
	defer engineer.Close()
	input, output := io.Pipe()
	go func() {
		_, err := engineer.ReadReply(ctx, streamID, 0, output)
		output.CloseWithError(err)
	}()
	readBytes, err := r.verifyContent(ctx, row.describeReply(), input, history.TypeReceived, new(atomic.Int64))
	if err != nil {
		return err
	}
	r.recordRow(history.TypeClientFIN, row, readBytes, "")
	return engineer.AcknowledgeReply(ctx, streamID, uint64(readBytes))
}

// pollInbox records how much of each file the ground has saved.
func (r *runner) pollInbox(ctx context.Context) {
	isListed := map[*fileCopy]bool{}
	lastPollAt, interval := r.Workload.Duration-inboxPollLeadSeconds, inboxPollSeconds
	if r.rows.hasExpeditedFiles && !r.HasBucket {
		interval = fineInboxPollSeconds
	}
	for r.rows.hasFiles && r.sleepUntil(ctx, lastPollAt+interval*math.Ceil((r.readClock()-lastPollAt)/interval)) {
		list, err := r.cluster.GetOperatorClient().ListStreams(ctx, client.StreamFilter{
			DeviceID: uint32(fleet.InboxDevice), IsPending: true, IncludesAll: true, Limit: maxListedCount,
		})
		if err != nil { // A gateway fault can cause one.
			r.Logger.Debug("cannot list the inbox", "error", err)
		} else if list.IsTruncated {
			r.recordInvalid(nil, fmt.Errorf("the inboxes have more than %d files", maxListedCount))
		}
		for _, stream := range list.Streams {
			value, isFound := r.files.copies.Load(netip.AddrPortFrom(stream.PayloadAddress, stream.Port))
			if !isFound { // It belongs to another slice.
				continue
			}
			sent := value.(*fileCopy)
			if r.recordSavedBytes(sent.filePart, int64(stream.ReplySavedBytes)); !isListed[sent] {
				isListed[sent] = true
				sent.streamID <- stream.ID
			}
		}
	}
}
