package jobapi

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/job"
)

// This file has the jobs without content: runs, deletions and listings.

var endingNames = map[protocol.Ending]api.Ending{
	protocol.EndingExited: api.EndingExited, protocol.EndingSignaled: api.EndingSignaled,
	protocol.EndingTimedOut: api.EndingTimedOut, protocol.EndingInterrupted: api.EndingInterrupted,
}

func isContentless(operationName string) bool {
	operation := protocol.ParseOperation(operationName)
	return operation == protocol.OperationRun || operation == protocol.OperationDelete || operation == protocol.OperationList
}

// checkOperationFields rejects a field that the job's operation would ignore.
func checkOperationFields(body *api.CreateJobRequest) error {
	operation, hasPushFields := protocol.ParseOperation(body.Operation), body.Content != nil || body.Base != nil || body.Mode != nil || body.Command != nil || body.Check != nil || body.ImageID != "" || body.IsDryRun
	var fields string
	switch {
	case hasPushFields && isContentless(body.Operation):
		fields = "content, base, mode, command, check, image_id or is_dry_run"
	case (body.Arguments != nil || body.TimeoutSeconds != 0) && operation != protocol.OperationRun:
		fields = "arguments or timeout_s"
	case body.IsRecursive && operation != protocol.OperationDelete:
		fields = "is_recursive"
	case !protocol.IsRootPath(body.Path) && (operation == protocol.OperationRun || operation == protocol.OperationList):
		fields = "path"
	default:
		return nil
	}
	return call.NewError(api.CodeInvalidRequest, "the operation %.80q takes no %s", cmp.Or(body.Operation, protocol.OperationPush.GetName()), fields)
}

func parseContentlessRequest(body *api.CreateJobRequest) (message protocol.Request, err error) {
	message = protocol.Request{Operation: protocol.ParseOperation(body.Operation), File: protocol.File{Path: protocol.RootPath}, IsRecursive: body.IsRecursive}
	timeout := time.Duration(body.TimeoutSeconds * float64(time.Second))
	switch {
	case message.Operation == protocol.OperationDelete:
		message.Path, err = protocol.CleanPath(body.Path)
	case body.TimeoutSeconds != 0 && (body.TimeoutSeconds > protocol.MaxExecutionTimeout.Seconds() || timeout <= 0):
		err = fmt.Errorf("timeout_s is %v, expected above 0 and at most %v", body.TimeoutSeconds, protocol.MaxExecutionTimeout.Seconds())
	case message.Operation == protocol.OperationRun:
		message, err = protocol.BuildRunRequest(body.ID, body.Arguments, timeout)
	}
	if err != nil {
		return message, call.NewError(api.CodeInvalidRequest, "%v", err)
	}
	return message.StampVersion(), nil
}

func describeProgram(program protocol.Program) api.RunOptions {
	return api.RunOptions{Arguments: program.ListArguments(), TimeoutSeconds: cmp.Or(program.Timeout, protocol.DefaultExecutionTimeout).Seconds()}
}

func convertOutput(output protocol.Output) (text string, raw []byte, omittedBytes int64) {
	if !utf8.Valid(output.Data) {
		raw = output.Data
	}
	return string(output.Data), raw, max(output.TotalBytes-int64(len(output.Data)), 0)
}

func GetRunResult(r *call.Request) (any, error) {
	jobID := r.Incoming.PathValue("id")
	payload, err := r.ResolvePayload(r.Incoming.PathValue("target"))
	if err != nil || r.IsOperator() {
		return nil, cmp.Or(err, call.NewError(api.CodeForbidden, "a command's output belongs to its customer; use an engineer's profile"))
	}
	if err := r.CheckGrant(grant.Exec(payload)); err != nil {
		return nil, err
	}
	t, err := r.Jobs.FindTransfer(r.Context, jobID, payload)
	if errors.Is(err, job.ErrJobNotFound) || checkJobID(jobID) != nil {
		return nil, call.NewError(api.CodeNotFound, "job %.80q was not found, or has no target %s", jobID, payload.Name)
	} else if err != nil {
		return nil, err
	} else if !r.CanSeeRecordOf(t.GetOwner()) {
		return nil, r.CheckGrant(grant.UseForeign())
	} else if t.Request.Operation != protocol.OperationRun {
		return nil, call.NewError(api.CodeConflict, "the operation of job %s is %s, expected run", jobID, t.Request.Operation.GetName())
	}
	target, targetErr := describeTransfer(r, t)
	reply, isEvicted, err := r.Jobs.GetReply(r.Context, t)
	result := api.RunResult{JobTarget: target, IsEvicted: isEvicted}
	if err := cmp.Or(targetErr, err); err != nil || len(reply) == 0 {
		return result, err
	}
	execution, err := protocol.DecodeExecutionResult(reply)
	if err != nil { // Any program on the payload may have answered.
		result.Message = "the payload's result is malformed"
		return result, nil
	}
	if result.Ending = endingNames[execution.Ending]; result.Ending == api.EndingExited {
		result.ExitCode = &execution.ExitCode
	}
	result.Stdout, result.RawStdout, result.OmittedStdoutBytes = convertOutput(execution.Stdout)
	result.Stderr, result.RawStderr, result.OmittedStderrBytes = convertOutput(execution.Stderr)
	return result, nil
}
