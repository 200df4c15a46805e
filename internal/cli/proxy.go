package cli

import (
	"context"
	"io"
	"io/fs"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

const hangUpTimeout = time.Second

func newProxyCommand() *cobra.Command {
	var options sendOptions
	command := newClientCommand("proxy TARGET PORT", "Carry one stream on stdin and stdout, for ssh's ProxyCommand", options.runProxy)
	command.Example = "  ssh -o ProxyCommand='passvpn proxy %h %p' root@sat-001"
	command.Annotations = map[string]string{hangUpAnnotation: "true"}
	options.addStreamFlags(command)
	return command
}

func (o *sendOptions) runProxy(s *session) (err error) {
	o.request.Target, o.request.LifetimeSeconds = s.arguments[0], o.lifetime.Seconds()
	if o.request.Port, err = parsePort(s.arguments[1]); err != nil {
		return err
	}
	// ssh closes the stdin of its ProxyCommand and sends SIGHUP at once. Without time to save the FIN, the stream would end truncated.
	hangUp, stopSignals := cancelOnHangUp(s.ctx)
	defer stopSignals()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	defer context.AfterFunc(hangUp, func() { time.AfterFunc(hangUpTimeout, stop) })()
	// A write to a dead gateway raises SIGPIPE too, and must not end the session. A closed stdout gives EPIPE.
	signal.Ignore(syscall.SIGPIPE)
	input := guardPipeEnd(s.ctx, s.stdin)
	o.request.AwaitsUpload = true
	stream, err := s.client.OpenStream(ctx, o.request)
	if err != nil {
		return err
	}
	gapReported := make(chan struct{})
	go func() {
		defer close(gapReported)
		passes, err := s.client.ListPasses(ctx, o.request.Target, 1)
		if gap := display.FormatGap(o.request.Target, passes); err == nil && gap != "" {
			s.printNotice("passvpn: %s", gap)
		}
	}()
	err = s.client.Relay(ctx, stream.ID, input, outputCloser{guardBlockedWrites(ctx, s.stdout), s.stdout}, client.WithRefusalWait(func(refusal *api.Error) {
		s.printNotice("passvpn: stream %s is waiting: %v", stream.ID, refusal)
	}))
	isHungUp := hangUp.Err() != nil && s.ctx.Err() == nil
	stop()
	<-gapReported
	if isHungUp && err != nil {
		return errSilentFailure
	}
	return s.explainCut(stream.ID, err)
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
