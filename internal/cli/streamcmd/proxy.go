package streamcmd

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
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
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

func NewProxyCommand() *cobra.Command {
	var options session.SendOptions
	command := session.NewClientCommand("proxy TARGET PORT", "Carry one stream on stdin and stdout, for ssh's ProxyCommand", func(s *session.Session) error { return runProxy(&options, s) })
	command.Example = "  ssh -o ProxyCommand='passvpn proxy %h %p' root@sat-001"
	options.AddStreamFlags(command)
	return command
}

func runProxy(o *session.SendOptions, s *session.Session) (err error) {
	o.Request.Target, o.Request.LifetimeSeconds = s.Arguments[0], o.Lifetime.Seconds()
	if o.Request.Port, err = session.ParsePort(s.Arguments[1]); err != nil {
		return err
	}
	// A write to a dead gateway raises SIGPIPE too, and must not end the session. A closed stdout gives EPIPE.
	signal.Ignore(syscall.SIGPIPE)
	input := session.GuardPipeEnd(s.Context, s.Stdin)
	stream, err := s.Client.OpenStream(s.Context, o.Request)
	if err != nil {
		return err
	}
	// A signal ends only the input. The relay goes on until the stream has ended, or for its lifetime.
	ctx, cancel := context.WithCancel(context.WithoutCancel(s.Context))
	defer cancel()
	stop, stopInput := context.WithCancelCause(ctx)
	defer stopInput(nil)
	defer context.AfterFunc(s.Context, func() {
		_ = sleep.For(ctx, session.SignalDelay) // The bytes that are in the pipe are still read.
		stopInput(context.Cause(s.Context))
	})()
	defer context.AfterFunc(stop, func() {
		if sleep.For(ctx, stopNoticeDelay) == nil {
			s.PrintNotice("passvpn: waiting for a gateway to end stream %s; a further SIGINT or SIGTERM leaves it open", stream.ID)
		}
		_ = sleep.For(ctx, cmp.Or(o.Lifetime.Duration, fleet.DefaultStreamLifetime))
		cancel()
	})()
	gapReported := make(chan struct{})
	go func() {
		defer close(gapReported)
		passes, err := s.Client.ListPasses(ctx, o.Request.Target, 1)
		if gap := display.FormatGap(o.Request.Target, passes); err == nil && gap != "" {
			s.PrintNotice("passvpn: %s", gap)
		}
	}()
	input = &sshDetector{input: input, onDetected: func() {
		ignoreTerminalSignals()
		go awaitSSHExit(s, ctx, stopInput)
	}}
	err = s.Client.Relay(ctx, stream.ID, input, outputCloser{session.GuardBlockedWrites(s.Context, s.Stdout), s.Stdout}, client.WithStop(stop),
		client.WithRefusalWait(func(refusal *api.Error) { s.PrintNotice("passvpn: stream %s is waiting: %v", stream.ID, refusal) }))
	cancel()
	<-gapReported
	if errors.Is(err, syscall.EPIPE) { // As in any pipeline, the reader of stdout has gone and needs no message.
		return session.ErrSilentFailure
	}
	return explainCut(s, stream.ID, err)
}

// ignoreTerminalSignals leaves the end of a session to its SSH client. ssh sends SIGHUP after every logout, and sftp
// survives Ctrl-C. The protocol marks its own end, so the server cannot mistake a cut input for a whole one.
func ignoreTerminalSignals() {
	signal.Ignore(os.Interrupt, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // Windows ends a process that has no handler for Ctrl-C.
}

// awaitSSHExit stops the input once the SSH client has closed stdout. In a gap, no failed write would show that.
func awaitSSHExit(s *session.Session, ctx context.Context, stopInput context.CancelCauseFunc) {
	output, _ := session.GetFileMode(s.Stdout)
	for output == nil || !session.HasReaderGone(output) {
		if sleep.For(ctx, outputPollInterval) != nil {
			return
		}
	}
	if notices, isFile := s.Stderr.(*os.File); isFile {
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
	if file, mode := session.GetFileMode(o.output); mode&fs.ModeSocket != 0 { // stdin may keep the same socket open.
		if err := session.ShutDownWrite(file); err != nil {
			return err
		}
	}
	if closer, ok := o.output.(io.Closer); ok {
		return closer.Close()
	}
	return nil
}
