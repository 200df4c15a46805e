// Package leader has what the parts of a queue's leader share. Each part is a subpackage, and package server assembles them.
//
// A queue is one spacecraft's part of a shard. Its leader holds only what need not survive a crash, and runs on the shard's loop.
package leader

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const (
	// ReadRetryDelay separates the attempts of a read from the log.
	ReadRetryDelay = 100 * time.Millisecond
	// MaxReadExtentCount limits the small extents that are joined until a read has minReadBytes.
	MaxReadExtentCount = 64
	minReadBytes       = 64 << 10
	// MinRetryDelay is the least time from a refusal to its RetryAt.
	MinRetryDelay = time.Second
	// ReasonDeviceRevoked is that of the streams and datagrams that a revocation cancels.
	ReasonDeviceRevoked = "device_revoked"
)

// Environment is the gateway or spacecraft that runs a leader. Each method returns the current value.
type Environment interface {
	// GetTime returns the cluster time, or 0 on a spacecraft without a clock.
	GetTime() fleet.Time
	GetRegistry() *fleet.Registry
	GetPlan() *plan.Plan
	// GetRoutes returns nil on board.
	GetRoutes() shard.Routes
	// GetBootID returns 0 on the ground.
	GetBootID() uint64
	IsOnBoard() bool
	// IsCongested reports whether the commits of the shards that the node leads are delayed.
	IsCongested() bool
}

// Shard is the replica whose log has the queue.
type Shard interface {
	// ProposeCommand logs a command. done runs only if the command is applied under this leadership.
	ProposeCommand(command custody.Command, body []byte, done func(*custody.Result))
	// SubmitProposal passes done nil if the leadership ends first.
	SubmitProposal(command custody.Command, body []byte, done func(*custody.Result))
	// ReadExtents passes done the extents' bytes from offset on, or nil if one cannot be read.
	ReadExtents(id fleet.StreamID, extents []custody.Extent, offset uint64, done func(data []byte))
	// GetFreeBytes returns the disk space that new bodies may use.
	GetFreeBytes() int64
	// IsThrottled is as in replication.Group.
	IsThrottled(isPreferred bool) bool
}

// Context is what all parts of one queue's leader share.
type Context struct {
	Environment
	// These belong to the host. The timers of HostLoop outlast the leadership.
	Client   *client.Host
	HostLoop loop.Loop
	Flusher  *commandlog.Flusher
	Totals   *Totals
	Budgets  *Budgets

	Shard   Shard
	Log     *commandlog.Log
	Machine *statemachine.Machine

	Spacecraft *fleet.Spacecraft
	// Start sets the remaining fields.
	Queue *statemachine.Queue
	// Loop is closed, and IsStopped set, when the leadership ends.
	Loop        *loop.Scope
	IsStopped   bool
	Maintenance *Scanner
	Changes     *ChangeNotifier
}

// Start begins the leadership.
func (c *Context) Start() {
	c.Queue, c.Loop = c.Machine.GetQueue(c.Spacecraft.ID), loop.NewScope(c.HostLoop)
	c.Maintenance, c.Changes = NewScanner(c.Loop, c.OpenView), newChangeNotifier(c.Loop)
}

// BuildID returns the ID of stream number.
func (c *Context) BuildID(number uint64) fleet.StreamID {
	return fleet.StreamID{Spacecraft: c.Spacecraft.ID, Number: number}
}

// ProposeCommand logs a command for stream number, or for the queue if number is 0.
func (c *Context) ProposeCommand(number uint64, command custody.Command, body []byte, done func(*custody.Result)) {
	if !c.IsStopped {
		command.Stream = c.BuildID(number)
		c.Shard.ProposeCommand(command, body, done)
	}
}

// OpenView returns a copy-on-write view of the queue.
func (c *Context) OpenView() *statemachine.View { return c.Machine.OpenView(c.Queue) }

// MayConnectStream reports whether the ground has allowed this boot to connect the stream.
// Without that, a spacecraft started from an old disk could connect a finished stream again.
func (c *Context) MayConnectStream(stream *custody.Stream) bool {
	return stream.ConnectBoot == c.GetBootID()
}

// ListSpools returns the stations' spools that have the stream, or any stream of its spacecraft if its number is 0.
func (c *Context) ListSpools(id fleet.StreamID) []custody.SpoolInfo {
	if routes := c.GetRoutes(); routes != nil {
		return routes.ListSpools(id)
	}
	return nil
}

// SelectRead returns the first of extents, which hold the bytes from offset on, that make one read. Without extents it returns nil.
func SelectRead(extents []custody.Extent, offset uint64) []custody.Extent {
	for index, extent := range extents {
		if extent.End-offset >= minReadBytes || index+1 == min(len(extents), MaxReadExtentCount) {
			return extents[:index+1]
		}
	}
	return nil
}
