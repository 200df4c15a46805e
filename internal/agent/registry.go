package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file serves the images that were pushed from the gateways' registry. The agent takes the port only once it
// has such an image, because a payload may run a registry of its own there.

// imageServer is safe for concurrent use.
type imageServer struct {
	server http.Server
	mutex  sync.Mutex
	// isListening has an element for each of Config.RegistryListeners.
	isListening []bool
}

// startImageServer returns the function that stops it.
func (a *agent) startImageServer(ctx context.Context) (stop func()) {
	// A client on the ground can pause for a whole gap, so there is no timeout.
	a.images = &imageServer{isListening: make([]bool, len(a.RegistryListeners)), server: http.Server{
		Handler: layout.NewHandler(a.root, a.listImages), IdleTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx },
	}}
	if len(a.listImages()) > 0 {
		if err := a.serveImages(); err != nil {
			a.Logger.Warn("cannot serve the installed images", "error", err)
		}
	}
	return func() { _ = a.images.server.Close() }
}

// serveImage follows the installation of any push.
func (a *agent) serveImage(request protocol.Request) error {
	if request.Archive.Digest.IsZero() {
		return nil
	}
	return a.serveImages()
}

// serveImages opens the listeners that are not open yet.
func (a *agent) serveImages() (errs error) {
	a.images.mutex.Lock()
	defer a.images.mutex.Unlock()
	for index, listen := range a.RegistryListeners {
		if a.images.isListening[index] {
			continue
		}
		listener, err := listen()
		if errs = errors.Join(errs, err); err == nil {
			a.images.isListening[index] = true
			go func() { _ = a.images.server.Serve(netutil.LimitListener(listener, maxConnectionCount)) }() // It ends with the agent.
		}
	}
	return errs
}

// listImages returns the latest push first.
func (a *agent) listImages() []layout.Installed {
	var images []layout.Installed
	versions := map[string]int64{}
	for _, file := range a.listArchives() {
		if image, isFound := layout.FindInstalled(a.root, file.Path); isFound && image.IndexDigest == file.ServedIndex {
			var installed installedVersion
			encoded, _ := a.root.ReadFile(getVersionName(protocol.Request{File: file.File}))
			_ = wire.DecodeFile(encoded, &installed) // Without a record, it is the oldest.
			images, versions[image.Directory] = append(images, image), installed.Version
		}
	}
	slices.SortFunc(images, func(a, b layout.Installed) int { return cmp.Compare(versions[b.Directory], versions[a.Directory]) })
	return images
}

// checkPlatform returns the zero receipt if the agent may install the request's content.
func (a *agent) checkPlatform(request protocol.Request) protocol.Receipt {
	if expected := request.Archive.Platform; expected != "" && expected != a.Platform {
		return protocol.Receipt{Status: protocol.StatusArchiveRejected, Message: fmt.Sprintf("the first attempt was for %.100s, and the payload is %s", expected, a.Platform)}
	}
	return protocol.Receipt{}
}
