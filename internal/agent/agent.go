// Package agent is the file agent that runs on a payload. It serves push, pull,
// list, delete and run, and sends the files of its outbox to the customer's inbox.
//
// Every file access goes through an os.Root, so no path or symbolic link leaves
// the agent's directory. A pushed file appears only by rename, after its SHA-256
// is verified, and the receipt follows the fsync. Each connection has a goroutine.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
)

const (
	outboxDirectory = "outbox"
	// partialDirectory has the bodies of unfinished pushes, and temporary files.
	partialDirectory = protocol.StateDirectory + "/partial"
	// baseDirectory has hard links to pushed files by digest, so that a base outlives its path.
	baseDirectory = protocol.StateDirectory + "/bases"
	// versionDirectory has the installed version of each path.
	versionDirectory = protocol.StateDirectory + "/versions"

	defaultBaseLimitBytes = 4 << 30
	partialRetention      = 7 * 24 * time.Hour
	// maxConnectionCount bounds the connections whose request has arrived: the pulls, and separately the others.
	maxConnectionCount = 256
	// maxAcceptedCount also counts the others. A killed client leaves one until its stream expires, and a gap rules out a timeout.
	maxAcceptedCount = 16384
	// maxCodecCount bounds the memory of concurrent decompression.
	maxCodecCount = 8
	// drainTimeout lets an early receipt leave before unread input causes a RST.
	drainTimeout = time.Second
)

// Config describes an agent.
type Config struct {
	Directory string
	// BaseLimitBytes limits the earlier versions that are kept for deltas. The default is 4 GiB.
	BaseLimitBytes int64
	// OutboxSettleTime is how long an outbox file must be unchanged before it is sent. The default is 10 seconds.
	OutboxSettleTime time.Duration
	// OutboxRules must be valid.
	OutboxRules []OutboxRule
	// IsExecutionAllowed lets jobs execute programs, with the agent's user and environment.
	IsExecutionAllowed bool
	// Listener accepts connections to protocol.Port. Run closes it.
	Listener net.Listener
	// RegistryListeners each open one address of the read-only registry.
	RegistryListeners []func() (net.Listener, error)
	// Platform selects the image of an index. It is a result of layout.ParsePlatform, and the default is this program's.
	Platform string
	// Dial connects to the inbox, or to the listener's address for a command. The connection must have
	// a CloseWrite method, and TCP keepalive, which detects a spacecraft that has lost an outbox file.
	Dial func(context.Context, netip.AddrPort) (net.Conn, error)
	// DialUDP opens a socket to the spacecraft, whose clock decides the deadline of a command.
	DialUDP func(netip.AddrPort) (net.Conn, error)
	Logger  *slog.Logger
}

