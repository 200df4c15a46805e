package controlplane

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// ErrUnavailable reports that the control group's leader did not answer. The change may still be committed.
var ErrUnavailable = rpc.ErrUnavailable

const callTimeout = 10 * time.Second

// planChangeTimeout includes the wait behind other changes of the plan.
const planChangeTimeout = 20 * time.Second

// maxPlanChangeBytes keeps a request and its summary within transport.MaxMessageBytes.
const maxPlanChangeBytes = 24 << 20

// catchUpTimeout bounds the wait for this gateway's view to include a committed change.
const catchUpTimeout = 5 * time.Second

// SubmitCommand commits a command through the leader. It is used on the loop.
// The command may be proposed more than once, so it needs a RequestID.
func (s *Service) SubmitCommand(command control.Command, done func(control.Result, error)) {
	options := rpc.Options{Body: wire.Encode(command), Timeout: callTimeout}
	proposeMethod.Call(s.config.Router, fleet.ControlGroup, proposeRequest{}, options, func(reply response, _ []byte, err error) {
		done(reply.Result, reply.getError(err))
	})
}

// ChangeRegistry commits a registry change. A repeat of a recent successful
// requestID returns the first result; an empty requestID is never a repeat.
func (s *Service) ChangeRegistry(ctx context.Context, requestID string, change control.RegistryChange) (control.Result, error) {
	return s.commitCommand(ctx, proposeRequest{}, control.Command{RequestID: s.prepareRequestID(requestID), Registry: &change, TracksJoins: len(change.Add.Groups) > 0})
}

// prepareRequestID omits the digest of the content while a gateway runs release 0.4, which as the leader compares whole IDs.
func (s *Service) prepareRequestID(requestID string) string {
	if requestID == "" {
		return rand.Text()
	} else if s.HasEarlierRelease() {
		return control.RemoveRequestContent(requestID)
	}
	return requestID
}

// FetchCurrentView returns a view that includes every change committed before the call.
func (s *Service) FetchCurrentView(ctx context.Context) (control.View, error) {
	return s.fetchView(ctx, proposeRequest{})
}

func (s *Service) fetchView(ctx context.Context, request proposeRequest) (control.View, error) {
	barrier, err := s.commitCommand(ctx, request, control.Command{})
	view := s.GetView()
	if err == nil && view.GetRevision() < barrier.GetRevision() {
		err = fmt.Errorf("%w: this gateway is at revision %d of %d", ErrUnavailable, view.GetRevision(), barrier.GetRevision())
	}
	return view, err
}

// ChangePlan commits a plan change. Simultaneous changes apply in the order in
// which they reach the leader. requestID is as in ChangeRegistry.
func (s *Service) ChangePlan(ctx context.Context, requestID string, change control.PlanChange) (result control.PlanResult, err error) {
	if change.IsDryRun {
		return s.previewPlanChange(ctx, change)
	}
	options := rpc.Options{Body: wire.Encode(change), Timeout: planChangeTimeout}
	if len(options.Body) > maxPlanChangeBytes {
		return result, fmt.Errorf("%w: the encoded change has %d bytes, expected at most %d", control.ErrInvalid, len(options.Body), maxPlanChangeBytes)
	}
	reply, encodedResult, err := invokeMethod(ctx, s, changePlanMethod, s.prepareRequestID(requestID), options)
	if err != nil {
		return result, err
	}
	s.waitForResult(ctx, reply.Result)
	_, err = wire.Decode(encodedResult, &result)
	result.Version = reply.Result.PlanVersion
	return result, err
}

func (s *Service) previewPlanChange(ctx context.Context, change control.PlanChange) (control.PlanResult, error) {
	view, err := s.FetchCurrentView(ctx)
	if err != nil {
		return control.PlanResult{}, err
	}
	return control.PreviewPlanChange(view, change, s.config.Clock.Now())
}

// RollbackPlan commits the contacts and horizon of a retained version as a new
// version. Version 0 means the one before the current one. Of options it reads
// ExpectedVersion, IsCountOnly, Author and Comment; a rollback needs no force.
func (s *Service) RollbackPlan(ctx context.Context, requestID string, version uint64, options control.PlanChange) (control.PlanResult, error) {
	if version == 0 {
		barrier, err := s.commitCommand(ctx, proposeRequest{}, control.Command{})
		if err != nil {
			return control.PlanResult{}, err
		}
		if barrier.PlanVersion <= 1 {
			return control.PlanResult{}, fmt.Errorf("%w: the plan has no version before the current one, version %d", control.ErrNotFound, barrier.PlanVersion)
		}
		version, options.ExpectedVersion = barrier.PlanVersion-1, cmp.Or(options.ExpectedVersion, barrier.PlanVersion)
	}
	options.RollbackVersion, options.Comment = version, cmp.Or(options.Comment, fmt.Sprintf("rollback to version %d", version))
	return s.ChangePlan(ctx, requestID, options)
}

// ListPlanVersions returns the retained plan versions, oldest first.
func (s *Service) ListPlanVersions(ctx context.Context) ([]control.PlanVersion, error) {
	reply, _, err := invokeMethod(ctx, s, historyMethod, 0, rpc.Options{Timeout: callTimeout})
	return reply.Versions, err
}

// GetPlanVersion returns a retained version of the plan.
func (s *Service) GetPlanVersion(ctx context.Context, version uint64) (*plan.Plan, error) {
	if version == 0 {
		return nil, fmt.Errorf("%w: plan version 0; versions start at 1", control.ErrNotFound)
	}
	_, encodedDiff, err := invokeMethod(ctx, s, historyMethod, version, rpc.Options{Timeout: callTimeout})
	if err != nil {
		return nil, err
	}
	var diff plan.Diff
	if _, err := wire.Decode(encodedDiff, &diff); err != nil {
		return nil, fmt.Errorf("decode plan version %d: %w", version, err)
	}
	return (&plan.Plan{}).ApplyDiff(diff)
}

func (s *Service) commitCommand(ctx context.Context, request proposeRequest, command control.Command) (control.Result, error) {
	command.Time = s.config.Clock.Now()
	options := rpc.Options{Body: wire.Encode(command), Timeout: callTimeout}
	reply, _, err := invokeMethod(ctx, s, proposeMethod, request, options)
	if err != nil {
		return control.Result{}, err
	}
	s.waitForResult(ctx, reply.Result)
	return reply.Result, nil
}

func (s *Service) waitForResult(ctx context.Context, result control.Result) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if err := s.waitForRevision(ctx, result.GetRevision()); err != nil {
		s.config.Logger.Warn("a committed control change is not yet visible on this gateway", "revision", result.GetRevision(), "error", err)
	}
}

// invokeMethod calls the control group's leader, and waits for the response and its body.
func invokeMethod[Request any](ctx context.Context, s *Service, method rpc.Method[Request, response], request Request, options rpc.Options) (response, []byte, error) {
	type result struct {
		reply response
		body  []byte
	}
	options.Credential = rpc.GetCredential(ctx)
	received, err := loop.Await(ctx, s.config.Loop, func(done func(result, error)) func() {
		return method.Call(s.config.Router, fleet.ControlGroup, request, options, func(reply response, body []byte, err error) {
			done(result{reply, slices.Clone(body)}, err)
		})
	})
	return received.reply, received.body, received.reply.getError(err)
}
