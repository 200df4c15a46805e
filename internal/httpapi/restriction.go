package httpapi

import (
	"errors"
	"net/netip"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/job"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file limits the requests of restricted accounts. Such an account has the role of an engineer, sees only
// the payloads of its grants and its own streams, jobs and events, and reaches only the endpoints with accessGranted.

// usedAccesses has what a restricted account's request has been allowed so far. It is safe for concurrent use.
type usedAccesses struct {
	mutex    sync.Mutex
	accesses []grant.Access
}

// isGranted is checkGrant for a filter: it reports no denial.
func (r *request) isGranted(accesses ...grant.Access) bool {
	return grant.Check(r.registry, r.account.ID, accesses...) == nil
}

// checkGrant fails with 403, and adds an event, unless the caller is unrestricted, or its grants allow each of accesses.
// The request ends if they stop doing so.
func (r *request) checkGrant(accesses ...grant.Access) error {
	if !r.account.IsRestricted {
		return nil
	}
	if err := r.reportDenial(grant.Check(r.registry, r.account.ID, accesses...)); err != nil {
		return err
	}
	r.used.mutex.Lock()
	defer r.used.mutex.Unlock()
	r.used.accesses = append(r.used.accesses, accesses...)
	return nil
}

// reportDenial returns err, which is a result of grant.Check.
func (r *request) reportDenial(err error) error {
	if denial, isDenied := errors.AsType[*grant.DenialError](err); isDenied {
		var address netip.AddrPort
		if device := r.registry.GetDevice(r.token.Device); device != nil {
			address = netip.AddrPortFrom(device.Address, 0)
		}
		r.Shards.ReportDenial(denial, address)
	}
	return err
}

// recheckGrants fails if a change of grants must end a long request.
func (r *request) recheckGrants(latest *fleet.Registry) error {
	if !r.account.IsRestricted && grant.IsRestricted(latest, r.account.ID) { // No filter has applied to the request.
		return newError(api.CodeUnavailable, "account %q has been restricted since the start of the request; repeat it", r.account.Name)
	}
	r.used.mutex.Lock()
	defer r.used.mutex.Unlock()
	return grant.Check(latest, r.account.ID, r.used.accesses...)
}

// newCredentialSource gives the leaders the latest registry version that allows the request. They reject one from before the account was narrowed.
func (r *request) newCredentialSource() func() rpc.Credential {
	initial := rpc.Credential{TokenHash: r.token.Hash, RegistryVersion: r.registry.Version, Customer: r.account.Customer}
	return func() rpc.Credential {
		credential, latest := initial, r.Control.GetView().Registry
		if account := latest.GetEngineer(r.account.ID); account != nil && account.NarrowedVersion > initial.RegistryVersion && r.recheckGrants(latest) == nil {
			credential.RegistryVersion = account.NarrowedVersion
		}
		return credential
	}
}

func (r *request) canSeePayload(payload *fleet.Payload) bool {
	return r.canSeeCustomer(payload.Customer) && r.isGranted(grant.View(payload))
}

// canSeeRecordOf reports whether grants hide nothing of a stream, job or event of engineer.
func (r *request) canSeeRecordOf(engineer fleet.EngineerID) bool {
	return !r.account.IsRestricted || engineer == r.account.ID
}

func (r *request) buildInboxAccess(info *custody.StreamInfo, newAccess func(*fleet.Payload, string) grant.Access) grant.Access {
	return newAccess(r.registry.GetPayloadByAddress(info.Spec.PayloadAddress.Addr()), grant.OutboxPath)
}

// checkStreamGrant lets a sender view and stop its stream without a grant. A job's stream has the agent's port, so it allows no more.
func (r *request) checkStreamGrant(info *custody.StreamInfo, action streamAction) error {
	switch isInbox := info.Device == fleet.InboxDevice; {
	case !r.account.IsRestricted:
		return nil
	case isInbox && (action == actionView || action == actionRead):
		return r.checkGrant(r.buildInboxAccess(info, grant.Read))
	case isInbox:
		return r.checkGrant(r.buildInboxAccess(info, grant.Read), r.buildInboxAccess(info, grant.Write))
	case info.Engineer != r.account.ID:
		return r.checkGrant(grant.UseForeign())
	case action == actionView || action == actionManage:
		return nil
	default:
		return r.checkGrant(shard.ListStreamAccesses(r.registry, &info.Spec, info.ID.IsFromSpace(), info.ReadPaths)...)
	}
}

// checkRawUpload denies bytes of the caller's choice on the stream of a pull.
func (r *request) checkRawUpload() error {
	if !r.account.IsRestricted {
		return nil
	}
	info, err := r.authorizeStream(actionWrite)
	if err != nil {
		return err
	}
	return r.checkGrant(shard.ListStreamAccesses(r.registry, &info.Spec, info.ID.IsFromSpace(), nil)...)
}

// checkDependency denies a dependency on a stream that the caller may not view, whose outcome it would reveal.
func (r *request) checkDependency(id fleet.StreamID) error {
	if !r.account.IsRestricted {
		return nil
	}
	info, err := r.Shards.GetStream(r.ctx, id)
	if errors.Is(err, shard.ErrNotFound) || err == nil && !r.canSeeCustomer(info.Spec.Customer) {
		return newNotFoundError("after: stream", id.String())
	} else if err != nil {
		return err
	}
	return r.checkStreamGrant(&info, actionView)
}

// listGrantedInbox is listStreams for a restricted account's listing of the inbox.
func (r *request) listGrantedInbox(filter shard.StreamFilter) (any, error) {
	payloads := slices.DeleteFunc(slices.Clone(r.registry.ListCustomerPayloads(r.account.Customer)), func(payload *fleet.Payload) bool {
		return !r.canSeePayload(payload) || !shard.MatchesUnlessZero(filter.Spacecraft, payload.Spacecraft) || !shard.MatchesUnlessZero(filter.Payload, payload.Address)
	})
	if len(payloads) == 0 {
		return nil, r.checkGrant(grant.Read(nil, grant.OutboxPath))
	} else if !slices.ContainsFunc(payloads, func(payload *fleet.Payload) bool { return r.isGranted(grant.Read(payload, grant.OutboxPath)) }) {
		return nil, r.checkGrant(grant.Read(payloads[0], grant.OutboxPath))
	}
	limit := filter.Limit
	filter.Engineer, filter.Limit = 0, maxListLimit
	infos, isTruncated, err := r.fetchStreams(filter)
	infos = slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return !r.isGranted(r.buildInboxAccess(&info, grant.Read)) })
	return api.StreamList{Streams: convertAll(infos[:min(limit, len(infos))], r.convertStream), IsTruncated: isTruncated || len(infos) > limit}, err
}

// checkTransferGrants precedes the creation, plan or retry of transfers.
func (r *request) checkTransferGrants(transfers ...*job.Transfer) error {
	for _, t := range transfers {
		if err := r.checkGrant(t.ListAccesses(r.registry)...); err != nil {
			return err
		}
	}
	return nil
}

// selectVisibleTransfers modifies transfers.
func (r *request) selectVisibleTransfers(transfers []*job.Transfer) []*job.Transfer {
	return slices.DeleteFunc(transfers, func(t *job.Transfer) bool { return !r.canSeeRecordOf(t.Engineer) })
}
