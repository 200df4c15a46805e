package httpapi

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
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// clientKeyPrefix separates clients' idempotency keys from those of the edge, of retries and of jobs.
const clientKeyPrefix = "api:"

// streamAction is what a request does to a stream. All of a customer's accounts
// may manage, read and free the streams in its inbox.
type streamAction int

const (
	actionView   streamAction = iota // the customer's accounts, and operators
	actionManage                     // the sender, the customer's administrators, and operators
	actionRead                       // the sender and the customer's administrators
	actionWrite                      // the sender with a device, on a stream that the API opened
	actionFree                       // the sender, unless a TCP connection in the tunnel has the stream
)

// authorizeStream returns the stream that the path names, if the caller may do action to it.
func (r *request) authorizeStream(action streamAction) (custody.StreamInfo, error) {
	id, err := fleet.ParseStreamID(r.incoming.PathValue("id"))
	if err != nil {
		return custody.StreamInfo{}, newError(api.CodeInvalidRequest, "%v", err)
	}
	info, err := r.Shards.GetStream(r.ctx, id)
	if err == nil && r.canSeeCustomer(info.Spec.Customer) {
		if err := r.checkStreamGrant(&info, action); err != nil {
			return custody.StreamInfo{}, err
		}
	}
	isSender := info.Engineer == r.account.ID
	switch {
	case errors.Is(err, shard.ErrNotFound), err == nil && !r.canSeeCustomer(info.Spec.Customer):
		err = newNotFoundError("stream", id.String())
	case err != nil:
	case info.Device == fleet.InboxDevice && action != actionWrite && !r.isOperator():
	case action == actionManage && !isSender && !r.isAdministrator(),
		action == actionRead && !r.mayReadStream(&info),
		action >= actionWrite && !isSender:
		err = newError(api.CodeForbidden, "stream %s belongs to engineer %q", id, r.getEngineerName(info.Engineer))
	case action == actionWrite && r.registry.GetDevice(r.token.Device) == nil:
		err = r.newDevicelessError()
	case action >= actionWrite && info.Spec.DeviceAddress.Port() != 0 && (action == actionWrite || !info.IsDetached):
		err = newError(api.CodeConflict, "stream %s belongs to a TCP connection in the tunnel", id)
	}
	return info, err
}

func (r *request) mayReadStream(info *custody.StreamInfo) bool {
	return info.Engineer == r.account.ID || r.account.Role == fleet.AccessAdministrator
}

func (r *request) newDevicelessError() error {
	return newError(api.CodeForbidden, "token %q has no device, so it cannot send; use an engineer's profile", r.token.Name)
}

// authorizeRetry lets an administrator retry without a device, since the new stream has the sender's.
func (r *request) authorizeRetry() error {
	if r.account.Role == fleet.AccessEngineer && r.registry.GetDevice(r.token.Device) == nil {
		return r.newDevicelessError()
	}
	return nil
}

func (r *request) buildStreamResponse(info custody.StreamInfo, err error) (any, error) {
	return r.convertStream(info), err
}

func (r *request) parseOpenRequest(body api.OpenStreamRequest) (shard.OpenRequest, error) {
	open := shard.OpenRequest{Label: body.Label, ExpectedBytes: body.ExpectedBytes, IsUnstaged: body.IsUnstaged, IsKeyNew: body.IsKeyNew}
	device := r.registry.GetDevice(r.token.Device)
	if device == nil {
		return open, r.newDevicelessError()
	}
	if body.Port == 0 {
		return open, newError(api.CodeInvalidRequest, "port is 0, expected 1 to 65535")
	}
	payload, targetErr := r.resolvePayload(body.Target)
	priority, priorityErr := parsePriority(cmp.Or(body.Priority, "normal"))
	lifetime, lifetimeErr := parseLifetime(body.LifetimeSeconds)
	if err := cmp.Or(targetErr, priorityErr, lifetimeErr,
		checkTextLength("label", body.Label), checkTextLength("idempotency_key", body.IdempotencyKey)); err != nil {
		return open, err
	}
	// JSON encoders and decoders replace bytes that are not UTF-8, which would make different keys equal.
	if strings.Contains(body.IdempotencyKey, string(utf8.RuneError)) {
		return open, newError(api.CodeInvalidRequest, "idempotency_key is %q, expected valid UTF-8 without U+FFFD", body.IdempotencyKey)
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
			return open, newError(api.CodeInvalidRequest, "after is %q, expected the ID of a stream to the same spacecraft", body.After)
		}
		open.After = after.Number
		return open, r.checkDependency(after)
	}
	return open, nil
}

func (r *request) openStream() (any, error) {
	var body api.OpenStreamRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	return r.openRequestedStream(body, nil)
}

// openRequestedStream takes the readPaths of shard.OpenRequest.
func (r *request) openRequestedStream(body api.OpenStreamRequest, readPaths []string) (any, error) {
	body.IdempotencyKey = cmp.Or(body.IdempotencyKey, r.incoming.Header.Get(api.IdempotencyKeyHeader))
	open, err := r.parseOpenRequest(body)
	if open.ReadPaths = readPaths; err != nil {
		return nil, err
	}
	finishAdmission, err := r.admitTraffic(overload.OpenCost, shard.Refusal{DeviceAddress: open.DeviceAddress, PayloadAddress: open.PayloadAddress, Reason: shard.ReasonOverloaded})
	if err != nil {
		return nil, err
	}
	attachment, err := r.Shards.OpenStream(r.ctx, open)
	switch finishAdmission(); {
	case errors.Is(err, shard.ErrConflict):
		return nil, newError(api.CodeConflict, "idempotency_key %q was used for another payload or port", body.IdempotencyKey)
	case errors.Is(err, shard.ErrNotFound) && open.After != 0:
		return nil, newNotFoundError("after: stream", body.After)
	case err != nil:
		return nil, err
	}
	attachment.Close()
	return r.convertStream(attachment.GetInfo()), nil
}

