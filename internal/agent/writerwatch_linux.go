package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	directoryEventMask = unix.IN_OPEN | unix.IN_CLOSE | unix.IN_MODIFY | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_ONLYDIR | unix.IN_DONT_FOLLOW | unix.IN_EXCL_UNLINK
	openFileEventMask  = unix.IN_OPEN | unix.IN_CLOSE | unix.IN_DONT_FOLLOW
	removalEventMask   = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_DONT_FOLLOW | unix.IN_ONESHOT
)

// writerWatch follows the outbox with inotify, for an agent that cannot take leases on other users' files. A nil one sees nothing.
type writerWatch struct {
	agent *agent
	// mutex guards the other fields. descriptor is -1 once it is closed.
	mutex       sync.Mutex
	descriptor  int
	buffer      []byte
	directories map[int]*watchedDirectory
	removals    map[int]*watchedRemoval
	// movedActivity is that of the file whose IN_MOVED_FROM had movedCookie.
	movedActivity fileActivity
	movedCookie   uint32
	// unwatchedFiles has the files that may be open, and have no fileActivity.watchID.
	unwatchedFiles map[watchedName]bool
}

type watchedName struct {
	directory *watchedDirectory
	baseName  string
}

type watchedDirectory struct {
	name  string
	files map[string]fileActivity
}

type watchedRemoval struct{ isWritten bool }

// canLeaseAnyFile says whether hasWriter works for the files of other users. The capabilities of a user namespace, as in a rootless container, do not suffice.
func (a *agent) canLeaseAnyFile() bool {
	userIDMap, _ := os.ReadFile("/proc/self/uid_map") // A kernel without user namespaces has none.
	if _, err := a.isOpenForWriting(reserveName); err != nil || len(userIDMap) > 0 && !strings.HasSuffix(string(userIDMap), " 4294967295\n") {
		return false
	}
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	err := unix.Capget(&header, &capabilities[0])
	return err == nil && (capabilities[0].Effective&(1<<unix.CAP_LEASE) != 0 || os.Geteuid() == 0 && capabilities[0].Effective&(1<<unix.CAP_SETUID) != 0)
}

// startWriterWatch sets a.writers, unless leases make that needless. The watch ends with ctx.
func (a *agent) startWriterWatch(ctx context.Context) (waitForStop func()) {
	if a.canLeaseAnyFile() {
		return func() {}
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		a.Logger.Warn("the writers of other users' outbox files cannot be watched; give the agent CAP_LEASE", "error", err)
		return func() {}
	}
	w := &writerWatch{agent: a, descriptor: descriptor, buffer: make([]byte, 64<<10), directories: map[int]*watchedDirectory{}, removals: map[int]*watchedRemoval{}}
	w.unwatchedFiles = map[watchedName]bool{}
	w.addDirectories(outboxDirectory)
	a.writers = w
	events := os.NewFile(uintptr(descriptor), "inotify")
	rawEvents, _ := events.SyscallConn() // It fails only for a nil file.
	var group sync.WaitGroup
	group.Go(func() {
		_ = rawEvents.Read(func(uintptr) (isDone bool) {
			defer w.lockAndUpdate()()
			return false
		})
	})
	group.Go(func() {
		<-ctx.Done()
		w.mutex.Lock()
		w.descriptor = -1
		w.mutex.Unlock()
		_ = events.Close()
	})
	return group.Wait
}

// lockAndUpdate applies all queued events, so that the caller's own earlier close counts.
func (w *writerWatch) lockAndUpdate() (unlock func()) {
	w.mutex.Lock()
	w.readEvents()
	w.watchOpenFiles()
	return w.mutex.Unlock
}

// watchOpenFiles sets fileActivity.watchID only after it has applied the events from before that watch.
func (w *writerWatch) watchOpenFiles() {
	for file := range w.unwatchedFiles {
		name := path.Join(file.directory.name, file.baseName)
		watchID, err := w.addWatch(name, openFileEventMask)
		w.readEvents()
		delete(w.unwatchedFiles, file)
		if activity := file.directory.files[file.baseName]; err == nil && activity.openCount > 0 {
			activity.watchID = watchID
			file.directory.files[file.baseName] = activity
		} else if err == nil {
			w.removeWatch(watchID)
		}
	}
}

func (w *writerWatch) removeWatch(watchID int) {
	_, _ = unix.InotifyRmWatch(w.descriptor, uint32(watchID)) // It fails if the watch has ended.
}

func (w *writerWatch) readEvents() {
	for {
		byteCount, err := unix.Read(w.descriptor, w.buffer)
		if err != nil {
			return
		}
		for events := w.buffer[:byteCount]; len(events) > 0; {
			var event unix.InotifyEvent
			_, _ = binary.Decode(events, binary.NativeEndian, &event) // The kernel returns whole events.
			name := bytes.TrimRight(events[unix.SizeofInotifyEvent:][:event.Len], "\x00")
			events = events[unix.SizeofInotifyEvent+event.Len:]
			w.applyEvent(event, string(name))
		}
	}
}

func (w *writerWatch) addWatch(name string, mask uint32) (int, error) {
	return unix.InotifyAddWatch(w.descriptor, filepath.Join(w.agent.root.Name(), name), mask)
}

