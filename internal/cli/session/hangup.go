package session

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// cancelOnHangUp makes SIGHUP stop a command as SIGTERM does, unless it is ignored, as under nohup.
// A further SIGHUP has no effect, because both a shell and the kernel send one when a terminal closes.
func cancelOnHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	var hangUp context.Context
	var stop context.CancelFunc
	if signal.Ignored(syscall.SIGHUP) {
		hangUp, stop = context.WithCancel(ctx)
	} else {
		hangUp, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	// After any stop signal, the readers of stdout and stderr have probably gone too, and a notice must not end the process before its cleanup.
	stopWaiting := context.AfterFunc(hangUp, IgnoreClosedLog)
	return hangUp, func() {
		stopWaiting()
		stop()
	}
}

// IgnoreClosedLog keeps a service running after the reader of its stderr has gone. Otherwise the next log line ends it by SIGPIPE.
// It installs a handler, because child processes would inherit an ignored signal.
func IgnoreClosedLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
