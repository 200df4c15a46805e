# seventh-2: a deletion evicted the base of an installed directory

**Found by** a model tester of the file fixes.

**Symptom.** On a disk of 100 MiB, a saved one-byte change to a directory of 20 MiB ended `interrupted` behind two deletions, with 78 MiB free.

**Cause.** A regression of users-2. Only a hard link marked a base as installed, and the archive of a directory or image has none.

**Fix.** The agent records the latest archive of each path in `.passvpn/archives`. While that directory exists, `limitBases` omits its base. A push that lacks space still evicts it.

**Test.** `TestLinuxBaseOfADirectoryIsKeptUntilItsDeletion`. On real processes, the change is installed.

**Cost.** One small record for each such path. Deleting only files inside the directory does not free its archive. An archive from an earlier release has no record until the next push to its path.
