package streamapi

import (
	"cmp"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/statusapi"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// clientKeyPrefix separates clients' idempotency keys from those of the edge, of retries and of jobs.
const clientKeyPrefix = "api:"

// authorizeRetry lets an administrator retry without a device, since the new stream has the sender's.
func authorizeRetry(r *call.Request) error {
	if r.Account.Role == fleet.AccessEngineer && r.Registry.GetDevice(r.Token.Device) == nil {
		return r.NewDevicelessError()
	}
	return nil
}

func buildStreamResponse(r *call.Request, info custody.StreamInfo, err error) (any, error) {
	return r.ConvertStream(info), err
}

func ParseOpenRequest(r *call.Request, body api.OpenStreamRequest) (shard.OpenRequest, error) {
	open := shard.OpenRequest{Label: body.Label, ExpectedBytes: body.ExpectedBytes, IsUnstaged: body.IsUnstaged, IsKeyNew: body.IsKeyNew}
	device := r.Registry.GetDevice(r.Token.Device)
	if device == nil {
		return open, r.NewDevicelessError()
	}
	if body.Port == 0 {
		return open, call.NewError(api.CodeInvalidRequest, "port is 0, expected 1 to 65535")
	}
	payload, targetErr := r.ResolvePayload(body.Target)
	priority, priorityErr := call.ParsePriority(cmp.Or(body.Priority, "normal"))
	lifetime, lifetimeErr := call.ParseLifetime(body.LifetimeSeconds)
	if err := cmp.Or(targetErr, priorityErr, lifetimeErr,
		call.CheckTextLength("label", body.Label), call.CheckTextLength("idempotency_key", body.IdempotencyKey)); err != nil {
		return open, err
	}
	// JSON encoders and decoders replace bytes that are not UTF-8, which would make different keys equal.
	if strings.Contains(body.IdempotencyKey, string(utf8.RuneError)) {
		return open, call.NewError(api.CodeInvalidRequest, "idempotency_key is %q, expected valid UTF-8 without U+FFFD", body.IdempotencyKey)
	}
	open.DeviceAddress, open.PayloadAddress = netip.AddrPortFrom(device.Address, 0), netip.AddrPortFrom(payload.Address, body.Port)
	open.Lifetime, open.IsUnattended = lifetime, body.IsUnattended
	if body.Priority != "" {
		open.Priority = &priority
	}
	if body.IdempotencyKey != "" {
		open.Key = clientKeyPrefix + body.IdempotencyKey
	}
	if strings.HasPrefix(body.IdempotencyKey, api.TransientKeyPrefix) {
		open.Key = "\x00" + open.Key // See custody.IsDurableKey.
	}
	if body.After != "" {
		after, err := fleet.ParseStreamID(body.After)
		if err != nil || after.Spacecraft != payload.Spacecraft || after.Number == 0 {
			return open, call.NewError(api.CodeInvalidRequest, "after is %q, expected the ID of a stream to the same spacecraft", body.After)
		}
		open.After = after.Number
		return open, r.CheckDependency(after)
	}
	return open, nil
}

func OpenStream(r *call.Request) (any, error) {
	var body api.OpenStreamRequest
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	return OpenRequestedStream(r, body, nil)
}

// OpenRequestedStream takes the readPaths of shard.OpenRequest.
func OpenRequestedStream(r *call.Request, body api.OpenStreamRequest, readPaths []string) (any, error) {
	body.IdempotencyKey = cmp.Or(body.IdempotencyKey, r.Incoming.Header.Get(api.IdempotencyKeyHeader))
	open, err := ParseOpenRequest(r, body)
	if open.ReadPaths = readPaths; err != nil {
		return nil, err
	}
	finishAdmission, err := r.AdmitTraffic(overload.OpenCost, shard.Refusal{DeviceAddress: open.DeviceAddress, PayloadAddress: open.PayloadAddress, Reason: shard.ReasonOverloaded})
	if err != nil {
		return nil, err
	}
	attachment, err := r.Shards.OpenStream(r.Context, open)
	switch finishAdmission(); {
	case errors.Is(err, shard.ErrConflict):
		return nil, call.NewError(api.CodeConflict, "idempotency_key %q was used for another payload or port", body.IdempotencyKey)
	case errors.Is(err, shard.ErrNotFound) && open.After != 0:
		return nil, call.NewNotFoundError("after: stream", body.After)
	case err != nil:
		return nil, err
	}
	attachment.Close()
	return r.ConvertStream(attachment.GetInfo()), nil
}

func parseStreamFilter(r *call.Request) shard.StreamFilter {
	filter := shard.StreamFilter{
		Customer: r.Account.Customer, Engineer: r.ParseEngineerFilter(), Spacecraft: r.ParseSpacecraftFilter(),
		Device: fleet.DeviceID(r.ParseUint("device_id", math.MaxUint32)), Port: uint16(r.ParseUint("port", math.MaxUint16)),
		Label: r.Query.Get("label"), State: custody.State(r.Query.Get("state")),
		IsPending: r.ParseBool("pending", false), IsAbandoned: r.ParseBool("abandoned", false), Limit: r.ParseLimit(),
	}
	if !filter.State.IsOutcome() && !slices.Contains([]custody.State{"", custody.StateQueued, custody.StateActive, custody.StateUnconfirmed}, filter.State) {
		r.ParameterErr = call.NewError(api.CodeInvalidRequest,
			"state is %q, expected queued, active, unconfirmed, delivered, truncated, expired, cancelled or failed", filter.State)
	}
	filter.Payload = r.ParsePayloadFilter()
	return filter
}

func ListStreams(r *call.Request) (any, error) {
	filter := parseStreamFilter(r)
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	} else if r.Account.IsRestricted && filter.Device == fleet.InboxDevice {
		return r.ListGrantedInbox(filter)
	}
	infos, isTruncated, err := r.FetchStreams(filter)
	return api.StreamList{Streams: call.ConvertAll(infos, r.ConvertStream), IsTruncated: isTruncated}, err
}