// addDirectory returns nil if name cannot be watched. A renamed directory keeps its files.
func (w *writerWatch) addDirectory(name string) *watchedDirectory {
	watchID, err := w.addWatch(name, directoryEventMask)
	if err != nil {
		return nil
	} else if w.directories[watchID] == nil {
		w.directories[watchID] = &watchedDirectory{files: map[string]fileActivity{}}
	}
	w.directories[watchID].name = name
	return w.directories[watchID]
}

func (w *writerWatch) addDirectories(topName string) {
	_ = fs.WalkDir(rawNameFS{w.agent.root}, topName, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == removalDirectory || entry.Name() == mountStoreName || w.addDirectory(name) == nil) {
			return fs.SkipDir
		}
		return nil // The files of an unreadable directory are not sent either.
	})
}

func (w *writerWatch) applyEvent(event unix.InotifyEvent, name string) {
	watchID := int(event.Wd)
	switch directory, removal := w.directories[watchID], w.removals[watchID]; {
	case event.Mask&unix.IN_Q_OVERFLOW != 0:
		w.forgetClosedFiles()
		w.addDirectories(outboxDirectory)
	case removal != nil:
		if removal.isWritten = removal.isWritten || event.Mask&(unix.IN_MODIFY|unix.IN_CLOSE_WRITE) != 0; !removal.isWritten {
			delete(w.removals, watchID) // The inode has gone.
		}
	case event.Mask&unix.IN_IGNORED != 0:
		delete(w.directories, watchID)
	case directory == nil || name == "":
	case event.Mask&unix.IN_ISDIR == 0:
		w.applyFileEvent(event, directory, name)
	case event.Mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0:
		w.addDirectories(path.Join(directory.name, name))
	}
}

func (w *writerWatch) forgetClosedFiles() {
	for _, directory := range w.directories {
		for name, activity := range directory.files {
			if activity.getEvidence() != evidenceOpen {
				delete(directory.files, name)
			}
		}
	}
}

func (w *writerWatch) applyFileEvent(event unix.InotifyEvent, directory *watchedDirectory, name string) {
	activity := directory.files[name]
	switch event.Mask {
	case unix.IN_OPEN:
		activity.openCount++
	case unix.IN_MODIFY:
		activity.isModified = true
	case unix.IN_CLOSE_WRITE:
		activity.hasClosedWriter, activity.isModified = true, false
		fallthrough
	case unix.IN_CLOSE_NOWRITE:
		activity.openCount = max(activity.openCount-1, 0)
		activity.mayLackClose = activity.openCount > 0 && (activity.mayLackClose || activity.watchID == 0)
		if activity.openCount == 0 && activity.watchID != 0 {
			w.removeWatch(activity.watchID)
			activity.watchID = 0
		}
	case unix.IN_MOVED_FROM:
		w.movedActivity, w.movedCookie, activity = activity, event.Cookie, fileActivity{}
	default: // The name has another file, or none.
		if activity = (fileActivity{}); event.Mask == unix.IN_MOVED_TO && event.Cookie == w.movedCookie {
			activity = w.movedActivity
		}
	}
	if directory.files[name] = activity; activity == (fileActivity{}) {
		delete(directory.files, name)
	}
	if activity.openCount > 0 && activity.watchID == 0 {
		w.unwatchedFiles[watchedName{directory, name}] = true
	} else {
		delete(w.unwatchedFiles, watchedName{directory, name})
	}
}

func (w *writerWatch) getEvidence(name string) writerEvidence {
	if w == nil {
		return evidenceNone
	}
	defer w.lockAndUpdate()()
	if directory := w.addDirectory(path.Dir(name)); directory != nil {
		return directory.files[path.Base(name)].getEvidence()
	}
	return evidenceNone
}

// markOpen takes a file that an earlier agent has seen open. It counts as open until a writer closes it.
func (w *writerWatch) markOpen(name string) {
	if w == nil {
		return
	}
	defer w.lockAndUpdate()()
	if directory := w.addDirectory(path.Dir(name)); directory != nil && !directory.files[path.Base(name)].hasClosedWriter {
		w.applyFileEvent(unix.InotifyEvent{Mask: unix.IN_MODIFY}, directory, path.Base(name))
	}
}

// watchRemoval precedes the removal of name. After that, finish reports whether a process still has the file open, or has written to it since this call.
// The kernel ends the watch of an unlinked file with its last descriptor.
func (w *writerWatch) watchRemoval(name string) (finish func() (wasOpen bool)) {
	finish = func() bool { return false }
	if w == nil {
		return finish
	}
	defer w.lockAndUpdate()()
	if info, err := w.agent.root.Lstat(name); err != nil || hasOtherLink(info) { // That link keeps any later bytes.
		return finish
	}
	watchID, err := w.addWatch(name, removalEventMask)
	if err != nil {
		if !errors.Is(err, unix.EBADF) {
			w.agent.Logger.Warn("a writer of a removed file will not be reported", "path", name, "error", err)
		}
		return finish
	}
	w.removals[watchID] = &watchedRemoval{}
	return sync.OnceValue(func() bool {
		defer w.lockAndUpdate()()
		_, isPresent := w.removals[watchID]
		delete(w.removals, watchID)
		w.removeWatch(watchID)
		return isPresent && w.descriptor >= 0
	})
}