type agent struct {
	Config
	clockOffset  clockOffset
	removalMutex sync.Mutex
	// removingNames has the files in a removalDirectory that are being compared.
	removingNames sync.Map
	queries       transferQueries
	sent          sentFiles
	writers       *writerWatch
	// bootID is the result of readBootID.
	bootID          string
	keys            keyRequests
	reserveMutex    sync.Mutex
	reportDialMutex sync.Mutex
	// earlierContents has a []earlierContent for each streamContent that no outbox has taken.
	earlierContents sync.Map
	root            *os.Root
	images          *imageServer
	codecSlots      chan struct{}
	requestSlots    chan struct{}
	pullSlots       chan struct{}
	// spaceMutex is held by each installation, and exclusively if the free space is less than requestedBytes.
	spaceMutex sync.RWMutex
	// requestedBytes is the disk space of the installations that hold or await spaceMutex.
	requestedBytes atomic.Int64
	// installMutex makes the version check, the rename and the command of a push one step.
	installMutex sync.Mutex
	// pendingCommands has the pushes whose command is being redialled. installMutex guards it.
	pendingCommands map[protocol.Request]bool
	// injectDiskFault is nil, except in tests. It precedes each step of runDiskStep.
	injectDiskFault func() error

	runs     runState
	creation stateCreation
	// timeAnsweredAt is when the spacecraft last answered a time query, or nil.
	timeAnsweredAt atomic.Pointer[time.Time]

	pushMutex sync.Mutex
	// pushes has the latest connection for each partial file.
	pushes map[string]*activePush
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(config.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, directory := range []string{outboxDirectory, partialDirectory, baseDirectory, versionDirectory, runDirectory, evictedRunDirectory} {
		if err := root.MkdirAll(directory, 0o755); err != nil {
			return err
		}
	}
	config.BaseLimitBytes, config.Logger = cmp.Or(config.BaseLimitBytes, defaultBaseLimitBytes), cmp.Or(config.Logger, slog.Default())
	config.Platform = cmp.Or(config.Platform, layout.GetOwnPlatform())
	config.OutboxSettleTime = cmp.Or(config.OutboxSettleTime, defaultSettleTime)
	a := &agent{Config: config, root: root, bootID: readBootID(), pushes: map[string]*activePush{}, pendingCommands: map[protocol.Request]bool{}, codecSlots: make(chan struct{}, maxCodecCount)}
	a.requestSlots, a.pullSlots = make(chan struct{}, maxConnectionCount), make(chan struct{}, maxConnectionCount)
	a.runs.slots = make(chan struct{}, maxConcurrentRunCount)
	lock, err := root.Open(partialDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !tryLock(lock) {
		return fmt.Errorf("another agent uses the directory %s", config.Directory)
	}
	defer releaseLock(lock)
	a.removeTemporaryFiles()
	a.detectNewState()
	a.rollBackInterruptedPush()
	a.fillReserve()
	defer a.startImageServer(ctx)()
	if err := a.acceptConnections(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (a *agent) acceptConnections(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener := netutil.LimitListener(a.Listener, int(min(max(getOpenFileLimit()/4, maxConnectionCount), maxAcceptedCount)))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	group.Go(a.startWriterWatch(ctx))
	group.Go(func() { a.watchOutbox(ctx) })
	group.Go(func() { a.queryUntilCreationIsRecorded(ctx) })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		group.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if err := a.serveRequest(ctx, connection); err != nil {
				a.Logger.Warn("file transfer failed", "client", connection.RemoteAddr(), "error", err)
			}
			_ = connection.SetReadDeadline(time.Now().Add(drainTimeout))
			_, _ = io.Copy(io.Discard, connection)
		})
	}
}

func (a *agent) serveRequest(ctx context.Context, connection net.Conn) error {
	request, err := protocol.ReadMessage[protocol.Request](connection)
	if err == nil && request.Operation == protocol.OperationPull {
		return a.servePull(ctx, connection, request)
	}
	releaseSlot := sync.OnceFunc(func() { <-a.requestSlots })
	select {
	case a.requestSlots <- struct{}{}:
		defer releaseSlot()
	case <-ctx.Done():
		return ctx.Err()
	}
	isDeletionQuery := request.Operation == protocol.OperationDeletionQuery
	if isDeletionQuery {
		request.Operation = protocol.OperationDelete
	}
	if err == nil {
		err = request.Validate()
		a.queryUnrecordedCreation() // A spacecraft that delivers a request has a clock.
	}
	var receipt protocol.Receipt
	switch {
	case err != nil:
	case request.Operation == protocol.OperationList:
		return a.sendListing(connection)
	case isDeletionQuery:
		a.installMutex.Lock()
		receipt = a.compareVersion(request)
		a.installMutex.Unlock()
		if receipt.Status != protocol.StatusOK { // The record of a later deletion does not tell whether this one has arrived.
			receipt = protocol.Receipt{Status: protocol.StatusIncomplete}
		}
	case request.Operation == protocol.OperationDelete:
		receipt, err = a.deletePath(request)
	case request.Operation == protocol.OperationRun:
		releaseSlot()
		if receipt, err = a.serveRun(ctx, request); ctx.Err() != nil {
			return ctx.Err() // Without a receipt, the gateways repeat the request.
		}
	case request.Operation.IsPush():
		request = request.SelectContent()
		if receipt, err = a.receivePush(ctx, connection, request); err == nil && receipt.Status == protocol.StatusCommandPending {
			releaseSlot()
			receipt, err = a.redialCommand(ctx, request)
		}
		if err == nil && receipt.Status == protocol.StatusCommandPending {
			return ctx.Err() // Without a receipt, the gateways repeat the request.
		}
		if receipt.Status == protocol.StatusOK {
			if err := a.serveImage(request); err != nil {
				receipt.Message = fmt.Sprintf("the image is installed, but not served on every address: %.500s", err)
			}
		}
		receipt.IsCommandUnsent = receipt.Status == protocol.StatusSuperseded && request.Command.Port != 0
	}
	if err != nil {
		storedBytes := receipt.Offset
		receipt = protocol.BuildFailure(err)
		receipt.Offset = storedBytes
	}
	receipt.Platform = a.Platform
	_, writeErr := connection.Write(protocol.EncodeMessage(receipt))
	return errors.Join(err, writeErr)
}