func (r *request) parseStreamFilter() shard.StreamFilter {
	filter := shard.StreamFilter{
		Customer: r.account.Customer, Engineer: r.parseEngineerFilter(), Spacecraft: r.parseSpacecraftFilter(),
		Device: fleet.DeviceID(r.parseUint("device_id", math.MaxUint32)), Port: uint16(r.parseUint("port", math.MaxUint16)),
		Label: r.query.Get("label"), State: custody.State(r.query.Get("state")),
		IsPending: r.parseBool("pending", false), IsAbandoned: r.parseBool("abandoned", false), Limit: r.parseLimit(),
	}
	if !filter.State.IsOutcome() && !slices.Contains([]custody.State{"", custody.StateQueued, custody.StateActive, custody.StateUnconfirmed}, filter.State) {
		r.parameterErr = newError(api.CodeInvalidRequest,
			"state is %q, expected queued, active, unconfirmed, delivered, truncated, expired, cancelled or failed", filter.State)
	}
	if payload := r.findPayload(strings.TrimSuffix(r.query.Get("target"), fleet.DNSSuffix)); payload != nil {
		filter.Payload = payload.Address
	}
	return filter
}

func (r *request) fetchStreams(filter shard.StreamFilter) (infos []custody.StreamInfo, isTruncated bool, err error) {
	limit := filter.Limit
	filter.Limit++
	infos, err = r.Shards.ListStreams(r.ctx, filter)
	return infos[:min(limit, len(infos))], len(infos) > limit, err
}

func (r *request) listStreams() (any, error) {
	filter := r.parseStreamFilter()
	if r.parameterErr != nil {
		return nil, r.parameterErr
	} else if r.account.IsRestricted && filter.Device == fleet.InboxDevice {
		return r.listGrantedInbox(filter)
	}
	infos, isTruncated, err := r.fetchStreams(filter)
	return api.StreamList{Streams: convertAll(infos, r.convertStream), IsTruncated: isTruncated}, err
}

func (r *request) getStream() (any, error) {
	awaitsOutcome := r.parseBool("wait", false)
	info, err := r.authorizeStream(actionView)
	if err = cmp.Or(r.parameterErr, err); err == nil && awaitsOutcome {
		info, err = r.Shards.WaitForOutcome(r.ctx, info.ID)
	}
	stream := r.convertStream(info)
	if err == nil && !stream.IsReplyComplete {
		stream.Recordings = r.fetchStreamRecordings(info.ID, info.Spec.Customer)
	}
	return stream, err
}

func (r *request) updateStream() (any, error) {
	var body api.UpdateStreamRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	priority, priorityErr := parsePriority(body.Priority)
	info, err := r.authorizeStream(actionManage)
	if err := cmp.Or(err, priorityErr); err != nil {
		return nil, err
	}
	updated, err := r.Shards.SetPriority(r.ctx, info.ID, priority, r.buildRequestID())
	if errors.Is(err, shard.ErrConflict) {
		err = newError(api.CodeConflict, "stream %s has ended, so its priority cannot change", info.ID)
	}
	return r.buildStreamResponse(updated, err)
}

func (r *request) cancelStream() (any, error) {
	info, err := r.authorizeStream(actionManage)
	if err != nil {
		return nil, err
	}
	if info, err = r.Shards.CancelStream(r.ctx, info.ID); err != nil {
		return nil, err
	}
	return r.awaitRecalls(info)[0], nil
}

func (r *request) retryStream() (any, error) {
	info, err := r.authorizeStream(actionRead)
	if err := cmp.Or(err, r.authorizeRetry()); err != nil {
		return nil, err
	}
	retried, err := r.retryMatchingStream(r.ctx, info.ID, shard.StreamFilter{})
	if errors.Is(err, shard.ErrConflict) {
		err = newError(api.CodeConflict, "stream %s is %s with %d bytes delivered; only a failed stream that is still whole, and belongs to no job and no revoked device, can be retried",
			info.ID, info.State, info.DeliveredBytes)
	} else if errors.Is(err, shard.ErrDependency) {
		err = newError(api.CodeConflict, "stream %s was sent after a stream that was not delivered; retry that one first", info.ID)
	}
	return r.buildStreamResponse(retried, err)
}

func (r *request) attachStream(action streamAction) (shard.Attachment, error) {
	info, err := r.authorizeStream(action)
	if err := cmp.Or(r.parameterErr, err); err != nil {
		return nil, err
	}
	if action == actionWrite {
		finishAdmission, err := r.admitTraffic(overload.RebuildCost, shard.BuildPause(&info, info.SavedBytes))
		if err != nil {
			failure := r.convertError(err)
			failure.StreamID, failure.SavedBytes = info.ID.String(), &info.SavedBytes
			return nil, failure
		}
		defer finishAdmission()
	}
	attachment, err := r.Shards.Attach(r.ctx, info.ID, 0)
	// The client has the stream's ID, so its open was not refused. The agent never speaks first, so only a byte connects it.
	if err == nil && info.IsTentative && info.Spec.PayloadAddress.Port() != protocol.Port {
		attachment.Confirm()
	}
	return attachment, err
}

// abortStream is the API's RST: saved bytes are still delivered, and a download stops.
func (r *request) abortStream() (any, error) {
	attachment, err := r.attachStream(actionWrite)
	if err != nil {
		return nil, err
	}
	if err := attachment.Detach(r.ctx, shard.Detachment{Stop: custody.StopReset}); err != nil {
		return nil, err
	}
	return r.buildStreamResponse(r.Shards.GetStream(r.ctx, attachment.GetInfo().ID))
}
