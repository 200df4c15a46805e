package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"passvpn/internal/filetransfer/protocol"
	"passvpn/internal/fleet"
	"passvpn/internal/sleep"
)

const (
	// A file is sent once it is unchanged in two consecutive scans.
	scanInterval     = time.Second
	outboxRetryDelay = 5 * time.Second
)

func isUnchanged(before, after fs.FileInfo) bool {
	return before != nil && os.SameFile(before, after) && before.Size() == after.Size() && before.ModTime().Equal(after.ModTime())
}

func (a *agent) watchOutbox(ctx context.Context) {
	var group errgroup.Group
	defer func() { _ = group.Wait() }()
	group.SetLimit(maxConnectionCount)
	var activeNames sync.Map
	var previous map[string]fs.FileInfo
	for sleep.For(ctx, scanInterval) == nil {
		current := map[string]fs.FileInfo{}
		a.walkOutbox(func(name string, info fs.FileInfo) {
			current[name] = info
			if _, isActive := activeNames.Load(name); isActive || !isUnchanged(previous[name], info) || ctx.Err() != nil {
				return
			}
			activeNames.Store(name, true)
			// Files are written one at a time, and wait for their confirmations together.
			written, markWritten := context.WithCancel(ctx)
			group.Go(func() error {
				defer activeNames.Delete(name)
				err := a.sendOutboxFile(ctx, name, info, markWritten)
				if markWritten(); err != nil && ctx.Err() == nil {
					a.Logger.Warn("outbox file will be sent again", "path", name, "error", err)
					_ = sleep.For(ctx, outboxRetryDelay)
				}
				return nil
			})
			<-written.Done()
		})
		previous = current
	}
}

// walkOutbox visits the regular files that are not hidden.
func (a *agent) walkOutbox(visit func(string, fs.FileInfo)) {
	_ = fs.WalkDir(a.root.FS(), outboxDirectory, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !strings.HasPrefix(entry.Name(), ".") {
			if info, err := a.root.Lstat(name); err == nil && info.Mode().IsRegular() {
				visit(name, info)
			}
		} else if err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
}

// sendOutboxFile removes the file after the inbox's FIN, which says that the gateways have saved all of it.
func (a *agent) sendOutboxFile(ctx context.Context, name string, info fs.FileInfo, markWritten func()) error {
	file, receipt, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
	if err != nil {
		return err
	}
	defer file.Close()
	if receipt.Path, err = protocol.CleanPath(strings.TrimPrefix(name, outboxDirectory)); err != nil {
		return err
	}
	connection, err := a.Dial(ctx, netip.AddrPortFrom(fleet.InboxAddress, protocol.Port))
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if err := sendDownload(connection, file, receipt); err != nil {
		return err
	}
	if err := closeWrite(connection); err != nil {
		return err
	}
	markWritten()
	if _, err := io.Copy(io.Discard, connection); err != nil {
		return err
	}
	switch latest, err := a.root.Lstat(name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || !isUnchanged(info, latest):
		return fmt.Errorf("%s changed during its transfer", name)
	}
	return a.root.Remove(name)
}