func GetStream(r *call.Request) (any, error) {
	awaitsOutcome := r.ParseBool("wait", false)
	info, err := r.AuthorizeStream(call.ActionView)
	if err = cmp.Or(r.ParameterErr, err); err == nil && awaitsOutcome {
		if info, err = r.Shards.WaitForOutcome(r.Context, info.ID); err == nil {
			_, err = r.RecheckStream(r.Context, info.ID)
		}
	}
	stream := r.ConvertStream(info)
	if err == nil && !stream.IsReplyComplete {
		stream.Recordings = statusapi.FetchStreamRecordings(r, info.ID, info.Spec.Customer)
	}
	return stream, err
}

func UpdateStream(r *call.Request) (any, error) {
	var body api.UpdateStreamRequest
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	priority, priorityErr := call.ParsePriority(body.Priority)
	info, err := r.AuthorizeStream(call.ActionManage)
	if err := cmp.Or(err, priorityErr); err != nil {
		return nil, err
	}
	updated, err := r.Shards.SetPriority(r.Context, info.ID, priority, r.BuildRequestID())
	if errors.Is(err, shard.ErrConflict) {
		err = call.NewError(api.CodeConflict, "stream %s has ended, so its priority cannot change", info.ID)
	}
	return buildStreamResponse(r, updated, err)
}

func CancelStream(r *call.Request) (any, error) {
	info, err := r.AuthorizeStream(call.ActionManage)
	if err != nil {
		return nil, err
	}
	if info, err = r.Shards.CancelStream(r.Context, info.ID); err != nil {
		return nil, err
	}
	return awaitRecalls(r, info)[0], nil
}

func RetryStream(r *call.Request) (any, error) {
	info, err := r.AuthorizeStream(call.ActionRead)
	if err := cmp.Or(err, authorizeRetry(r)); err != nil {
		return nil, err
	}
	retried, err := retryMatchingStream(r.Context, r, info.ID, shard.StreamFilter{})
	if errors.Is(err, shard.ErrConflict) {
		err = call.NewError(api.CodeConflict, "stream %s is %s with %d bytes delivered; only a failed stream that is still whole, and belongs to no job and no revoked device, can be retried",
			info.ID, info.State, info.DeliveredBytes)
	} else if errors.Is(err, shard.ErrDependency) {
		err = call.NewError(api.CodeConflict, "stream %s was sent after a stream that was not delivered; retry that one first", info.ID)
	}
	return buildStreamResponse(r, retried, err)
}

func attachStream(r *call.Request, action call.StreamAction) (shard.Attachment, error) {
	info, err := r.AuthorizeStream(action)
	if err := cmp.Or(r.ParameterErr, err); err != nil {
		return nil, err
	}
	attachment, err := r.Shards.Attach(r.Context, info.ID, 0)
	if err == nil {
		confirmStream(attachment)
	}
	return attachment, err
}

// confirmStream follows a request with the stream's ID, which shows that its open was not refused. The agent never speaks first, so only a byte connects it.
func confirmStream(attachment shard.Attachment) {
	if info := attachment.GetInfo(); info.IsTentative && info.Spec.PayloadAddress.Port() != protocol.Port {
		attachment.Confirm()
	}
}

// AbortStream is the API's RST: saved bytes are still delivered, and a download stops.
func AbortStream(r *call.Request) (any, error) {
	attachment, err := attachStream(r, call.ActionWrite)
	if err != nil {
		return nil, err
	}
	if err := attachment.Detach(r.Context, shard.Detachment{Stop: custody.StopReset}); err != nil {
		return nil, err
	}
	info, err := r.Shards.GetStream(r.Context, attachment.GetInfo().ID)
	return buildStreamResponse(r, info, err)
}
