package call

import (
	"cmp"
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// StreamAction is what a request does to a stream. All of a customer's accounts
// may manage, read and free the streams in its inbox.
type StreamAction int

const (
	ActionView   StreamAction = iota // the customer's accounts, and operators
	ActionManage                     // the sender, the customer's administrators, and operators
	ActionRead                       // the sender and the customer's administrators
	ActionWrite                      // the sender with a device, on a stream that the API opened
	ActionFree                       // the sender, unless a TCP connection in the tunnel has the stream
)

func (r *Request) mayReadStream(info *custody.StreamInfo) bool {
	return info.Engineer == r.Account.ID || r.Account.Role == fleet.AccessAdministrator
}

// AuthorizeStream returns the stream that the path names, if the caller may do action to it.
func (r *Request) AuthorizeStream(action StreamAction) (custody.StreamInfo, error) {
	return r.AuthorizeStreamContext(r.Context, action)
}

// AuthorizeStreamContext is AuthorizeStream with a context that is derived from r.Context.
func (r *Request) AuthorizeStreamContext(ctx context.Context, action StreamAction) (custody.StreamInfo, error) {
	id, err := fleet.ParseStreamID(r.Incoming.PathValue("id"))
	if err != nil {
		return custody.StreamInfo{}, NewError(api.CodeInvalidRequest, "%v", err)
	}
	info, err := r.Shards.GetStream(ctx, id)
	if err == nil && r.CanSeeCustomer(info.Spec.Customer) {
		if err := r.CheckStreamGrant(&info, action); err != nil {
			return custody.StreamInfo{}, err
		}
	}
	isSender := info.Engineer == r.Account.ID
	switch {
	case errors.Is(err, shard.ErrNotFound), err == nil && !r.CanSeeCustomer(info.Spec.Customer):
		err = NewNotFoundError("stream", id.String())
	case err != nil:
	case info.Device == fleet.InboxDevice && action != ActionWrite && !r.IsOperator():
	case action == ActionManage && !isSender && !r.IsAdministrator(),
		action == ActionRead && !r.mayReadStream(&info),
		action >= ActionWrite && !isSender:
		err = NewError(api.CodeForbidden, "stream %s belongs to engineer %q", id, r.GetEngineerName(info.Engineer))
	case action == ActionWrite && r.Registry.GetDevice(r.Token.Device) == nil:
		err = r.NewDevicelessError()
	case action >= ActionWrite && info.Spec.DeviceAddress.Port() != 0 && (action == ActionWrite || !info.IsDetached):
		err = NewError(api.CodeConflict, "stream %s belongs to a TCP connection in the tunnel", id)
	}
	return info, err
}

// RecheckStream describes a stream that AuthorizeStream has returned earlier, if both this gateway and the leader still accept the request.
func (r *Request) RecheckStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	for {
		info, err := r.Shards.GetStream(ctx, id)
		if err == nil {
			return info, r.CheckRevocation()
		} else if !errors.Is(err, rpc.ErrOutdated) {
			return info, err
		}
		if err := cmp.Or(r.CheckRevocation(), r.ConfirmView(0)); err != nil {
			return custody.StreamInfo{}, err
		}
	}
}

func (r *Request) FetchStreams(filter shard.StreamFilter) (infos []custody.StreamInfo, isTruncated bool, err error) {
	limit := filter.Limit
	filter.Limit++
	infos, err = RunListing(r, limit, func() ([]custody.StreamInfo, error) { return r.Shards.ListStreams(r.Context, filter) })
	return infos[:min(limit, len(infos))], len(infos) > limit, err
}

func (r *Request) NewDevicelessError() error {
	return NewError(api.CodeForbidden, "token %q has no device, so it cannot send; use an engineer's profile", r.Token.Name)
}
