package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// sshPrefix starts every SSH connection (RFC 4253, section 4.2).
	sshPrefix          = "SSH-"
	outputPollInterval = 50 * time.Millisecond
	// stopNoticeDelay exceeds the duration of a stop while the gateways are reachable.
	stopNoticeDelay = 3 * time.Second
)

var errSSHExited = errors.New("the SSH client has exited")

func newProxyCommand() *cobra.Command {
	var options sendOptions
	command := newClientCommand("proxy TARGET PORT", "Carry one stream on stdin and stdout, for ssh's ProxyCommand", options.runProxy)
	command.Example = "  ssh -o ProxyCommand='passvpn proxy %h %p' root@sat-001"
	options.addStreamFlags(command)
	return command
}

func (o *sendOptions) runProxy(s *session) (err error) {
	o.request.Target, o.request.LifetimeSeconds = s.arguments[0], o.lifetime.Seconds()
	if o.request.Port, err = parsePort(s.arguments[1]); err != nil {
		return err
	}
	// A write to a dead gateway raises SIGPIPE too, and must not end the session. A closed stdout gives EPIPE.
	signal.Ignore(syscall.SIGPIPE)
	input := guardPipeEnd(s.ctx, s.stdin)
	stream, err := s.client.OpenStream(s.ctx, o.request)
	if err != nil {
		return err
	}
	// A signal ends only the input. The relay goes on until the stream has ended, or for its lifetime.
	ctx, cancel := context.WithCancel(context.WithoutCancel(s.ctx))
	defer cancel()
	stop, stopInput := context.WithCancelCause(ctx)
	defer stopInput(nil)
	defer context.AfterFunc(s.ctx, func() {
		_ = sleep.For(ctx, signalDelay) // The bytes that are in the pipe are still read.
		stopInput(context.Cause(s.ctx))
	})()
	defer context.AfterFunc(stop, func() {
		if sleep.For(ctx, stopNoticeDelay) == nil {
			s.printNotice("passvpn: waiting for a gateway to end stream %s; a further SIGINT or SIGTERM leaves it open", stream.ID)
		}
		_ = sleep.For(ctx, cmp.Or(o.lifetime.Duration, fleet.DefaultStreamLifetime))
		cancel()
	})()
	gapReported := make(chan struct{})
	go func() {
		defer close(gapReported)
		passes, err := s.client.ListPasses(ctx, o.request.Target, 1)
		if gap := display.FormatGap(o.request.Target, passes); err == nil && gap != "" {
			s.printNotice("passvpn: %s", gap)
		}
	}()
	input = &sshDetector{input: input, onDetected: func() {
		ignoreTerminalSignals()
		go s.awaitSSHExit(ctx, stopInput)
	}}
	err = s.client.Relay(ctx, stream.ID, input, outputCloser{guardBlockedWrites(s.ctx, s.stdout), s.stdout}, client.WithStop(stop),
		client.WithRefusalWait(func(refusal *api.Error) { s.printNotice("passvpn: stream %s is waiting: %v", stream.ID, refusal) }))
	cancel()
	<-gapReported
	if errors.Is(err, syscall.EPIPE) { // As in any pipeline, the reader of stdout has gone and needs no message.
		return errSilentFailure
	}
	return s.explainCut(stream.ID, err)
}

// ignoreTerminalSignals leaves the end of a session to its SSH client. ssh sends SIGHUP after every logout, and sftp
// survives Ctrl-C. The protocol marks its own end, so the server cannot mistake a cut input for a whole one.
func ignoreTerminalSignals() {
	signal.Ignore(os.Interrupt, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // Windows ends a process that has no handler for Ctrl-C.
}

// awaitSSHExit stops the input once the SSH client has closed stdout. In a gap, no failed write would show that.
func (s *session) awaitSSHExit(ctx context.Context, stopInput context.CancelCauseFunc) {
	output, _ := getFileMode(s.stdout)
	for output == nil || !hasReaderGone(output) {
		if sleep.For(ctx, outputPollInterval) != nil {
			return
		}
	}
	if notices, isFile := s.stderr.(*os.File); isFile {
		_ = notices.Close() // A program that captures the stderr of ssh would wait for this process.
	}
	_ = sleep.For(ctx, client.InputDrainTimeout)
	stopInput(errSSHExited)
}

// sshDetector calls onDetected, before it returns them, if the first bytes of input are sshPrefix.
type sshDetector struct {
	input      io.Reader
	prefix     []byte
	onDetected func()
}

func (d *sshDetector) Read(buffer []byte) (int, error) {
	byteCount, err := d.input.Read(buffer)
	if missingBytes := len(sshPrefix) - len(d.prefix); missingBytes > 0 {
		if d.prefix = append(d.prefix, buffer[:min(byteCount, missingBytes)]...); string(d.prefix) == sshPrefix {
			d.onDetected()
		}
	}
	return byteCount, err
}

// outputCloser passes the payload's FIN on, if output can be closed. Its Writer writes to output.
type outputCloser struct {
	io.Writer
	output io.Writer
}

func (o outputCloser) Close() error {
	if file, mode := getFileMode(o.output); mode&fs.ModeSocket != 0 { // stdin may keep the same socket open.
		if err := shutDownWrite(file); err != nil {
			return err
		}
	}
	if closer, ok := o.output.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}
