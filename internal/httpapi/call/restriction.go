package call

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
// the payloads of its grants and its own streams, jobs and events, and reaches only the endpoints with AccessGranted.

// usedAccesses has what a restricted account's request has been allowed so far. It is safe for concurrent use.
type usedAccesses struct {
	mutex    sync.Mutex
	accesses []grant.Access
}

// IsGranted is CheckGrant for a filter: it reports no denial.
func (r *Request) IsGranted(accesses ...grant.Access) bool {
	return grant.Check(r.Registry, r.Account.ID, accesses...) == nil
}

// CheckGrant fails with 403, and adds an event, unless the caller is unrestricted, or its grants allow each of accesses.
// The request ends if they stop doing so.
func (r *Request) CheckGrant(accesses ...grant.Access) error {
	if !r.Account.IsRestricted {
		return nil
	}
	if err := r.reportDenial(grant.Check(r.Registry, r.Account.ID, accesses...)); err != nil {
		return err
	}
	r.used.mutex.Lock()
	defer r.used.mutex.Unlock()
	r.used.accesses = append(r.used.accesses, accesses...)
	return nil
}

// reportDenial returns err, which is a result of grant.Check.
func (r *Request) reportDenial(err error) error {
	if denial, isDenied := errors.AsType[*grant.DenialError](err); isDenied {
		var address netip.AddrPort
		if device := r.Registry.GetDevice(r.Token.Device); device != nil {
			address = netip.AddrPortFrom(device.Address, 0)
		}
		r.Shards.ReportDenial(denial, address)
	}
	return err
}

// recheckGrants fails if a change of grants must end a long request.
func (r *Request) recheckGrants(latest *fleet.Registry) error {
	if !r.Account.IsRestricted && grant.IsRestricted(latest, r.Account.ID) { // No filter has applied to the request.
		return NewError(api.CodeUnavailable, "account %q has been restricted since the start of the request; repeat it", r.Account.Name)
	}
	r.used.mutex.Lock()
	defer r.used.mutex.Unlock()
	return grant.Check(latest, r.Account.ID, r.used.accesses...)
}

// newCredentialSource gives the leaders the latest registry version that allows the request. They reject one from before the account was narrowed.
func (r *Request) newCredentialSource() func() rpc.Credential {
	initial := rpc.Credential{TokenHash: r.Token.Hash, RegistryVersion: r.Registry.Version, Customer: r.Account.Customer}
	return func() rpc.Credential {
		credential, latest := initial, r.Control.GetView().Registry
		if account := latest.GetEngineer(r.Account.ID); account != nil && account.NarrowedVersion > initial.RegistryVersion && r.recheckGrants(latest) == nil {
			credential.RegistryVersion = account.NarrowedVersion
		}
		return credential
	}
}

func (r *Request) CanSeePayload(payload *fleet.Payload) bool {
	return r.CanSeeCustomer(payload.Customer) && r.IsGranted(grant.View(payload))
}

// CanSeeRecordOf reports whether grants hide nothing of a stream, job or event of engineer.
func (r *Request) CanSeeRecordOf(engineer fleet.EngineerID) bool {
	return !r.Account.IsRestricted || engineer == r.Account.ID
}

func (r *Request) buildInboxAccess(info *custody.StreamInfo, newAccess func(*fleet.Payload, string) grant.Access) grant.Access {
	return newAccess(r.Registry.GetPayloadByAddress(info.Spec.PayloadAddress.Addr()), grant.OutboxPath)
}

// CheckStreamGrant lets a sender view and stop its stream without a grant. A job's stream has the agent's port, so it allows no more.
func (r *Request) CheckStreamGrant(info *custody.StreamInfo, action StreamAction) error {
	switch isInbox := info.Device == fleet.InboxDevice; {
	case !r.Account.IsRestricted:
		return nil
	case isInbox && (action == ActionView || action == ActionRead):
		return r.CheckGrant(r.buildInboxAccess(info, grant.Read))
	case isInbox:
		return r.CheckGrant(r.buildInboxAccess(info, grant.Read), r.buildInboxAccess(info, grant.Write))
	case info.Engineer != r.Account.ID:
		return r.CheckGrant(grant.UseForeign())
	case action == ActionView || action == ActionManage:
		return nil
	default:
		return r.CheckGrant(shard.ListStreamAccesses(r.Registry, &info.Spec, info.ID.IsFromSpace(), info.ReadPaths)...)
	}
}

// CheckRawUpload denies bytes of the caller's choice on the stream of a pull.
func (r *Request) CheckRawUpload(info *custody.StreamInfo) error {
	if !r.Account.IsRestricted {
		return nil
	}
	return r.CheckGrant(shard.ListStreamAccesses(r.Registry, &info.Spec, info.ID.IsFromSpace(), nil)...)
}

// CheckDependency denies a dependency on a stream that the caller may not view, whose outcome it would reveal.
func (r *Request) CheckDependency(id fleet.StreamID) error {
	if !r.Account.IsRestricted {
		return nil
	}
	info, err := r.Shards.GetStream(r.Context, id)
	if errors.Is(err, shard.ErrNotFound) || err == nil && !r.CanSeeCustomer(info.Spec.Customer) {
		return NewNotFoundError("after: stream", id.String())
	} else if err != nil {
		return err
	}
	return r.CheckStreamGrant(&info, ActionView)
}

// ListGrantedInbox is ListStreams for a restricted account's listing of the inbox.
func (r *Request) ListGrantedInbox(filter shard.StreamFilter) (any, error) {
	payloads := slices.DeleteFunc(slices.Clone(r.Registry.ListCustomerPayloads(r.Account.Customer)), func(payload *fleet.Payload) bool {
		return !r.CanSeePayload(payload) || !shard.MatchesUnlessZero(filter.Spacecraft, payload.Spacecraft) || !shard.MatchesUnlessZero(filter.Payload, payload.Address)
	})
	if len(payloads) == 0 {
		return nil, r.CheckGrant(grant.Read(nil, grant.OutboxPath))
	} else if !slices.ContainsFunc(payloads, func(payload *fleet.Payload) bool { return r.IsGranted(grant.Read(payload, grant.OutboxPath)) }) {
		return nil, r.CheckGrant(grant.Read(payloads[0], grant.OutboxPath))
	}
	limit := filter.Limit
	filter.Engineer, filter.Limit = 0, MaxListLimit
	infos, isTruncated, err := r.FetchStreams(filter)
	infos = slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return !r.IsGranted(r.buildInboxAccess(&info, grant.Read)) })
	return api.StreamList{Streams: ConvertAll(infos[:min(limit, len(infos))], r.ConvertStream), IsTruncated: isTruncated || len(infos) > limit}, err
}

// CheckTransferGrants precedes the creation, plan or retry of transfers.
func (r *Request) CheckTransferGrants(transfers ...*job.Transfer) error {
	for _, t := range transfers {
		if err := r.CheckGrant(t.ListAccesses(r.Registry)...); err != nil {
			return err
		}
	}
	return nil
}

// SelectVisibleTransfers modifies transfers.
func (r *Request) SelectVisibleTransfers(transfers []*job.Transfer) []*job.Transfer {
	return slices.DeleteFunc(transfers, func(t *job.Transfer) bool { return !r.CanSeeRecordOf(t.GetOwner()) })
}
